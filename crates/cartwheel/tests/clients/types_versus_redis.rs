//! The same commands on sets, sorted sets, lists and counters, sent to a real Redis and to Cartwheel.

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::listing::scan;
use crate::resp::{Redis, Value, frame};
use crate::versus_redis::real_redis;
use crate::{redis, three_nodes};

/// The commands of each type. `K` is the key, a word that begins with `$` is one of its [`choices`], and `;` joins commands.
/// Redis looks at a key before a scan's options, and its order by name is defined only for equal scores.
pub const TYPES: [&[&str]; 5] = [
    &[
        "SADD K $name $name $name",
        "SADD K $name",
        "SADD K $small $small",
        "SREM K $name $name",
        "SMEMBERS K",
        "SCARD K",
        "SISMEMBER K $name",
        "SMISMEMBER K $name $name",
        "SSCAN K 0 COUNT 1000",
        "SSCAN K 0 MATCH $pattern COUNT 1000",
        "SSCAN K x",
        "SRANDMEMBER K $all",
        "SPOP K $all",
        "DEL K;SPOP K;SRANDMEMBER K;SADD K $name;SRANDMEMBER K;SRANDMEMBER K $index;SPOP K",
    ],
    &[
        "ZADD K $score $name $score $name",
        "ZADD K $small $name $small $name $small $name",
        "ZADD K $flag $score $name",
        "ZADD K $flag $flag $score $name $score $name",
        "ZADD K $flag $flag $score $name",
        "ZADD K $flag $score $name $score",
        "ZINCRBY K $score $name",
        "ZINCRBY K $score mug",
        "ZINCRBY K $small $name",
        "ZREM K $name $name",
        "ZCARD K",
        "ZSCORE K $name",
        "ZMSCORE K $name $name",
        "ZRANK K $name",
        "ZREVRANK K $name",
        "ZCOUNT K $bound $bound",
        "ZRANGE K 0 -1 WITHSCORES",
        "ZRANGE K $index $index $range",
        "ZRANGE K $bound $bound BYSCORE $range $range",
        "ZREVRANGE K $index $index $range",
        "ZRANGEBYSCORE K $bound $bound $range $range",
        "ZREVRANGEBYSCORE K $bound $bound $range",
        "ZREMRANGEBYRANK K $index $index",
        "ZREMRANGEBYSCORE K $bound $bound",
        "ZPOPMIN K $count",
        "ZPOPMAX K $count",
        "ZMPOP $keys K $extreme $counted",
        "ZSCAN K 0 MATCH $pattern",
        "ZRANDMEMBER K $all",
        "ZREMRANGEBYRANK K 1 -1;ZRANDMEMBER K;ZRANDMEMBER K $index $range",
    ],
    &[
        "LPUSH K $name $name",
        "RPUSH K $name $name $name",
        "RPUSH K mug $name mug",
        "LPUSHX K $name",
        "RPUSHX K $name $name",
        "LPOP K $count",
        "RPOP K $count",
        "LMPOP $keys K $end $counted",
        "LMOVE K K $end $end",
        "RPOPLPUSH K K",
        "LLEN K",
        "LINDEX K $index",
        "LRANGE K 0 -1",
        "LRANGE K $index $index",
        "LPOS K $name $find",
        "LPOS K mug $find $find",
        "LSET K $index $name",
        "LINSERT K $side $name $name",
        "LINSERT K $side mug $name",
        "LREM K $small $name",
        "LTRIM K $index $index",
    ],
    &[
        "INCR K",
        "DECR K",
        "INCRBY K $amount",
        "DECRBY K $amount",
        "SET K $small KEEPTTL;INCRBYFLOAT K $fraction;INCRBYFLOAT K $fraction",
        "DEL K;INCRBYFLOAT K $fraction",
        "SET K $amount",
        "SETNX K $amount",
        "GETSET K $small",
        "GETDEL K",
        "GET K",
        "STRLEN K",
        "APPEND K $small",
        "SETRANGE K $small $name",
        "GETRANGE K $small $index",
        "SUBSTR K $small $small",
    ],
    &[
        "HSET K $name 1 $name 2",
        "HINCRBY K $name $small",
        "HDEL K $name $name",
        "HKEYS K",
        "HMGET K $name $name",
        "HSCAN K 0 MATCH $pattern",
    ],
];
const ON_ANY_KEY: [&str; 6] = [
    "DEL K",
    "TYPE K",
    "EXISTS K",
    "EXPIREAT K 4000000000",
    "EXPIREAT K 4100000000;EXPIRETIME K",
    "PERSIST K",
];
const BY_NAME: [&str; 7] = [
    "ZADD K 0 $name 0 $name 0 $name",
    "ZADD K 0 $name",
    "ZLEXCOUNT K $cut $cut",
    "ZRANGEBYLEX K $cut $cut $range",
    "ZREVRANGEBYLEX K $cut $cut $range",
    "ZRANGE K $cut $cut BYLEX $range $range",
    "ZREMRANGEBYLEX K $cut $cut",
];
pub const LOOK: &str = "EXPIRETIME K;SMEMBERS K;ZRANGE K 0 -1 WITHSCORES;LRANGE K 0 -1;GET K";

pub fn templates() -> impl Iterator<Item = &'static str> {
    (TYPES.into_iter().flatten().chain(&BY_NAME)).flat_map(|it| it.split(';'))
}

/// They are separated by `|`. `_` is the empty word, and each character is one byte.
fn choices(kind: &str) -> &'static str {
    match kind {
        "name" => {
            "mug|mug|pen|tea|mud|_|7|\u{0}|\u{f5}|\u{fb}mug|\u{ff}|a-name-too-long-for-a-context-to-keep"
        }
        "small" => "0|1|1|2|3|-1|-2",
        "index" => "0|0|1|2|3|-1|-1|-2|-4|100|-100|9223372036854775807|x",
        "count" => "|||0|1|2|100|-1|x|1 1",
        "all" => "0|100|x|1 1",
        "amount" => {
            "0|1|5|-3|999999|2500000|-1000000000001|9223372036854775807|-9223372036854775808|1.5|007|_"
        }
        "fraction" => "0|0.5|-0.25|1.0e3|.125|-2|1000000.5|x|inf|nan|_",
        "score" => {
            "0|1|2|-1|1.5|0.1|0.2|-0.3|19.99|1799074650123|1799074650.123456|1e-5|1e20|3e-300|1.7e308|inf|-inf|+inf|nan|1e999|x|_"
        }
        "bound" => "-inf|-inf|+inf|inf|0|1|2|(0|(1|(2|1.5|(-inf|(|1e999|x|nan",
        "cut" => "-|-|+|+|[mug|(mug|[pen|(pen|[|(|[\u{f5}|mug|+x",
        "flag" => "|NX|XX|gt|LT|CH|INCR",
        "range" => {
            "|||WITHSCORES|withscores|REV|LIMIT 0 2|LIMIT 1 1|LIMIT -1 2|LIMIT 1 -3|LIMIT 0 0|LIMIT x 1|LIMIT 1|NOW"
        }
        "pattern" => "m*|?e?|[^m]*|\u{ff}|?mug",
        "keys" => "1|1|1|1|1|0|9",
        "extreme" => "MIN|max|MAX|left",
        "end" => "LEFT|left|RIGHT|right|up",
        "side" => "BEFORE|after|AFTER|left",
        "counted" => "|||COUNT 2|COUNT 100|COUNT 0|COUNT|COUNT 1 COUNT 1",
        "find" => {
            "||RANK 2|RANK -1|RANK -2|RANK 0|RANK x|COUNT 0|COUNT 2|COUNT -1|MAXLEN 2|MAXLEN 0|MAXLEN -1|RANK"
        }
        _ => unreachable!("{kind} has no choices"),
    }
}

pub fn fill_in(template: &str, key: &str, random: &mut StdRng) -> Vec<String> {
    let mut fill = |word| match str::strip_prefix(word, '$') {
        Some(kind) => *Vec::from_iter(choices(kind).split('|'))
            .choose(random)
            .unwrap(),
        None if word == "K" => key,
        None => word,
    };
    let command = |command| Vec::from_iter(str::split(command, ' ').map(&mut fill)).join(" ");
    template.split(';').map(command).collect()
}

/// Most are of one type, so that the key gets to hold something.
pub fn random_commands(key: usize, count: usize, random: &mut StdRng) -> Vec<String> {
    let next = |_| {
        let templates = match (random.random_range(0..10), TYPES.get(key)) {
            (0, _) => &ON_ANY_KEY[..],
            (_, None) => &BY_NAME,
            (1, _) => TYPES.choose(random).unwrap(),
            (_, Some(own)) => own,
        };
        fill_in(
            templates.choose(random).unwrap(),
            &format!("k{key}"),
            random,
        )
    };
    (0..count).flat_map(next).collect()
}

pub fn send(redis: &mut Redis, commands: &[String]) -> Result<Vec<Value>> {
    let framed = |command: &String| {
        let bytes = |word: &str| Vec::from_iter(word.replace('_', "").chars().map(|it| it as u8));
        frame(
            Vec::from_iter(command.split_whitespace().map(bytes))
                .iter()
                .map(Vec::as_slice),
        )
    };
    redis.send(&Vec::from_iter(commands.iter().flat_map(framed)))?;
    commands.iter().map(|_| redis.receive()).collect()
}

/// Sorts what Redis promises no order of.
pub fn essence(command: &str, mut reply: Value) -> Value {
    let sort = |parts: &mut Vec<Value>, size| {
        let mut entries = Vec::from_iter(parts.chunks(size));
        entries.sort();
        *parts = entries.concat();
    };
    if let Value::Array(parts) | Value::Set(parts) = &mut reply {
        match (command.split(' ').next().unwrap(), &mut parts[..]) {
            ("SMEMBERS" | "SPOP" | "SRANDMEMBER" | "ZRANDMEMBER" | "HKEYS", _) => sort(parts, 1),
            ("SSCAN", [_, Value::Array(page)]) => sort(page, 1),
            ("HSCAN", [_, Value::Array(page)]) => sort(page, 2),
            _ => {}
        }
    }
    reply
}

/// `run` gives a reply for each of the commands, which are all on one key.
fn compare(run: impl Fn(&mut Redis, &[String]) -> Result<Vec<Value>>) -> Result<()> {
    let cluster = three_nodes()?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    let seed = crate::seed();
    let random = &mut StdRng::seed_from_u64(seed);
    for round in 0..1500 {
        let hello = format!("HELLO {}", random.random_range(2..=3));
        real.call(&hello).and(ours.call(&hello))?;
        let key = random.random_range(0..=TYPES.len());
        let mut commands = random_commands(key, 1 + round % 30, random);
        if random.random_ratio(1, 4) {
            commands.insert(0, format!("DEL k{key}"));
        }
        let look = fill_in(LOOK, &format!("k{key}"), random);
        let expected = [run(&mut real, &commands)?, send(&mut real, &look)?].concat();
        let got = [run(&mut ours, &commands)?, send(&mut ours, &look)?].concat();
        commands.extend(look);
        assert_eq!(got.len(), commands.len());
        for (place, (got, expected)) in got.into_iter().zip(expected).enumerate() {
            let command = &commands[place];
            let [got, expected] = [got, expected].map(|reply| essence(command, reply));
            assert!(
                got == expected,
                "seed {seed}: {command:?} gave {got}, not {expected}, after {hello} and {:?}",
                &commands[..place]
            );
        }
        if round % 100 == 0 {
            for name in ["set", "zset", "list", "string", "hash"] {
                let options = format!("TYPE {name} COUNT 1000");
                assert_eq!(
                    scan(&mut ours, &options)?,
                    scan(&mut real, &options)?,
                    "seed {seed}"
                );
            }
        }
    }
    Ok(())
}

#[test]
fn random_pipelines_of_every_type_get_the_same_replies() -> Result<()> {
    compare(send)
}

#[test]
fn random_transactions_of_every_type_get_the_same_replies() -> Result<()> {
    compare(|redis, commands| {
        let all = [&["MULTI".into()], commands, &["EXEC".into()]].concat();
        Ok(send(redis, &all)?.pop().unwrap().parts().into())
    })
}
