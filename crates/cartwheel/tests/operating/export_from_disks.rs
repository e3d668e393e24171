//! `cartwheel export --from-backup`. `tests/formats/write-split` made each `disks.tar.xz`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_harness::Cluster;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{BINARY, Run, cartwheel, expect_in, repository, spec};

fn formats() -> PathBuf {
    repository().join("crates/cartwheel/tests/formats")
}

fn unpack(archive: &Path) -> Result<TempDir> {
    let dir = tempfile::tempdir()?;
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xf"]).arg(archive);
    tar.current_dir(&dir).text()?;
    Ok(dir)
}

/// To `out.jsonl` in that folder.
fn export(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command
        .current_dir(folder)
        .arg("export")
        .args(words.split(' '))
        .arg("out.jsonl");
    command
}

fn lines_of(export: &mut Command) -> Result<BTreeSet<String>> {
    export.text()?;
    let file = export
        .get_current_dir()
        .context("no folder")?
        .join("out.jsonl");
    let text = fs::read_to_string(&file)?;
    fs::remove_file(file)?;
    let lines = BTreeSet::from_iter(text.lines().map(String::from));
    assert_eq!(lines.len(), text.lines().count());
    Ok(lines)
}

fn bytes(blob: &Value) -> Vec<u8> {
    match blob.as_str() {
        Some(text) => text.into(),
        None => BASE64.decode(blob["base64"].as_str().unwrap()).unwrap(),
    }
}

/// A cart's record, as `expected.json` has the same parts of its reads.
fn as_reads(record: &Value) -> Value {
    let latin1 = |blob: &Value| String::from_iter(bytes(blob).into_iter().map(char::from));
    let each = |name: &str| record[name].as_array().into_iter().flatten();
    let score = |pair: &Value| latin1(&pair[1]).parse::<f64>().unwrap();
    let mut scored = Vec::from_iter(each("sorted_set"));
    scored.sort_by(|a, b| score(a).total_cmp(&score(b)));
    let scored = scored.into_iter().flat_map(|pair| [&pair[0], &pair[1]]);
    let members = Vec::from_iter(each("set").chain(each("list")).chain(scored).map(latin1));
    let fields = record["fields"].as_object().into_iter().flatten();
    let fields = fields.map(|(name, value)| (latin1(&json!(name)), latin1(value)));
    let binary = each("binary_fields").map(|pair| (latin1(&pair[0]), latin1(&pair[1])));
    let redis = match record.get("string") {
        Some(string) => json!(latin1(string)),
        None if members.is_empty() => json!(BTreeMap::from_iter(fields.chain(binary))),
        None => json!(members),
    };
    json!([redis, record["details"], record["expires_at"]])
}

fn assert_exports_what_it_showed(cluster: &Path) -> Result<()> {
    let mut found = BTreeMap::new();
    for line in lines_of(&mut export(cluster, "--from-backup ."))? {
        let record: Value = serde_json::from_str(&line)?;
        if let Some(versions) = record["versions"].as_array() {
            let mut versions = Vec::from_iter(versions.iter().map(|it| BASE64.encode(bytes(it))));
            versions.sort();
            found.insert(("objects", bytes(&record["object"])), json!(versions));
        } else {
            found.insert(("carts", bytes(&record["cart"])), as_reads(&record));
        }
    }
    let expected: Value = serde_json::from_slice(&fs::read(cluster.join("expected.json"))?)?;
    assert!(found.len() > 50);
    for (space, nothing) in [("carts", json!([{}, null, null])), ("objects", json!([]))] {
        for (key, read) in expected[space].as_object().context("no such space")? {
            let shown = match space {
                // Its merge missed the removal of the mugs, which builds up to 0.3.0 took back.
                "carts" if key == "split" => json!([{"mug": "2", "pen": "1"}, null, null]),
                "carts" => json!([read["redis"], read["details"], read["expires_at"]]),
                _ => read.clone(),
            };
            let record = found.remove(&(space, key.clone().into_bytes()));
            assert_eq!(
                record.as_ref().unwrap_or(&nothing),
                &shown,
                "{key} in {cluster:?}"
            );
        }
    }
    assert_eq!(found, BTreeMap::new());
    Ok(())
}

fn checksums(folder: &Path) -> Result<String> {
    let mut find = Command::new("find");
    find.arg(folder)
        .args(["-type", "f", "-exec", "cksum", "{}", "+"])
        .text()
}

#[test]
fn the_disks_that_every_release_left_export_what_they_showed_and_are_not_changed() -> Result<()> {
    let mut archives = Vec::from_iter(fs::read_dir(formats())?.flatten().map(|it| it.path()));
    archives.retain(|path| path.extension().is_some_and(|it| it == "xz"));
    archives.extend([1, 2, 4].map(|it| formats().join(format!("{it}/disks.tar.xz"))));
    assert!(archives.len() >= 7);
    for archive in archives {
        println!("{archive:?}");
        let dir = unpack(&archive)?;
        let before = checksums(dir.path())?;
        for cluster in fs::read_dir(&dir)? {
            assert_exports_what_it_showed(&cluster?.path())?;
        }
        assert_eq!(checksums(dir.path())?, before);
    }
    Ok(())
}

#[test]
fn directories_that_are_not_all_of_one_cluster_are_refused_and_leave_no_file() -> Result<()> {
    for archive in ["1/disks.tar.xz", "2/disks.tar.xz", "6.tar.xz"] {
        let dir = unpack(&formats().join(archive))?;
        let refuse = |words: &str, reason: &str| -> Result<()> {
            expect_in(&export(dir.path(), words).complaint()?, reason);
            assert!(!checksums(dir.path())?.contains("out.jsonl"));
            Ok(())
        };
        let two = "--from-backup hints/east-1 --from-backup hints/east-3";
        refuse(two, "no whole directory of east-2.")?;
        refuse("--from-backup nowhere", "cannot read nowhere")?;
        fs::create_dir(dir.path().join("copy"))?;
        refuse("--from-backup copy", "no backup or data directory")?;
        let mut copy = Command::new("cp");
        copy.current_dir(&dir)
            .args(["-r", "hints/east-1", "copy"])
            .text()?;
        refuse("--from-backup hints --from-backup copy", "the same node")?;
        if archive == "6.tar.xz" {
            refuse(
                "--from-backup hints --from-backup backup",
                "different clusters",
            )?;
        }
        let mut damage = Command::new("find");
        damage
            .current_dir(&dir)
            .args(["hints/east-2", "-name", "*.sst", "-delete"])
            .text()?;
        refuse("--from-backup hints", "east-2")?;
        let report = export(dir.path(), &format!("{two} --allow-unsettled")).json()?;
        assert_eq!(report["may_lack_writes"], true);
    }
    Ok(())
}

#[test]
fn one_cart_is_put_back_from_a_backup() -> Result<()> {
    let cluster = Cluster::start(spec(1))?;
    let run = |words: &str| cartwheel(&cluster, words).current_dir(cluster.dir()).text();
    for cart in ["ada", "adam", "bob"] {
        run(&format!("cart add {cart} mug"))?;
    }
    run("backup before")?;
    let copies = Vec::from_iter(
        cluster
            .nodes()
            .map(|it| format!("--from-backup {}/backups", it.name)),
    )
    .join(" ");
    let from_backup = |more: &str| export(cluster.dir(), &format!("{copies}{more}"));
    let live = lines_of(cartwheel(&cluster, "export out.jsonl").current_dir(cluster.dir()))?;
    assert_eq!(live.len(), 3);
    assert_eq!(lines_of(&mut from_backup(""))?, live);
    assert_eq!(lines_of(&mut from_backup(" --prefix ada"))?.len(), 2);
    let running = export(cluster.dir(), "--from-backup east-1").complaint()?;
    expect_in(&running, "a node is running on it");

    run("cart clear ada")?;
    run("cart clear adam")?;
    from_backup(" --key ada").text()?;
    run("import out.jsonl")?;
    for (cart, items) in [
        ("ada", json!({"mug": 1})),
        ("adam", json!({})),
        ("bob", json!({"mug": 1})),
    ] {
        assert_eq!(cluster.client("west-1").cart(cart)?.json()?["items"], items);
    }
    Ok(())
}

#[test]
fn two_attempts_at_a_write_that_never_met_count_once() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.cut_off(&["west-1"])?;
    let add = json!({"changes": [{"op": "add", "item": "mug", "quantity": 2}]});
    for name in ["east-1", "west-1"] {
        cluster.wait_for("the write", |cluster| {
            let key = [("idempotency-key", "once")];
            cluster
                .client(name)
                .send_json("POST", "/v1/carts/ada?w=1", &key, &add)?
                .json()
        })?;
    }
    cluster.kill_all(&cluster.names())?;
    let lines = lines_of(&mut export(cluster.dir(), "--from-backup ."))?;
    assert_eq!(
        Vec::from_iter(lines),
        [r#"{"cart":"ada","fields":{"mug":"2"}}"#]
    );
    Ok(())
}
