//! The same hash commands, sent to a real Redis and to Cartwheel.

use std::net::{SocketAddr, TcpListener};

use anyhow::Result;
use cartwheel_harness::{Cluster, wait_for};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::resp::{Redis, Value};
use crate::stock::{Program, with_client};
use crate::{NODE, PATIENCE, assert_has, redis, three_nodes};

fn real_redis(cluster: &Cluster) -> Result<(Program, Redis)> {
    let address: SocketAddr = TcpListener::bind((cluster.node(NODE).redis_addr.ip(), 0))?.local_addr()?;
    let (ip, port) = (address.ip().to_string(), address.port().to_string());
    let flags =
        ["--bind", &ip, "--port", &port, "--save", "", "--loglevel", "warning", "--protected-mode", "no"];
    let server = Program::start(with_client("redis-server").args(flags))?;
    Ok((server, wait_for("Redis", 5 * PATIENCE, || Redis::connect(address))?))
}

/// Commands that stay clear of the known differences. Nothing is added to `note`, which holds any bytes.
fn random_commands(random: &mut StdRng) -> Vec<String> {
    let mut pick = |choices: &[&'static str]| *choices.choose(random).unwrap();
    let [key, other] = [(); 2].map(|()| pick(&["a", "b", "c", "{a}é"]));
    let [x, y, z] = [(); 3].map(|()| pick(&["mug", "pen", "tea", "thé", "", "\0"]));
    let text = pick(&["blue", "", "007", "-0", "1.5", "\0é", "9223372036854775808", "-9223372036854775808"]);
    let (n, m) = (random.random_range(1..10), random.random_range(10..=1_000_000));
    match random.random_range(0..23) {
        // The read between keeps two adds from overlapping.
        0..4 => vec![format!("HINCRBY {key} {x} {m}"), format!("HLEN {key}")],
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
        16 => vec![format!("HGET {key}"), format!("HSET {key} {x} 1 {y}"), format!("HLEN {key} {x}")],
        17 => ["+1", "01", "1.0", "-0", ""].map(|step| format!("HINCRBY {key} {x} {step}")).into(),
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
        let mut entries: Vec<_> = parts.chunks(if command.starts_with("HGETALL") { 2 } else { 1 }).collect();
        entries.sort();
        entries.concat()
    };
    match reply {
        Value::Array(parts) if !command.starts_with("HMGET") => Value::Array(sorted(parts)),
        Value::Map(parts) => Value::Map(sorted(parts)),
        Value::Line(line) => Value::Line(line.split(';').next().unwrap().into()),
        reply => reply,
    }
}

#[test]
fn random_pipelines_get_the_same_replies() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let seed = rand::random();
    let mut random = StdRng::seed_from_u64(seed);
    for round in 0..200 {
        let hello = format!("HELLO {}", 2 + round % 2);
        real.call(&hello).and(ours.call(&hello))?;
        let commands: Vec<_> = (0..1 + round % 40).flat_map(|_| random_commands(&mut random)).collect();
        let replies = real.pipeline(&commands)?.into_iter().zip(ours.pipeline(&commands)?);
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

/// Within a transaction nothing overlaps, so more of the commands can be compared.
#[test]
fn random_transactions_on_one_key_get_the_same_replies() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let seed = rand::random();
    let mut random = StdRng::seed_from_u64(seed);
    for round in 0..300 {
        let hello = format!("HELLO {}", 2 + round % 2);
        real.call(&hello).and(ours.call(&hello))?;
        let mut commands: Vec<_> = (0..round % 8).map(|_| command_for_a_transaction(&mut random)).collect();
        commands.push("HGETALL k".into());
        let [expected, got] = [&mut real, &mut ours].map(|redis| {
            let (last, queued) = commands.split_last().unwrap();
            let all = [&["MULTI".into()], queued, &["EXEC".into(), last.clone()]].concat();
            let replies = redis.pipeline(&all).unwrap();
            let [.., executed, last] = &replies[..] else { unreachable!() };
            let replies = commands.iter().zip(executed.parts().iter().chain([last]));
            replies.map(|(command, reply)| essence(command, reply.clone())).collect::<Vec<_>>()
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
    match random.random_range(0..16) {
        0..4 => format!("HINCRBY k {counter} {n}"),
        4 | 5 => format!("HINCRBY k {x} -{n}"),
        6 => format!("HSET k {x} {n} {y} 0"),
        7 => format!("HMSET k note blue {counter} -{n}"),
        8 => format!("HDEL k {x} {y}"),
        9 => "DEL k".into(),
        10 => format!("HGET k {x}"),
        11 => format!("HMGET k {x} {y}"),
        12 => format!("HEXISTS k {x}"),
        _ => format!("{} k", ["HGETALL", "HKEYS", "HVALS", "HLEN", "EXISTS"].choose(random).unwrap()),
    }
}

/// Each row is a row of the table in `docs/clients.md`.
#[test]
fn the_known_differences_are_as_documented() -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let long_item = format!("HSET g {} 1", "x".repeat(1025));
    for (commands, theirs, mine) in [
        (&["HSET a mug blue", "HINCRBY a mug 1"][..], "-ERR hash value is not an integer", ":1"),
        (&["HINCRBY b mug 1000001"], ":1000001", "-ERR"),
        (&["HSET e pen 1 mug 1", "HKEYS e"], "[pen mug]", "[mug pen]"),
        (&["HSET f mug 1", "EXPIRE f 60"], ":1", "-ERR"),
        (&[&long_item], ":1", "-ERR"),
        (&["MULTI", "HSET h mug 1", "HSET i mug 1", "EXEC", "HLEN h"], ":1", ":0"),
    ] {
        assert_eq!(real.pipeline(commands)?.pop().unwrap().to_string(), theirs);
        assert_has(ours.pipeline(commands)?.pop().unwrap(), mine);
    }
    Ok(())
}
