//! `cartwheel export` and `cartwheel import`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, ChildStderr, Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;

use anyhow::{Result, bail, ensure};
use cartwheel_harness::{Cluster, wait_for};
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
fn run(cluster: &Cluster, words: &[&str]) -> Result<Json> {
    let output = cartwheel(cluster, words).output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// A command in the background, which is killed when dropped.
struct Running(Child, BufReader<ChildStderr>);

impl Running {
    fn start(cluster: &Cluster, words: &[&str]) -> Result<Self> {
        let mut child = cartwheel(cluster, words)
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()?;
        let messages = BufReader::new(child.stderr.take().unwrap());
        Ok(Self(child, messages))
    }

    fn wait_until_it_says(&mut self, words: &str) -> Result<()> {
        let mut said = String::new();
        while !said.contains(words) {
            if self.1.read_line(&mut said)? == 0 {
                bail!("it ended without saying {words:?}:\n{said}");
            }
        }
        Ok(())
    }

    fn interrupt(&mut self) -> Result<()> {
        kill(Pid::from_raw(self.0.id() as i32), Signal::SIGINT)?;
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

fn url_of(redis: &Redis) -> Result<String> {
    Ok(format!("redis://{}", redis.0.get_ref().peer_addr()?))
}

fn fill(redis: &mut Redis, carts: usize) -> Result<()> {
    let commands =
        Vec::from_iter((0..carts).map(|n| format!("HSET cart:{n} mug {} note é{n}", n % 7)));
    commands
        .chunks(500)
        .try_for_each(|commands| redis.pipeline(commands).map(drop))
}

fn sorted_lines(path: &Path) -> Result<Vec<String>> {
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
    real.pipeline(&["HSET cart:1 mug 1", "RPUSH queue job", &huge])?;
    let complaint = run(&cluster, &["import", &url]).unwrap_err();
    for part in [
        "cannot hold 2 of the keys",
        "\"queue\": it is neither",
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
            thread::sleep(std::time::Duration::from_millis(2));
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
