//! The same hash and string commands, sent to a real Redis and to Cartwheel.

use std::net::{SocketAddr, TcpListener};
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use cartwheel_harness::{Cluster, wait_for};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::listing::scan;
use crate::resp::{Redis, Value, frame};
use crate::stock::{Program, with_client};
use crate::{NODE, PATIENCE, assert_has, redis, three_nodes};

pub fn real_redis(cluster: &Cluster) -> Result<(Program, Redis)> {
    real_redis_in_mode(cluster, "no")
}

pub fn real_redis_in_mode(cluster: &Cluster, cluster_enabled: &str) -> Result<(Program, Redis)> {
    let address: SocketAddr =
        TcpListener::bind((cluster.node(NODE).redis_addr.ip(), 0))?.local_addr()?;
    let (ip, port) = (address.ip().to_string(), address.port().to_string());
    let flags = [
        "--bind",
        &ip,
        "--port",
        &port,
        "--save",
        "",
        "--loglevel",
        "warning",
        "--protected-mode",
        "no",
    ];
    // A cluster's bus would otherwise take the port that is 10,000 higher, and there may be none.
    let bus_port = TcpListener::bind((address.ip(), 0))?
        .local_addr()?
        .port()
        .to_string();
    let mode = [
        "--cluster-enabled",
        cluster_enabled,
        "--cluster-port",
        &bus_port,
        "--cluster-config-file",
        &port,
    ];
    let server = Program::start(
        with_client("redis-server")
            .current_dir(cluster.dir())
            .args(flags)
            .args(mode),
    )?;
    Ok((
        server,
        wait_for("Redis", 5 * PATIENCE, || Redis::connect(address))?,
    ))
}

const PATTERN_PARTS: [&str; 14] = [
    "*", "*", "?", "m", "u", "g", "ug", "[a-n]", "[^m]", "[u-a]", r"\*", r"[\]u]", "[", "^",
];

/// Deadlines are whole multiples of this many seconds away, which is far longer than a test takes.
const AGE: u64 = 10_000;
/// In seconds since 1970.
static START: LazyLock<u64> = LazyLock::new(|| UNIX_EPOCH.elapsed().unwrap().as_secs());

/// A command that sets or shows a deadline, which is far ahead, or past, or wrong.
fn deadline_command(random: &mut StdRng, key: &str) -> String {
    let scales = [
        ("EXPIRE", "EX", 1, 0),
        ("PEXPIRE", "PX", 1000, 0),
        ("EXPIREAT", "EXAT", 1, *START),
        ("PEXPIREAT", "PXAT", 1000, *START),
    ];
    let (command, option, units, origin) = *scales.choose(random).unwrap();
    let time = match random.random_range(0..16) {
        0 => ["0", "-5", "soon", "1.5"]
            .choose(random)
            .unwrap()
            .to_string(),
        1 if origin > 0 => "1".into(),
        2 if units == 1 => i64::MAX.to_string(),
        _ => ((origin + AGE * random.random_range(1..10_000_000)) * units).to_string(),
    };
    let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
    let conditions = [(); 2]
        .map(|()| pick(&["", "", "", "", " NX", " XX", " gt", " LT", " NOW"]))
        .concat();
    let more = pick(&[
        "", "", "", "", " NX", " XX", " GET", " KEEPTTL", " PERSIST", " EX",
    ]);
    let shown = pick(&["TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"]);
    let may_be_string = matches!(key, "mixed" | "k");
    match random.random_range(0..12) {
        0 | 1 if may_be_string => format!("SET {key} v {option} {time}{more}"),
        2 if may_be_string && origin == 0 => {
            format!(
                "{} {key} {time} v",
                if units == 1 { "SETEX" } else { "PSETEX" }
            )
        }
        3 => format!("GETEX {key} {option} {time}{more}"),
        4 => format!("GETEX {key}{more}"),
        5 => format!("PERSIST {key}"),
        6..9 => format!("{command} {key} {time}{conditions}"),
        _ => format!("{shown} {key}"),
    }
}

/// A time that a command has shown, in whole [`AGE`]s from the start.
fn rounded(command: &str, time: u64) -> Option<u64> {
    let seconds = match command.split(' ').next()? {
        "TTL" => time,
        "PTTL" => time / 1000,
        "EXPIRETIME" => time - *START,
        "PEXPIRETIME" => time / 1000 - *START,
        _ => return None,
    };
    Some((seconds + AGE / 2) / AGE)
}

/// Commands that stay clear of the known differences. Nothing is added to `note`, which holds any bytes.
fn random_commands(random: &mut StdRng) -> Vec<String> {
    let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
    let [key, other] = [(); 2].map(|()| pick(&["a", "b", "c", "{a}é"]));
    let [x, y, z] = [(); 3].map(|()| pick(&["mug", "pen", "tea", "thé", "", "\0"]));
    let text = pick(&[
        "blue",
        "",
        "007",
        "-0",
        "1.5",
        "\0é",
        "9223372036854775808",
        "-9223372036854775808",
    ]);
    let (n, m) = (
        random.random_range(1..10),
        random.random_range(10..=1_000_000),
    );
    let options = [(); 2]
        .map(|()| {
            *["", "", " NX", " xx", " GET", " KEEPTTL", " NOW"]
                .choose(random)
                .unwrap()
        })
        .concat();
    let pattern: String = (0..random.random_range(0..5))
        .map(|_| *PATTERN_PARTS.choose(random).unwrap())
        .collect();
    let count = random.random_range(-3..3);
    let numbers = ["a", "b", "c"].choose(random).unwrap();
    let key = if random.random_ratio(1, 4) {
        "mixed"
    } else {
        key
    };
    match random.random_range(0..50) {
        38.. => vec![
            deadline_command(random, key),
            format!("TTL {key}"),
            format!("TTL {other}"),
        ],
        0..4 if key != "mixed" => vec![format!("HINCRBY {key} {x} {m}"), format!("HLEN {key}")],
        0..4 | 23 | 24 => vec![format!("SET mixed {text}{options}")],
        25 => vec![format!("GET {key}"), format!("TYPE {key}")],
        26 => vec![format!("MGET mixed {other} {key} none")],
        27 => vec![format!("GETDEL {key}")],
        28 => {
            vec![
                format!("HSETNX {key} {x} {n}"),
                format!("HSTRLEN {key} {y}"),
                format!("HSTRLEN {key} note"),
            ]
        }
        29 => vec![
            format!("HINCRBY {key} {x} 0"),
            format!("HEXISTS {key} {x}"),
            format!("HINCRBY {key} note 0"),
        ],
        30 => vec![format!("HSCAN {key} 0"), format!("HSCAN {key} x")],
        // Redis takes a hash's type and existence before its options, and its `*` has quirks on an empty field.
        31 | 32 => vec![
            "HSET names mug 1 mud 2 pen 3 m-g 4 m]g 5 * 6 mugmug 7 ^ 8".into(),
            format!("HSCAN names 0 COUNT {count} MATCH {pattern}"),
            format!("HSCAN names 0 MATCH {pattern}"),
        ],
        // Its answers can be compared when it has no choice.
        33 => vec![
            format!("HRANDFIELD {key} 100"),
            format!("HRANDFIELD {key} 0"),
            format!("HRANDFIELD {key} x"),
        ],
        34 => vec![
            format!("HSET one mug {n}"),
            format!("HRANDFIELD one {count} WITHVALUES"),
            format!("HRANDFIELD one {count}"),
            "HRANDFIELD one".into(),
            "HRANDFIELD none".into(),
            format!("HRANDFIELD none {count}"),
        ],
        35 => vec![
            format!("HSET {numbers} {x} {}", i64::MAX - 5),
            format!("HINCRBY {numbers} {x} {n}"),
            format!("HGET {numbers} {x}"),
            format!("HINCRBY {numbers} {x} 6"),
            format!("HINCRBY {numbers} {x} -1"),
            format!("HDEL {numbers} {x}"),
        ],
        4 => vec![format!("HSET {key} {x} {n} {y} {m} {z} {n}")],
        5 => vec![
            format!("HMSET {key} {x} {m}"),
            format!("HINCRBY {key} {x} -{n}"),
            format!("HINCRBY {key} {x} 0"),
        ],
        6 | 7 => vec![format!("HDEL {key} {x} {y}")],
        8 => vec![format!("DEL {key} {other}")],
        9 => vec![format!("UNLINK {key}")],
        10 => vec![format!("EXISTS {key} {other}")],
        11 => vec![format!("HGET {key} {x}")],
        12 => vec![format!("HMGET {key} {x} {y} {z}")],
        13 => vec![format!("HEXISTS {key} {x}")],
        14 => vec![format!("HKEYS {key}")],
        15 => vec![format!("HVALS {key}")],
        16 => vec![
            format!("HGET {key}"),
            format!("HSET {key} {x} 1 {y}"),
            format!("HLEN {key} {x}"),
        ],
        17 => ["+1", "01", "1.0", "-0", ""]
            .map(|step| format!("HINCRBY {key} {x} {step}"))
            .into(),
        18 => vec![format!("HSET {key} note {text} {x} 0")],
        19 => vec![
            format!("HINCRBY {key} {x} -{n}"),
            format!("HINCRBY {key} note -1"),
            format!("HGET {key} note"),
        ],
        20 => vec![format!("HSET {key} {x} -{m}")],
        _ => vec![format!("HGETALL {key}")],
    }
}

/// Redis promises no order of fields, and our errors go on to say what to do.
fn essence(command: &str, reply: Value) -> Value {
    let sorted = |parts: Vec<Value>| {
        let mut entries: Vec<_> = parts
            .chunks(if command.starts_with("HGETALL") { 2 } else { 1 })
            .collect();
        entries.sort();
        entries.concat()
    };
    match reply {
        Value::Array(parts) if command.starts_with("HSCAN") => {
            Value::Array(vec![parts[0].clone(), essence("HGETALL", parts[1].clone())])
        }
        Value::Array(parts) if !command.starts_with("HMGET") && !command.starts_with("MGET") => {
            Value::Array(sorted(parts))
        }
        Value::Map(parts) => Value::Map(sorted(parts)),
        Value::Line(line)
            if let Some(ages) = line
                .strip_prefix(':')
                .and_then(|time| rounded(command, time.parse().ok()?)) =>
        {
            Value::Line(format!("{ages} ages"))
        }
        Value::Line(line) => Value::Line(line.split(';').next().unwrap().into()),
        reply => reply,
    }
}

#[test]
fn random_pipelines_get_the_same_replies() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let seed = crate::seed();
    let mut random = StdRng::seed_from_u64(seed);
    for round in 0..200 {
        let hello = format!("HELLO {}", 2 + round % 2);
        real.call(&hello).and(ours.call(&hello))?;
        let commands: Vec<_> = (0..1 + round % 40)
            .flat_map(|_| random_commands(&mut random))
            .collect();
        let replies = real
            .pipeline(&commands)?
            .into_iter()
            .zip(ours.pipeline(&commands)?);
        for (command, (expected, got)) in commands.iter().zip(replies) {
            assert_eq!(
                essence(command, got),
                essence(command, expected),
                "seed {seed}: {command:?} in {commands:?}"
            );
        }
    }
    Ok(())
}

/// Cursors and the sizes of pages differ, so whole scans are compared.
#[test]
fn random_scans_list_the_same_keys() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let seed = crate::seed();
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..60 {
        let mut commands: Vec<_> = (0..10).flat_map(|_| random_commands(&mut random)).collect();
        let name = ["mug", "mud", "m-g", "*", "^", "mugmug"]
            .choose(&mut random)
            .unwrap();
        commands.push(
            ["SET @ 1", "HSET @ pen 1", "DEL @"]
                .choose(&mut random)
                .unwrap()
                .replace('@', name),
        );
        real.pipeline(&commands).and(ours.pipeline(&commands))?;
        let pattern: String = (0..random.random_range(1..4))
            .map(|_| *PATTERN_PARTS.choose(&mut random).unwrap())
            .collect();
        let key_type = ["hash", "STRING", "list"].choose(&mut random).unwrap();
        for options in [
            "COUNT 1".into(),
            format!("MATCH {pattern}"),
            format!("TYPE {key_type} count 1000"),
        ] {
            assert_eq!(
                scan(&mut ours, &options)?,
                scan(&mut real, &options)?,
                "seed {seed}: {options}"
            );
        }
        assert_eq!(ours.call("DBSIZE")?, real.call("DBSIZE")?, "seed {seed}");
    }
    let wrong = [
        "SCAN",
        "SCAN x",
        "SCAN 0 COUNT 0",
        "SCAN 0 COUNT x",
        "SCAN 0 MATCH",
        "SCAN 0 NOW 1",
        "DBSIZE 1",
    ];
    assert_eq!(ours.pipeline(&wrong)?, real.pipeline(&wrong)?);
    Ok(())
}

/// Within a transaction nothing overlaps, so more of the commands can be compared.
#[test]
fn random_transactions_on_one_key_get_the_same_replies() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let seed = crate::seed();
    let mut random = StdRng::seed_from_u64(seed);
    for round in 0..600 {
        let hello = format!("HELLO {}", 2 + round % 2);
        real.call(&hello).and(ours.call(&hello))?;
        let mut commands: Vec<_> = (0..round % 8)
            .map(|_| command_for_a_transaction(&mut random))
            .collect();
        // A transaction of adds alone does not read, so it cannot tell that the key is a string.
        if real.say("TYPE k")? == "+string" {
            commands.push("TYPE k".into());
        }
        commands.push("HGETALL k".into());
        let [expected, got] = [&mut real, &mut ours].map(|redis| {
            let (last, queued) = commands.split_last().unwrap();
            let all = [&["MULTI".into()], queued, &["EXEC".into(), last.clone()]].concat();
            let replies = redis.pipeline(&all).unwrap();
            let [.., executed, last] = &replies[..] else {
                unreachable!()
            };
            let replies = commands.iter().zip(executed.parts().iter().chain([last]));
            replies
                .map(|(command, reply)| essence(command, reply.clone()))
                .collect::<Vec<_>>()
        });
        assert_eq!(got, expected, "seed {seed}: {commands:?}");
    }
    Ok(())
}

/// Adds go only to fields that hold numbers: with no read, an add cannot tell.
fn command_for_a_transaction(random: &mut StdRng) -> String {
    let [x, y] = [(); 2].map(|()| *["mug", "pen", "note"].choose(random).unwrap());
    let counter = *["mug", "pen"].choose(random).unwrap();
    let n = random.random_range(1..5);
    match random.random_range(0..38) {
        26..35 => deadline_command(random, "k"),
        35 => "SET k kept KEEPTTL".into(),
        36.. => "TTL k".into(),
        16 => format!(
            "SET k {n}{}",
            ["", " NX", " XX", " GET", " NX GET", " NX XX"]
                .choose(random)
                .unwrap()
        ),
        17 => format!("{} k", ["GET", "TYPE"].choose(random).unwrap()),
        18 => "GETDEL k".into(),
        19 => format!("HSETNX k {x} {n}"),
        20 => format!("HINCRBY k {x} 0"),
        21 => ["HINCRBY k mug 1.5", "HSET k mug 1 pen"]
            .choose(random)
            .unwrap()
            .to_string(),
        22 => format!("HSET k {counter} {}", i64::MAX - 3),
        23 => format!("HSTRLEN k {x}"),
        24 => "HSCAN k 0 MATCH *e*".into(),
        25 => "HRANDFIELD k 9".into(),
        0..4 => format!("HINCRBY k {counter} {n}"),
        4 | 5 => format!("HINCRBY k {x} -{n}"),
        6 => format!("HSET k {x} {n} {y} 0"),
        7 => format!("HMSET k note blue {counter} -{n}"),
        8 => format!("HDEL k {x} {y}"),
        9 => "DEL k".into(),
        10 => format!("HGET k {x}"),
        11 => format!("HMGET k {x} {y}"),
        12 => format!("HEXISTS k {x}"),
        _ => format!(
            "{} k",
            ["HGETALL", "HKEYS", "HVALS", "HLEN", "EXISTS"]
                .choose(random)
                .unwrap()
        ),
    }
}

#[test]
fn an_empty_field_and_the_largest_deadlines_get_the_same_replies() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let mut replies = Vec::new();
    for redis in [&mut real, &mut ours] {
        redis.send(&frame([&b"HSET"[..], b"k", b"", b"1"]))?;
        let mut said = vec![redis.receive()?.to_string()];
        for pattern in ["*", "**", "***", "?", "*?"] {
            said.push(redis.say(&format!("HSCAN k 0 MATCH {pattern}"))?);
        }
        for less in [0, 307, 308] {
            redis.call(&format!("PEXPIREAT k {}", i64::MAX - less))?;
            said.push(redis.say("EXPIRETIME k")?);
        }
        replies.push(said);
    }
    assert_eq!(replies[1], replies[0]);
    Ok(())
}

#[test]
fn adds_that_overflow_in_a_transaction_fail_alone() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let set = format!("HSET k mug {}", i64::MAX - 3);
    let adds = [
        "HINCRBY k mug 2",
        "HINCRBY k pen 1",
        "HINCRBY k mug 2",
        "HINCRBY k mug 1",
    ];
    let commands = [
        &[&set, "MULTI"],
        &adds[..],
        &["EXEC", "HMGET k mug pen", "HINCRBY k mug -5"],
    ]
    .concat();
    assert_eq!(ours.pipeline(&commands)?, real.pipeline(&commands)?);
    Ok(())
}

#[test]
fn adds_to_text_to_strings_and_in_a_row_are_answered_as_on_redis() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let nearly_full = format!("HSET a big {}", i64::MAX - 3);
    let commands = [
        "HSET a mug blue tea 02 tv 2",
        "HINCRBY a mug 1",
        "HINCRBY a tv 1",
        "HINCRBY a tea 1",
        "HINCRBY a tv 10",
        "HINCRBY a pen 1",
        "HINCRBY a tv 100",
        "MULTI",
        "HINCRBY a mug 1",
        "HINCRBY a tv 1",
        "EXEC",
        "HINCRBY a tv 1",
        &nearly_full,
        "HINCRBY a big 2",
        "HINCRBY a big 2",
        "HMGET a mug tea tv pen big",
        "SET s text",
        "HINCRBY s mug 1",
        "MULTI",
        "HINCRBY s mug 1",
        "EXEC",
        "TYPE s",
        "DEL s",
        "HINCRBY s mug 1",
    ];
    assert_eq!(ours.pipeline(&commands)?, real.pipeline(&commands)?);
    Ok(())
}

/// Commands on no key, whose replies must be Redis's.
const SAME_REPLIES: [&str; 23] = [
    "PING",
    "PING é",
    "PING a b",
    "ECHO é",
    "SELECT 0",
    "CLIENT GETNAME",
    "CLIENT SETNAME shop",
    "CLIENT GETNAME",
    "CONFIG GET maxmemory-policy",
    "CONFIG GET maxmemor[y]",
    "CONFIG GET none",
    "COMMAND INFO none",
    "EXEC",
    "DISCARD",
    "MULTI",
    "MULTI",
    "SET k 1",
    "DISCARD",
    "DBSIZE",
    "SCAN 0",
    "HELLO 4",
    "AUTH default any",
    "QUIT",
];
/// Commands that describe the server, so that only the kinds of their replies can be the same.
const SAME_KINDS: [&str; 6] = [
    "HELLO",
    "INFO server",
    "CLIENT ID",
    "COMMAND COUNT",
    "SLOWLOG LEN",
    "LATENCY LATEST",
];
/// Commands that Redis has only in cluster mode.
const CLUSTER_REPLIES: [&str; 5] = [
    "CLUSTER KEYSLOT {ada}é",
    "READONLY",
    "READWRITE",
    "ASKING",
    "SELECT 1",
];

#[test]
fn commands_on_no_key_get_the_same_replies() -> Result<()> {
    let cluster = crate::one_node(&[])?;
    for (commands, mode) in [(&SAME_REPLIES[..], "no"), (&CLUSTER_REPLIES, "yes")] {
        for hello in ["HELLO 2", "HELLO 3"] {
            let ((_server, mut real), mut ours) =
                (real_redis_in_mode(&cluster, mode)?, redis(&cluster)?);
            real.call(hello).and(ours.call(hello))?;
            for command in SAME_KINDS {
                let kind = |redis: &mut Redis| {
                    redis
                        .call(command)
                        .map(|reply| std::mem::discriminant(&reply))
                };
                assert_eq!(
                    kind(&mut ours)?,
                    kind(&mut real)?,
                    "{command} after {hello}"
                );
            }
            for command in commands {
                let [got, expected] =
                    [&mut ours, &mut real].map(|redis| redis.call(command).unwrap());
                assert_eq!(
                    essence("MGET", got),
                    essence("MGET", expected),
                    "{command} after {hello}"
                );
            }
        }
    }
    Ok(())
}

const UNLOCK: &str = r#"if redis.call("get",KEYS[1]) == ARGV[1] then return redis.call("del",KEYS[1]) else return 0 end"#;
/// `SCRIPT` stands for that script, and `SHA` for its hash.
const UNLOCKING: [&str; 12] = [
    "EVAL SCRIPT 1 lock mine",
    "SET lock mine NX EX 1000",
    "EVALSHA SHA 1 lock theirs",
    "GET lock",
    "EVALSHA SHA 1 lock mine",
    "HSET lock mine mine",
    "TTL lock",
    "EVALSHA SHA 1 lock mine",
    "HLEN lock",
    "SET lock 7",
    "EVAL SCRIPT 1 lock 7",
    "EXISTS lock",
];

#[test]
fn the_unlock_script_gets_the_same_replies() -> Result<()> {
    let cluster = crate::one_node(&[])?;
    let ((_server, mut real), mut ours) = (real_redis_in_mode(&cluster, "no")?, redis(&cluster)?);
    real.send(&crate::resp::frame(
        ["SCRIPT", "LOAD", UNLOCK].map(str::as_bytes),
    ))?;
    let sha = real.receive()?.to_string();
    for command in UNLOCKING {
        let frame = crate::resp::frame(command.split(' ').map(|word| match word {
            "SCRIPT" => UNLOCK.as_bytes(),
            "SHA" => sha.as_bytes(),
            word => word.as_bytes(),
        }));
        let [got, expected] = [&mut ours, &mut real].map(|redis| {
            redis.send(&frame).unwrap();
            redis.receive().unwrap().to_string()
        });
        // After an error's code, Redis names the line of the script.
        assert_eq!(
            got.split(' ').next(),
            expected.split(' ').next(),
            "{command}"
        );
    }
    Ok(())
}

/// A command that is added must be compared with Redis here, unless it is Cartwheel's own.
#[test]
fn every_command_is_documented_and_compared() -> Result<()> {
    let mut random = StdRng::seed_from_u64(0);
    let compared: Vec<_> = (0..2000)
        .flat_map(|_| random_commands(&mut random))
        .chain(crate::joins_versus_redis::templates().map(String::from))
        .chain(crate::types_versus_redis::templates().map(String::from))
        .collect();
    for command in redis(&crate::one_node(&[])?)?.call("COMMAND")?.parts() {
        let name = command.parts()[0].to_string().to_uppercase();
        let page = include_str!("../../../../docs/redis.md");
        assert!(
            page.contains(&format!("`{name}`")),
            "docs/redis.md lacks {name}"
        );
        let on_no_key = [&SAME_REPLIES[..], &SAME_KINDS, &CLUSTER_REPLIES].concat();
        let mut sent = compared
            .iter()
            .map(String::as_str)
            .chain(on_no_key)
            .chain(UNLOCKING);
        assert!(
            name.contains('.') || sent.any(|words| words.split(' ').next() == Some(&name)),
            "{name} is never sent"
        );
    }
    Ok(())
}

/// Each row is a difference that `docs/redis.md` lists.
#[test]
fn the_known_differences_are_as_documented() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let long_item = format!("HSET g {} 1", "x".repeat(1025));
    for (commands, theirs, mine) in [
        (&["HINCRBY b mug 1000001"][..], ":1000001", "-ERR"),
        (&["HSET e pen 1 mug 1", "HKEYS e"], "[pen mug]", "[mug pen]"),
        (&["HINCRBYFLOAT u mug 0.5"], "0.5", "-ERR"),
        (&["HSCAN none 0 COUNT 0"], "[0 []]", "-ERR"),
        (&["HRANDFIELD none -10001"], "[]", "-ERR"),
        (&["MULTI", "MGET none"], "+QUEUED", "-ERR"),
        (&["DISCARD"], "+OK", "+OK"),
        (&[&long_item], ":1", "-ERR"),
        (
            &["MULTI", "HSET h mug 1", "HSET i mug 1", "EXEC", "HLEN h"],
            ":1",
            ":0",
        ),
    ] {
        assert_eq!(real.pipeline(commands)?.pop().unwrap().to_string(), theirs);
        assert_has(ours.pipeline(commands)?.pop().unwrap(), mine);
    }
    Ok(())
}
