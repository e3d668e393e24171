//! Backups in an object store.
//!
//! ```text
//! URL/NAME/NODE/manifest.json          a node's copy, as lists of chunks. It is written last, so a copy that has one is whole
//! URL/NAME/NODE/coverage.txt
//! URL/NAME/@cut                        the backup's id, which keeps another backup from taking its name
//! URL/.chunks/CLUSTER/NODE/HASH        shared by that node's copies, so each sends only what is new
//! URL/.chunks/CLUSTER/NODE@backups     the names of those copies, since a listing may be late
//! URL/.chunks/CLUSTER/NODE/@doubt-HOUR that list may lack a backup of that hour
//! ```
//!
//! Every call waits, on a runtime of its own. So no hashing or TLS is done on a node's thread.

mod chunks;
mod pruning;
#[cfg(test)]
mod search;
mod store;
mod upload;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cartwheel_storage::Elsewhere;
use futures_util::TryStreamExt;
use futures_util::future::{Either, select};
use object_store::ClientConfigKey::Timeout;
use object_store::ObjectStore;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::{Path as Place, PathPart};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use url::Url;

pub use self::chunks::OnDamage;
use self::store::{PAUSES, Store};
pub use self::upload::Uploaded;
use crate::COVERAGE_FILE;

const MANIFEST: &str = "manifest.json";
/// No backup's name begins with a dot.
const CHUNKS: &str = ".chunks";

/// The place that a node is given for its backups.
pub struct Bucket {
    store: Store,
    root: Place,
    /// It is in the file system.
    is_a_folder: bool,
    /// Every call fails once its sender is gone.
    wanted: Option<watch::Receiver<()>>,
    /// `None` only as it is dropped.
    runtime: Option<Runtime>,
}

/// One node's copy.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub node: String,
    /// A restored cluster has its own chunks, though its nodes have the old names.
    cluster: String,
    pub holdings: Rows,
    files: Vec<chunks::File>,
}

/// The stored form of a manifest or a record. Release 0.4.0 writes no checksum, and passes over it.
#[derive(Serialize, Deserialize)]
struct Checked<T> {
    #[serde(flatten)]
    body: T,
    checksum: Option<String>,
}

impl<T: Serialize> Checked<T> {
    fn encode(body: T) -> Result<bytes::Bytes> {
        let checksum = Some(chunks::name_of(&serde_json::to_vec(&body)?));
        Ok(serde_json::to_vec(&Self { body, checksum })?.into())
    }

    fn is_sound(&self) -> bool {
        let actual = serde_json::to_vec(&self.body).map(|it| chunks::name_of(&it));
        self.checksum.is_none() || self.checksum == actual.ok()
    }
}

/// Where a copy has any row, hints included.
#[derive(Serialize, Deserialize)]
pub struct Rows {
    pub partitions: BTreeSet<u16>,
    /// How many the cluster has.
    pub of: u16,
}

/// Whether an argument names a place in an object store, and not a directory.
pub fn is_url(argument: &Path) -> bool {
    (argument.to_str()).is_some_and(|it| it.contains("://"))
}

pub fn parse_url(text: &str) -> Result<Url> {
    let advice = "it must look like s3://bucket/path or file:///path";
    let url = Url::parse(text).context(advice)?;
    let is_known = match url.scheme() {
        "s3" => url.has_host(),
        "file" => url.to_file_path().is_ok(),
        _ => false,
    };
    // A password would show in logs and in the list of processes.
    let is_plain = url.username().is_empty() && url.password().is_none() && url.query().is_none();
    ensure!(
        is_known && is_plain,
        "{advice}, with credentials in the environment"
    );
    Ok(url)
}

fn s3(mut settings: AmazonS3Builder) -> Result<Arc<dyn ObjectStore>> {
    // A bucket with Object Lock takes nothing without one.
    if settings.get_config_value(&Setting::Checksum).is_none() {
        settings = settings.with_checksum_algorithm(Checksum::SHA256);
    }
    // That limits a whole request, however well it is getting on. `Store` has its own limits.
    let settings = settings.with_config(Setting::Client(Timeout), "1day");
    Ok(Arc::new(settings.build()?))
}

impl Drop for Bucket {
    /// A mounted folder may hang.
    fn drop(&mut self) {
        (self.runtime.take().into_iter()).for_each(Runtime::shutdown_background);
    }
}

impl Bucket {
    /// S3's credentials, region and endpoint come from the usual `AWS_` variables, or from the machine's role.
    pub fn open(url: &Url) -> Result<Self> {
        let is_a_folder = url.scheme() != "s3";
        let objects: Arc<dyn ObjectStore> = if is_a_folder {
            Arc::new(LocalFileSystem::new().with_fsync(true))
        } else {
            s3(AmazonS3Builder::from_env().with_url(url.as_str()))?
        };
        let root = Place::from_url_path(url.path())?;
        Self::of(Store::new(objects, PAUSES), root, is_a_folder)
    }

    fn of(store: Store, root: Place, is_a_folder: bool) -> Result<Self> {
        Ok(Self {
            store,
            root,
            is_a_folder,
            wanted: None,
            runtime: Some(Builder::new_current_thread().enable_all().build()?),
        })
    }

    /// Has every call fail at once when the sender of this is dropped.
    pub fn only_while(mut self, wanted: watch::Receiver<()>) -> Self {
        self.wanted = Some(wanted);
        self
    }

    fn wait<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let runtime = self.runtime.as_ref().expect("it has not been dropped");
        let Some(mut wanted) = self.wanted.clone() else {
            return runtime.block_on(work);
        };
        match runtime.block_on(select(pin!(wanted.changed()), pin!(work))) {
            Either::Left(_) => bail!("the node is stopping"),
            Either::Right((outcome, _)) => outcome,
        }
    }

    /// Opens the bucket of a `URL/NAME` or a `URL/NAME/NODE`, and gives those last `N` parts.
    pub fn above<const N: usize>(address: &Path) -> Result<(Self, [String; N])> {
        let mut bucket = Self::open(&parse_url(&address.to_string_lossy())?)?;
        let parts = Vec::from_iter(bucket.root.parts().map(|it| it.as_ref().to_owned()));
        let Some((root, last)) = parts.split_last_chunk() else {
            bail!("{} names no backup", address.display());
        };
        bucket.root = Place::parse(root.join("/"))?;
        Ok((bucket, last.clone()))
    }

    /// The first part is taken as it is listed, since an operator may have given a backup any name.
    fn place(&self, parts: &[&str]) -> Place {
        let parts = parts.iter().enumerate().map(|(depth, part)| {
            let verbatim = PathPart::parse(part).ok().filter(|_| depth == 0);
            verbatim.unwrap_or_else(|| PathPart::from(*part))
        });
        parts.fold(self.root.clone(), Place::join)
    }

    /// The names of the backups, or with a backup's name those of its nodes.
    pub fn folders(&self, under: &[&str]) -> Result<Vec<String>> {
        self.wait(self.list_folders(under))
    }

    async fn list_folders(&self, under: &[&str]) -> Result<Vec<String>> {
        let mut names = self.store.folders_in(&self.place(under)).await?;
        names.retain(|it| it != CHUNKS && it != "lost+found");
        Ok(names)
    }

    pub fn write(&self, parts: &[&str], bytes: Vec<u8>) -> Result<()> {
        self.wait(self.store.keep(&self.place(parts), &bytes.into()))
    }

    /// `None` if that node has no whole copy in that backup.
    pub fn manifest(
        &self,
        name: &str,
        node: &str,
        on_damage: OnDamage,
    ) -> Result<Option<Manifest>> {
        self.wait(self.read_manifest(name, node, on_damage))
    }

    async fn read_manifest(
        &self,
        name: &str,
        node: &str,
        on_damage: OnDamage<'_>,
    ) -> Result<Option<Manifest>> {
        let Some(stored) = self.store.get(&self.place(&[name, node, MANIFEST])).await? else {
            return Ok(None);
        };
        let damage = || format!("{name}/{node}/{MANIFEST} is damaged");
        let manifest: Checked<Manifest> = serde_json::from_slice(&stored).with_context(damage)?;
        if !manifest.is_sound() {
            on_damage.found(damage())?;
        }
        Ok(Some(manifest.body))
    }

    /// Makes the directory `to`, with a node's copy in it. Every chunk is checked against its hash.
    pub fn fetch(
        &self,
        name: &str,
        manifest: &Manifest,
        to: &Path,
        on_damage: OnDamage,
    ) -> Result<()> {
        self.fetch_files(name, manifest, to, |_| true, on_damage)
    }

    /// The same with only the small files at its top, which say whose copy it is.
    pub fn fetch_notes(
        &self,
        name: &str,
        manifest: &Manifest,
        to: &Path,
        on_damage: OnDamage,
    ) -> Result<()> {
        let is_a_note = |it: &Path| it.components().count() == 1;
        self.fetch_files(name, manifest, to, is_a_note, on_damage)
    }

    /// The same without its tables and its log, which can then be read as they are needed.
    pub fn fetch_frame(
        self: Arc<Self>,
        name: &str,
        manifest: Manifest,
        to: &Path,
    ) -> Result<Elsewhere> {
        self.fetch_files(
            name,
            &manifest,
            to,
            |it| !Elsewhere::is_bulk(it),
            OnDamage::Fail,
        )?;
        let paths = manifest.files.iter().map(|it| it.path.clone());
        Ok(Elsewhere {
            files: paths.filter(|it| Elsewhere::is_bulk(it)).collect(),
            fetch: Box::new(move |path| {
                (self.contents(&manifest, path)).map_err(|it| io::Error::other(format!("{it:#}")))
            }),
        })
    }

    fn contents(&self, manifest: &Manifest, path: &Path) -> Result<Vec<u8>> {
        let file = manifest.files.iter().find(|it| it.path == path);
        let place = self.place(&[CHUNKS, &manifest.cluster, &manifest.node]);
        let chunks = chunks::read(
            &self.store,
            &place,
            file.context("no such file")?,
            OnDamage::Fail,
        );
        self.wait(chunks.map_ok(Vec::from).try_concat())
    }

    fn fetch_files(
        &self,
        name: &str,
        manifest: &Manifest,
        to: &Path,
        is_wanted: fn(&Path) -> bool,
        on_damage: OnDamage,
    ) -> Result<()> {
        let Manifest {
            node,
            cluster,
            files,
            ..
        } = manifest;
        let place = self.place(&[CHUNKS, cluster, node]);
        self.wait(chunks::fetch(
            &self.store,
            &place,
            files,
            is_wanted,
            on_damage,
            to,
        ))?;
        let coverage = self.place(&[name, node, COVERAGE_FILE]);
        if let Some(coverage) = self.wait(self.store.get(&coverage))? {
            std::fs::write(to.join(COVERAGE_FILE), coverage)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;
    use std::time::Duration;

    use super::*;

    /// The server takes longer over a put than the client would allow by itself.
    #[test]
    fn a_put_has_a_checksum_and_may_take_long() -> Result<()> {
        const BYTES: usize = 8 << 20;
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let settings = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr()?))
            .with_allow_http(true)
            .with_bucket_name("shop")
            .with_access_key_id("cartwheel")
            .with_secret_access_key("only-for-this-test");
        let server = std::thread::spawn(move || -> io::Result<Vec<String>> {
            let (mut heads, mut object) = (Vec::new(), Vec::new());
            for status in [404, 200, 200] {
                let (mut client, mut head) = (BufReader::new(listener.accept()?.0), String::new());
                while client.read_line(&mut head)? > 2 {}
                let is_a_put = head.starts_with("PUT");
                while is_a_put && object.len() < BYTES {
                    (&mut client)
                        .take(BYTES as u64 / 32)
                        .read_to_end(&mut object)?;
                    std::thread::sleep(Duration::from_secs(1));
                }
                let (body, client) = (if is_a_put { &[] } else { &object[..] }, client.get_mut());
                write!(
                    client,
                    "HTTP/1.1 {status} .\r\nconnection: close\r\netag: 1\r\n"
                )?;
                write!(client, "content-length: {}\r\n\r\n", body.len())?;
                client.write_all(body)?;
                heads.push(head);
            }
            Ok(heads)
        });
        let bucket = Bucket::of(Store::new(s3(settings)?, PAUSES), Place::default(), false)?;
        bucket.write(&["chunk"], vec![7; BYTES])?;
        assert!(server.join().unwrap()?[1].contains("x-amz-checksum-sha256"));
        Ok(())
    }
}
