//! A write retried with its idempotency key applies once.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use cartwheel_harness::{Answer, Client, Cluster, Failure, Links, Spec};
use serde_json::json;

use crate::{each_cart, expect_on_all_owners, spec};

const SHOPPERS: usize = 48;

fn add_once(client: &mut Client, key: &str, id: &str, quantity: u64) -> Result<Answer, Failure> {
    let body = json!({"changes": [{"op": "add", "item": "mug", "quantity": quantity}]});
    client.send_json(
        "POST",
        &format!("/v1/carts/{key}"),
        &[("idempotency-key", id)],
        &body,
    )
}

#[test]
fn attempts_that_race_through_every_node_apply_once() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        links: Links::REGIONAL,
        ..spec(2)
    })?;
    std::thread::scope(|scope| {
        for name in cluster.names() {
            let mut client = cluster.client(&name);
            scope.spawn(move || {
                for id in 0..30 {
                    add_once(&mut client, "cart", &id.to_string(), 1)
                        .unwrap()
                        .json()
                        .unwrap();
                }
            });
        }
    });
    assert_eq!(
        add_once(&mut cluster.client("east-1"), "cart", "0", 2)?.status,
        422
    );
    cluster.settle()?;
    expect_on_all_owners(&mut cluster, each_cart(["cart".into()], json!({"mug": 30})))
}

#[test]
fn a_retry_across_a_split_counts_once_and_undoes_no_removal() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let (mut east, mut west) = (cluster.client("east-1"), cluster.client("west-1"));
    cluster.cut_off(&["west-1", "west-2"])?;
    for key in ["kept", "removed"] {
        add_once(&mut east, key, "id", 1)?.json()?;
    }
    let seen = east.cart("removed")?.json()?;
    east.change("removed", &seen["context"], json!({"op": "clear"}))?
        .json()?;
    for key in ["kept", "removed"] {
        add_once(&mut west, key, "id", 1)?.json()?;
    }
    cluster.heal()?;
    cluster.settle()?;
    assert_eq!(west.cart("kept")?.json()?["items"], json!({"mug": 1}));
    assert_eq!(west.cart("removed")?.json()?["items"], json!({}));
    Ok(())
}

#[test]
fn a_retry_applies_once_through_a_crash() -> Result<()> {
    retry_through(|cluster, node| {
        cluster.kill(node)?;
        cluster.restart(node)
    })
}

#[test]
fn a_retry_applies_once_through_a_pause() -> Result<()> {
    retry_through(|cluster, node| {
        cluster.pause(node)?;
        sleep(Duration::from_millis(1500));
        cluster.resume(node)
    })
}

/// Slow links keep each write in flight, so that every fault catches some at every stage, with the
/// victim as their coordinator, their issuer, another owner or none.
fn retry_through(fault: impl Fn(&mut Cluster, &str) -> Result<()>) -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        links: Links::CONTINENTAL,
        ..spec(2)
    })?;
    let (targets, done) = (cluster.targets(), AtomicBool::new(false));
    let shop = |shopper: usize| {
        let mut clients: Vec<_> = targets
            .iter()
            .map(|target| Client::new(target.addr))
            .collect();
        clients
            .iter_mut()
            .for_each(|client| client.timeout = Duration::from_millis(600));
        let (key, mut saved, mut unsure) = (format!("cart-{shopper}"), 0, 0);
        while !done.load(Ordering::Relaxed) {
            for attempt in 0.. {
                assert!(attempt < 100, "no node saves the write");
                let client = &mut clients[(shopper + attempt) % targets.len()];
                match add_once(client, &key, &saved.to_string(), 1) {
                    Ok(answer) if answer.status == 200 => break,
                    Err(Failure::NotSent(_)) => {}
                    _ => unsure += 1,
                }
            }
            saved += 1;
        }
        ((format!("carts/{key}"), json!({"mug": saved})), unsure)
    };
    let (expected, unsure): (Vec<_>, Vec<u32>) = std::thread::scope(|scope| {
        let shoppers: Vec<_> = (0..SHOPPERS)
            .map(|shopper| scope.spawn(move || shop(shopper)))
            .collect();
        let struck = ["east-1", "west-2", "central-1"]
            .into_iter()
            .try_for_each(|node| {
                sleep(Duration::from_secs(1));
                fault(&mut cluster, node)?;
                cluster.settle()
            });
        done.store(true, Ordering::Relaxed);
        struck.map(|()| {
            shoppers
                .into_iter()
                .map(|shopper| shopper.join().unwrap())
                .unzip()
        })
    })?;
    assert!(
        unsure.iter().sum::<u32>() >= 10,
        "too few writes were caught in flight"
    );

    // Once settled, no twin is still on its way.
    cluster.settle()?;
    expect_on_all_owners(&mut cluster, expected)
}
