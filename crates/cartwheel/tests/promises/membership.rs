//! Nodes join, leave and are removed while shoppers go on shopping.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Cluster, Links, Recorder, Spec, Workload};
use serde_json::{Value, json};

use crate::{each_cart, expect_on_all_owners, expect_promises_kept, keys, spec};

#[test]
fn nodes_join_leave_and_are_removed_while_serving() -> Result<()> {
    churn(spec(2))
}

#[test]
fn nodes_join_leave_and_are_removed_while_serving_six_owners() -> Result<()> {
    churn(Spec {
        replicas_per_dc: 2,
        ..spec(3)
    })
}

fn churn(spec: Spec) -> Result<()> {
    let mut cluster = Cluster::start(spec)?;
    // Nobody touches these again, so only the moves can take them to their new owners.
    keys(200).try_for_each(|key| {
        cluster
            .client("east-1")
            .add(&key, "mug", 1)?
            .json()
            .map(drop)
    })?;
    let recorder = Recorder::start(cluster.targets(), Workload::default());

    // In all three data centers at once, so that some keys change every owner.
    cluster.join("east")?;
    cluster.join("central")?;
    cluster.leave("west-2")?;
    cluster.leave("east-2")?;
    cluster.settle()?;
    recorder.retarget(cluster.targets());

    cluster.kill("central-2")?;
    cluster.remove("central-2")?;
    cluster.settle()?;
    expect_promises_kept(&mut cluster, recorder)?;

    expect_on_all_owners(&mut cluster, each_cart(keys(200), json!({"mug": 1})))?;
    let owners = keys(200)
        .map(|key| cluster.owners(&format!("carts/{key}")))
        .collect::<Result<Vec<_>>>()?;
    assert_eq!(
        BTreeSet::from_iter(owners.concat()),
        BTreeSet::from_iter(cluster.names())
    );
    Ok(())
}

#[test]
fn a_node_leaves_even_though_its_clients_keep_it_busy() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        links: Links::REGIONAL,
        ..spec(2)
    })?;
    // More than they can get through, so that it always has requests in flight.
    let workload = Workload {
        shoppers: 40,
        rate: 5000,
        ..Workload::default()
    };
    let recorder = Recorder::start(vec![cluster.target("east-2")], workload);
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.leave("east-2")?;
    cluster.settle()?;
    expect_promises_kept(&mut cluster, recorder).map(drop)
}

#[test]
fn a_removed_node_that_comes_back_revives_nothing_and_answers_nothing_stale() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let mut client = cluster.client("east-1");
    keys(30).try_for_each(|key| {
        client
            .add(&format!("{key}?w=3"), "mug", 1)?
            .json()
            .map(drop)
    })?;
    cluster.kill("west-2")?;
    cluster.remove("west-2")?;
    cluster.settle()?;
    for key in keys(30) {
        let context = client.cart(&key)?.json()?["context"].take();
        client
            .change(&key, &context, json!({"op": "clear"}))?
            .json()?;
    }
    expect_on_all_owners(&mut cluster, each_cart(keys(30), json!({})))?;

    // It may refuse to start, or to answer. It may not show what it remembers.
    _ = cluster.restart("west-2");
    let (mut ghost, start) = (cluster.client("west-2"), std::time::Instant::now());
    for key in keys(30)
        .cycle()
        .take_while(|_| start.elapsed() < crate::LONG_ENOUGH)
    {
        if let Some(read) = ghost
            .cart(&format!("{key}?r=1"))
            .ok()
            .and_then(|answer| answer.json().ok())
        {
            assert_eq!(read["items"], json!({}));
        }
        std::thread::sleep(start.elapsed() / 500);
    }
    expect_on_all_owners(&mut cluster, each_cart(keys(30), json!({})))
}

#[test]
fn a_whole_cluster_can_be_replaced_at_once() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    keys(200).try_for_each(|key| {
        cluster
            .client("east-1")
            .add(&key, "mug", 1)?
            .json()
            .map(drop)
    })?;
    let old = cluster.names();
    for dc in ["east", "central", "west"] {
        cluster.join(dc)?;
    }
    let recorder = Recorder::start(cluster.targets(), Workload::default());
    // The newcomers have had no time to move in.
    old.iter().try_for_each(|name| cluster.leave(name))?;
    cluster.settle()?;
    let meanwhile = recorder.progress();
    assert!(meanwhile.saved_writes > 100, "{meanwhile:?}");
    // Until now the newcomers' answers were degraded, and so were not held to the writes before them.
    cluster.wait_for("the new owners to show what they hold", |_| {
        ensure!(
            recorder.progress().fresh_reads > meanwhile.fresh_reads + 300,
            "{:?}",
            recorder.progress()
        );
        Ok(())
    })?;
    expect_promises_kept(&mut cluster, recorder)?;
    expect_on_all_owners(&mut cluster, each_cart(keys(200), json!({"mug": 1})))
}

#[test]
fn a_node_that_joins_takes_over_the_number_and_the_keys_of_one_that_left() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        node_args: vec!["--rack=r1".into()],
        ..spec(2)
    })?;
    let listed = |cluster: &Cluster, name: &str| -> Result<Value> {
        let status = cluster.client("west-1").status()?;
        let member = status["members"]
            .as_array()
            .into_iter()
            .flatten()
            .find(|member| member["name"] == name);
        member
            .cloned()
            .with_context(|| format!("{name} is not listed"))
    };
    let owners = |cluster: &Cluster| -> Result<Vec<_>> {
        keys(50)
            .map(|key| {
                Ok(BTreeSet::from_iter(
                    cluster.owners(&format!("carts/{key}"))?,
                ))
            })
            .collect()
    };
    let (leaver, before) = (listed(&cluster, "east-1")?, owners(&cluster)?);
    assert_eq!(
        BTreeSet::from_iter(&before).len(),
        2,
        "six nodes are two sets of mirrors"
    );
    assert_eq!(
        leaver["machine"].as_str(),
        leaver["peer_addr"]
            .as_str()
            .and_then(|it| it.split(':').next())
    );
    assert_eq!(leaver["rack"], "r1");

    cluster.leave("east-1")?;
    cluster.settle()?;
    let joiner = cluster.join("east")?;
    cluster.settle()?;
    assert!(leaver["number"].is_u64());
    assert_eq!(listed(&cluster, &joiner)?["number"], leaver["number"]);
    let heir = |owner: &String| {
        if owner == "east-1" {
            joiner.clone()
        } else {
            owner.clone()
        }
    };
    let expected = Vec::from_iter(
        before
            .iter()
            .map(|owners| BTreeSet::from_iter(owners.iter().map(heir))),
    );
    assert_eq!(owners(&cluster)?, expected);
    Ok(())
}
