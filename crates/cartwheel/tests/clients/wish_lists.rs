//! Sets, sorted sets, lists, counters and binary names, in all that a real Redis cannot be asked about.

use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_harness::wait_for;
use serde_json::json;

use crate::resp::{Redis, frame};
use crate::transfer::{run, sorted_lines, url_of};
use crate::versus_redis::real_redis;
use crate::{BINARY, NODE, PATIENCE, assert_has, one_node, redis, three_nodes};

const FILL: [&str; 7] = [
    "SADD wishes mug pen",
    "ZADD dated 0.1 mug -inf pen",
    "ZINCRBY dated 0.2 mug",
    "RPUSH seen a b a",
    "LPUSH seen c",
    "INCRBY visits 2500000",
    "DECR visits",
];
const LOOK: [&str; 4] = [
    "SMEMBERS wishes",
    "ZRANGE dated 0 -1 WITHSCORES",
    "LRANGE seen 0 -1",
    "GET visits",
];
const FILLED: [&str; 4] = [
    "[mug pen]",
    "[pen -inf mug 0.30000000000000004]",
    "[c a b a]",
    "2499999",
];
const KEYS: [&str; 4] = ["wishes", "dated", "seen", "visits"];

fn say_all(redis: &mut Redis, commands: &[impl AsRef<str>]) -> Result<Vec<String>> {
    Ok(Vec::from_iter(
        redis.pipeline(commands)?.iter().map(ToString::to_string),
    ))
}

#[test]
fn every_type_is_imported_from_redis_exported_and_imported_again() -> Result<()> {
    let (old, new) = (one_node(&[])?, one_node(&[])?);
    let (_server, mut real) = real_redis(&old)?;
    real.pipeline(&FILL)?;
    let long = Vec::from_iter((0..2500).map(|n| n.to_string())).join(" ");
    real.pipeline(&[
        &format!("RPUSH long {long}"),
        "PEXPIREAT long 4000000000000",
    ])?;
    real.send(&frame([&b"HSET"[..], b"java", b"\xff", b"2", b"mug", b"1"]))?;
    real.receive()?;
    assert_eq!(run(&old, &["import", &url_of(&real)?])?["copied"], 6);

    run(&old, &["export", "out"])?;
    let (file, mut ours) = (old.dir().join("out"), redis(&new)?);
    let mut lines = sorted_lines(&file)?;
    lines.retain(|line| !line.contains("long"));
    assert_eq!(
        lines,
        [
            r#"{"cart":"dated","sorted_set":[["mug","0.30000000000000004"],["pen","-inf"]]}"#,
            r#"{"cart":"java","fields":{"mug":"1"},"binary_fields":[[{"base64":"/w=="},"2"]]}"#,
            r#"{"cart":"seen","list":["c","a","b","a"]}"#,
            r#"{"cart":"visits","string":"2499999"}"#,
            r#"{"cart":"wishes","set":["mug","pen"]}"#,
        ]
    );
    ours.pipeline(&["INCR visits", "ZINCRBY dated 5 mug", "RPUSH wishes x"])?;
    for copied in [6, 0] {
        assert_eq!(
            run(&new, &["import", file.to_str().unwrap()])?["copied"],
            copied
        );
    }
    assert_eq!(say_all(&mut ours, &LOOK)?, FILLED);
    assert_eq!(ours.say("HVALS java")?, "[1 2]");
    ours.pipeline(&["LPUSH long first", "RPUSH long last"])?;
    assert_eq!(
        ours.say("LRANGE long 0 -1")?,
        format!("[first {long} last]")
    );
    assert_eq!(ours.say("EXPIRETIME long")?, ":4000000000");
    Ok(())
}

#[test]
fn every_type_is_backed_up_and_restored() -> Result<()> {
    let vault = tempfile::tempdir()?;
    let mut cluster = one_node(&[&format!("--backup-dir={}", vault.path().display())])?;
    redis(&cluster)?.pipeline(&FILL)?;
    run(&cluster, &["backup", "copy"])?;
    cluster.kill(NODE)?;
    let disk = &cluster.node(NODE).data_dir;
    std::fs::remove_dir_all(disk)?;
    let mut restore = Command::new(BINARY);
    restore
        .args(["restore", "--data-dir"])
        .arg(disk)
        .arg(vault.path().join("copy").join(NODE));
    ensure!(restore.output()?.status.success());
    cluster.restart(NODE).and_then(|()| cluster.settle())?;
    assert_eq!(say_all(&mut redis(&cluster)?, &LOOK)?, FILLED);
    Ok(())
}

#[test]
fn a_file_with_a_member_twice_or_a_wrong_score_imports_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    for (members, complaint) in [
        (r#"["a",1],["a",2]"#, "twice"),
        (r#"["a","nan"]"#, "a score must be"),
    ] {
        std::fs::write(
            cluster.dir().join("in"),
            format!(r#"{{"cart":"k","sorted_set":[{members}]}}"#),
        )?;
        assert_has(run(&cluster, &["import", "in"]).unwrap_err(), complaint);
    }
    assert_eq!(redis(&cluster)?.say("DBSIZE")?, ":0");
    Ok(())
}

#[test]
fn every_type_expires_and_then_begins_anew() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    redis.pipeline(&FILL)?;
    redis.pipeline(&KEYS.map(|key| format!("PEXPIRE {key} 200")))?;
    wait_for("the keys to expire", PATIENCE, || {
        ensure!(say_all(&mut redis, &LOOK)? == ["[]", "[]", "[]", "$-1"]);
        Ok(())
    })?;
    assert_eq!(redis.say("DBSIZE")?, ":0");
    redis.pipeline(&FILL)?;
    assert_eq!(say_all(&mut redis, &LOOK)?, FILLED);
    assert_eq!(
        say_all(&mut redis, &KEYS.map(|key| format!("TTL {key}")))?,
        [":-1"; 4]
    );
    Ok(())
}

#[test]
fn http_shows_every_type_and_replaces_only_what_its_context_saw() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    redis.pipeline(&FILL)?;
    let [wishes, dated, seen, visits] = KEYS.map(|key| http.cart(key).unwrap().json().unwrap());
    let text = |text| json!({"text": text});
    assert_eq!(wishes["set"], json!([text("mug"), text("pen")]));
    assert_eq!(
        dated["sorted_set"][0],
        json!({"member": text("pen"), "score": "-inf"})
    );
    assert_eq!(seen["list"], json!(["c", "a", "b", "a"].map(text)));
    assert_eq!(
        (&visits["strings"], &visits["items"]),
        (&json!([text("2499999")]), &json!({}))
    );

    redis.pipeline(&[
        "SADD wishes pen",
        "ZINCRBY dated 1 mug",
        "LPUSH seen d",
        "INCR visits",
    ])?;
    for (key, read, change) in [
        (
            "wishes",
            &wishes,
            json!({"op": "remove_member", "value": text("mug")}),
        ),
        (
            "wishes",
            &wishes,
            json!({"op": "remove_member", "value": text("pen")}),
        ),
        (
            "dated",
            &dated,
            json!({"op": "remove_member", "value": text("pen")}),
        ),
        (
            "dated",
            &dated,
            json!({"op": "add_member", "value": text("mug"), "score": "7"}),
        ),
        ("seen", &seen, json!({"op": "clear"})),
        (
            "visits",
            &visits,
            json!({"op": "set_string", "value": text("10")}),
        ),
    ] {
        http.change(key, &read["context"], change)?.json()?;
    }
    assert_eq!(
        say_all(&mut redis, &LOOK)?,
        ["[pen]", "[mug 8]", "[d]", "11"]
    );
    Ok(())
}

#[test]
fn the_command_line_shows_every_type() -> Result<()> {
    let cluster = one_node(&[])?;
    redis(&cluster)?.pipeline(&FILL)?;
    for (key, part) in KEYS
        .into_iter()
        .zip(["\"pen\"", "-inf", "\"c\"", "2499999"])
    {
        let address = cluster.node(NODE).http_addr.to_string();
        let output = Command::new(BINARY)
            .args(["cart", "get", key, "--addr", &address])
            .output()?;
        assert_has(String::from_utf8(output.stdout)?, part);
    }
    Ok(())
}

#[test]
fn what_is_not_supported_changes_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.pipeline(&FILL)?;
    let long_member = format!("SADD wishes hat {}", "x".repeat(16385));
    for command in [
        "SMOVE wishes other mug",
        "RPOPLPUSH seen other",
        "LMPOP 2 seen other LEFT",
        "ZMPOP 2 dated other MIN",
        "BLPOP seen 0",
        "CART.MERGE other wishes",
        "CART.MERGE other visits",
        "SETRANGE visits 1048576 x",
        &long_member,
    ] {
        assert!(redis.say(command)?.starts_with("-ERR "), "{command:.40}");
    }
    assert_eq!(say_all(&mut redis, &LOOK)?, FILLED);
    assert_eq!(redis.say("EXISTS other")?, ":0");
    Ok(())
}

#[test]
fn a_full_list_refuses_a_push_and_can_be_trimmed_at_once() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    let push = format!("RPUSH long{}", " element".repeat(1000));
    let replies = say_all(&mut redis, &vec![push; 22])?;
    assert_eq!(replies[20], ":21000");
    assert_has(&replies[21], "beyond its limit");
    assert_eq!(
        say_all(&mut redis, &["LTRIM long -2 -1", "LLEN long"])?,
        ["+OK", ":2"]
    );
    Ok(())
}

#[test]
fn a_capped_list_and_a_busy_counter_stay_small() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    for n in 0..500 {
        redis.pipeline(&[
            format!("LREM seen 0 {}", n * n % 17),
            format!("LPUSH seen {}", n * n % 17),
            "LTRIM seen 0 4".into(),
            format!("INCRBY visits {}", (n % 3 - 1) * 1_234_567),
            format!("ZINCRBY dated 1.5 {}", n % 3),
            format!("SADD wishes {}", n % 3),
        ])?;
    }
    for key in KEYS {
        let copy = http
            .get(&format!("/v1/admin/replicas/carts/{key}"))?
            .json()?;
        let bytes = copy["replicas"][0]["bytes"].as_u64().unwrap();
        assert!(bytes < 600, "{key} takes {bytes} bytes");
    }
    Ok(())
}
