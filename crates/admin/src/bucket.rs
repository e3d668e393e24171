//! Backups in an object store.
//!
//! ```text
//! URL/NAME/NODE/manifest.json       a node's copy, as lists of chunks. It is written last, so a copy that has one is whole
//! URL/NAME/NODE/coverage.txt
//! URL/.chunks/CLUSTER/NODE/HASH     shared by that node's copies, so each sends only what is new
//! ```
//!
//! Every call waits, on a runtime of its own. So no hashing or TLS is done on a node's thread.

mod chunks;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cartwheel_storage::Elsewhere;
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Place;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use url::Url;

use crate::COVERAGE_FILE;

const MANIFEST: &str = "manifest.json";
/// No backup's name begins with a dot.
const CHUNKS: &str = ".chunks";

/// The place that a node is given for its backups.
pub struct Bucket {
    store: Box<dyn ObjectStore>,
    root: Place,
    runtime: Runtime,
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

impl Bucket {
    /// S3's credentials, region and endpoint come from the usual `AWS_` variables, or from the machine's role.
    pub fn open(url: &Url) -> Result<Self> {
        let store: Box<dyn ObjectStore> = match url.scheme() {
            "s3" => Box::new(AmazonS3Builder::from_env().with_url(url.as_str()).build()?),
            _ => Box::new(
                LocalFileSystem::new()
                    .with_fsync(true)
                    .with_automatic_cleanup(true),
            ),
        };
        Ok(Self {
            store,
            root: Place::from_url_path(url.path())?,
            runtime: Builder::new_current_thread().enable_all().build()?,
        })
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

    fn place(&self, parts: &[&str]) -> Place {
        (parts.iter()).fold(self.root.clone(), |place, part| place.join(*part))
    }

    /// The names of the backups, or with a backup's name those of its nodes.
    pub fn folders(&self, under: &[&str]) -> Result<Vec<String>> {
        let place = self.place(under);
        let listed = self
            .runtime
            .block_on(self.store.list_with_delimiter(Some(&place)))?;
        let names = listed.common_prefixes.iter().filter_map(Place::filename);
        Ok(names.filter(|it| *it != CHUNKS).map(String::from).collect())
    }

    fn read(&self, parts: &[&str]) -> Result<Option<bytes::Bytes>> {
        let read = async { self.store.get(&self.place(parts)).await?.bytes().await };
        match self.runtime.block_on(read) {
            Err(Error::NotFound { .. }) => Ok(None),
            bytes => Ok(Some(bytes?)),
        }
    }

    pub fn write(&self, parts: &[&str], bytes: Vec<u8>) -> Result<()> {
        self.runtime
            .block_on(self.store.put(&self.place(parts), bytes.into()))?;
        Ok(())
    }

    /// `None` if that node has no whole copy in that backup.
    pub fn manifest(&self, name: &str, node: &str) -> Result<Option<Manifest>> {
        let stored = self.read(&[name, node, MANIFEST])?;
        (stored.map(|it| serde_json::from_slice(&it)).transpose())
            .with_context(|| format!("{name}/{node}/{MANIFEST} is damaged"))
    }

    /// Sends a node's `copy`. No other call may be doing that for the same node, or [pruning](Self::prune).
    pub fn upload(
        &self,
        copy: &Path,
        name: &str,
        [cluster, node]: [&str; 2],
        holdings: Rows,
    ) -> Result<()> {
        ensure!(
            self.manifest(name, node)?.is_none(),
            "it already holds something, which is never overwritten"
        );
        let place = self.place(&[CHUNKS, cluster, node]);
        let manifest = Manifest {
            node: node.into(),
            cluster: cluster.into(),
            holdings,
            files: self
                .runtime
                .block_on(chunks::send(&*self.store, &place, copy))?,
        };
        self.write(&[name, node, MANIFEST], serde_json::to_vec(&manifest)?)
    }

    /// Deletes those of a node's chunks that none of its copies needs.
    pub fn prune(&self, [cluster, node]: [&str; 2]) -> Result<()> {
        let mut needed = Vec::new();
        for name in self.folders(&[])? {
            needed.extend(
                self.manifest(&name, node)?
                    .into_iter()
                    .flat_map(|it| it.files),
            );
        }
        let place = self.place(&[CHUNKS, cluster, node]);
        self.runtime
            .block_on(chunks::keep_only(&*self.store, &place, &needed))
    }

    /// Makes the directory `to`, with a node's copy in it. Every chunk is checked against its hash.
    pub fn fetch(&self, name: &str, manifest: &Manifest, to: &Path) -> Result<()> {
        self.fetch_files(name, manifest, to, |_| true)
    }

    /// The same with only the small files at its top, which say whose copy it is.
    pub fn fetch_notes(&self, name: &str, manifest: &Manifest, to: &Path) -> Result<()> {
        self.fetch_files(name, manifest, to, |it| it.components().count() == 1)
    }

    /// The same without its tables and its log, which can then be read as they are needed.
    pub fn fetch_frame(
        self: Arc<Self>,
        name: &str,
        manifest: Manifest,
        to: &Path,
    ) -> Result<Elsewhere> {
        self.fetch_files(name, &manifest, to, |it| !Elsewhere::is_bulk(it))?;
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
        let chunks = chunks::read(&*self.store, &place, &file.context("no such file")?.chunks);
        self.runtime.block_on(chunks.map_ok(Vec::from).try_concat())
    }

    fn fetch_files(
        &self,
        name: &str,
        manifest: &Manifest,
        to: &Path,
        is_wanted: fn(&Path) -> bool,
    ) -> Result<()> {
        let Manifest {
            node,
            cluster,
            files,
            ..
        } = manifest;
        let place = self.place(&[CHUNKS, cluster, node]);
        self.runtime
            .block_on(chunks::fetch(&*self.store, &place, files, is_wanted, to))?;
        if let Some(coverage) = self.read(&[name, node, COVERAGE_FILE])? {
            std::fs::write(to.join(COVERAGE_FILE), coverage)?;
        }
        Ok(())
    }
}
