//! A directory as chunks that are named by their hashes. Tables never change and the log only grows, so most are there already.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fs::{self, DirBuilder};
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::path::Path as Place;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::store::Store;

const TABLE_CHUNK_BYTES: u64 = 8 << 20;
/// The last chunk of a file that grows is sent again each time.
const OTHER_CHUNK_BYTES: u64 = 1 << 20;
/// So an upload holds at most 32 MiB to send, and what it reads back of that.
const AT_ONCE: usize = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct File {
    pub path: PathBuf,
    pub chunks: Vec<String>,
}

/// What a fetch does with a chunk that is damaged or missing.
#[derive(Clone, Copy)]
pub enum OnDamage<'a> {
    Fail,
    /// It takes what there is, and says here what was wrong.
    Note(&'a RefCell<Option<String>>),
}

impl OnDamage<'_> {
    pub(super) fn found(self, what: String) -> Result<()> {
        match self {
            Self::Fail => return Err(anyhow!(what)),
            Self::Note(note) => note.borrow_mut().get_or_insert(what),
        };
        Ok(())
    }
}

pub(super) fn name_of(chunk: &[u8]) -> String {
    blake3::hash(chunk).to_hex().as_str().into()
}

/// Of each chunk of this file but the last.
fn chunk_bytes(file: &Path) -> u64 {
    match file.extension().is_some_and(|it| it == "sst") {
        true => TABLE_CHUNK_BYTES,
        false => OTHER_CHUNK_BYTES,
    }
}

fn chunk_of(file: &Path, number: usize) -> Result<Vec<u8>> {
    let (most, mut file, mut chunk) = (chunk_bytes(file), fs::File::open(file)?, Vec::new());
    file.seek(SeekFrom::Start(number as u64 * most))?;
    file.take(most).read_to_end(&mut chunk)?;
    Ok(chunk)
}

/// Works out the chunks of every file.
pub(super) async fn survey(directory: &Path) -> Result<Vec<File>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory) {
        let entry = entry?;
        if !entry.file_type().is_file() {
            continue;
        }
        let mut chunks = Vec::new();
        while let chunk @ [_, ..] = &chunk_of(entry.path(), chunks.len())?[..] {
            chunks.push(name_of(chunk));
            // So that a node that stops need not wait.
            tokio::task::yield_now().await;
        }
        let path = entry.path().strip_prefix(directory)?.into();
        files.push(File { path, chunks });
    }
    Ok(files)
}

/// Returns once every chunk has been read from the store. It sends only those that could not be.
pub(super) async fn keep(
    store: &Store,
    place: &Place,
    directory: &Path,
    files: &[File],
) -> Result<()> {
    let mut seen = HashSet::new();
    let chunks = (files.iter())
        .flat_map(|file| (file.chunks.iter().enumerate()).map(move |chunk| (&file.path, chunk)))
        .filter(|(_, (_, name))| seen.insert(*name));
    let keep = async |(path, (number, name)): (&PathBuf, (usize, &String))| {
        let chunk = chunk_of(&directory.join(path), number)?;
        // Or it would spoil the earlier copies too.
        ensure!(
            name_of(&chunk) == *name,
            "{} has changed on the node's disk",
            path.display()
        );
        store
            .keep(&place.clone().join(&**name), &chunk.into())
            .await
    };
    (stream::iter(chunks).map(Ok))
        .try_for_each_concurrent(AT_ONCE, &keep)
        .await
}

/// A file's contents. Every chunk is checked against its hash.
pub(super) fn read<'a>(
    store: &'a Store,
    place: &'a Place,
    file: &'a File,
    on_damage: OnDamage<'a>,
) -> impl Stream<Item = Result<Bytes>> + Unpin + 'a {
    let get = move |(number, name): (usize, &'a String)| async move {
        let (chunk, fault) = match store.get(&place.clone().join(&**name)).await? {
            Some(chunk) if name_of(&chunk) == *name => return Ok(chunk),
            Some(chunk) => (chunk, "damaged"),
            None => (Bytes::new(), "missing"),
        };
        on_damage.found(format!("the chunk {place}/{name} is {fault}"))?;
        let mut chunk = Vec::from(chunk);
        // The later chunks must keep their places in the file.
        if number + 1 < file.chunks.len() {
            chunk.resize(chunk_bytes(&file.path) as usize, 0);
        }
        Ok(chunk.into())
    };
    stream::iter(file.chunks.iter().enumerate())
        .map(get)
        .buffered(AT_ONCE)
}

/// Of the files that are not wanted, it makes only the folders.
pub(super) async fn fetch(
    store: &Store,
    place: &Place,
    files: &[File],
    is_wanted: fn(&Path) -> bool,
    on_damage: OnDamage<'_>,
    to: &Path,
) -> Result<()> {
    let mut folders = HashSet::new();
    for wanted in files {
        let path = &wanted.path;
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
        let mut file = fs::File::create_new(&target)?;
        let mut coming = read(store, place, wanted, on_damage);
        while let Some(chunk) = coming.try_next().await? {
            file.write_all(&chunk)?;
        }
        file.sync_all()?;
    }
    Ok(folders
        .iter()
        .try_for_each(|it| fs::File::open(it)?.sync_all())?)
}
