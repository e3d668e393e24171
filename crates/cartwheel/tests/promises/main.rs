//! The promises of `docs/guarantees.md`, tested from outside on real processes.

mod carts;
mod catching_up;
mod disks;
mod door;
mod durability;
mod erasure;
mod failing_reads;
mod generation;
mod identity;
mod membership;
mod objects;
mod partitions;
mod retries;
mod revocation;
mod signed_orders;
mod sizes;
mod under_load;

use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_checker::{Coverage, check};
use cartwheel_harness::{Client, Cluster, Recorder, Spec};
use serde_json::{Value, json};

const NO_CONTEXT: &Value = &Value::Null;

/// Longer than a node takes to catch up, or a cluster to be founded, when nothing stands in the way.
/// A test that waits for something *not* to happen waits this long.
const LONG_ENOUGH: Duration = Duration::from_secs(6);

/// Three data centers, with N=3.
fn spec(nodes_per_dc: usize) -> Spec {
    Spec {
        nodes_per_dc,
        ..Spec::new(env!("CARGO_BIN_EXE_cartwheel"))
    }
}

fn with_leases(mut spec: Spec) -> Spec {
    spec.init_args.push("--reads=local".into());
    spec
}

fn keys(count: usize) -> impl Iterator<Item = String> + Clone {
    (0..count).map(|number| format!("key-{number}"))
}

/// Six nodes as two sets of mirrors, each with a node in the east, the center and the west. Their names do not say
/// which are mirrors, since nodes that start slowly can take their numbers in any order.
fn mirrors(cluster: &Cluster) -> Result<[[String; 3]; 2]> {
    let owners = cluster.owners("carts/any")?;
    Ok([true, false].map(|is_owner| {
        ["east", "central", "west"].map(|dc| {
            let mut names = cluster.names_in(dc).into_iter();
            let name = names.find(|name| owners.contains(name) == is_owner);
            name.expect("each data center has two nodes")
        })
    }))
}

/// Keys whose owners are exactly these nodes.
fn keys_owned_by(cluster: &Cluster, owners: &[&str], count: usize) -> Result<Vec<String>> {
    let mut found = Vec::new();
    for key in keys(10_000) {
        if cluster
            .owners(&format!("carts/{key}"))?
            .iter()
            .all(|owner| owners.contains(&owner.as_str()))
        {
            found.push(key);
        }
        if found.len() == count {
            break;
        }
    }
    ensure!(
        found.len() == count,
        "too few keys have the owners {owners:?}"
    );
    Ok(found)
}

fn versions(values: &[&str]) -> Value {
    json!(values)
}

/// A list of versions as sorted text, to compare with [`versions`].
fn texts(listed: &Value) -> Result<Value> {
    Ok(Client::values(listed)?
        .iter()
        .map(|value| String::from_utf8_lossy(value))
        .collect())
}

/// What one node holds of a cart, whether or not it can reach the others.
fn own_copy(cluster: &Cluster, node: &str, key: &str) -> Result<Value> {
    let copies = cluster.client(node).replicas(&format!("carts/{key}"))?;
    Ok(copies
        .into_iter()
        .find(|(owner, _)| owner == node)
        .map(|(_, copy)| copy)
        .unwrap_or_default())
}

/// Waits until every owner's own copy of each path is as expected. No read helps them.
fn expect_on_all_owners(
    cluster: &mut Cluster,
    expected: impl IntoIterator<Item = (String, Value)>,
) -> Result<()> {
    let asked = cluster
        .nodes()
        .find(|node| node.is_running())
        .expect("no node runs")
        .name
        .clone();
    let mut client = cluster.client(&asked);
    for (path, contents) in expected {
        cluster.wait_for(
            &format!("every owner of {path} to hold {contents}"),
            |cluster| {
                let copies = client.replicas(&path)?;
                ensure!(copies.len() == cluster.n(), "its owners are {copies:?}");
                for (owner, copy) in copies {
                    let copy = if copy.is_array() { texts(&copy)? } else { copy };
                    ensure!(copy == contents, "{owner} holds {copy}");
                }
                Ok(())
            },
        )?;
    }
    Ok(())
}

fn each_cart(
    keys: impl IntoIterator<Item = String>,
    items: Value,
) -> impl Iterator<Item = (String, Value)> {
    keys.into_iter()
        .map(move |key| (format!("carts/{key}"), items.clone()))
}

/// Checks all that the shoppers saw, and that they saw enough for the check to mean something.
fn expect_promises_kept(cluster: &mut Cluster, recorder: Recorder) -> Result<Coverage> {
    let verdict = check(&cluster.conclude(recorder.stop())?);
    ensure!(verdict.passed(), "{verdict}");
    ensure!(
        verdict.coverage.saved_writes > 100 && verdict.coverage.fresh_reads > 100,
        "{verdict}"
    );
    Ok(verdict.coverage)
}

#[test]
fn every_test_that_the_documents_name_exists() -> Result<()> {
    let document = concat!(
        include_str!("../../../../docs/guarantees.md"),
        include_str!("../../../../docs/known-issues.md"),
        include_str!("../../../../docs/impossible.md"),
        include_str!("../../../../SECURITY.md")
    );
    let cluster = Cluster::start(spec(1))?;
    let metrics = String::from_utf8(cluster.client("east-1").get("/metrics")?.body)?;
    let is_test_name = |word: &&str| {
        word.matches('_').count() > 2
            && !word.contains(char::is_whitespace)
            && !metrics.contains(&format!("# TYPE {word} "))
    };
    for name in document.split('`').filter(is_test_name) {
        let mut grep = std::process::Command::new("grep");
        grep.args([
            "-rqF",
            "--include=*.rs",
            &format!("fn {name}("),
            concat!(env!("CARGO_MANIFEST_DIR"), "/.."),
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing"),
        ]);
        ensure!(
            grep.status()?.success(),
            "a document names {name}, and there is no such test or metric"
        );
    }
    Ok(())
}
