//! What was deleted, or has expired, leaves every file of every node.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::{NO_CONTEXT, spec};

/// A word that is found in a compressed table too: nothing repeats any part of it.
fn secret() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// The files under a folder that have the middle of any of these words.
fn files_with(path: &Path, secrets: &[String]) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries
            .flatten()
            .flat_map(|entry| files_with(&entry.path(), secrets))
            .collect();
    }
    let bytes = fs::read(path).unwrap_or_default();
    let has = |secret: &String| {
        bytes
            .windows(12)
            .any(|window| *window == secret.as_bytes()[10..22])
    };
    Vec::from_iter(secrets.iter().any(has).then(|| path.to_owned()))
}

#[test]
fn the_name_and_contents_of_a_deleted_or_expired_key_leave_every_file() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        node_args: vec!["--erase-within=8".into()],
        ..spec(2)
    })?;
    let secrets = [(); 9].map(|()| secret());
    let [
        cleared,
        expired,
        object,
        hinted,
        item,
        detail,
        value,
        removed_item,
        kept,
    ] = &secrets;
    let (gone, mut client) = (&secrets[..8], cluster.client("east-1"));

    // With a data center away, these writes leave hints and undelivered idempotency records too.
    cluster.kill_all(&["west-1", "west-2"])?;
    for key in [cleared, expired, hinted] {
        let add = json!({"changes": [{"op": "add", "item": item, "quantity": 1, "details": {"note": detail}}]});
        client
            .send_json(
                "POST",
                &format!("/v1/carts/{key}?w=3"),
                &[("Idempotency-Key", key)],
                &add,
            )?
            .json()?;
    }
    client.put(object, NO_CONTEXT, value.as_bytes())?.json()?;
    client.add(kept, "mug", 1)?.json()?;
    client.add(kept, removed_item, 1)?.json()?;
    for secret in &secrets {
        cluster.wait_for("the writes to reach some table", |cluster| {
            let files = files_with(cluster.dir(), std::slice::from_ref(secret));
            ensure!(
                files
                    .iter()
                    .any(|path| path.extension().is_some_and(|extension| extension == "sst"))
            );
            Ok(())
        })?;
    }
    let context = client.cart(hinted)?.json()?["context"].clone();
    client
        .change(hinted, &context, json!({"op": "clear"}))?
        .json()?;
    cluster.restart_all(&["west-1", "west-2"])?;
    cluster.settle()?;

    // One owner of each key misses its end, and learns of that from its peers, who no longer know the name.
    cluster.kill_all(&["central-1", "central-2"])?;
    let context = client.cart(cleared)?.json()?["context"].clone();
    client
        .change(cleared, &context, json!({"op": "clear"}))?
        .json()?;
    client
        .send_json(
            "PUT",
            &format!("/v1/carts/{expired}/deadline"),
            &[],
            &json!({"seconds": 1}),
        )?
        .json()?;
    let context = client.object(object)?.json()?["context"].clone();
    client.delete(object, &context)?.json()?;
    let context = client.cart(kept)?.json()?["context"].clone();
    client
        .change(
            kept,
            &context,
            json!({"op": "remove", "item": removed_item}),
        )?
        .json()?;
    cluster.restart_all(&["central-1", "central-2"])?;

    cluster.wait_for("every file to be free of them", |cluster| {
        let files = files_with(cluster.dir(), gone);
        ensure!(files.is_empty(), "{files:?}");
        Ok(())
    })?;
    assert!(
        files_with(cluster.dir(), std::slice::from_ref(kept)).len() >= 3,
        "the search finds what is there"
    );
    assert_eq!(client.cart(kept)?.json()?["items"], json!({"mug": 1}));
    Ok(())
}
