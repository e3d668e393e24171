//! A negative `HINCRBY` beside a checkout, and beside others.

use anyhow::Result;

use crate::{one_node, redis};

/// The checkout has the context of a read from before the lowering, so the two are concurrent.
#[test]
fn a_negative_hincrby_leaves_nothing_that_outlives_a_checkout() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut client = redis(&cluster)?;
    for (start, lowering, left) in [
        ("HINCRBY k mug 5", &["HINCRBY k mug -1"][..], "[]"),
        (
            "HINCRBY k mug 5",
            &["MULTI", "HINCRBY k mug -1", "HINCRBY k mug -2", "EXEC"],
            "[]",
        ),
        (
            "HINCRBY k mug 5",
            &["MULTI", "HINCRBY k mug 3", "HINCRBY k mug -1", "EXEC"],
            "[mug 2]",
        ),
        ("HSET k mug 5", &["HINCRBY k mug -1"], "[]"),
    ] {
        client.pipeline(&["DEL k", start])?;
        let context = client.call("CART.GET k")?.parts()[1].to_string();
        client.pipeline(lowering)?;
        client.call(&format!("CART.WRITE k CONTEXT {context} CLEAR"))?;
        assert_eq!(client.say("HGETALL k")?, left, "{start}, then {lowering:?}");
    }
    Ok(())
}

#[test]
fn negative_hincrbys_from_many_clients_at_once_each_take_one() -> Result<()> {
    let cluster = one_node(&[])?;
    for start in ["HINCRBY k mug 200", "HSET k mug 200"] {
        redis(&cluster)?.pipeline(&["DEL k", start])?;
        let clients: Result<Vec<_>> = (0..8).map(|_| redis(&cluster)).collect();
        std::thread::scope(|scope| {
            for mut client in clients.unwrap() {
                scope.spawn(move || {
                    (0..25).for_each(|_| _ = client.say("HINCRBY k mug -1").unwrap())
                });
            }
        });
        assert_eq!(redis(&cluster)?.say("HGETALL k")?, "[mug 0]", "{start}");
    }
    Ok(())
}

#[test]
fn pipelined_adds_to_a_line_below_zero_are_answered_in_turn() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut client = redis(&cluster)?;
    assert_eq!(client.say("HINCRBY k mug -2")?, ":-2");
    assert_eq!(client.say("HGETALL k")?, "[mug -2]");
    let replies = client.pipeline(&["HINCRBY k mug 1"; 3])?;
    let replies = Vec::from_iter(replies.iter().map(ToString::to_string));
    assert_eq!(replies, [":-1", ":0", ":1"]);
    Ok(())
}
