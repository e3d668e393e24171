//! A directory as chunks that are named by their hashes. Tables never change and the log only grows, so most are there already.

use std::collections::HashSet;
use std::fs::{self, DirBuilder};
use std::io::{Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{Stream, StreamExt, TryStreamExt};
use object_store::path::Path as Place;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

const TABLE_CHUNK_BYTES: u64 = 8 << 20;
/// The last chunk of a file that grows is sent again each time.
const OTHER_CHUNK_BYTES: u64 = 1 << 20;
/// So an upload holds at most 32 MiB.
const AT_ONCE: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct File {
    pub path: PathBuf,
    pub chunks: Vec<String>,
}

fn name_of(chunk: &[u8]) -> String {
    blake3::hash(chunk).to_hex().as_str().into()
}

async fn names_in(store: &dyn ObjectStore, place: &Place) -> Result<HashSet<String>> {
    let names = store
        .list(Some(place))
        .map_ok(|it| it.location.filename().unwrap_or_default().to_owned());
    Ok(names.try_collect().await?)
}

pub(super) async fn send(
    store: &dyn ObjectStore,
    place: &Place,
    directory: &Path,
) -> Result<Vec<File>> {
    let (mut stored, mut files) = (names_in(store, place).await?, Vec::new());
    let mut sending = FuturesUnordered::new();
    for entry in WalkDir::new(directory) {
        let entry = entry?;
        if !entry.file_type().is_file() {
            continue;
        }
        let is_a_table = entry.path().extension().is_some_and(|it| it == "sst");
        let most = if is_a_table {
            TABLE_CHUNK_BYTES
        } else {
            OTHER_CHUNK_BYTES
        };
        let (file, mut chunks) = (fs::File::open(entry.path())?, Vec::new());
        loop {
            let mut chunk = Vec::new();
            if (&file).take(most).read_to_end(&mut chunk)? == 0 {
                break;
            }
            let name = name_of(&chunk);
            if stored.insert(name.clone()) {
                let place = place.clone().join(&*name);
                sending.push(async move { store.put(&place, chunk.into()).await });
            }
            chunks.push(name);
            if sending.len() == AT_ONCE {
                sending.try_next().await?;
            }
        }
        let path = entry.path().strip_prefix(directory)?.into();
        files.push(File { path, chunks });
    }
    while sending.try_next().await?.is_some() {}
    Ok(files)
}

pub(super) async fn keep_only(
    store: &dyn ObjectStore,
    place: &Place,
    files: &[File],
) -> Result<()> {
    let mut surplus = names_in(store, place).await?;
    for name in files.iter().flat_map(|it| &it.chunks) {
        surplus.remove(name);
    }
    let places = Vec::from_iter(surplus.iter().map(|it| Ok(place.clone().join(&**it))));
    let deleted = store.delete_stream(stream::iter(places).boxed());
    Ok(deleted.try_for_each(async |_| Ok(())).await?)
}

/// A file's contents. Every chunk is checked against its hash.
pub(super) fn read<'a>(
    store: &'a dyn ObjectStore,
    place: &'a Place,
    chunks: &'a [String],
) -> impl Stream<Item = Result<Bytes>> + Unpin + 'a {
    let get = move |name: &'a String| async move {
        let stored = store.get(&place.clone().join(&**name)).await?;
        let chunk = stored.bytes().await?;
        ensure!(
            name_of(&chunk) == *name,
            "the chunk {place}/{name} is damaged"
        );
        Ok(chunk)
    };
    stream::iter(chunks).map(get).buffered(AT_ONCE)
}

/// Of the files that are not wanted, it makes only the folders.
pub(super) async fn fetch(
    store: &dyn ObjectStore,
    place: &Place,
    files: &[File],
    is_wanted: fn(&Path) -> bool,
    to: &Path,
) -> Result<()> {
    let mut folders = HashSet::new();
    for File { path, chunks } in files {
        let is_inside = path
            .components()
            .all(|it| matches!(it, Component::Normal(_)));
        ensure!(is_inside, "the manifest names a file outside its copy");
        let target = to.join(path);
        let folder = target.parent().context("a file has no name")?;
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)?;
        folders.extend(
            folder
                .ancestors()
                .take_while(|it| it.starts_with(to))
                .map(Path::to_owned),
        );
        if !is_wanted(path) {
            continue;
        }
        let (mut file, mut coming) = (fs::File::create_new(&target)?, read(store, place, chunks));
        while let Some(chunk) = coming.try_next().await? {
            file.write_all(&chunk)?;
        }
        file.sync_all()?;
    }
    Ok(folders
        .iter()
        .try_for_each(|it| fs::File::open(it)?.sync_all())?)
}
