//! Removals that have no context of their own, when no owner in reach has caught up.

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::{Value, json};

use crate::known_issues::in_the_west_alone;
use crate::resp::Redis;
use crate::{BINARY, NODE, assert_has};

#[test]
fn hdel_is_saved_in_an_outage_after_the_local_owner_has_restarted() -> Result<()> {
    let answer = in_the_west_alone("HDEL k mug", Cluster::restart)?;
    assert!(answer.starts_with(':'), "the removal was refused: {answer}");
    Ok(())
}

#[test]
fn a_disk_that_has_not_caught_up_says_what_to_remove_and_shows_no_quantity() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    // These have the same owners.
    let keys = ["{k}1", "{k}2", "{k}3"];
    let mut east = Redis::connect(cluster.node(NODE).redis_addr)?;
    for key in keys {
        east.call(&format!("CART.WRITE {key} W 3 ADD mug 40 ADD pen 40"))?;
    }
    cluster.settle()?;
    let owners = cluster.owners("carts/%7Bk%7D1")?;
    let owner = owners.iter().find(|name| name.starts_with("west")).unwrap();
    let others = ["east-1", "east-2", "central-1", "central-2"];
    cluster.kill_all(&others)?;
    cluster.kill(owner)?;
    cluster.restart(owner)?;
    let mut west = Redis::connect(cluster.node("west-1").redis_addr)?;
    cluster.wait_for("an add to be saved", |_| {
        ensure!(west.say("HINCRBY {k}4 mug 1")? == "$-1");
        Ok(())
    })?;

    assert_eq!(west.say("DEL {k}1 {k}2")?, ":2");
    let transaction = ["MULTI", "HDEL {k}3 mug", "HINCRBY {k}3 pen 1", "EXEC"];
    assert_eq!(west.pipeline(&transaction)?[3].to_string(), "[:1 $-1]");
    assert_has(west.say("HINCRBY {k}3 pen -1")?, "-CLUSTERDOWN_READ");
    cluster.restart_all(&others)?;
    cluster.settle()?;
    for (key, items) in [(1, json!({})), (2, json!({})), (3, json!({"pen": 41}))] {
        let path = format!("%7Bk%7D{key}?strict=true&r=3");
        let cart = cluster.wait_for("a read", |it| it.client(NODE).cart(&path)?.json())?;
        assert_eq!(cart["items"], items);
    }
    Ok(())
}

/// The west's owner can answer and has missed an add. The east's has it, and cannot catch up. The coordinator reaches both.
#[test]
fn a_removal_takes_what_only_an_owner_that_is_catching_up_has() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let owners = cluster.owners("carts/%7Bk%7D1")?;
    let owner_in = |dc| owners.iter().find(|name| name.starts_with(dc)).unwrap();
    let [east, central, west] = ["east", "central", "west"].map(owner_in);
    let mut others = [
        "east-1",
        "east-2",
        "central-1",
        "central-2",
        "west-1",
        "west-2",
    ]
    .to_vec();
    others.retain(|name| !owners.iter().any(|owner| owner == name));
    cluster.kill_all(&others)?;
    cluster.cut_one_way(&[west], &[east, central])?;
    cluster.cut_one_way(&[east, central], &[west])?;
    for key in 1..=3 {
        let path = format!("%7Bk%7D{key}");
        cluster.client(east).add(&path, "mug", 5)?.json()?;
    }
    cluster.kill_all(&[east, central])?;
    let coordinator = others[0];
    cluster.restart_all(&[east, coordinator])?;
    cluster.wait_for("both owners to be in reach", |it| {
        let status = it.client(coordinator).status()?;
        let members = status["members"].as_array().into_iter().flatten();
        let is_wanted = |name: &Value| name == east.as_str() || name == west.as_str();
        ensure!(
            members
                .filter(|it| is_wanted(&it["name"]) && it["reachable"] == true)
                .count()
                == 2
        );
        ensure!(it.client(coordinator).cart("%7Bk%7D1")?.json()?["items"] == json!({}));
        Ok(())
    })?;

    let mut redis = Redis::connect(cluster.node(coordinator).redis_addr)?;
    for command in ["DEL {k}1", "HDEL {k}2 mug", "HSET {k}3 mug 2"] {
        assert_has(redis.say(command)?, ":");
    }
    cluster.heal()?;
    cluster.restart_all(&[central, others[1], others[2]])?;
    cluster.settle()?;
    for (key, items) in [(1, json!({})), (2, json!({})), (3, json!({"mug": 2}))] {
        let path = format!("%7Bk%7D{key}?strict=true&r=3");
        let cart = cluster.wait_for("a read", |it| it.client(NODE).cart(&path)?.json())?;
        assert_eq!(cart["items"], items, "cart {key}");
    }
    Ok(())
}

mod known_issues {
    use super::*;

    /// The west's owner was down for the first removal, and every node that has that is down for the second.
    #[test]
    #[should_panic = "the mug was removed twice"]
    fn a_removal_counts_no_line_that_only_an_old_disk_still_has() {
        crate::known_issues::run(|| {
            let mut cluster = Cluster::start(Spec {
                nodes_per_dc: 2,
                ..Spec::new(BINARY)
            })?;
            cluster.client(NODE).add("k?w=3", "mug", 1)?.json()?;
            cluster.wait_for("every owner to have the mug", |cluster| {
                let copies = cluster.client(NODE).replicas("carts/k")?;
                ensure!(copies.iter().all(|(_, copy)| copy["mug"] == 1));
                Ok(())
            })?;
            let west = ["west-1", "west-2"];
            let remove_through = |cluster: &mut Cluster, node| {
                cluster.wait_for("a removal to be saved", |cluster| {
                    let answer =
                        Redis::connect(cluster.node(node).redis_addr)?.say("HDEL k mug")?;
                    ensure!(answer.starts_with(':'), "{answer}");
                    Ok(answer)
                })
            };
            cluster.kill_all(&west)?;
            remove_through(&mut cluster, NODE)?;
            cluster.kill_all(&["east-1", "east-2", "central-1", "central-2"])?;
            cluster.restart_all(&west)?;
            // An attempt that is not confirmed could remove the mug, so the wait is on another key.
            cluster.wait_for("the west to save removals", |cluster| {
                ensure!(
                    Redis::connect(cluster.node(west[0]).redis_addr)?.say("DEL {k}other")? == ":0"
                );
                Ok(())
            })?;
            let answer = remove_through(&mut cluster, west[0])?;
            assert_eq!(answer, ":0", "the mug was removed twice");
            Ok(())
        });
    }
}
