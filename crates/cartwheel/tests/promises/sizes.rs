//! P2: no limit on hints or siblings refuses a write, and neither does the size of a cart that is within its limit.

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::{Map, Value, json};

use crate::{NO_CONTEXT, each_cart, expect_on_all_owners, spec};

#[test]
fn an_enormous_cart_is_written_handed_off_read_and_cleared() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        init_args: vec![format!("--max-cart-bytes={}", 4 << 20)],
        ..spec(2)
    })?;
    let west = cluster.names_in("west");
    cluster.kill_all(&west)?;
    let mut clients: Vec<_> = cluster
        .names_except(&west)
        .iter()
        .map(|name| cluster.client(name))
        .collect();
    let mut expected = Map::new();
    for batch in 0..300 {
        let items: Vec<_> = (0..100)
            .map(|line| format!("{:0100}", batch * 100 + line))
            .collect();
        let add = |item: &str| json!({"op": "add", "item": item, "quantity": 1_000_000});
        let changes: Vec<_> = items
            .iter()
            .map(|item| add(item))
            .chain((0..20).map(|_| add("many")))
            .collect();
        clients[batch % 4]
            .send_json("POST", "/v1/carts/big", &[], &json!({"changes": changes}))?
            .json()?;
        expected.extend(items.into_iter().map(|item| (item, json!(1_000_000))));
    }
    expected.insert("many".into(), json!(6_000_000_000_u64));

    cluster.restart_all(&west)?;
    cluster.settle()?;
    let read = cluster.client("west-1").cart("big?r=3")?.json()?;
    ensure!(
        read["items"] == Value::Object(expected),
        "the cart is wrong"
    );
    clients[0]
        .change("big", &read["context"], json!({"op": "clear"}))?
        .json()?;
    expect_on_all_owners(&mut cluster, each_cart(["big".into()], json!({})))
}

#[test]
fn an_enormous_pile_of_siblings_reaches_an_owner_that_missed_it() -> Result<()> {
    const SIBLINGS: u8 = 80;
    let mut cluster = Cluster::start(spec(2))?;
    let west = cluster.names_in("west");
    cluster.kill_all(&west)?;
    for number in 0..SIBLINGS {
        cluster
            .client("east-1")
            .put("pile", NO_CONTEXT, &vec![number; 1 << 20])?
            .json()?;
    }
    cluster.restart_all(&west)?;
    cluster.settle()?;

    cluster.kill_all(&cluster.names_except(&west))?;
    let (mut client, mut page, mut seen) = (cluster.client("west-1"), String::new(), Vec::new());
    loop {
        let read = client.object(&format!("pile?r=1{page}"))?.json()?;
        seen.extend(
            Client::values(&read["versions"])?
                .iter()
                .map(|value| value[0]),
        );
        let Some(next) = read["next"].as_str() else {
            break;
        };
        page = format!("&page={next}");
    }
    seen.sort_unstable();
    assert_eq!(seen, Vec::from_iter(0..SIBLINGS));
    Ok(())
}
