//! Random histories of backups, in a store that fails, lags, archives, fills up and damages what it has.
//!
//! Every upload that succeeds must be fetched as it was sent, at once and after each later one, unless the store has harmed it
//! since. Once the faults end, a backup must succeed and leave nothing that no backup needs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use cartwheel_protocol::Timestamp;
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path as Place;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult,
};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::pruning::MOST_LAG_MILLIS;
use super::store::Store;
use super::{Bucket, MANIFEST, Manifest, OnDamage, Rows, Uploaded};
use crate::BACKUP_ID_FILE;

const NODES: [&str; 2] = ["east-1", "west-1"];
/// Between two steps of a history.
const STEP_MILLIS: u64 = MOST_LAG_MILLIS / 4;

#[derive(Debug)]
struct Weather {
    random: StdRng,
    step: u64,
    /// The share of requests that fail, some after they have taken effect, and of new chunks that are lost or garbled unnoticed.
    failing: f64,
    /// For how many steps a new object is not listed.
    lag: u64,
    is_full: bool,
    /// It replaces nothing.
    is_locked: bool,
    archived: BTreeSet<Place>,
    /// As another user's files are.
    closed: BTreeSet<Place>,
    /// When each object was first put.
    born: BTreeMap<Place, u64>,
}

#[derive(Debug, Clone)]
struct Unsteady(Arc<InMemory>, Arc<Mutex<Weather>>);

fn refusal<T>() -> Result<T, Error> {
    let (store, source) = ("unsteady", "it will not".into());
    Err(Error::Generic { store, source })
}

impl Unsteady {
    fn weather(&self) -> std::sync::MutexGuard<'_, Weather> {
        self.1.lock().unwrap()
    }

    fn strikes(&self) -> bool {
        let Weather {
            random, failing, ..
        } = &mut *self.weather();
        random.random_bool(*failing)
    }

    fn may_fail(&self) -> Result<(), Error> {
        if self.strikes() { refusal() } else { Ok(()) }
    }

    /// Whether an object at or under this place is old enough.
    fn is_listed(&self, place: &Place) -> bool {
        let weather = self.weather();
        (weather.born.iter())
            .any(|(it, born)| it.prefix_matches(place) && born + weather.lag <= weather.step)
    }

    fn all(&self) -> Vec<Place> {
        self.weather().born.keys().cloned().collect()
    }

    fn remove(&self, place: &Place) {
        self.0.delete(place).now_or_never().unwrap().unwrap();
        let mut weather = self.weather();
        weather.born.remove(place);
        weather.archived.remove(place);
    }

    fn change(&self, place: &Place, change: impl FnOnce(&mut Vec<u8>)) {
        let change = async {
            let mut bytes = Vec::from(self.0.get(place).await?.bytes().await?);
            change(&mut bytes);
            self.0.put(place, bytes.into()).await
        };
        change.now_or_never().unwrap().unwrap();
    }
}

impl fmt::Display for Unsteady {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("unsteady")
    }
}

#[async_trait::async_trait]
impl ObjectStore for Unsteady {
    async fn put_opts(
        &self,
        place: &Place,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult, Error> {
        self.may_fail()?;
        if self.weather().is_full {
            return refusal();
        }
        let is_new = !self.weather().born.contains_key(place);
        if !is_new && self.weather().is_locked {
            return refusal();
        }
        let put = self.0.put_opts(place, bytes, options).await?;
        {
            let Weather {
                born,
                archived,
                step,
                ..
            } = &mut *self.weather();
            born.entry(place.clone()).or_insert(*step);
            archived.remove(place);
        }
        if is_new
            && place.as_ref().contains(".chunks")
            && !place.as_ref().contains('@')
            && self.strikes()
        {
            match self.strikes() {
                true => self.remove(place),
                false => self.change(place, |it| it[0] ^= 1),
            }
        }
        self.may_fail().map(|()| put)
    }

    async fn get_opts(&self, place: &Place, options: GetOptions) -> Result<GetResult, Error> {
        self.may_fail()?;
        if self.weather().archived.contains(place) {
            return refusal();
        }
        if self.weather().closed.contains(place) {
            let source = std::io::Error::from(std::io::ErrorKind::PermissionDenied).into();
            return Err(Error::Generic {
                store: "unsteady",
                source,
            });
        }
        self.0.get_opts(place, options).await
    }

    fn delete_stream(
        &self,
        places: BoxStream<'static, Result<Place, Error>>,
    ) -> BoxStream<'static, Result<Place, Error>> {
        let store = self.clone();
        let delete = move |place: Result<Place, Error>| {
            store.may_fail()?;
            place.inspect(|it| store.remove(it))
        };
        places.map(delete).boxed()
    }

    fn list(&self, folder: Option<&Place>) -> BoxStream<'static, Result<ObjectMeta, Error>> {
        let store = self.clone();
        let listed = (self.0.list(folder))
            .try_filter(move |it| std::future::ready(store.is_listed(&it.location)));
        let failure = self.may_fail().err().map(Err);
        listed.chain(futures_util::stream::iter(failure)).boxed()
    }

    async fn list_with_delimiter(&self, folder: Option<&Place>) -> Result<ListResult, Error> {
        self.may_fail()?;
        let mut listed = self.0.list_with_delimiter(folder).await?;
        listed.common_prefixes.retain(|it| self.is_listed(it));
        Ok(listed)
    }

    async fn put_multipart_opts(
        &self,
        _: &Place,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>, Error> {
        refusal()
    }

    async fn copy_opts(&self, _: &Place, _: &Place, _: CopyOptions) -> Result<(), Error> {
        refusal()
    }
}

type Files = BTreeMap<PathBuf, Vec<u8>>;

struct History {
    store: Unsteady,
    bucket: Bucket,
    random: StdRng,
    /// By name and node, the copies that were said to be saved, and have been neither deleted nor harmed.
    saved: BTreeMap<(String, &'static str), Files>,
}

impl History {
    fn new(seed: u64) -> Result<Self> {
        let weather = Weather {
            random: StdRng::seed_from_u64(!seed),
            step: 0,
            failing: 0.0,
            lag: 0,
            is_full: false,
            is_locked: false,
            archived: BTreeSet::new(),
            closed: BTreeSet::new(),
            born: BTreeMap::new(),
        };
        let store = Unsteady(Arc::default(), Arc::new(weather.into()));
        let patient = Store::new(Arc::new(store.clone()), [Duration::ZERO; 7]);
        Ok(Self {
            bucket: Bucket::of(patient, Place::default(), false)?,
            store,
            random: StdRng::seed_from_u64(seed),
            saved: BTreeMap::new(),
        })
    }

    /// Tables come and go, and so are shared with some other copies.
    fn back_up(&mut self, name: &str, node: &'static str) -> Result<Uploaded> {
        let step = self.store.weather().step;
        let tables = (step / 2..step / 2 + 5).filter(|_| self.random.random_bool(0.7));
        let mut files =
            Files::from_iter(tables.map(|it| (format!("{it}.sst").into(), vec![it as u8; 9])));
        files.insert(BACKUP_ID_FILE.into(), format!("{step:x}").into());
        let copy = tempfile::tempdir()?;
        (files.iter()).try_for_each(|(path, bytes)| fs::write(copy.path().join(path), bytes))?;
        let (partitions, now) = (BTreeSet::new(), Timestamp(step * STEP_MILLIS));
        let rows = Rows { partitions, of: 1 };
        let uploaded = (self.bucket).upload(copy.path(), name, ["shop", node], rows, || now)?;
        self.saved.insert((name.into(), node), files);
        Ok(uploaded)
    }

    fn manifest(&self, name: &str, node: &str) -> Result<Manifest> {
        let manifest = self.bucket.manifest(name, node, OnDamage::Fail)?;
        manifest.context("it has no manifest")
    }

    fn places_of(&self, name: &str, node: &str) -> Result<BTreeSet<Place>> {
        let chunks = self
            .manifest(name, node)?
            .files
            .into_iter()
            .flat_map(|it| it.chunks);
        let chunks = chunks.map(|it| format!(".chunks/shop/{node}/{it}"));
        Ok((chunks
            .chain([format!("{name}/{node}/{MANIFEST}")])
            .map(Place::from))
        .collect())
    }

    fn check(&self) -> Result<()> {
        let mut ids = BTreeMap::new();
        for ((name, node), files) in &self.saved {
            let read = || -> Result<Files> {
                let manifest = self.manifest(name, node)?;
                let read =
                    |path: &PathBuf| Ok((path.clone(), self.bucket.contents(&manifest, path)?));
                manifest.files.iter().map(|it| read(&it.path)).collect()
            };
            ensure!(read().with_context(|| format!("cannot restore {name}/{node}"))? == *files);
            let id = &files[Path::new(BACKUP_ID_FILE)];
            ensure!(
                ids.insert(name, id).is_none_or(|it| it == id),
                "two backups are called {name}"
            );
        }
        Ok(())
    }

    fn delete(&mut self, name: &str) {
        let all = self.store.all();
        let own = all.iter().filter(|it| it.prefix_matches(&name.into()));
        own.for_each(|it| self.store.remove(it));
        self.saved.retain(|(it, _), _| it != name);
    }

    /// The copies that have this object are no longer expected to restore, but later ones are.
    fn harm(&mut self, place: Place) -> Result<()> {
        for copy @ (name, node) in &Vec::from_iter(self.saved.keys().cloned()) {
            if self.places_of(name, node)?.contains(&place) {
                self.saved.remove(copy);
            }
        }
        let spot = self.random.random::<u32>() as usize;
        match self.random.random_range(0..3) {
            0 if !place.as_ref().contains('@') => self.store.remove(&place),
            1 => _ = self.store.weather().archived.insert(place),
            _ => self.store.change(&place, |it| {
                let spot = spot % it.len();
                it[spot] ^= 1;
            }),
        }
        Ok(())
    }

    /// Gives how many uploads succeeded.
    fn step(&mut self) -> Result<usize> {
        let mut saved = 0;
        let name = format!("day-{}", self.random.random_range(0..8));
        match self.random.random_range(0..6) {
            0 => self.delete(&name),
            1 => {
                let places = self
                    .store
                    .all()
                    .into_iter()
                    .choose_multiple(&mut self.random, 3);
                places.into_iter().try_for_each(|it| self.harm(it))?;
            }
            _ => {
                self.store.weather().failing = [0.0, 0.1, 0.5][self.random.random_range(0..3)];
                self.store.weather().is_full = self.random.random_bool(0.1);
                self.store.weather().is_locked = self.random.random_bool(0.15);
                for node in NODES {
                    if self.random.random_bool(0.8) {
                        saved += usize::from(self.back_up(&name, node).is_ok());
                    }
                }
            }
        }
        self.calm(1);
        self.check().map(|()| saved)
    }

    fn calm(&self, steps: u64) {
        let mut weather = self.store.weather();
        weather.is_locked = false;
        (weather.failing, weather.is_full, weather.step) = (0.0, false, weather.step + steps);
    }

    fn run(mut self) -> Result<usize> {
        self.store.weather().lag = self.random.random_range(0..=MOST_LAG_MILLIS / STEP_MILLIS);
        let saved = (0..24).map(|_| self.step()).sum::<Result<_>>()?;
        (0..8).for_each(|it| self.delete(&format!("day-{it}")));
        // The first may have to replace a record that is lost.
        NODES
            .into_iter()
            .try_for_each(|it| self.back_up("first", it).map(drop))?;
        self.delete("first");
        self.calm(2 * MOST_LAG_MILLIS / STEP_MILLIS);
        let mut needed = BTreeSet::new();
        for node in NODES {
            self.back_up("last", node)?.pruned?;
            needed.extend(self.places_of("last", node)?);
        }
        let left = self
            .store
            .all()
            .into_iter()
            .filter(|it| !it.as_ref().contains('@'));
        ensure!(
            BTreeSet::from_iter(left) == needed,
            "some data was never freed"
        );
        self.check().map(|()| saved)
    }
}

#[test]
fn every_upload_that_succeeds_can_be_restored() -> Result<()> {
    let first = std::env::var("TEST_SEED").map_or(Ok(0), |it| it.parse::<u64>())? << 20;
    let run = |seed| {
        History::new(seed)?
            .run()
            .with_context(|| format!("seed {seed}"))
    };
    let saved: usize = (first..first + 60).map(run).sum::<Result<_>>()?;
    assert!(saved > 60 * 5, "only {saved} uploads succeeded");
    Ok(())
}

#[test]
fn a_passing_error_costs_no_copy() -> Result<()> {
    let mut history = History::new(0)?;
    for day in 0..20 {
        history.calm(1);
        history.store.weather().failing = 0.05;
        history.back_up(&day.to_string(), NODES[0])?.pruned?;
    }
    history.calm(1);
    history.check()
}

#[test]
fn a_full_bucket_is_freed_although_it_takes_nothing() -> Result<()> {
    let mut history = History::new(0)?;
    history.back_up("monday", NODES[0])?;
    let old = history.places_of("monday", NODES[0])?;
    history.delete("monday");
    history.calm(20);
    history.store.weather().is_full = true;
    assert!(history.back_up("tuesday", NODES[0]).is_err());
    assert!(history.store.all().iter().all(|it| !old.contains(it)));
    Ok(())
}

#[test]
fn a_backup_of_the_last_release_keeps_its_chunks_and_its_name() -> Result<()> {
    let mut history = History::new(0)?;
    history.back_up("monday", NODES[0])?;
    let own = history
        .store
        .all()
        .into_iter()
        .filter(|it| it.as_ref().contains('@'));
    own.for_each(|it| history.store.remove(&it));
    let plain = serde_json::to_vec(&history.manifest("monday", NODES[0])?)?;
    let place = format!("monday/{}/{MANIFEST}", NODES[0]).into();
    history.store.change(&place, |it| *it = plain);
    history.calm(20);
    assert!(history.back_up("monday", NODES[1]).is_err());
    history.back_up("tuesday", NODES[0])?.pruned?;
    history.check()
}

#[test]
fn a_record_that_is_lost_stops_pruning_until_listings_have_caught_up() -> Result<()> {
    let mut history = History::new(0)?;
    history.store.weather().lag = 4;
    history.back_up("sunday", NODES[0])?;
    history.calm(4);
    history.back_up("monday", NODES[0])?;
    let record = format!(".chunks/shop/{}@backups", NODES[0]).into();
    history.store.change(&record, Vec::clear);
    // So that there is something to free.
    history.delete("sunday");
    for day in 0..8 {
        history.calm(1);
        let uploaded = history.back_up(&day.to_string(), NODES[0])?;
        assert_eq!(uploaded.pruned.is_ok(), day == 7);
    }
    history.check()
}

#[test]
fn a_bucket_that_replaces_nothing_takes_every_backup() -> Result<()> {
    let mut history = History::new(0)?;
    history.store.weather().lag = 3;
    for day in 0..12 {
        history.calm(1);
        history.store.weather().is_locked = true;
        history.back_up(&day.to_string(), NODES[0])?;
    }
    history.check()
}

#[test]
fn a_backup_of_the_last_release_keeps_its_chunks_although_only_those_are_listed_yet() -> Result<()>
{
    let mut history = History::new(0)?;
    history.store.weather().lag = 3;
    history.back_up("monday", NODES[0])?;
    let own = (history.store.all().into_iter()).filter(|it| it.as_ref().contains('@'));
    own.for_each(|it| history.store.remove(&it));
    history.calm(3);
    let manifest = format!("monday/{}/{MANIFEST}", NODES[0]).into();
    history.store.weather().born.insert(manifest, 3);
    for name in ["tuesday", "wednesday"] {
        assert!(history.back_up(name, NODES[0])?.pruned.is_err());
        history.calm(1);
    }
    history.check()
}

#[test]
fn only_a_folder_that_was_closed_before_the_first_backup_is_someone_elses() -> Result<()> {
    let mut history = History::new(0)?;
    let close = |history: &History, name: &str| {
        let place = Place::from(format!("{name}/{}/{MANIFEST}", NODES[0]));
        history
            .store
            .put(&place, "{}".into())
            .now_or_never()
            .unwrap()
            .unwrap();
        history.store.weather().closed.insert(place);
    };
    close(&history, "neighbour");
    history.back_up("monday", NODES[0])?.pruned?;
    history.delete("monday");
    history.calm(1);
    history.back_up("tuesday", NODES[0])?.pruned?;
    let kept = history.places_of("tuesday", NODES[0])?;
    history.delete("tuesday");
    close(&history, "tuesday-kept");
    history.calm(20);
    assert!(history.back_up("wednesday", NODES[0])?.pruned.is_err());
    let all = history.store.all();
    assert!(
        kept.iter()
            .all(|it| it.filename() == Some(MANIFEST) || all.contains(it))
    );
    Ok(())
}
