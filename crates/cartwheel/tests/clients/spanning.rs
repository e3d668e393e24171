//! `WATCH`, `RENAME` and transactions on several keys, in races and faults.

use std::net::Shutdown;
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;
use socket2::SockRef;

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
    let by_script = "EVAL redis.call('hset',KEYS[1],'mug',string.rep('x',100000)) 1 {ada}:later";
    for (first, beside, keep) in [
        ("PING", "HLEN {ada}:cart", by_script),
        ("WATCH {ada}:cart", "HLEN {ada}:cart", &keep),
        ("PING", "HSET {ada}:cart edited 1", &keep),
    ] {
        let replies =
            redis.pipeline(&[first, "MULTI", "HDEL {ada}:cart mug", beside, keep, "EXEC"])?;
        assert_eq!(redis.say("HGETALL {ada}:cart")?, "[mug 1]");
        assert_has(&replies[5], "-ERR this write would grow");
    }
    let replies = redis.pipeline(&["MULTI", "HSET {ada}:cart pen 1", &keep, "EXEC"])?;
    assert_has(&replies[3], "-ERR this write would grow");
    assert_eq!(redis.say("HGETALL {ada}:cart")?, "[mug 1]");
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

/// Has two connections send their commands at once, the second a little later each time, on new keys in place of `#`.
/// `is_right` gets the last reply of each, and that of `read`. Only a node so starved that a hold lapses may get one wrong.
fn race(
    fill: &str,
    sides: [&[&str]; 2],
    read: &str,
    is_right: fn([&str; 3]) -> bool,
) -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let east = [NODE, "east-2"];
    cluster.slow_down(
        &["central-1", "central-2", "west-1", "west-2"],
        Duration::from_millis(5),
    )?;
    let mut connections = [redis(&cluster)?, redis(&cluster)?];
    let (mut wrong, mut took) = (Vec::new(), Duration::ZERO);
    for number in 0..60 {
        let named = |command: &str| command.replace('#', &format!("{{{number}}}"));
        connections[0].call(&named(fill))?;
        let (start, began) = (&Barrier::new(2), Instant::now());
        let delays = [Duration::ZERO, took * (number % 20) / 20];
        let last_replies = thread::scope(|scope| {
            let racers = connections.iter_mut().zip(sides).zip(delays);
            let racers = Vec::from_iter(racers.map(|((redis, commands), delay)| {
                scope.spawn(move || {
                    let mut last = String::new();
                    for command in commands {
                        if *command == GO {
                            start.wait();
                            thread::sleep(delay);
                        } else {
                            last = redis.say(&named(command)).unwrap();
                        }
                    }
                    last
                })
            }));
            Vec::from_iter(racers.into_iter().map(|it| it.join().unwrap()))
        });
        if number % 20 == 0 {
            took = began.elapsed();
        }
        let left = connections[0].say(&named(read))?;
        if !is_right([&last_replies[0], &last_replies[1], &left]) {
            wrong.push((last_replies, left));
        }
    }
    let excused = total(&cluster, &east, "cartwheel_turns_lost_total")?
        + total(&cluster, &east, "cartwheel_holds_lapsed_total")?;
    assert!(wrong.len() as f64 <= excused, "{wrong:?}");
    Ok(())
}

pub fn total(cluster: &Cluster, nodes: &[&str], metric: &str) -> Result<f64> {
    nodes
        .iter()
        .map(|it| cluster.client(it).metric(metric, &[]))
        .sum()
}

/// The race begins here.
const GO: &str = "go";

#[test]
fn a_second_rename_wipes_no_add_that_follows_the_first() -> Result<()> {
    let first = [GO, "RENAME guest# ada#", "HINCRBY ada# pen 1"];
    race(
        "HSET guest# mug 1",
        [&first, &first[..2]],
        "HGETALL ada#",
        |[.., left]| left == "[mug 1 pen 1]",
    )
}

#[test]
fn a_rename_undoes_no_removal() -> Result<()> {
    let sides = [&[GO, "RENAME guest# ada#"][..], &[GO, "HDEL guest# mug"]];
    race(
        "HSET guest# mug 1 pen 1",
        sides,
        "HEXISTS ada# mug",
        |replies| matches!(replies, ["+OK", ":1", ":0"] | ["+OK", ":0", ":1"]),
    )
}

#[test]
fn a_watched_transaction_applies_whole_or_answers_nil_beside_a_plain_write() -> Result<()> {
    let moves = [
        "WATCH a# b#",
        "MULTI",
        "HSET a# mug 1",
        "HDEL b# mug",
        GO,
        "EXEC",
    ];
    race(
        "HSET b# mug 1",
        [&moves, &[GO, "HINCRBY b# pen 1"]],
        "HLEN a#",
        |replies| matches!(replies, ["[:1 :1]", _, ":1"] | ["*-1", _, ":0"]),
    )
}

#[test]
fn of_two_transactions_that_each_write_what_the_other_watches_one_succeeds() -> Result<()> {
    let coupon = ["WATCH points#", "MULTI", "SET coupon# 1", GO, "EXEC"];
    let points = ["WATCH coupon#", "MULTI", "SET points# 1", GO, "EXEC"];
    race(
        "PING",
        [&coupon, &points],
        "EXISTS coupon# points#",
        |replies| matches!(replies, ["[+OK]", "*-1", ":1"] | ["*-1", "[+OK]", ":1"]),
    )
}

/// If they took their holds in different orders, each would wait for another's to lapse.
#[test]
fn transactions_through_different_nodes_do_not_wait_for_each_other() -> Result<()> {
    const TRIES: u32 = 20;
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        nodes_per_dc: 3,
        ..Spec::new(BINARY)
    })?;
    let watch = &String::from_iter((0..16).map(|it| format!(" {{ada}}{it}")));
    let (nodes, start) = (["east-1", "east-2", "east-3"], &Barrier::new(3));
    thread::scope(|scope| {
        for name in nodes {
            let mut redis = Redis::connect(cluster.node(name).redis_addr).unwrap();
            scope.spawn(move || {
                for _ in 0..TRIES {
                    redis
                        .pipeline(&[&*format!("WATCH{watch}"), "MULTI", "INCR {ada}0"])
                        .unwrap();
                    start.wait();
                    redis.say("EXEC").unwrap();
                }
            });
        }
    });
    let lapsed = total(&cluster, &nodes, "cartwheel_holds_lapsed_total")?;
    assert!(lapsed < f64::from(TRIES / 2), "{lapsed} holds have lapsed");
    assert!(redis(&cluster)?.say("GET {ada}0")?.parse::<u32>()? >= TRIES / 2);
    Ok(())
}

#[test]
fn a_move_applies_whole_or_not_at_all_whenever_its_client_closes() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(10))?;
    let mut reader = redis(&cluster)?;
    let watched = ["WATCH {t}a", "MULTI", "HDEL {t}a mug", "HSET {t}b mug 1"];
    for (first, last) in [
        (&watched[..], "EXEC\r\n"),
        (&["PING"], "RENAME {t}a {t}b\r\n"),
    ] {
        for delay in 0..12 {
            reader.pipeline(&["HSET {t}a mug 1", "DEL {t}b"])?;
            let mut mover = redis(&cluster)?;
            mover.pipeline(first)?;
            mover.send(last.as_bytes())?;
            thread::sleep(Duration::from_millis(10 * delay));
            mover.0.get_ref().shutdown(Shutdown::Write)?;
            _ = mover.receive();
            assert_eq!(reader.say("EXISTS {t}a {t}b")?, ":1", "{last}");
        }
    }
    Ok(())
}

#[test]
fn a_move_that_watches_nothing_is_finished_if_its_client_closes_between_its_keys() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(50))?;
    let mut reader = Redis::connect(cluster.node("west-1").redis_addr)?;
    for key in 0..4 {
        let mut mover = redis(&cluster)?;
        assert_eq!(mover.say(&format!("HSET {{t}}a{key} mug 1"))?, ":1");
        mover.pipeline(&[
            "MULTI",
            &format!("HDEL {{t}}a{key} mug"),
            &format!("HSET {{t}}b{key} mug 1"),
        ])?;
        mover.send(b"EXEC\r\n")?;
        let began = Instant::now();
        while reader.say(&format!("EXISTS {{t}}b{key}"))? != ":1" {
            ensure!(began.elapsed() < crate::PATIENCE, "{}", mover.receive()?);
        }
        mover.0.get_ref().shutdown(Shutdown::Write)?;
        // A removal that has read the key by now spares this too.
        reader.say(&format!("HINCRBY {{t}}a{key} mug 10"))?;
        _ = mover.receive();
        assert_eq!(reader.say(&format!("HGET {{t}}a{key} mug"))?, "10");
    }
    Ok(())
}

/// One at a time, the hundredth would begin after half a minute.
#[test]
fn the_moves_of_a_pipeline_overlap_and_a_reset_splits_none() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut mover, shoppers) = (redis(&cluster)?, 0..200);
    let fill = |it| format!("CART.ADD {{{it}}}from mug 1 W 3");
    mover.pipeline(&Vec::from_iter(shoppers.clone().map(fill)))?;
    cluster.slow_down(&[NODE], Duration::from_millis(50))?;
    let mut reader = Redis::connect(cluster.node("west-1").redis_addr)?;
    let moves = [
        "MULTI\r\nHINCRBY {#}to mug 1\r\nHDEL {#}from mug\r\nEXEC\r\n",
        "RENAME {#}from {#}to\r\n",
    ];
    let all = (shoppers.clone()).map(|it| moves[it % 2].replace('#', &it.to_string()));
    mover.send(String::from_iter(all).as_bytes())?;
    let began = Instant::now();
    while reader.say("EXISTS {100}to")? != ":1" {
        ensure!(
            began.elapsed() < Duration::from_secs(20),
            "they wait in line"
        );
    }
    SockRef::from(mover.0.get_ref()).set_linger(Some(Duration::ZERO))?;
    drop(mover);
    let counts = Vec::from_iter(shoppers.map(|it| format!("EXISTS {{{it}}}from {{{it}}}to")));
    cluster.wait_for("each mug to be in one place", |_| {
        ensure!(
            reader
                .pipeline(&counts)?
                .iter()
                .all(|it| it.to_string() == ":1")
        );
        Ok(())
    })
}

#[test]
fn a_move_is_not_split_by_a_reset() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(50))?;
    let mut reader = Redis::connect(cluster.node("west-1").redis_addr)?;
    let transaction = "MULTI\r\nHINCRBY {#}to mug 1\r\nHDEL {#}from mug\r\nEXEC\r\n";
    let watched = format!("WATCH {{#}}from\r\n{transaction}");
    for (tag, commands) in [
        ("plain", transaction),
        ("watched", &watched),
        ("rename", "RENAME {#}from {#}to\r\n"),
    ] {
        let mut mover = redis(&cluster)?;
        mover.call(&format!("CART.ADD {{{tag}}}from mug 1 W 3"))?;
        mover.send(commands.replace('#', tag).as_bytes())?;
        let began = Instant::now();
        while reader.say(&format!("EXISTS {{{tag}}}to"))? != ":1" {
            ensure!(began.elapsed() < crate::PATIENCE, "{tag} has not begun");
        }
        SockRef::from(mover.0.get_ref()).set_linger(Some(Duration::ZERO))?;
        drop(mover);
        cluster.wait_for(&format!("the {tag} move to end"), |_| {
            ensure!(reader.say(&format!("EXISTS {{{tag}}}from"))? == ":0");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_transaction_whose_client_closes_before_its_first_write_is_made_only_if_it_only_adds()
-> Result<()> {
    let cluster = one_node(&[])?;
    let mut reader = redis(&cluster)?;
    for (step, last_reply, from, to) in [
        ("HDEL {t}from mug", "-TRYAGAIN", "[mug 1]", "[]"),
        ("DEL {t}from", "-TRYAGAIN", "[mug 1]", "[]"),
        (
            "HINCRBY {t}from pen 1\r\nEXPIRE {t}from 9000",
            "-TRYAGAIN",
            "[mug 1]",
            "[]",
        ),
        ("HSET {t}from pen 1", "[:1 :1]", "[mug 1 pen 1]", "[mug 1]"),
    ] {
        let transaction = format!("MULTI\r\nHINCRBY {{t}}to mug 1\r\n{step}\r\nEXEC\r\n");
        // A node that its machine has held up ends a closed connection with no answer.
        let (tag, reply) = (0..10)
            .map(|attempt| {
                let tag = format!("{{{}{attempt}}}", &step[..3]);
                reader.call(&format!("HSET {tag}from mug 1"))?;
                let mut mover = redis(&cluster)?;
                // The kernel holds the commands back, and sends them with the end of the stream.
                SockRef::from(mover.0.get_ref()).set_tcp_cork(true)?;
                let began = Instant::now();
                mover.send(transaction.replace("{t}", &tag).as_bytes())?;
                mover.0.get_ref().shutdown(Shutdown::Write)?;
                ensure!(
                    began.elapsed() < Duration::from_millis(100),
                    "it may not have"
                );
                (1..transaction.lines().count()).try_for_each(|_| mover.receive().map(drop))?;
                Ok((tag, mover.receive()?.to_string()))
            })
            .find_map(Result::ok)
            .expect("one attempt is answered");
        assert_has(reply, last_reply);
        assert_eq!(reader.say(&format!("HGETALL {tag}from"))?, from);
        assert_eq!(reader.say(&format!("HGETALL {tag}to"))?, to);
    }
    Ok(())
}

/// The `DEL` is dropped while the `HSET` makes its second read. At any other timing this proves nothing, and passes.
#[test]
fn a_transaction_that_only_adds_is_not_split_by_a_dropped_command_behind_it() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(60))?;
    for tag in 0..4 {
        let (mut client, key) = (redis(&cluster)?, format!("{{{tag}}}"));
        client.call(&format!("CART.ADD {key}c mug 1 W 3"))?;
        client.pipeline(&[
            "MULTI",
            &format!("HSET {key}a pen 1"),
            &format!("HINCRBY {key}b pen 1"),
        ])?;
        for command in ["EXEC\r\n", &format!("DEL {key}c\r\n")] {
            client.send(command.as_bytes())?;
            thread::sleep(Duration::from_millis(25));
        }
        client.0.get_ref().shutdown(Shutdown::Write)?;
        // A node that its machine has held up ends a closed connection with no answer.
        if client.receive().is_ok() {
            assert_ne!(
                redis(&cluster)?.say(&format!("EXISTS {key}a {key}b"))?,
                ":1"
            );
        }
    }
    Ok(())
}

/// Six nodes, with the one in the east that owns the tag `t`, and the one there that does not.
pub fn home_and_entry() -> Result<(Cluster, [&'static str; 2])> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let owners = cluster.client(NODE).replicas("carts/t")?;
    let mut east = [NODE, "east-2"];
    east.sort_by_key(|name| owners.iter().all(|(owner, _)| owner != name));
    cluster.slow_down(
        &["central-1", "central-2", "west-1", "west-2"],
        Duration::from_millis(5),
    )?;
    Ok((cluster, east))
}

/// Queues a transaction through each of two nodes, which writes what the other watches.
fn queue_rivals(cluster: &Cluster, nodes: [&str; 2]) -> Result<Vec<Redis>> {
    let queue = |side: usize| {
        let mut redis = Redis::connect(cluster.node(nodes[side]).redis_addr)?;
        redis.call(&format!("WATCH {{t}}{side}"))?;
        redis.pipeline(&["MULTI", &format!("SET {{t}}{} 1", 1 - side)])?;
        Ok(redis)
    };
    (0..2).map(queue).collect()
}

fn count_winners(rivals: Vec<Redis>) -> Result<usize> {
    let has_won = |mut it: Redis| Ok(usize::from(it.receive()?.to_string().starts_with('[')));
    rivals.into_iter().map(has_won).sum()
}

#[test]
fn one_node_orders_watched_transactions_while_their_home_is_down() -> Result<()> {
    let (mut cluster, [home, entry]) = home_and_entry()?;
    cluster.kill(home)?;
    let mut winners = Vec::new();
    for _ in 0..30 {
        let mut rivals = queue_rivals(&cluster, [entry; 2])?;
        rivals.iter_mut().try_for_each(|it| it.send(b"EXEC\r\n"))?;
        winners.push(count_winners(rivals)?);
    }
    assert_eq!(winners.iter().max(), Some(&1), "{winners:?}");
    Ok(())
}

#[test]
fn a_transaction_whose_holds_lapse_does_not_succeed_beside_its_rival() -> Result<()> {
    let (mut cluster, [home, entry]) = home_and_entry()?;
    cluster.slow_down(&[entry], Duration::from_millis(10))?;
    for delay in 1..12 {
        let mut rivals = queue_rivals(&cluster, [entry, home])?;
        rivals[0].send(b"EXEC\r\n")?;
        thread::sleep(Duration::from_millis(10 * delay));
        cluster.pause(entry)?;
        rivals[1].send(b"EXEC\r\n")?;
        thread::sleep(Duration::from_millis(800));
        cluster.resume(entry)?;
        assert!(count_winners(rivals)? < 2);
    }
    Ok(())
}

/// The add must come while the rename reads, which takes a round trip. Any other try proves nothing.
#[test]
fn a_rename_takes_an_add_with_its_expires_in_or_not_at_all() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(100))?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    let add = json!({"op": "add", "item": "mug", "quantity": 1});
    let body = json!({"changes": [add], "expires_in": 90_000});
    for key in 0..60 {
        redis.say(&format!("HINCRBY guest{key} pen 1"))?;
        redis.say(&format!("EXPIRE guest{key} 1000"))?;
        redis.send(format!("RENAME guest{key} ada{key}\r\n").as_bytes())?;
        thread::sleep(Duration::from_millis([40, 10, 0][key % 3]));
        let path = format!("/v1/carts/guest{key}");
        let is_saved = http.send_json("POST", &path, &[], &body)?.status == 200;
        redis.receive()?;
        let has_moved = redis.say(&format!("HEXISTS ada{key} mug"))? == ":1";
        let left = redis.say(&format!("TTL ada{key}"))?[1..].parse::<u32>();
        assert!(
            !(is_saved && has_moved && left.is_ok_and(|it| it <= 1000)),
            "the mug has moved under the old deadline"
        );
    }
    Ok(())
}

/// Each holds its keys for a tenth of a second, and all have one slot.
#[test]
fn renames_wait_for_their_gates_however_long_the_line_is() -> Result<()> {
    const RENAMES: usize = 60;
    let (mut cluster, [home, entry]) = home_and_entry()?;
    let mut client = Redis::connect(cluster.node(entry).redis_addr)?;
    let fills = (0..RENAMES).map(|it| format!("CART.ADD {{t}}{it} mug 1 W 3"));
    client.pipeline(&Vec::from_iter(fills))?;
    cluster.slow_down(&cluster.names_in("east"), Duration::from_millis(20))?;
    cluster.kill(home)?;
    let mut clients = Vec::new();
    for number in 0..RENAMES {
        let mut client = Redis::connect(cluster.node(entry).redis_addr)?;
        client.send(format!("RENAME {{t}}{number} {{t}}all\r\n").as_bytes())?;
        clients.push(client);
    }
    for mut client in clients {
        assert_eq!(client.receive()?.to_string(), "+OK");
    }
    Ok(())
}

#[test]
fn a_transaction_on_two_keys_shows_a_large_cart() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut client = redis(&cluster)?;
    for watch in ["PING", "WATCH {t}cart"] {
        let fill = (0..20).map(|it| format!("HSET {{t}}cart {it} {}", "x".repeat(50_000)));
        client.pipeline(&Vec::from_iter(fill))?;
        client.pipeline(&[
            watch,
            "MULTI",
            "HGETALL {t}cart",
            "DEL {t}cart",
            "INCR {t}orders",
        ])?;
        assert_eq!(client.call("EXEC")?.parts()[0].parts().len(), 40);
        assert_eq!(client.say("EXISTS {t}cart")?, ":0");
    }
    assert_eq!(client.say("GET {t}orders")?, "2");
    Ok(())
}
