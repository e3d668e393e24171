//! A negative `HINCRBY` beside a checkout.

use anyhow::Result;

use crate::{one_node, redis};

/// The checkout has the context of a read from before the lowering, so the two are concurrent.
#[test]
fn a_negative_hincrby_leaves_nothing_that_outlives_a_checkout_unless_the_line_was_set() -> Result<()>
{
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
        ("HSET k mug 5", &["HINCRBY k mug -1"], "[mug 4]"),
    ] {
        client.pipeline(&["DEL k", start])?;
        let context = client.call("CART.GET k")?.parts()[1].to_string();
        client.pipeline(lowering)?;
        client.call(&format!("CART.WRITE k CONTEXT {context} CLEAR"))?;
        assert_eq!(client.say("HGETALL k")?, left, "{start}, then {lowering:?}");
    }
    Ok(())
}
