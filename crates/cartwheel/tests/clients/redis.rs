//! What the Redis door does that Redis does not. `versus_redis` has the rest.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::Shutdown;
use std::thread;

use anyhow::Result;
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::redirects::cluster_port;
use crate::resp::Redis;
use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes, undated};

#[test]
fn our_own_commands_offer_what_http_does_on_the_same_data() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client("west-1"));

    assert_eq!(redis.say("CART.ADD alice mug 3 ID click-1")?, ":3");
    assert_eq!(redis.say("cart.add alice mug 3 w 3 id click-1")?, ":3");
    assert_has(
        redis.say("CART.ADD alice mug 4 ID click-1")?,
        "-ERR this idempotency key",
    );
    let context = http.cart("alice")?.json()?["context"]
        .as_str()
        .unwrap()
        .to_owned();
    let read = redis.call("CART.GET alice R 3 STRICT")?;
    let its_context = read.parts()[1].to_string();
    assert_eq!(read.to_string(), format!("[:0 {its_context} [mug :3]]"));
    assert_eq!(undated(&its_context), undated(&context));

    assert_has(redis.say("CART.WRITE alice ADD mug 1")?, " $-1]");
    let saved = redis.call(&format!(
        "CART.WRITE alice CONTEXT {context} W 2 REMOVE mug ADD id 2 SET clear 5"
    ))?;
    let [_, token, context] = saved.parts() else {
        panic!("{saved}")
    };
    let cart = http.cart(&format!("alice?after={token}"))?.json()?;
    assert_eq!(cart["items"], json!({"mug": 1, "id": 2, "clear": 5}));
    let token = redis
        .call(&format!("CART.WRITE alice CONTEXT {context} CLEAR"))?
        .parts()[1]
        .to_string();
    assert_has(
        redis.say(&format!("CART.GET alice R 1 AFTER {token}"))?,
        " [mug :1]]",
    );

    redis.pipeline(&["OBJ.PUT alice same", "OBJ.PUT alice same ID put-1"])?;
    let page = redis.call("OBJ.GET alice")?;
    assert_has(&page, " $-1 [same same]]");
    let saved = redis.call(&format!("OBJ.PUT alice new CONTEXT {}", page.parts()[1]))?;
    assert_eq!(
        http.object("alice")?.json()?["versions"],
        json!([{"value": "bmV3"}])
    );
    redis.call(&format!("OBJ.DEL alice {}", saved.parts()[2]))?;
    assert_has(redis.say("OBJ.GET alice")?, " $-1 []]");
    Ok(())
}

#[test]
fn a_pipeline_of_any_depth_is_answered_in_order() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    // Far more commands than run at once, and more bytes of replies than the sockets hold.
    let padding = "x".repeat(1000);
    let steps = |n: usize| {
        [
            format!("HINCRBY {} mug 1", n % 100),
            format!("HGET {} mug", n % 100),
            format!("ECHO {padding}"),
        ]
    };
    let replies = redis.pipeline(&(0..10_000).flat_map(steps).collect::<Vec<_>>())?;
    for (n, replies) in replies.chunks(3).enumerate() {
        let quantity = n / 100 + 1;
        assert_eq!(
            format!("{} {}", replies[0], replies[1]),
            format!(":{quantity} {quantity}")
        );
    }

    redis.pipeline(&["HINCRBY hot mug 1"; 5000])?;
    // Typed by hand, a byte at a time, by a client that then has nothing more to say.
    "HINCRBY hot mug 1\r\n\r\nHGET hot mug\n"
        .bytes()
        .try_for_each(|byte| redis.send(&[byte]))?;
    redis.0.get_ref().shutdown(Shutdown::Write)?;
    assert_eq!(
        format!("{} {}", redis.receive()?, redis.receive()?),
        ":5001 5001"
    );
    assert!(redis.receive().is_err());
    Ok(())
}

#[test]
fn a_node_that_is_told_to_stop_answers_every_command_that_it_began() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    let mut socket = redis.0.get_ref().try_clone()?;
    redis.call("HINCRBY alice mug 1")?;
    let adds = "HINCRBY alice mug 1\r\n".repeat(100);
    let sender = thread::spawn(move || {
        std::iter::repeat(adds.as_bytes()).try_for_each(|it| socket.write_all(it))
    });
    (0..1000).try_for_each(|_| redis.receive().map(drop))?;
    let receiver =
        thread::spawn(move || std::iter::from_fn(|| redis.receive().ok()).collect::<Vec<_>>());

    assert!(cluster.stop(NODE)?.success());
    assert!(
        sender.join().unwrap().is_err(),
        "it must have been busy to the end"
    );
    let replies = receiver.join().unwrap();
    replies
        .iter()
        .for_each(|reply| assert!(reply.to_string().starts_with(':'), "{reply}"));
    assert_eq!(
        cluster.client("west-1").cart("alice")?.json()?["items"],
        json!({"mug": 1001 + replies.len()})
    );
    Ok(())
}

#[test]
fn what_is_not_supported_is_an_error_and_does_nothing() -> Result<()> {
    let cluster = one_node(&["--advertise-redis=carts.example.com:7000"])?;
    let mut redis = redis(&cluster)?;
    for command in [
        "SET k v EX 10 KEEPTTL",
        "SET k v NX PXAT 0",
        "SETEX k -10 v",
        "HINCRBYFLOAT k mug 0.5",
        "CONFIG SET save 1",
        "HEXPIRE k 1 FIELDS 1 mug",
        "FLUSHALL",
        "COPY k l",
        "WAIT 1 0",
        "CLIENT TRACKING ON",
        "CLUSTER FAILOVER",
        "SELECT 1",
    ] {
        assert_has(redis.say(command)?, "-ERR ");
    }
    assert_eq!(redis.say("SELECT 0")?, "+OK");
    assert_eq!(redis.say("EXISTS k")?, ":0");
    // Redisson repeats a script for ever if it is told "unknown command".
    assert_has(
        redis.say("EVALSHA_RO 0 1 k")?,
        "-ERR 'EVALSHA_RO' is not supported; use EVAL",
    );
    assert_eq!(
        redis.say("CONFIG GET SAVE append*")?,
        "[appendfsync always appendonly yes save ]"
    );
    assert_eq!(redis.say("HINCRBY k mug 1")?, ":1");

    assert_has(redis.say("HELLO 4")?, "-NOPROTO ");
    let replies = redis.pipeline(&[
        "HGETALL k",
        "HELLO 3 SETNAME till",
        "HGETALL k",
        "HGET k pen",
        "CLIENT GETNAME",
    ])?;
    assert_has(&replies[1], "proto :3");
    assert_eq!(
        [0, 2, 3, 4].map(|n| replies[n].to_string()),
        ["[mug 1]", "{mug 1}", "_", "till"]
    );
    assert_has(
        redis.say("CLUSTER SLOTS")?,
        "[[:0 :16383 [carts.example.com :7000 ",
    );
    assert_eq!(redis.say("CLUSTER KEYSLOT {foo}bar")?, ":12182");
    Ok(())
}

/// The address that serves each slot. It fails on a gap.
pub fn slots(redis: &mut Redis) -> Result<Vec<String>> {
    let mut slots = Vec::new();
    for range in redis.call("CLUSTER SLOTS")?.parts() {
        let [first, last, node] = range.parts() else {
            panic!("{range}")
        };
        assert_eq!(first.to_string(), format!(":{}", slots.len()));
        slots.resize(
            last.to_string()[1..].parse::<usize>()? + 1,
            format!("{}{}", node.parts()[0], node.parts()[1]),
        );
    }
    assert_eq!(slots.len(), 16_384);
    Ok(slots)
}

#[test]
fn slots_go_to_owners_in_this_data_center_and_a_dead_one_s_to_the_living() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY))?;
    let mut redis = redis(&cluster)?;
    let east = cluster
        .names_in("east")
        .into_iter()
        .map(|name| cluster_port(&cluster, &name).to_string());
    let east: Vec<_> = east.collect();
    let before = slots(&mut redis)?;
    assert_eq!(BTreeSet::from_iter(&before), BTreeSet::from_iter(&east));
    for key in 0..20 {
        let slot: usize = redis.say(&format!("CLUSTER KEYSLOT {key}"))?[1..].parse()?;
        let owners = cluster.owners(&format!("carts/{key}"))?;
        assert!(
            owners
                .iter()
                .any(|owner| cluster_port(&cluster, owner).to_string() == before[slot])
        );
    }

    cluster.kill("east-2")?;
    let after = slots(&mut redis)?;
    assert!(
        !after.contains(&east[1]),
        "the very first map after the crash must leave it out"
    );
    assert!(
        before
            .iter()
            .zip(&after)
            .all(|(old, new)| east.contains(new) && (old == new || *old == east[1]))
    );
    let (id, nodes) = (redis.say("CLUSTER MYID")?, redis.say("CLUSTER NODES")?);
    assert_has(
        &nodes,
        &format!("{id} {}@0 myself,master ", cluster_port(&cluster, NODE)),
    );
    assert_eq!(
        (
            nodes.lines().count(),
            redis.call("CLUSTER SHARDS")?.parts().len()
        ),
        (2, 2)
    );
    Ok(())
}
