//! Backups in an object store. The S3 server is SeaweedFS.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec, wait_for};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Run, cartwheel, expect_in, repository, spec};

/// It has the bucket `shop`, and is killed when dropped.
struct S3 {
    process: Child,
    settings: Vec<(&'static str, String)>,
    _data: TempDir,
}

impl S3 {
    fn settings(endpoint: SocketAddr) -> Vec<(&'static str, String)> {
        vec![
            ("AWS_ACCESS_KEY_ID", "cartwheel".into()),
            ("AWS_SECRET_ACCESS_KEY", "only-for-this-test".into()),
            ("AWS_ENDPOINT", format!("http://{endpoint}")),
            ("AWS_ALLOW_HTTP", "true".into()),
        ]
    }

    /// On an address that nothing else uses, so its usual ports are free.
    fn start(ip: IpAddr) -> Result<Self> {
        let (data, endpoint) = (tempfile::tempdir()?, SocketAddr::new(ip, 8333));
        let settings = Self::settings(endpoint);
        let mut command = Command::new(repository().join("scripts/with-client"));
        command.args([
            "weed",
            "server",
            "-s3",
            "-s3.port.iceberg=0",
            "-master.telemetry=false",
        ]);
        command.args([
            "-master.volumeSizeLimitMB=64",
            "-volume.max=20",
            "-volume.minFreeSpace=0",
        ]);
        command.args([
            format!("-ip={ip}"),
            format!("-ip.bind={ip}"),
            format!("-dir={}", data.path().display()),
        ]);
        command.args(["filer", "s3"].map(|it| {
            format!(
                "-{it}.localSocket={}",
                data.path().join(it).with_extension("sock").display()
            )
        }));
        command.envs(settings.clone()).current_dir(data.path());
        let s3 = Self {
            process: command
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()?,
            settings,
            _data: data,
        };
        wait_for("the S3 server", spec(1).patience, || {
            let made =
                Client::new(SocketAddr::new(ip, 8888)).send("POST", "/buckets/shop/", &[], &[])?;
            ensure!([201, 409].contains(&made.status));
            ensure!(Client::new(endpoint).get("/shop")?.status == 403);
            Ok(())
        })?;
        Ok(s3)
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Any node may be late for a cut. Gives the name of a backup that none was late for.
fn back_up(cluster: &Cluster, name: &str) -> Result<String> {
    let mut names = (1..).map(|it| format!("{name}-{it}"));
    wait_for("a complete backup", spec(1).patience, || {
        let name = names.next().unwrap();
        let taken = cartwheel(cluster, &format!("backup {name}")).json()?;
        ensure!(taken["coverage"]["covers"] == "every_write");
        Ok(name)
    })
}

fn export(command: &mut Command, file: &Path) -> Result<Vec<Value>> {
    command.arg(file).text()?;
    let records = fs::read_to_string(file)?;
    fs::remove_file(file)?;
    Ok(records
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?)
}

#[test]
fn a_destroyed_cluster_comes_back_from_a_bucket() -> Result<()> {
    let mut cluster = Cluster::plan(Spec {
        node_args: vec!["--backup-url=s3://shop/carts".into()],
        ..spec(2)
    })?;
    let s3 = S3::start(cluster.node("east-1").http_addr.ip())?;
    for name in cluster.names() {
        let variables = s3
            .settings
            .iter()
            .map(|(name, value)| format!("{name}={value}"));
        cluster.set_environment(&name, variables.collect());
    }
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    let mut client = cluster.client("central-1");
    for cart in 0..200 {
        client.add(&cart.to_string(), "mug", 1)?.json()?;
    }
    let backup = back_up(&cluster, "monday")?;
    client.add("7", "pen", 1)?.json()?;
    expect_in(
        &cartwheel(&cluster, &format!("backup {backup}")).complaint()?,
        "incomplete",
    );
    cluster.kill_all(&cluster.names())?;

    let url = format!("s3://shop/carts/{backup}");
    for node in cluster.nodes() {
        assert!(!node.data_dir.join("backups").join(&backup).exists());
        fs::remove_dir_all(&node.data_dir)?;
        let mut restore = cartwheel(&cluster, &format!("restore {url}/{} --data-dir", node.name));
        expect_in(
            &restore
                .arg(&node.data_dir)
                .envs(s3.settings.clone())
                .text()?,
            "NEW cluster",
        );
    }
    let mut one = cartwheel(&cluster, &format!("export --from-backup {url} --key 7"));
    let records = export(one.envs(s3.settings.clone()), &cluster.dir().join("one"))?;
    assert_eq!(records, [json!({"cart": "7", "fields": {"mug": "1"}})]);
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    let mut client = cluster.client("east-2");
    for cart in 0..200 {
        let read = client.cart(&format!("{cart}?strict=true"))?.json()?;
        assert_eq!(read["items"], json!({"mug": 1}));
    }
    Ok(())
}

fn one_node_with_a_folder_for_a_bucket() -> Result<(Cluster, TempDir, String)> {
    let bucket = tempfile::tempdir()?;
    let url = format!("file://{}/shop", bucket.path().display());
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        node_args: vec![format!("--backup-url={url}")],
        ..spec(1)
    })?;
    Ok((cluster, bucket, url))
}

fn chunks_in(bucket: &TempDir) -> Result<Vec<(std::path::PathBuf, u64)>> {
    let cluster = fs::read_dir(bucket.path().join("shop/.chunks"))?
        .next()
        .unwrap()?;
    let chunks = fs::read_dir(cluster.path().join("east-1"))?;
    Ok(Vec::from_iter(
        chunks
            .flatten()
            .map(|it| (it.path(), it.metadata().unwrap().len())),
    ))
}

#[test]
fn a_backup_sends_only_what_is_new_and_deletes_what_no_backup_needs() -> Result<()> {
    let (cluster, bucket, url) = one_node_with_a_folder_for_a_bucket()?;
    let mut client = cluster.client("east-1");
    for object in 0..20 {
        let value = Vec::from_iter((0..1 << 20).map(|_| rand::random::<u8>()));
        client
            .put(&object.to_string(), &Value::Null, &value)?
            .json()?;
    }
    let bytes = || Ok::<u64, anyhow::Error>(chunks_in(&bucket)?.iter().map(|it| it.1).sum());
    let (first, first_chunks, first_bytes) =
        (back_up(&cluster, "monday")?, chunks_in(&bucket)?, bytes()?);
    client.add("ada", "mug", 1)?.json()?;
    let second = back_up(&cluster, "tuesday")?;
    let sent = bytes()? - first_bytes;
    assert!(
        first_bytes > 20 << 20 && sent < first_bytes / 5,
        "{sent} after {first_bytes}"
    );

    fs::remove_dir_all(bucket.path().join("shop").join(first))?;
    back_up(&cluster, "wednesday")?;
    assert!(first_chunks.iter().any(|it| !it.0.exists()));
    let mut all = cartwheel(&cluster, &format!("export --from-backup {url}/{second}"));
    assert_eq!(export(&mut all, &cluster.dir().join("all"))?.len(), 21);

    chunks_in(&bucket)?
        .iter()
        .try_for_each(|it| fs::write(&it.0, "other bytes"))?;
    let mut restore = cartwheel(
        &cluster,
        &format!("restore {url}/{second}/east-1 --data-dir"),
    );
    expect_in(
        &restore.arg(cluster.dir().join("restored")).complaint()?,
        "is damaged",
    );
    assert!(!cluster.dir().join("restored").exists());
    Ok(())
}

#[test]
fn a_failed_upload_is_no_backup_and_the_age_of_a_good_one_outlasts_a_restart() -> Result<()> {
    let (mut cluster, bucket, url) = one_node_with_a_folder_for_a_bucket()?;
    let note = cluster.node("east-1").data_dir.join("last-backup");
    fs::create_dir(bucket.path().join("shop"))?;
    fs::write(bucket.path().join("shop/.chunks"), "a file is in the way")?;
    expect_in(
        &cartwheel(&cluster, "backup failed").complaint()?,
        "incomplete",
    );
    let mut restore = cartwheel(&cluster, &format!("restore {url}/failed/east-1 --data-dir"));
    expect_in(
        &restore.arg(cluster.dir().join("restored")).complaint()?,
        "not a finished backup",
    );
    assert!(!note.exists());

    fs::remove_file(bucket.path().join("shop/.chunks"))?;
    back_up(&cluster, "good")?;
    let time: u64 = cluster.wait_for("the note", |_| Ok(fs::read_to_string(&note)?.parse()?))?;
    cluster.kill("east-1")?;
    fs::write(&note, (time - 100_000_000).to_string())?;
    cluster.restart("east-1")?;
    cluster.settle()?;
    let age = cluster
        .client("east-1")
        .metric("cartwheel_backup_age_seconds", &[])?;
    assert!((100_000.0..101_000.0).contains(&age), "{age}");
    Ok(())
}

#[test]
fn one_cart_comes_back_as_it_was_although_its_deadline_has_passed_since() -> Result<()> {
    let (mut cluster, _bucket, url) = one_node_with_a_folder_for_a_bucket()?;
    let mut client = cluster.client("east-1");
    // A backup that is slower than the deadline shows nothing.
    let (key, backup) = wait_for("a backup in time", spec(1).patience, || {
        let key = rand::random::<u32>().to_string();
        let add =
            json!({"changes": [{"op": "add", "item": "mug", "quantity": 1}], "expires_in": 3});
        client
            .send_json("POST", &format!("/v1/carts/{key}"), &[], &add)?
            .json()?;
        let backup = back_up(&cluster, &key)?;
        ensure!(client.cart(&key)?.json()?["items"]["mug"] == 1);
        Ok((key, backup))
    })?;
    cluster.wait_for("it to expire", |_| {
        ensure!(client.cart(&key)?.json()?["items"] == json!({}));
        Ok(())
    })?;
    let mut one = cartwheel(
        &cluster,
        &format!("export --from-backup {url}/{backup} --key {key}"),
    );
    let records = export(&mut one, &cluster.dir().join("one"))?;
    assert_eq!(records[0]["fields"], json!({"mug": "1"}));

    client.add(&key, "lamp", 1)?.json()?;
    let file = cluster.dir().join("back");
    fs::write(&file, records[0].to_string())?;
    cartwheel(&cluster, "import").arg(file).text()?;
    assert_eq!(client.cart(&key)?.json()?["items"], json!({"mug": 1}));
    Ok(())
}

fn files_under(path: &Path) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let inner = entries.flat_map(|it| files_under(&it.path()));
    inner.chain(path.is_file().then(|| path.into())).collect()
}

fn exported_from(cluster: &Cluster, backup: &str) -> Result<usize> {
    let mut all = cartwheel(cluster, &format!("export --from-backup {backup}"));
    Ok(export(&mut all, &cluster.dir().join("all"))?.len())
}

#[test]
fn a_bucket_may_be_the_backup_directory_and_is_private() -> Result<()> {
    let bucket = tempfile::tempdir()?;
    let folder = bucket.path().join("shop").display().to_string();
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        node_args: vec![
            format!("--backup-url=file://{folder}"),
            format!("--backup-dir={folder}"),
        ],
        ..spec(1)
    })?;
    cluster.client("east-1").add("ada", "mug", 1)?.json()?;
    let backup = back_up(&cluster, "monday")?;
    assert_eq!(
        exported_from(&cluster, &format!("file://{folder}/{backup}"))?,
        1
    );
    let chunk = chunks_in(&bucket)?.remove(0).0;
    assert_eq!(
        chunk.parent().unwrap().metadata()?.permissions().mode() & 0o077,
        0
    );
    Ok(())
}

#[test]
fn a_damaged_chunk_can_be_salvaged_and_the_next_backup_mends_it() -> Result<()> {
    let (cluster, bucket, url) = one_node_with_a_folder_for_a_bucket()?;
    let mut client = cluster.client("east-1");
    for object in 0..20 {
        let value = Vec::from_iter((0..1 << 16).map(|_| rand::random::<u8>()));
        client
            .put(&object.to_string(), &Value::Null, &value)?
            .json()?;
    }
    let first = back_up(&cluster, "monday")?;
    let (table, _) = chunks_in(&bucket)?
        .into_iter()
        .max_by_key(|it| it.1)
        .unwrap();
    let mut bytes = fs::read(&table)?;
    bytes[100_000] ^= 1;
    fs::write(&table, &bytes)?;

    let restored = cluster.dir().join("restored");
    let mut restore = cartwheel(
        &cluster,
        &format!("restore {url}/{first}/east-1 --salvage --data-dir"),
    );
    expect_in(&restore.arg(&restored).text()?, "is not sound");
    let files = files_under(&restored).into_iter();
    assert!(files.flat_map(fs::read).any(|it| it == bytes));

    let second = back_up(&cluster, "tuesday")?;
    assert_eq!(exported_from(&cluster, &format!("{url}/{second}"))?, 20);
    Ok(())
}

#[test]
fn a_backup_says_what_keeps_it_from_freeing_deleted_ones() -> Result<()> {
    let (cluster, bucket, _) = one_node_with_a_folder_for_a_bucket()?;
    let shop = bucket.path().join("shop");
    let damage = |name: &str| {
        fs::create_dir_all(shop.join(name).join("east-1"))?;
        fs::write(shop.join(name).join("east-1/manifest.json"), "{")
    };
    let unpruned = || {
        cluster
            .client("east-1")
            .metric("cartwheel_backup_unpruned", &[])
    };
    damage("lost+found")?;
    let first = back_up(&cluster, "monday")?;
    let chunks = chunks_in(&bucket)?;
    let draft = chunks[0].0.with_file_name("cut-short#1");
    fs::write(&draft, "a cart")?;

    damage(&first)?;
    let mut names = (1..).map(|it| format!("backup tuesday-{it}"));
    let said = wait_for("a complete backup", spec(1).patience, || {
        let output = cartwheel(&cluster, &names.next().unwrap()).output()?;
        ensure!(output.status.success());
        Ok(String::from_utf8(output.stderr)?)
    })?;
    expect_in(&said, &format!("cannot tell what the backup {first} needs"));
    assert!(unpruned()? == 1.0 && chunks.iter().all(|it| it.0.exists()));

    fs::remove_dir_all(shop.join(first))?;
    back_up(&cluster, "wednesday")?;
    assert!(unpruned()? == 0.0 && chunks.iter().any(|it| !it.0.exists()));
    assert!(!draft.exists());
    Ok(())
}

/// The store is a port that never answers.
#[test]
fn a_node_that_stops_or_dies_in_an_upload_neither_waits_for_it_nor_keeps_the_copy() -> Result<()> {
    let silent = std::net::TcpListener::bind("127.0.0.1:0")?;
    let mut cluster = Cluster::plan(Spec {
        datacenters: vec!["east".into()],
        node_args: vec!["--backup-url=s3://shop/carts".into()],
        ..spec(1)
    })?;
    let settings = S3::settings(silent.local_addr()?);
    let variables = settings
        .iter()
        .map(|(name, value)| format!("{name}={value}"));
    cluster.set_environment("east-1", variables.collect());
    let data_dir = cluster.node("east-1").data_dir.clone();
    let copies = || {
        let files = files_under(&data_dir).into_iter();
        files.filter(|it| it.ends_with("backup-id")).count()
    };
    for is_killed in [true, false] {
        cluster.restart("east-1")?;
        cluster.settle()?;
        assert_eq!(copies(), 0);
        let mut backup = cartwheel(&cluster, "backup monday");
        let mut backup = backup.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        cluster.wait_for("the upload", |_| {
            ensure!(copies() == 1);
            Ok(())
        })?;
        match is_killed {
            true => cluster.kill("east-1")?,
            false => assert!(cluster.stop("east-1")?.success()),
        }
        assert!(!backup.wait()?.success());
    }
    assert_eq!(copies(), 0);
    Ok(())
}

#[test]
fn a_backup_that_is_renamed_keeps_its_chunks() -> Result<()> {
    let (cluster, bucket, url) = one_node_with_a_folder_for_a_bucket()?;
    let shop = bucket.path().join("shop");
    cluster.client("east-1").add("ada", "mug", 1)?.json()?;
    fs::rename(
        shop.join(back_up(&cluster, "monday")?),
        shop.join("déjà [100%]"),
    )?;
    back_up(&cluster, "tuesday")?;
    assert_eq!(
        exported_from(&cluster, &format!("{url}/déjà%20[100%25]"))?,
        1
    );
    Ok(())
}
