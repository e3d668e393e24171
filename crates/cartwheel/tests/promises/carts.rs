//! What a cart's changes mean, when they come through different data centers.

use anyhow::Result;
use cartwheel_harness::Cluster;
use serde_json::{Value, json};

use crate::{NO_CONTEXT, spec};

fn set(quantity: u64) -> Value {
    json!({"op": "set", "item": "mug", "quantity": quantity})
}

#[test]
fn changes_take_exactly_what_their_context_saw() -> Result<()> {
    let cluster = Cluster::start(spec(1))?;
    let (mut phone, mut laptop) = (cluster.client("east-1"), cluster.client("west-1"));
    let add = json!({"op": "add", "item": "mug", "quantity": 1});
    let cases = [
        ("adds-sum", add.clone(), add.clone(), 5),
        (
            "remove-beside-add",
            json!({"op": "remove", "item": "mug"}),
            add.clone(),
            1,
        ),
        ("clear-beside-add", json!({"op": "clear"}), add.clone(), 1),
        ("set-beside-add", set(5), add, 6),
        (
            "set-beside-remove",
            set(2),
            json!({"op": "remove", "item": "mug"}),
            2,
        ),
        ("larger-set-shows", set(5), set(2), 5),
        ("both-lower", set(2), set(2), 2),
        ("both-raise", set(4), set(4), 4),
    ];
    for (key, on_phone, on_laptop, left) in cases {
        phone.add(key, "mug", 3)?.json()?;
        let (first, second) = (phone.cart(key)?.json()?, laptop.cart(key)?.json()?);
        laptop.change(key, &second["context"], on_laptop)?.json()?;
        phone.change(key, &first["context"], on_phone)?.json()?;
        assert_eq!(
            phone.cart(key)?.json()?["items"],
            json!({"mug": left}),
            "{key}"
        );
    }
    let listed = json!({"mug": {"values": [{"text": "2"}, {"text": "5"}], "added": 0}});
    assert_eq!(
        phone.cart("larger-set-shows")?.json()?["concurrent"],
        listed
    );
    Ok(())
}

#[test]
fn an_updated_context_covers_nothing_unseen_even_after_every_node_restarts() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let (mut phone, mut laptop) = (cluster.client("east-1"), cluster.client("west-1"));
    phone.add("cart", "mug", 3)?.json()?;
    let read = phone.cart("cart")?.json()?;
    laptop.add("cart?w=3", "mug", 10)?.json()?;
    laptop.add("cart?w=3", "cup", 1)?.json()?;
    let updated = phone.change("cart", &read["context"], set(5))?.json()?;

    cluster.kill_all(&cluster.names())?;
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    phone
        .change("cart", &updated["context"], json!({"op": "clear"}))?
        .json()?;
    assert_eq!(
        laptop.cart("cart")?.json()?["items"],
        json!({"mug": 10, "cup": 1})
    );
    Ok(())
}

#[test]
fn a_forged_or_borrowed_context_writes_nothing() -> Result<()> {
    let cluster = Cluster::start(spec(1))?;
    let mut client = cluster.client("east-1");
    client.add("mine", "mug", 1)?.json()?;
    client.add("theirs", "mug", 1)?.json()?;
    client.put("mine", NO_CONTEXT, b"value")?.json()?;
    let own = client.cart("mine")?.json()?["context"]
        .as_str()
        .unwrap_or_default()
        .to_owned();
    let mut bad = vec![
        client.cart("theirs")?.json()?["context"].take(),
        client.object("mine")?.json()?["context"].take(),
    ];
    for place in 0..own.len() - 1 {
        let other = if &own[place..=place] == "A" { "B" } else { "A" };
        bad.push([&own[..place], other, &own[place + 1..]].concat().into());
    }
    for context in bad {
        let status = client
            .change("mine", &context, json!({"op": "clear"}))?
            .status;
        assert!((400..500).contains(&status), "{status} for {context}");
    }
    assert_eq!(client.cart("mine?r=3")?.json()?["items"], json!({"mug": 1}));
    Ok(())
}
