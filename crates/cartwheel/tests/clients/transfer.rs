//! `cartwheel export` and `cartwheel import`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, ChildStderr, Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use cartwheel_harness::{Cluster, Spec, wait_for};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::Rng;
use serde_json::{Value as Json, json};

use crate::listing::scan;
use crate::resp::{Redis, Value, frame};
use crate::versus_redis::real_redis;
use crate::{BINARY, NODE, PATIENCE, assert_has, one_node, redis, three_nodes};

fn cartwheel(cluster: &Cluster, words: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(cluster.dir()).args(words).arg("--json");
    command.env("CARTWHEEL_ADDR", cluster.node(NODE).http_addr.to_string());
    command
}

/// The command's report, or else what it complained of.
pub fn run(cluster: &Cluster, words: &[&str]) -> Result<Json> {
    let output = cartwheel(cluster, words).output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// A command in the background, which is killed when dropped.
pub struct Running(Child, BufReader<ChildStderr>);

impl Running {
    pub fn start(cluster: &Cluster, words: &[&str]) -> Result<Self> {
        let mut child = cartwheel(cluster, words)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()?;
        let messages = BufReader::new(child.stderr.take().unwrap());
        Ok(Self(child, messages))
    }

    pub fn wait_until_it_says(&mut self, words: &str) -> Result<()> {
        let mut said = String::new();
        while !said.contains(words) {
            if self.1.read_line(&mut said)? == 0 {
                bail!("it ended without saying {words:?}:\n{said}");
            }
        }
        Ok(())
    }

    pub fn interrupt(&mut self) -> Result<()> {
        kill(Pid::from_raw(self.0.id() as i32), Signal::SIGINT)?;
        self.finish()
    }

    fn finish(&mut self) -> Result<()> {
        let said = std::io::read_to_string(&mut self.1)?;
        ensure!(self.0.wait()?.success(), "{said}");
        Ok(())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn url_of(redis: &Redis) -> Result<String> {
    Ok(format!("redis://{}", redis.0.get_ref().peer_addr()?))
}

fn fill(redis: &mut Redis, carts: usize) -> Result<()> {
    let commands =
        Vec::from_iter((0..carts).map(|n| format!("HSET cart:{n} mug {} note é{n}", n % 7)));
    commands
        .chunks(500)
        .try_for_each(|commands| redis.pipeline(commands).map(drop))
}

pub fn sorted_lines(path: &Path) -> Result<Vec<String>> {
    let mut lines = Vec::from_iter(fs::read_to_string(path)?.lines().map(String::from));
    lines.sort();
    Ok(lines)
}

/// Compares two servers through the Redis protocol, so with none of the import's own code.
fn assert_same_keys(theirs: &mut Redis, ours: &mut Redis) -> Result<usize> {
    let keys = scan(theirs, "COUNT 1000")?;
    assert_eq!(scan(ours, "COUNT 1000")?, keys);
    for keys in keys.chunks(200) {
        let commands = keys
            .iter()
            .flat_map(|key| ["HGETALL", "GET", "PEXPIRETIME"].map(|name| format!("{name} {key}")));
        let commands = Vec::from_iter(commands);
        let replies = theirs
            .pipeline(&commands)?
            .into_iter()
            .zip(ours.pipeline(&commands)?);
        for (command, replies) in commands.iter().zip(replies) {
            match replies {
                (Value::Array(expected), Value::Array(got)) => {
                    assert_eq!(
                        BTreeSet::from_iter(got.chunks(2)),
                        expected.chunks(2).collect(),
                        "{command}"
                    );
                }
                (Value::Line(expected), Value::Line(got))
                    if expected.len() > 10 && expected.starts_with(':') =>
                {
                    assert!(
                        got[1..].parse::<i64>()?.abs_diff(expected[1..].parse()?) <= 100,
                        "{command}"
                    );
                }
                (expected, got) => assert_eq!(got, expected, "{command}"),
            }
        }
    }
    Ok(keys.len())
}

#[test]
fn an_export_that_is_imported_and_exported_again_is_the_same() -> Result<()> {
    let (old, new) = (three_nodes()?, one_node(&[])?);
    let (mut writer, mut http) = (redis(&old)?, old.client(NODE));
    fill(&mut writer, 50)?;
    let bytes = Vec::from_iter(0..=255);
    for words in [
        &[b"SET", &bytes[..], &bytes][..],
        &[b"HSET", b"..", b"", b"", b"blob", &bytes],
    ] {
        writer
            .send(&frame(words.iter().copied()))
            .and_then(|()| writer.receive())?;
    }
    (0..3).try_for_each(|part| {
        writer
            .call(&format!(
                "HSET large {}",
                Vec::from_iter((0..900).map(|n| format!("{part}-{n} 1"))).join(" ")
            ))
            .map(drop)
    })?;
    writer.pipeline(&[
        "PEXPIREAT cart:1 4000000000000",
        "DEL cart:2",
        "OBJ.PUT photo a",
        "OBJ.PUT photo b",
    ])?;
    let add = "{\"changes\": [{\"op\": \"add\", \"item\": \"mug\", \"quantity\": 2, \"details\": {\"cents\":\n8.990}}]}";
    http.send("POST", "/v1/carts/ada", &[], add.as_bytes())?
        .json()?;

    assert_eq!(
        run(&old, &["export", "out"])?,
        json!({"records": 54, "changed_since": 0})
    );
    let (file, lines) = (old.dir().join("out"), sorted_lines(&old.dir().join("out"))?);
    for line in [
        r#"{"cart":"ada","fields":{"mug":"2"},"details":{"mug":{"cents": 8.990}}}"#,
        r#"{"cart":"cart:1","fields":{"mug":"1","note":"é1"},"expires_at":4000000000000}"#,
        r#"{"object":"photo","versions":["a","b"]}"#,
    ] {
        assert!(
            lines.iter().any(|exported| exported == line),
            "the export lacks {line}"
        );
    }
    assert_has(run(&old, &["export", "out"]).unwrap_err(), "exists already");

    redis(&new)?.pipeline(&["HSET cart:3 stale 1", "OBJ.PUT photo stale"])?;
    let import = ["import", file.to_str().unwrap()];
    assert_eq!(
        [
            &run(&new, &import)?["copied"],
            &run(&new, &import)?["copied"]
        ],
        [54, 0]
    );
    run(&new, &["export", "out"])?;
    assert_eq!(sorted_lines(&new.dir().join("out"))?, lines);
    Ok(())
}

#[test]
fn an_export_resumes_after_it_was_killed_and_outlives_its_node() -> Result<()> {
    const CARTS: usize = 10_000;
    let mut cluster = three_nodes()?;
    fill(&mut redis(&cluster)?, CARTS)?;
    let first = Running::start(&cluster, &["export", "out", "--parallel=4"])?;
    wait_for("the first page", PATIENCE, || {
        Ok(fs::metadata(cluster.dir().join("out.progress"))?)
    })?;
    drop(first);
    // As if it had been killed in the middle of a line.
    let partial = cluster.dir().join("out.partial");
    fs::write(
        &partial,
        [fs::read(&partial)?, b"{\"cart\":".into()].concat(),
    )?;

    let mut second = Running::start(&cluster, &["export", "out", "--parallel=4"])?;
    second.wait_until_it_says("Resuming after")?;
    cluster.kill(NODE)?;
    assert!(second.0.wait()?.success());
    let lines = sorted_lines(&cluster.dir().join("out"))?;
    assert_eq!(
        (lines.len(), BTreeSet::from_iter(&lines).len()),
        (CARTS, CARTS)
    );
    Ok(())
}

#[test]
fn an_item_whose_name_means_something_to_the_json_library_is_exported_and_imported() -> Result<()> {
    const NAME: &str = "$serde_json::private::RawValue";
    let cluster = one_node(&[])?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    let context = http.cart("ada")?.json()?["context"].take();
    for n in [1, 2] {
        let set = json!({"op": "set", "item": NAME, "quantity": n, "details": {"n": n}});
        http.change("ada", &context, set)?.json()?;
    }
    run(&cluster, &["export", "out"])?;
    redis.call("DEL ada")?;
    run(&cluster, &["import", "out"])?;
    assert_eq!(redis.say("HGETALL ada")?, format!("[{NAME} 2]"));
    Ok(())
}

#[test]
fn a_damaged_file_imports_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    fs::write(
        cluster.dir().join("in"),
        "{\"cart\":\"ada\",\"fields\":{\"mug\":\"2\"}}\n{\"cart\":\"bob\",\"fie",
    )?;
    assert_has(
        run(&cluster, &["import", "in"]).unwrap_err(),
        "line 2 of in is not a record",
    );
    assert_eq!(redis(&cluster)?.say("DBSIZE")?, ":0");
    Ok(())
}

#[test]
fn an_import_names_what_it_cannot_copy_and_deletes_only_when_told_to() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let (url, huge) = (url_of(&real)?, format!("SET huge {}", "x".repeat(2 << 20)));
    real.pipeline(&["HSET cart:1 mug 1", "XADD queue * job 1", &huge])?;
    let complaint = run(&cluster, &["import", &url]).unwrap_err();
    for part in [
        "cannot hold 2 of the keys",
        "\"queue\": it is a stream",
        "\"huge\": a value may",
    ] {
        assert_has(&complaint, part);
    }

    ours.pipeline(&["HSET cart:gone mug 1", "HSET wishes pen 1"])?;
    assert_has(
        run(&cluster, &["import", &url, "--prefix=cart:"]).unwrap_err(),
        "Redis lacks 1 of the keys",
    );
    assert_eq!(
        scan(&mut ours, "COUNT 10")?,
        ["cart:1", "cart:gone", "wishes"]
    );
    run(
        &cluster,
        &["import", &url, "--prefix=cart:", "--delete-extra"],
    )?;
    assert_eq!(scan(&mut ours, "COUNT 10")?, ["cart:1", "wishes"]);
    Ok(())
}

/// A shop's writes, of which some change a key's type, move it, or make it expire.
fn write_at_random(redis: &mut Redis, carts: usize) -> Result<()> {
    let mut random = rand::rng();
    let (key, n) = (
        format!("cart:{}", random.random_range(0..carts + 200)),
        random.random_range(1..100),
    );
    let command = match random.random_range(0..12) {
        0..4 => format!("HINCRBY {key} item{} 1", n % 5),
        4 => format!("HSET {key} mug {n}"),
        5 => format!("HDEL {key} mug"),
        6 => format!("DEL {key}"),
        7 => format!("SET {key} blob{n} EX 3600"),
        8 => format!("EXPIRE {key} {}", 1000 + n),
        9 => format!("PEXPIRE {key} {n}"),
        10 => format!("PERSIST {key}"),
        _ => format!("RENAME {key} cart:{n}"),
    };
    redis.call(&command).map(drop)
}

/// The steps of `docs/migrating.md`, with shoppers writing throughout. The first import is killed, and so is the node
/// that the second was started on.
#[test]
fn a_migration_under_load_loses_no_cart() -> Result<()> {
    const CARTS: usize = 5000;
    let mut cluster = three_nodes()?;
    let (_server, mut real) = real_redis(&cluster)?;
    let (url, address) = (url_of(&real)?, real.0.get_ref().peer_addr()?);
    fill(&mut real, CARTS)?;
    let (is_switching, writes) = (AtomicBool::new(false), AtomicUsize::new(0));
    let let_shoppers_write = |count| {
        let enough = writes.load(Relaxed) + count;
        wait_for("writes", PATIENCE, || {
            if writes.load(Relaxed) < enough {
                bail!("too few")
            } else {
                Ok(())
            }
        })
    };
    let shop = || -> Result<()> {
        let mut redis = Redis::connect(address)?;
        while !is_switching.load(Relaxed) {
            write_at_random(&mut redis, CARTS)?;
            writes.fetch_add(1, Relaxed);
            thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    };
    let mut migrate = || {
        let words = ["import", &url, "--follow", "--delete-extra"];
        Running::start(&cluster, &words)?.wait_until_it_says("Verifying")?;
        let_shoppers_write(1000)?;
        let mut import = Running::start(&cluster, &words)?;
        import.wait_until_it_says("Verifying")?;
        cluster.kill(NODE)?;
        import.wait_until_it_says("Ready to switch")?;
        let_shoppers_write(2000)?;
        anyhow::Ok(import)
    };
    let mut import = thread::scope(|scope| {
        let shoppers = [(); 4].map(|()| scope.spawn(shop));
        let import = migrate();
        is_switching.store(true, Relaxed);
        shoppers
            .into_iter()
            .try_for_each(|shopper| shopper.join().unwrap())
            .and(import)
    })?;
    import.interrupt()?;

    let compared = assert_same_keys(
        &mut real,
        &mut Redis::connect(cluster.node("west-1").redis_addr)?,
    )?;
    println!(
        "{compared} keys are the same after {} writes",
        writes.load(Relaxed)
    );
    assert!(compared > CARTS / 4);
    Ok(())
}

#[test]
fn an_import_fails_if_redis_changes_in_a_way_that_it_does_not_report() -> Result<()> {
    let cluster = one_node(&[])?;
    let (_server, mut real) = real_redis(&cluster)?;
    let url = url_of(&real)?;
    for (command, complaint) in [
        ("SWAPDB 0 1", "SWAPDB"),
        ("REPLICAOF 127.0.0.1 1", "is a replica"),
    ] {
        fill(&mut real, 10)?;
        let mut import = Running::start(&cluster, &["import", &url, "--follow"])?;
        import.wait_until_it_says("Ready to switch")?;
        assert_eq!(real.say(command)?, "+OK");
        assert_has(import.interrupt().unwrap_err(), complaint);
    }
    let again = run(&cluster, &["import", &url]);
    assert_has(again.unwrap_err(), "is a replica");
    Ok(())
}

#[test]
fn a_change_in_another_database_of_redis_deletes_no_key() -> Result<()> {
    let cluster = one_node(&[])?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    fill(&mut real, 2)?;
    let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
    import.wait_until_it_says("Ready to switch")?;
    ours.call("HSET wishes pen 1")?;
    real.pipeline(&["DEL cart:1", "SELECT 1", "MSET wishes a cart:0 b"])?;
    import.interrupt()?;
    assert_eq!(scan(&mut ours, "COUNT 10")?, ["cart:0", "wishes"]);
    Ok(())
}

#[test]
fn an_import_that_is_told_to_finish_while_it_waits_for_redis_succeeds() -> Result<()> {
    let cluster = one_node(&[])?;
    let (_server, mut real) = real_redis(&cluster)?;
    let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
    import.wait_until_it_says("Ready to switch")?;
    assert_eq!(real.say("CLIENT PAUSE 1500")?, "+OK");
    // Long enough for it to ask Redis something.
    thread::sleep(Duration::from_millis(300));
    import.interrupt()
}

#[test]
fn an_import_that_is_paused_while_it_waits_for_redis_goes_on() -> Result<()> {
    let cluster = one_node(&[])?;
    let (_server, mut real) = real_redis(&cluster)?;
    let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
    import.wait_until_it_says("Ready to switch")?;
    assert_eq!(real.say("CLIENT PAUSE 1500")?, "+OK");
    for signal in [Signal::SIGSTOP, Signal::SIGCONT] {
        // Long enough for it to ask Redis something, and then to stop.
        thread::sleep(Duration::from_millis(300));
        kill(Pid::from_raw(import.0.id() as i32), signal)?;
    }
    real.call("HINCRBY cart mug 1")?;
    import.interrupt()?;
    assert_eq!(redis(&cluster)?.say("HGET cart mug")?, "1");
    Ok(())
}

#[test]
fn an_import_that_was_paused_does_not_take_the_pause_for_quiet() -> Result<()> {
    let cluster = one_node(&[])?;
    let (_server, mut real) = real_redis(&cluster)?;
    let (mut round, mut misses) = (0, 0);
    while round < 3 {
        ensure!(
            misses < crate::MOST_SET_UPS,
            "this machine is too slow to pause the import in time"
        );
        let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
        import.wait_until_it_says("Ready to switch")?;
        let (pid, told) = (Pid::from_raw(import.0.id() as i32), Instant::now());
        kill(pid, Signal::SIGINT)?;
        thread::sleep(Duration::from_millis(100));
        kill(pid, Signal::SIGSTOP)?;
        real.call("HINCRBY cart mug 1")?;
        // On a very busy machine the change may come after the half second of quiet that the import waits for.
        let was_in_time = told.elapsed() < Duration::from_millis(450);
        thread::sleep(Duration::from_millis(700));
        kill(pid, Signal::SIGCONT)?;
        import.finish()?;
        let [ours, theirs] = [&mut redis(&cluster)?, &mut real].map(|it| it.say("HGET cart mug"));
        assert!(ours? == theirs? || !was_in_time, "round {round}");
        round += u8::from(was_in_time);
        misses += usize::from(!was_in_time);
    }
    Ok(())
}

/// Added units take no room, but the digits of a value do.
#[test]
fn the_export_of_a_cart_that_adds_have_filled_can_be_imported() -> Result<()> {
    let cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        init_args: vec!["--max-cart-bytes=42000".into()],
        ..Spec::new(BINARY)
    })?;
    let mut redis = redis(&cluster)?;
    let adds = Vec::from_iter((0..1499).map(|n| format!("HINCRBY k {n:04} 1000000")));
    redis.pipeline(&adds)?;
    assert_eq!(redis.say("HSET k n 07")?, ":1");
    let exported = redis.say("HGETALL k")?;
    run(&cluster, &["export", "carts.jsonl"])?;
    redis.call("HINCRBY k 0001 1")?;
    run(&cluster, &["import", "carts.jsonl"])?;
    assert_eq!(redis.say("HLEN k")?, ":1500");
    assert!(redis.say("HGETALL k")? == exported);
    Ok(())
}

#[test]
fn an_import_remembers_a_change_that_it_could_not_copy() -> Result<()> {
    let cluster = one_node(&[])?;
    let (_server, mut real) = real_redis(&cluster)?;
    fill(&mut real, 3000)?;
    let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
    import.wait_until_it_says("Looking for keys")?;
    real.call(&format!("HSET cart:1 huge {}", "x".repeat(2 << 20)))?;
    let outcome = import
        .wait_until_it_says("Ready to switch")
        .and_then(|()| import.interrupt());
    assert_has(outcome.unwrap_err(), "cannot hold 1 of the keys");
    Ok(())
}

/// The URL of a proxy for one connection, which makes Redis run a script in place of one command.
fn pretending(redis: &Redis, command: &'static str, script: &'static str) -> Result<String> {
    let address = redis.0.get_ref().peer_addr()?;
    let listener = TcpListener::bind((address.ip(), 0))?;
    let url = format!("redis://{}", listener.local_addr()?);
    thread::spawn(move || -> Result<()> {
        let (client, mut server) = (listener.accept()?.0, TcpStream::connect(address)?);
        let (mut from, mut to) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || std::io::copy(&mut from, &mut to));
        let mut client = Redis(BufReader::new(client));
        loop {
            let request = client.receive()?;
            let mut words = Vec::from_iter(request.parts().iter().map(Value::to_string));
            if words[0] == command {
                words.splice(..1, ["EVAL", script, "0"].map(String::from));
            }
            server.write_all(&frame(words.iter().map(String::as_bytes)))?;
        }
    });
    Ok(url)
}

#[test]
fn an_import_names_the_hashes_whose_fields_have_deadlines() -> Result<()> {
    let cluster = one_node(&[])?;
    let (_server, mut real) = real_redis(&cluster)?;
    fill(&mut real, 10)?;
    // As Redis 7.4 would answer.
    let script = "return {-1, ARGV[1] == 'cart:3' and 60000 or -1}";
    let complaint = run(&cluster, &["import", &pretending(&real, "HPTTL", script)?]).unwrap_err();
    assert_has(&complaint, "cannot hold 1 of the keys");
    assert_has(&complaint, "\"cart:3\": some of its fields have deadlines");
    Ok(())
}

#[test]
fn an_import_believes_neither_its_own_clock_nor_that_of_redis() -> Result<()> {
    const AN_HOUR_FAST: &str = "
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int outcome = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
            return outcome;
        }";
    let cluster = one_node(&[])?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    fs::write(cluster.dir().join("fast.c"), AN_HOUR_FAST)?;
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "fast.so", "fast.c"]);
    assert!(compiler.current_dir(cluster.dir()).status()?.success());
    let import_with_fast_clock = |source: &str| {
        let mut import = cartwheel(&cluster, &["import", source]);
        import.env("LD_PRELOAD", cluster.dir().join("fast.so"));
        import.output().map(|output| output.status.success())
    };

    real.call("SET session ada EX 1800")?;
    assert!(import_with_fast_clock(&url_of(&real)?)?);
    assert_eq!(ours.say("GET session")?, "ada");

    run(&cluster, &["export", "out"])?;
    ours.call("DEL session")?;
    assert!(import_with_fast_clock("out")?);
    assert_eq!(ours.say("GET session")?, "ada");

    let slow_redis = pretending(&real, "TIME", "return {'1000000000', '0'}")?;
    let complaint = run(&cluster, &["import", &slow_redis]).unwrap_err();
    assert_has(complaint, "Redis's clock");
    assert_eq!(ours.say("GET session")?, "ada");
    Ok(())
}

const EAST: [&str; 2] = ["east-1", "east-2"];

/// The east can save writes alone.
fn six_nodes() -> Result<Cluster> {
    Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })
}

#[test]
fn a_transfer_fails_while_saved_writes_may_be_out_of_reach() -> Result<()> {
    let mut cluster = six_nodes()?;
    let west = format!("--addr={}", cluster.node("west-1").http_addr);
    fs::write(cluster.dir().join("in"), "{\"cart\":\"0\"}\n")?;
    cluster.cut_off(&EAST)?;
    for key in 0..10 {
        let mut east = cluster.client(NODE);
        cluster.wait_for("an add", |_| east.add(&key.to_string(), "mug", 1)?.json())?;
    }
    let export = Running::start(&cluster, &["export", "out", &west])?;
    let import = Running::start(&cluster, &["import", "in", &west])?;
    let overview = cluster.client("west-1").get("/v1/admin/overview")?.json()?;
    let progress = json!({"cluster": overview["cluster_in_full"], "space": "carts", "cursor": 0, "bytes": 0, "records": 0});
    fs::write(cluster.dir().join("begun.progress"), progress.to_string())?;
    let resumed = Running::start(&cluster, &["export", "begun", &west])?;
    for mut transfer in [export, import, resumed] {
        assert_has(transfer.finish().unwrap_err(), "east-2 is unreachable");
    }
    let anyway = run(&cluster, &["export", "some", &west, "--allow-unsettled"])?;
    assert_eq!(anyway["may_lack_writes"], true);

    cluster.heal()?;
    assert_eq!(run(&cluster, &["export", "out", &west])?["records"], 10);
    Ok(())
}

#[test]
fn a_transfer_goes_on_without_one_member_and_misses_no_saved_write() -> Result<()> {
    const CARTS: usize = 300;
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        // So that nothing but the transfer brings the writes to their owners.
        node_args: vec!["--repair-interval=3600".into()],
        ..Spec::new(BINARY)
    })?;
    cluster.cut_off(&EAST)?;
    for key in 0..CARTS {
        let mut east = cluster.client(NODE);
        cluster.wait_for("an add", |_| east.add(&key.to_string(), "mug", 1)?.json())?;
    }
    // That leaves one copy of each cart, on its owner or on a fallback. The fallback's hints can never drain.
    cluster.kill("east-2")?;
    cluster.heal()?;
    let west = format!("--addr={}", cluster.node("west-1").http_addr);
    let exported = run(&cluster, &["export", "out", &west])?;
    assert_eq!(exported, json!({"records": CARTS, "changed_since": 0}));

    let deletes = (0..CARTS).map(|key| format!("{{\"cart\":\"{key}\"}}\n"));
    fs::write(cluster.dir().join("in"), String::from_iter(deletes))?;
    run(&cluster, &["import", "in", &west])?;
    cluster.restart("east-2")?;
    cluster.settle()?;
    assert_eq!(run(&cluster, &["export", "none", &west])?["records"], 0);
    Ok(())
}

#[test]
fn writes_that_an_import_left_behind_a_cut_bring_no_cart_back() -> Result<()> {
    const CARTS: usize = 3000;
    let mut cluster = six_nodes()?;
    let (_server, mut real) = real_redis(&cluster)?;
    let mut ours = Redis::connect(cluster.node("west-1").redis_addr)?;
    let words = ["import", &url_of(&real)?, "--follow", "--parallel=256"];
    let mut import = Running::start(&cluster, &words)?;
    import.wait_until_it_says("Ready to switch")?;

    fill(&mut real, CARTS)?;
    let some = Vec::from_iter((0..CARTS).step_by(10).map(|n| format!("cart:{n}"))).join(" ");
    wait_for("the first carts", PATIENCE, || {
        ensure!(ours.say(&format!("EXISTS {some}"))? != ":0");
        Ok(())
    })?;
    cluster.cut_off(&EAST)?;
    let mut wait_for_carts = |expected| {
        wait_for("the import", 2 * PATIENCE, || {
            let commands = Vec::from_iter((0..CARTS).map(|n| format!("EXISTS cart:{n}")));
            let replies = ours.pipeline(&commands)?;
            ensure!(replies.iter().all(|reply| reply.to_string() == expected));
            Ok(())
        })
    };
    wait_for_carts(":1")?;
    real.pipeline(&Vec::from_iter((0..CARTS).map(|n| format!("DEL cart:{n}"))))?;
    wait_for_carts(":0")?;

    cluster.heal()?;
    cluster.settle()?;
    import.interrupt()?;
    cluster.settle()?;
    assert_eq!(scan(&mut ours, "COUNT 1000")?, [""; 0]);
    Ok(())
}
