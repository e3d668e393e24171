//! What a positive `HINCRBY` is answered with, though it makes no read.

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};

use crate::known_issues::in_the_west_alone;
use crate::resp::Redis;
use crate::{BINARY, assert_has, one_node, redis, three_nodes};

#[test]
fn hincrby_on_text_is_refused() -> Result<()> {
    let cluster = one_node(&[])?;
    let replies =
        redis(&cluster)?.pipeline(&["HSET k mug blue", "HINCRBY k mug 3", "HGET k mug"])?;
    let replies = Vec::from_iter(replies.iter().map(ToString::to_string));
    assert_eq!(replies, [":1", "-ERR hash value is not an integer", "blue"]);
    Ok(())
}

#[test]
fn an_add_is_not_refused_for_text_that_has_been_removed_out_of_sight() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut east = redis(&cluster)?;
    east.call("HSET k mug blue")?;
    cluster.settle()?;
    cluster.cut_off(&["west-1"])?;
    assert_eq!(east.say("DEL k")?, ":1");
    // One node cannot save it, but tries.
    let reply = Redis::connect(cluster.node("west-1").redis_addr)?.say("HINCRBY k mug 3")?;
    assert!(reply.starts_with("-UNCONFIRMED"), "{reply}");
    Ok(())
}

/// One read of the socket brings all of a pipeline, so its adds share a convoy.
#[test]
fn pipelined_adds_are_answered_in_turn() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    for (key, count) in (0..20).map(|key| (key, 20)).chain([(20, 3000)]) {
        let replies = redis.pipeline(&vec![format!("HINCRBY {key} mug 1"); count])?;
        let replies = Vec::from_iter(replies.iter().map(ToString::to_string));
        ensure!(
            replies.iter().all(|reply| reply.starts_with(':')),
            "{replies:?}"
        );
        let in_turn = Vec::from_iter((1..=count).map(|sum| format!(":{sum}")));
        assert_eq!(
            replies, in_turn,
            "adds were answered with each other's sums"
        );
    }
    Ok(())
}

/// The cart has one mug, on a disk that may be old.
#[test]
fn hincrby_gives_no_quantity_in_an_outage_after_the_local_owner_has_restarted() -> Result<()> {
    assert_eq!(
        in_the_west_alone("HINCRBY k mug 10", Cluster::restart)?,
        "$-1"
    );
    Ok(())
}

#[test]
fn an_add_that_is_kept_beside_text_is_answered_with_no_quantity() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    redis.call("HSET k mug blue")?;
    cluster.settle()?;
    cluster.cut_off(&["east-1"])?;
    assert_eq!(redis.say("CART.ADD k mug 3 W 1")?, "$-1");
    cluster.heal()?;
    cluster.settle()?;
    assert_eq!(redis.say("HGET k mug")?, "blue");
    Ok(())
}

/// The east is cut off with two nodes, so it saves an add that only its own copy speaks against.
#[test]
fn an_add_that_overflows_and_is_saved_stays_and_is_told_no_number() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let mut redis = redis(&cluster)?;
    let fits = format!("[:{} $-1]", i64::MAX - 1);
    let cases = [
        ("{t}a", &["HINCRBY {t}a mug 3"][..], "$-1"),
        ("{t}b", &["CART.ADD {t}b mug 3 ID click"], "$-1"),
        (
            "{t}c",
            &["MULTI", "HINCRBY {t}c mug 1", "HINCRBY {t}c mug 2", "EXEC"],
            &fits,
        ),
    ];
    for (key, ..) in cases {
        redis.call(&format!("HSET {key} mug {}", i64::MAX - 2))?;
    }
    cluster.settle()?;
    cluster.cut_off(&["east-1", "east-2"])?;
    for (key, commands, expected) in cases {
        let reply = redis.pipeline(commands)?.pop().unwrap().to_string();
        // In an outage any add may be told no number.
        assert!(reply == expected || reply == "[$-1 $-1]", "{key}: {reply}");
    }
    cluster.heal()?;
    cluster.settle()?;
    for (key, ..) in cases {
        assert_eq!(redis.say(&format!("HGET {key} mug"))?, i64::MAX.to_string());
        assert_has(redis.say(&format!("HINCRBY {key} mug 1"))?, "overflow");
        let lowered = redis.say(&format!("HINCRBY {key} mug -5"))?;
        assert_eq!(lowered, format!(":{}", i64::MAX - 5));
    }
    Ok(())
}

#[test]
fn no_add_or_merge_changes_the_type_of_a_key() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.call("HSET guest mug 2")?;
    for (key, first) in [
        ("string", "SET string x"),
        ("set", "SADD set x"),
        ("zset", "ZADD zset 1 x"),
        ("list", "RPUSH list x"),
    ] {
        let context = context_of(&mut redis, key)?;
        redis.call(first)?;
        for command in [
            "HINCRBY _ mug 1",
            "CART.ADD _ mug 1",
            "CART.WRITE _ ADD mug 1",
            "CART.WRITE _ CONTEXT ? SET mug 1",
            "CART.WRITE _ CONTEXT ? ADD mug 1 REMOVE pen",
            "CART.MERGE _ guest",
        ] {
            let reply = redis.say(&command.replace('_', key).replace('?', &context))?;
            assert!(reply.starts_with("-WRONGTYPE"), "{command}: {reply}");
        }
        assert_eq!(redis.say(&format!("TYPE {key}"))?, format!("+{key}"));
    }
    assert_eq!(redis.say("HGET guest mug")?, "2");
    Ok(())
}

/// The `DEL` reads first, so the add often overtakes it. Its reply is still written first.
#[test]
fn an_add_is_not_told_what_its_connection_did_after_its_turn() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    for key in 0..200 {
        let commands = [
            format!("DEL {key}"),
            format!("CART.ADD {key} mug 3 ID click"),
        ];
        assert_eq!(redis.pipeline(&commands)?[1].to_string(), ":3");

        let commands = ["HLEN _", "HINCRBY _ mug 1", "CART.ADD _ mug 1"];
        let replies = redis.pipeline(&commands.map(|it| it.replace('_', &format!("k{key}"))))?;
        let mut sums = [1, 2].map(|at| replies[at].to_string());
        sums.sort();
        assert_eq!(sums, [":1", ":2"]);
    }
    Ok(())
}

fn context_of(redis: &mut Redis, key: &str) -> Result<String> {
    Ok(redis.call(&format!("CART.GET {key}"))?.parts()[1].to_string())
}

#[test]
fn a_write_with_a_context_may_replace_text_and_may_not_add_to_it() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for (changes, left) in [
        ("SET mug 2", "2"),
        ("REMOVE mug ADD mug 3", "3"),
        ("CLEAR ADD mug 4", "4"),
        ("SET pen 1 ADD mug 5", "blue"),
    ] {
        redis.call("HSET k mug blue")?;
        let context = context_of(&mut redis, "k")?;
        let reply = redis.say(&format!("CART.WRITE k CONTEXT {context} {changes}"))?;
        assert_eq!(reply.starts_with("-ERR"), left == "blue", "{reply}");
        assert_eq!(redis.say("HGET k mug")?, left);
    }
    Ok(())
}

#[test]
fn an_add_that_is_kept_beside_another_type_is_answered_with_no_quantity() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    redis.pipeline(&["SET 0 x", "INCR 1", "SADD 2 x", "ZADD 3 1 x", "RPUSH 4 x"])?;
    cluster.settle()?;
    cluster.cut_off(&["east-1"])?;
    for key in 0..5 {
        assert_eq!(redis.say(&format!("CART.ADD {key} mug 3 W 1"))?, "$-1");
        // It is a hash by now.
        assert_eq!(redis.say(&format!("CART.ADD {key} pen 2 W 1"))?, ":2");
    }
    Ok(())
}

/// The west is sent none of the east's writes, and saves its own with the third node.
#[test]
fn an_add_through_an_owner_that_has_missed_text_or_a_type_is_told_no_number() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.cut_one_way(&["east-1"], &["west-1"])?;
    cluster.cut_one_way(&["west-1"], &["east-1"])?;
    let mut east = redis(&cluster)?;
    let mut west = Redis::connect(cluster.node("west-1").redis_addr)?;
    let mut keys = (0..).map(|it| format!("k{it}"));
    for first in ["HSET _ mug blue", "SET _ blue", "SADD _ blue"] {
        for adds in [
            &["HINCRBY _ mug 1"][..],
            &["CART.ADD _ mug 1"],
            &["CART.ADD _ mug 1 ID click"],
            &["MULTI", "HINCRBY _ mug 1", "HINCRBY _ mug 2", "EXEC"],
        ] {
            let key = keys.next().unwrap();
            let saved = east.say(&first.replace('_', &key))?;
            ensure!(!saved.starts_with('-'), "{saved}");
            let replies =
                west.pipeline(&Vec::from_iter(adds.iter().map(|it| it.replace('_', &key))))?;
            let reply = replies[adds.len() - 1].to_string();
            let has_a_number = reply.split(['[', ' ']).any(|it| it.starts_with(':'));
            assert!(!has_a_number, "{first}, {adds:?} was answered with {reply}");
        }
    }
    Ok(())
}

/// As above. An add is refused only if its owner has got the value meanwhile, and then leaves nothing.
#[test]
fn an_add_whose_owner_has_missed_text_or_a_type_is_kept_beside_it() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.cut_one_way(&["east-1"], &["west-1"])?;
    cluster.cut_one_way(&["west-1"], &["east-1"])?;
    let mut east = redis(&cluster)?;
    let mut west = Redis::connect(cluster.node("west-1").redis_addr)?;
    let (mut keys, mut kept) = ((0..).map(|it| format!("k{it}")), 0);
    for (first, error, question, answer) in [
        ("HSET _ mug blue", "-ERR hash value", "HGET _ mug", "blue"),
        ("SET _ blue", "-WRONGTYPE", "GET _", "blue"),
        ("SADD _ blue", "-WRONGTYPE", "SMEMBERS _", "[blue]"),
    ] {
        for adds in [
            &["HINCRBY _ mug 1"][..],
            &["CART.ADD _ mug 1"],
            &["MULTI", "HINCRBY _ mug 1", "HINCRBY _ pen 2", "EXEC"],
        ] {
            let key = keys.next().unwrap();
            let on_key = |command: &str| command.replace('_', &key);
            east.pipeline(&[first, "EXPIRE _ 1000"].map(on_key))?;
            let replies = west.pipeline(&Vec::from_iter(adds.iter().copied().map(on_key)))?;
            let reply = replies[adds.len() - 1].to_string();
            let is_kept = reply.trim_start_matches('[').starts_with("$-1");
            assert!(
                is_kept || reply.contains(error),
                "{first}, {adds:?}: {reply}"
            );
            kept += usize::from(is_kept);
            assert_eq!(west.say(&on_key(question))?, answer);
            assert_eq!(west.say(&on_key("PERSIST _"))?, ":1");
            let cart = cluster.client("west-1").cart(&key)?.json()?;
            let listed = [&cart["concurrent"]["mug"]["added"], &cart["items"]["mug"]];
            assert_eq!(
                listed.iter().any(|it| **it == 1),
                is_kept,
                "{reply}: {cart}"
            );
            if adds.len() > 1 && first.starts_with("HSET") {
                assert_eq!(west.say(&on_key("HGET _ pen"))?, "2");
            }
        }
    }
    assert!(kept > 0, "the west has missed no value");
    Ok(())
}
