//! A cart of any size can be read, edited and cleared through either door, and one field of it costs only that field.

use anyhow::{Result, ensure};
use cartwheel_harness::Cluster;
use serde_json::{Value, json};

use crate::{NODE, redis, three_nodes};

const MIB: usize = 1 << 20;

/// All that the cluster has written to its disks, sent between nodes, and fetched for reads.
fn bytes_moved(cluster: &Cluster) -> Result<usize> {
    let metrics = ["disk_committed_bytes", "peer_sent_bytes", "gathered_label_bytes"];
    let mut total = 0.0;
    for node in [NODE, "central-1", "west-1"] {
        for metric in metrics {
            total += cluster.client(node).metric(&format!("cartwheel_{metric}_total"), &[])?;
        }
    }
    Ok(total as usize)
}

#[test]
fn one_field_of_a_cart_of_seventy_mebibytes_costs_only_that_field() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut client = redis(&cluster)?;
    let value = "x".repeat(MIB);
    for number in 0..70 {
        assert_eq!(client.say(&format!("HSET big v{number} {value}"))?, ":1");
    }
    cluster.wait_for("every owner has it all", |cluster| {
        let copies = cluster.client(NODE).get("/v1/admin/replicas/carts/big")?.json()?;
        let has_all = |copy: &Value| copy["bytes"].as_u64() > Some(70 * MIB as u64);
        ensure!(copies["replicas"].as_array().is_some_and(|copies| copies.iter().all(has_all)));
        Ok(())
    })?;

    let before = bytes_moved(&cluster)?;
    for (command, reply) in [
        ("HINCRBY big pen 2", ":2"),
        ("HINCRBY big pen -1", ":1"),
        ("HSET big ink blue", ":1"),
        ("HMGET big ink pen mug", "[blue 1 $-1]"),
        ("HDEL big ink", ":1"),
        ("HEXISTS big v7", ":1"),
        ("HSET big v8 small", ":0"),
        ("HGET big v8", "small"),
        ("EXISTS big", ":1"),
    ] {
        assert_eq!(client.say(command)?, reply, "{command}");
    }
    let moved = bytes_moved(&cluster)? - before;
    assert!(moved < 20 * MIB, "nine commands moved {moved} bytes");

    let [all, length] = &client.pipeline(&["HGETALL big", "HLEN big"])?[..] else { unreachable!() };
    assert_eq!(all.parts().iter().filter(|part| part.to_string() == value).count(), 69);
    assert_eq!((all.parts().len(), length.to_string()), (2 * 71, ":71".into()));
    let read = cluster.client("west-1").cart("big?strict=true&r=3")?.json()?;
    ensure!(
        read["items"] == json!({"pen": 1}) && read["values"]["v69"]["text"] == value,
        "the cart is wrong"
    );

    let before = bytes_moved(&cluster)?;
    let replies = client.pipeline(&[
        "MULTI",
        "DEL big",
        "HSET big mug 1",
        "EXEC",
        "HGETALL big",
        "DEL big",
        "HLEN big",
    ])?;
    assert_eq!(
        Vec::from_iter(replies[3..].iter().map(ToString::to_string)),
        ["[:1 :1]", "[mug 1]", ":1", ":0"]
    );
    let moved = bytes_moved(&cluster)? - before;
    assert!(moved < 20 * MIB, "clearing it moved {moved} bytes");
    Ok(())
}

#[test]
fn a_context_larger_than_any_other_request_can_be_sent_back() -> Result<()> {
    let cluster = three_nodes()?;
    let mut client = cluster.client(NODE);
    let name = |number: usize| format!("{number:024}");
    for first in (0..250_000).step_by(1000) {
        let adds =
            (first..first + 1000).map(|number| json!({"op": "add", "item": name(number), "quantity": 1}));
        client.send_json("POST", "/v1/carts/big", &[], &json!({"changes": Vec::from_iter(adds)}))?.json()?;
    }
    let context = client.cart("big")?.json()?["context"].take();
    assert!(context.as_str().is_some_and(|context| context.len() > 8 * MIB));
    client.add("big", "unseen", 1)?.json()?;

    let set = json!({"op": "set", "item": name(200_000), "quantity": 5});
    assert_eq!(client.change("other", &context, set.clone())?.status, 413);
    let context = client.change("big", &context, set)?.json()?["context"].take();
    let remove = json!({"op": "remove", "item": name(100_000)});
    let context = client.change("big", &context, remove)?.json()?["context"].take();
    let fields = format!("HMGET big {} {} {}", name(100_000), name(200_000), name(200_001));
    assert_eq!(redis(&cluster)?.say(&fields)?, "[$-1 5 1]");

    client.change("big", &context, json!({"op": "clear"}))?.json()?;
    assert_eq!(client.cart("big")?.json()?["items"], json!({"unseen": 1}));
    Ok(())
}
