//! Requests to an object store that may fail, stall or be slow. Each is repeated, and a write counts only once it reads back.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use object_store::path::Path as Place;
use object_store::{Error, GetResultPayload, ObjectStore, ObjectStoreExt, PutMode};
use tokio::time::error::Elapsed;
use tokio::time::{sleep, timeout};

/// Between attempts. The client repeats some errors itself, but not all that pass, such as S3's `400 RequestTimeout`.
pub(super) const PAUSES: [Duration; 7] = {
    let ms = Duration::from_millis;
    [
        ms(250),
        ms(500),
        ms(1000),
        ms(2000),
        ms(4000),
        ms(8000),
        ms(8000),
    ]
};
/// An attempt is given up after so long with no sign of progress.
const SILENCE: Duration = Duration::from_secs(30);
/// A put shows no progress until it ends. So it also has the time that its bytes take at this many a second.
const PUT_RATE: u32 = 128 << 10;
/// Each put that runs out of time quarters that rate, down to this share.
const MOST_SLOWNESS: u32 = 64;

pub(super) struct Store {
    objects: Arc<dyn ObjectStore>,
    pauses: [Duration; 7],
    slowness: AtomicU32,
}

/// Whether a file system has kept this user out, which no repeat changes.
pub(super) fn is_kept_out(error: &anyhow::Error) -> bool {
    let mut causes = error
        .chain()
        .filter_map(|it| it.downcast_ref::<io::Error>());
    causes.any(|it| it.kind() == io::ErrorKind::PermissionDenied)
}

async fn heard<T>(request: impl Future<Output = Result<T, Error>>) -> Result<T> {
    let answer = timeout(SILENCE, request).await;
    Ok(answer.context("the store is silent")??)
}

async fn all_of<T>(mut items: impl Stream<Item = Result<T, Error>> + Unpin) -> Result<Vec<T>> {
    let mut all = Vec::new();
    while let Some(item) = heard(items.try_next()).await? {
        all.push(item);
    }
    Ok(all)
}

impl Store {
    pub fn new(objects: Arc<dyn ObjectStore>, pauses: [Duration; 7]) -> Self {
        Self {
            objects,
            pauses,
            slowness: 1.into(),
        }
    }

    async fn insist<T>(&self, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        for pause in self.pauses {
            match attempt().await {
                Err(error) if !is_kept_out(&error) => sleep(pause).await,
                outcome => return outcome,
            }
        }
        attempt().await
    }

    /// `None` if there is no such object.
    pub async fn get(&self, place: &Place) -> Result<Option<Bytes>> {
        self.insist(async || self.get_once(place).await).await
    }

    async fn get_once(&self, place: &Place) -> Result<Option<Bytes>> {
        let found = match heard(self.objects.get(place)).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound { .. })) => {
                return Ok(None);
            }
            found => found?,
        };
        Ok(Some(match found.payload {
            GetResultPayload::Stream(pieces) => all_of(pieces).await?.concat().into(),
            // A mount shows no progress, and may be slow.
            GetResultPayload::File(..) => found.bytes().await?,
        }))
    }

    async fn put_once(&self, place: &Place, bytes: &Bytes, mode: PutMode) -> Result<()> {
        let slowness = self.slowness.load(Relaxed);
        let patience = SILENCE + Duration::from_secs(bytes.len() as u64) * slowness / PUT_RATE;
        let put = (self.objects).put_opts(place, bytes.clone().into(), mode.into());
        let slower = MOST_SLOWNESS.min(4 * slowness);
        (timeout(patience, put).await)
            .inspect_err(|_| _ = self.slowness.fetch_max(slower, Relaxed))
            .context("the store is silent, or too slow")??;
        Ok(())
    }

    /// Returns once the object has been read, and had these bytes. It is sent if it is missing, damaged or archived.
    pub async fn keep(&self, place: &Place, bytes: &Bytes) -> Result<()> {
        self.insist(async || {
            match self.get_once(place).await {
                Ok(Some(found)) if found == *bytes => return Ok(()),
                // A store that hangs would hold a put for far longer.
                Err(error) if error.is::<Elapsed>() => return Err(error),
                _ => {}
            }
            self.put_once(place, bytes, PutMode::Overwrite).await?;
            let found = self.get_once(place).await?;
            ensure!(
                found.as_ref() == Some(bytes),
                "{place} does not read back as it was written"
            );
            Ok(())
        })
        .await
    }

    /// Writes the object unless it is there, and gives what it then holds.
    pub async fn claim(&self, place: &Place, bytes: &Bytes) -> Result<Bytes> {
        self.insist(async || {
            // Not every store can write on a condition. Without one, only a rival of the same moment goes unnoticed.
            for mode in [PutMode::Create, PutMode::Overwrite] {
                if let Some(found) = self.get_once(place).await? {
                    return Ok(found);
                }
                let is_last = mode == PutMode::Overwrite;
                match self.put_once(place, bytes, mode).await {
                    Err(error) if is_last => return Err(error),
                    Err(error)
                        if !matches!(error.downcast_ref(), Some(Error::AlreadyExists { .. })) => {}
                    _ => break,
                }
            }
            let found = self.get_once(place).await?;
            found.with_context(|| format!("{place} does not read back"))
        })
        .await
    }

    /// The objects in a folder, and when each was put, in milliseconds. Like every listing, it may lack the latest.
    pub async fn objects_in(&self, folder: &Place) -> Result<Vec<(String, u64)>> {
        let describe = |it: object_store::ObjectMeta| {
            let time = it.last_modified.timestamp_millis().unsigned_abs();
            (it.location.filename().unwrap_or_default().into(), time)
        };
        self.insist(async || all_of(self.objects.list(Some(folder)).map_ok(describe)).await)
            .await
    }

    pub async fn folders_in(&self, folder: &Place) -> Result<Vec<String>> {
        let list = async || heard(self.objects.list_with_delimiter(Some(folder))).await;
        let folders = self.insist(list).await?.common_prefixes;
        let names = folders.iter().filter_map(Place::filename);
        Ok(names.map(String::from).collect())
    }

    pub async fn delete(&self, places: &[Place]) -> Result<()> {
        self.insist(async || {
            let places = stream::iter(places.to_vec()).map(Ok).boxed();
            let deleted = self.objects.delete_stream(places).map(|it| match it {
                Ok(_) | Err(Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            });
            all_of(deleted).await.map(drop)
        })
        .await
    }
}
