//! Scripts, renames, and transactions that watch keys or have several, sent to a real Redis and to Cartwheel.

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::resp::{Redis, Value};
use crate::types_versus_redis::{LOOK, TYPES, essence, fill_in, random_commands, send};
use crate::versus_redis::real_redis_in_mode;
use crate::{redis, three_nodes};

/// A script that sends its arguments as a command.
const RELAY: &str = "return(redis.pcall(unpack(ARGV)))";
const RELAY_HASH: &str = "4b005980715f6c134a1ca294e21e3881d0061e0f";

/// `A`, `B` and `C` are any of three keys. Each write that comes between `WATCH` and `MULTI` leaves a trace, or is none on Redis too.
const STORIES: [&str; 18] = [
    "RENAME A B",
    "RENAME A B;RENAME B C",
    "RENAMENX A B",
    "DEL B;RENAMENX A B",
    "WATCH A;MULTI;TYPE A;EXPIREAT A 4000000001;EXEC",
    "WATCH A B;MULTI;EXPIREAT B 4000000002;RPUSH C mug;EXEC",
    "WATCH A;SET B 5;MULTI;INCR C;EXEC",
    "WATCH A B;RPUSH C pen;WATCH C;MULTI;SET A 1;SET B 2;EXEC",
    "WATCH A;DEL B;MULTI;HINCRBY A mug 1;EXEC",
    "DEL A;HINCRBY A mug 3;WATCH B;HINCRBY A mug -1;MULTI;EXEC",
    "WATCH A;SET A 7;UNWATCH;MULTI;GET A;EXEC",
    "WATCH A;SET A 8;MULTI;DISCARD;MULTI;GET A;EXEC",
    "WATCH A;SET A 9;MULTI;EXEC;MULTI;DEL A;EXEC",
    "MULTI;EXISTS A B C;DEL A B;EXPIRE C x;EXISTS A C;EXEC",
    "SCRIPT FLUSH;SCRIPT EXISTS HASH;EVALSHA HASH 1 A TYPE A",
    "SCRIPT LOAD RELAY;SCRIPT EXISTS HASH 0;EVALSHA HASH 1 A TYPE A",
    "MULTI;EVAL RELAY 1 A DEL A;EVAL RELAY 1 B SADD B tea;TYPE A;EXEC",
    "EVAL RELAY 9 A;EVAL RELAY -1;EVAL RELAY x",
];

pub fn templates() -> impl Iterator<Item = &'static str> {
    STORIES.iter().flat_map(|it| it.split(';'))
}

/// Commands of one type, and now and then of another.
fn some_on(key: &str, random: &mut StdRng) -> Vec<String> {
    let kind = random.random_range(0..TYPES.len());
    let commands = random_commands(kind, 4, random).into_iter();
    let commands = commands.map(|it| it.replace(&format!(" k{kind}"), &format!(" {key}")));
    let first = random.random_bool(0.5).then(|| format!("DEL {key}"));
    first.into_iter().chain(commands).collect()
}

/// `round` gives what to send, and the commands whose replies those of the last are, or else of all.
fn compare(round: impl Fn([&str; 3], &mut StdRng) -> (Vec<String>, Vec<String>)) -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis_in_mode(&cluster, "no")?, redis(&cluster)?);
    let (random, keys) = (&mut StdRng::seed_from_u64(SEED), ["{t}a", "{t}b", "{t}c"]);
    for _ in 0..400 {
        let hello = format!("HELLO {}", random.random_range(2..=3));
        real.call(&hello).and(ours.call(&hello))?;
        let (sent, meant) = round([(); 3].map(|()| *keys.choose(random).unwrap()), random);
        let look = format!("{LOOK};HKEYS K;HMGET K mug pen tea");
        let look = keys.map(|key| fill_in(&look, key, random)).concat();
        let ask = |redis: &mut Redis| -> Result<Vec<Value>> {
            let mut replies = send(redis, &sent)?;
            if sent.len() != meant.len() {
                replies = replies.pop().unwrap().parts().into();
            }
            replies.extend(send(redis, &look)?);
            let pairs = meant.iter().chain(&look).zip(replies);
            Ok(pairs.map(|(command, it)| essence(command, it)).collect())
        };
        let (got, expected) = (Value::Array(ask(&mut ours)?), Value::Array(ask(&mut real)?));
        assert!(got == expected, "{sent:?} gave\n{got}, not\n{expected}");
    }
    Ok(())
}

const SEED: u64 = 1;

#[test]
fn random_commands_in_scripts_get_the_same_replies() -> Result<()> {
    compare(|[key, ..], random| {
        let meant = some_on(key, random);
        let sent = meant.iter().map(|it| format!("EVAL {RELAY} 1 {key} {it}"));
        (sent.collect(), meant)
    })
}

#[test]
fn random_transactions_on_several_keys_get_the_same_replies() -> Result<()> {
    compare(|keys, random| {
        let meant = keys.map(|key| some_on(key, random)).concat();
        let start = [format!("WATCH {}", keys[0]), "MULTI".into()];
        (
            [
                &start[random.random_range(0..2)..],
                &meant,
                &["EXEC".into()],
            ]
            .concat(),
            meant,
        )
    })
}

#[test]
fn random_renames_and_watches_get_the_same_replies() -> Result<()> {
    compare(|[a, b, c], random| {
        let fill = |word| match word {
            "A" => a,
            "B" => b,
            "C" => c,
            "RELAY" => RELAY,
            "HASH" => RELAY_HASH,
            word => word,
        };
        let (mut sent, story) = (some_on(a, random), STORIES.choose(random).unwrap());
        sent.extend(
            story
                .split(';')
                .map(|it| Vec::from_iter(it.split(' ').map(fill)).join(" ")),
        );
        (sent.clone(), sent)
    })
}
