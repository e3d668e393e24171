//! `import`, `export` and `replicas` claim no success that they have not had.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::Cluster;

use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes};

const BOB: &str = r#"{"cart":"bob","fields":{"café":"2"}}"#;

fn command(cluster: &Cluster, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(cluster.dir()).args(words.split(' '));
    command.env("CARTWHEEL_ADDR", cluster.node(NODE).http_addr.to_string());
    command
}

/// All that it printed, as an error if it failed.
fn run(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    let said = String::from_utf8([output.stderr, output.stdout].concat())?;
    ensure!(output.status.success(), "{said}");
    Ok(said)
}

fn import(cluster: &Cluster, file: impl AsRef<[u8]>) -> Result<String> {
    fs::write(cluster.dir().join("in"), file)?;
    run(&mut command(cluster, "import in"))
}

#[test]
fn a_file_that_cannot_mean_what_it_says_changes_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.call("HSET ada pen 1")?;
    let wrong: [(&[u8], _); 10] = [
        (
            br#"{"cart":"ada","fields":{"mug":"2"},"expires_at":4000000000}"#,
            "milliseconds",
        ),
        (
            br#"{"cart":"ada","fields":{"mug":"2"},"expires_at":0}"#,
            "milliseconds",
        ),
        (
            br#"{"cart":"ada","expires_at":4000000000000}"#,
            "would delete",
        ),
        (
            br#"{"cart":{"base64":"Ym9i"},"fields":{"mug":"2"}}"#,
            "lines 1 and 3 of in",
        ),
        (
            br#"{"cart":"ada","fields":{"mug":"2","mug":"3"}}"#,
            "duplicate",
        ),
        (
            br#"{"cart":"ada","string":{"text":"a","size":"L"}}"#,
            "expected a string",
        ),
        (b"{\"cart\":\"ada\",\"string\":\"caf\xe9\"}", "UTF-8"),
        (b"REDIS0011\xfa\x09redis-ver", "a dump of Redis"),
        (br#"["ada",null,{},{},null,null]"#, "one JSON object"),
        (b"{\n\"cart\":\"ada\"}", "several lines"),
    ];
    for (line, cause) in wrong {
        let file = ["\u{feff}".as_bytes(), BOB.as_bytes(), b"\r\n\r\n", line].concat();
        assert_has(import(&cluster, file).unwrap_err(), cause);
        assert_eq!(redis.say("HGETALL ada")?, "[pen 1]");
        assert_eq!(redis.say("DBSIZE")?, ":1");
    }
    Ok(())
}

#[test]
fn a_file_is_read_alike_whatever_editor_saved_it() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let long = "x".repeat(20_000);
    for end in ["\n", "\r\n", "\r"] {
        let text = format!("\u{feff}{BOB}{end}{end}{{\"cart\":\"ada\",\"string\":\"{long}\"}}");
        let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        for file in [text.into_bytes(), utf16] {
            import(&cluster, file)?;
            assert_eq!(redis.say("HGET bob café")?, "2");
            assert!(redis.say("GET ada")? == long);
            redis.pipeline(&["DEL ada", "DEL bob"])?;
        }
    }
    Ok(())
}

#[test]
fn an_import_says_which_keys_it_did_not_store() -> Result<()> {
    let cluster = one_node(&[])?;
    let lines = [
        r#"{"cart":"old","string":"a","expires_at":1000000000000}"#,
        r#"{"cart":"gone"}"#,
        r#"{"object":"gone"}"#,
        r#"{"cart":"micros","string":"a","expires_at":1800000000000000}"#,
    ];
    let said = import(&cluster, lines.join("\n"))?;
    assert_has(&said, "Not stored, since they have expired: 1.");
    assert_has(&said, "since their lines hold nothing: 2.");
    assert_has(&said, "30,000 years");
    Ok(())
}

#[test]
fn an_expired_line_deletes_no_cart_that_has_been_renewed() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.pipeline(&["HSET ada pen 1", "EXPIRE ada 6000", "HSET bob pen 1"])?;
    let line =
        |key| format!(r#"{{"cart":"{key}","fields":{{"mug":"2"}},"expires_at":1000000000000}}"#);
    let complaint = import(&cluster, ["ada", "bob"].map(line).join("\n")).unwrap_err();
    assert_has(complaint, "left as they are");
    assert_eq!(redis.say("HEXISTS ada pen")?, ":1");
    assert_eq!(redis.say("HEXISTS bob pen")?, ":1");
    Ok(())
}

#[test]
fn a_deadline_in_seconds_is_refused_wherever_milliseconds_are_due() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    redis.call("SET ada mug")?;
    let tomorrow = std::time::UNIX_EPOCH.elapsed()?.as_secs() + 86_400;
    for command in ["PEXPIREAT ada", "SET ada pen PXAT", "GETEX ada PXAT"] {
        assert_has(
            redis.say(&format!("{command} {tomorrow}"))?,
            "looks like seconds",
        );
    }
    let mut put = |time: u64| {
        let body = serde_json::json!({"expires_at": time});
        Ok::<_, anyhow::Error>(
            http.send_json("PUT", "/v1/carts/ada/deadline", &[], &body)?
                .status,
        )
    };
    assert_eq!([put(tomorrow)?, put(86_400)?], [400, 400]);
    assert_eq!(redis.say("TTL ada")?, ":-1");
    assert_eq!(put((tomorrow - 90_000) * 1000)?, 200);
    assert_eq!(redis.say("EXISTS ada")?, ":0");
    Ok(())
}

#[test]
fn half_an_export_is_neither_imported_nor_finished_from_another_cluster() -> Result<()> {
    let cluster = one_node(&[])?;
    let progress = r#"{"cluster":"another","space":"objects","cursor":0,"bytes":0,"records":0}"#;
    fs::write(cluster.dir().join("out.progress"), progress)?;
    let partial = fs::File::create(cluster.dir().join("out.partial"))?;
    let complaint = |words| run(&mut command(&cluster, words)).unwrap_err();
    assert_has(complaint("import out.partial"), "has not finished");
    assert_has(complaint("export out"), "another cluster");

    fs::remove_file(cluster.dir().join("out.progress"))?;
    partial.lock()?;
    assert_has(complaint("export out"), "another export");
    Ok(())
}

#[test]
fn an_export_syncs_its_directory_once_the_file_has_its_name() -> Result<()> {
    const TELLING: &str = r#"
        #include <stdio.h>
        #include <sys/stat.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fsync(int fd) {
            struct stat file;
            if (!fstat(fd, &file) && S_ISDIR(file.st_mode) && !access("out", F_OK)) fputs("synced its name", stderr);
            return syscall(SYS_fsync, fd);
        }"#;
    let cluster = one_node(&[])?;
    fs::write(cluster.dir().join("telling.c"), TELLING)?;
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "telling.so", "telling.c"]);
    run(compiler.current_dir(cluster.dir()))?;
    let mut export = command(&cluster, "export out");
    let said = run(export.env("LD_PRELOAD", cluster.dir().join("telling.so")))?;
    assert_has(said, "synced its name");
    Ok(())
}

#[test]
fn owners_agree_only_if_their_whole_rows_do() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut east = redis(&cluster)?;
    east.pipeline(&["SET same string", "HSET lines note gift mug -1"])?;
    for (key, shown) in [
        ("same", "\"string\""),
        ("lines", "mug = \"-1\", note = \"gift\""),
    ] {
        cluster.wait_for("the third copy", |cluster| {
            let said = run(&mut command(cluster, &format!("replicas cart {key}")))?;
            ensure!(said.contains("The 3 reachable owners agree."), "{said}");
            ensure!(said.matches(shown).count() == 3, "{said}");
            Ok(())
        })?;
    }

    // At this pace the west takes minutes to fetch what it has missed.
    let keys = Vec::from_iter(0..200);
    cluster.cut_off(&["west-1"])?;
    let slow = r#"{"floor_bytes_per_second": 1024, "ceiling_bytes_per_second": 1024}"#;
    for name in [NODE, "west-1"] {
        let json = [("content-type", "application/json")];
        cluster
            .client(name)
            .send("PATCH", "/v1/admin/pacing", &json, slow.as_bytes())?
            .json()?;
    }
    let set = |key| format!("SET {key} {}", "x".repeat(800));
    east.pipeline(&Vec::from_iter(keys.iter().map(set)))?;
    // Until the writes have stopped pursuing their third copies.
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.heal()?;
    let mut keys = keys.iter().cycle();
    let said = cluster.wait_for("a key that the west lacks", |cluster| {
        let said = run(&mut command(
            cluster,
            &format!("replicas cart {}", keys.next().unwrap()),
        ))?;
        ensure!(said.contains("none"));
        Ok(said)
    })?;
    assert_has(said, "The owners differ.");
    Ok(())
}

#[test]
fn an_export_has_a_line_that_moves_between_two_carts_meanwhile() {
    let exported = export_across_a_merge().expect("the set-up failed");
    assert!(exported.contains("mug"), "the mug is in neither cart");
}

/// The second pass has read the first cart by then, and finds the lower quantity in the last.
#[test]
fn an_export_has_units_that_move_behind_its_second_pass() -> Result<()> {
    use nix::sys::signal::{Signal, kill};

    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let fill = |key| format!("HSET cart{key} note {}", "x".repeat(500));
    redis.pipeline(&Vec::from_iter((0..8000).map(fill)))?;
    let read = |name| fs::read_to_string(cluster.dir().join(name));
    run(&mut command(&cluster, "export order"))?;
    let order = read("order")?;
    let mut carts = order.lines().filter_map(|line| line.split('"').nth(3));
    let (first, last) = carts.next().zip(carts.next_back()).context("no carts")?;
    redis.call(&format!("HINCRBY {last} mug 5"))?;

    let mut export = command(&cluster, "export out").spawn()?;
    let pid = nix::unistd::Pid::from_raw(export.id() as i32);
    let has_bytes = |name| fs::metadata(cluster.dir().join(name)).is_ok_and(|it| it.len() > 0);
    let began = std::time::Instant::now();
    while !["out.revised", "out"].into_iter().any(has_bytes) && began.elapsed() < crate::PATIENCE {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    kill(pid, Signal::SIGSTOP)?;
    let moved = redis.pipeline(&[
        format!("HINCRBY {first} mug 3"),
        format!("HINCRBY {last} mug -3"),
    ]);
    kill(pid, Signal::SIGCONT)?;
    ensure!(export.wait()?.success() && moved.is_ok());
    let exported = read("out")?;
    assert!(
        [r#""mug":"3""#, r#""mug":"5""#]
            .iter()
            .any(|it| exported.contains(it))
    );
    Ok(())
}

/// The only mug moves from the last cart to the first, while the export stands between them.
fn export_across_a_merge() -> Result<String> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let fill = |key| format!("HSET cart{key} note {}", "x".repeat(500));
    redis.pipeline(&Vec::from_iter((0..4000).map(fill)))?;
    let read = |name| fs::read_to_string(cluster.dir().join(name));
    run(&mut command(&cluster, "export order"))?;
    let order = read("order")?;
    let mut carts = order.lines().filter_map(|line| line.split('"').nth(3));
    let (first, last) = carts.next().zip(carts.next_back()).context("no carts")?;
    redis.call(&format!("HINCRBY {last} mug 1"))?;

    // It is stopped by a limit on the size of its file, which Bash takes in KiB.
    let halfway = format!("ulimit -c 0 -f {}; exec \"$@\"", order.len() / 2 / 1024);
    let addr = cluster.node(NODE).http_addr.to_string();
    let mut export = Command::new("bash");
    export.args([
        "-c", &halfway, "-", BINARY, "export", "out", "--addr", &addr,
    ]);
    ensure!(run(export.current_dir(cluster.dir())).is_err());
    let merge = format!("/v1/carts/{first}/merge-from/{last}");
    (cluster.client(NODE).send("POST", &merge, &[], &[])?).json()?;
    ensure!(run(&mut command(&cluster, "export out"))?.contains("Resuming"));
    Ok(read("out")?)
}
