//! `WATCH`, `RENAME` and transactions on several keys, in races and faults.

use std::thread;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::resp::Redis;
use crate::scripts::eval;
use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes};

#[test]
fn of_racing_scripts_and_watched_transactions_none_loses_an_update_while_they_take_turns()
-> Result<()> {
    let cluster = one_node(&[])?;
    redis(&cluster)?.call("SET count 0")?;
    let by_watch = |redis: &mut Redis| loop {
        let count: u32 = redis.pipeline(&["WATCH count", "GET count"])?[1]
            .to_string()
            .parse()?;
        let set = format!("SET count {}", count + 1);
        match &*redis.pipeline(&["MULTI", &set, "EXEC"])?[2].to_string() {
            "[+OK]" => return Ok(()),
            reply => ensure!(reply == "*-1", "{reply}"),
        }
    };
    let by_script = |redis: &mut Redis| {
        let script = "return redis.call('set', KEYS[1], redis.call('get', KEYS[1]) + 1)";
        eval(redis, script, "1 count").map(|reply| assert_eq!(reply, "+OK"))
    };
    let ways: [fn(&mut Redis) -> Result<()>; 4] = [by_watch, by_watch, by_script, by_script];
    thread::scope(|scope| {
        for add_one in ways {
            let mut redis = redis(&cluster).unwrap();
            scope.spawn(move || (0..50).for_each(|_| add_one(&mut redis).unwrap()));
        }
    });
    let lost = cluster
        .client(NODE)
        .metric("cartwheel_turns_lost_total", &[])?;
    assert!(redis(&cluster)?.say("GET count")? == "200" || lost > 0.0);
    Ok(())
}

#[test]
fn a_rename_carries_details_a_deadline_and_thousands_of_members_to_any_slot() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let add = json!({"op": "add", "item": "mug", "quantity": 2, "details": {"cents": 899}});
    cluster.client(NODE).change("guest", &json!(null), add)?;
    for thousand in 0..10 {
        let members = (0..1000).map(|it| format!(" {thousand}-{it}"));
        redis.call(&format!("SADD wishes{}", String::from_iter(members)))?;
    }
    for (command, reply) in [
        ("EXPIREAT guest 4000000000", ":1"),
        ("RENAME guest ada", "+OK"),
        ("EXPIRETIME ada", ":4000000000"),
        ("RENAME wishes hers", "+OK"),
        ("SCARD hers", ":10000"),
        ("EXISTS guest wishes", ":0"),
    ] {
        assert_eq!(redis.say(command)?, reply, "{command}");
    }
    let cart = cluster.client(NODE).cart("ada")?.json()?;
    assert_eq!(
        [&cart["items"], &cart["details"]],
        [&json!({"mug": 2}), &json!({"mug": {"cents": 899}})]
    );
    Ok(())
}

#[test]
fn a_line_that_is_moved_to_a_full_cart_stays_where_it_was() -> Result<()> {
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        nodes_per_dc: 1,
        init_args: vec!["--max-cart-bytes=65536".into()],
        ..Spec::new(BINARY)
    })?;
    let mut redis = redis(&cluster)?;
    let keep = format!("HSET {{ada}}:later mug {}", "x".repeat(100_000));
    let commands = [
        "HSET {ada}:cart mug 1",
        "MULTI",
        "HDEL {ada}:cart mug",
        &keep,
        "EXEC",
        "HGET {ada}:cart mug",
    ];
    let replies = redis.pipeline(&commands)?;
    assert_has(&replies[4], "-ERR this write would grow");
    assert_eq!(replies[5].to_string(), "1");
    let replies = redis.pipeline(&["MULTI", "HSET {ada}:cart pen 1", &keep, "EXEC"])?;
    assert_has(&replies[3], "-UNCONFIRMED some of");
    Ok(())
}

#[test]
fn in_a_cut_off_data_center_what_depends_on_a_read_fails_and_changes_nothing() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    assert_eq!(
        redis.pipeline(&["SET {t}a 1", "WATCH {t}a"])?[1].to_string(),
        "+OK"
    );
    cluster.cut_off(&[NODE])?;
    for commands in [
        &["MULTI", "SET {t}b 2", "EXEC"][..],
        &["RENAME {t}a {t}b"],
        &["EVAL redis.call('del',KEYS[1]) 1 {t}a"],
    ] {
        assert_has(redis.pipeline(commands)?.pop().unwrap(), "too few owners");
    }
    cluster.heal()?;
    cluster.settle()?;
    let values = cluster.wait_for("a read", |_| {
        let reply = redis.say("MGET {t}a {t}b")?;
        ensure!(reply.starts_with('['));
        Ok(reply)
    })?;
    assert_eq!(values, "[1 $-1]");
    Ok(())
}

#[test]
fn racing_transactions_on_two_watched_keys_apply_whole_or_not_at_all_through_one_node() -> Result<()>
{
    let cluster = one_node(&[])?;
    let race = |mut redis: Redis| -> Result<()> {
        for _ in 0..100 {
            redis.call("WATCH {ada}:cart {ada}:wishes")?;
            let both = [
                "MULTI",
                "HINCRBY {ada}:cart mug 1",
                "HINCRBY {ada}:wishes mug 1",
                "EXEC",
            ];
            let reply = redis.pipeline(&both)?[3].to_string();
            ensure!(!reply.starts_with("-UNCONFIRMED some of"), "{reply}");
        }
        Ok(())
    };
    thread::scope(|scope| {
        for _ in 0..6 {
            let redis = redis(&cluster).unwrap();
            scope.spawn(move || race(redis).unwrap());
        }
    });
    let mut redis = redis(&cluster)?;
    let mugs = redis.say("HGET {ada}:cart mug")?;
    assert!(mugs.parse::<u32>()? > 0);
    assert_eq!(redis.say("HGET {ada}:wishes mug")?, mugs);
    Ok(())
}
