//! One walk: down a partition's Merkle trees where they differ, fetching only there.
//!
//! ```text
//! source                      puller
//!                         <-  Describe   stretches that differ, and into how many parts its own leaves divide each
//! Described  ->                          the digests of those parts. Neither end reads its disk for that
//!                         <-  Fetch      stretches that it cannot divide, with the digests of its own rows in them
//! Fetched    ->                          the other rows there
//! ```
//!
//! When it ends, this node has everything that the source had on disk as it first answered, which earns a cursor. Rows only grow, so
//! writes that arrive meanwhile do no harm, and every row that is fetched is progress that stays. A node with no rows asks for one
//! stretch after another, so they come in the disk's order. If they are many, a [shipment] brings most of them first.

use std::collections::{BTreeMap, VecDeque};

use cartwheel_disk::Urgency;
use cartwheel_ring::{NodeId, Partition};

use super::RepairItem;
use super::Turn;
use super::fetches::Load;
use super::line::Line;
use super::shipment::{self, BYTES_PER_CREDIT, Shipment};
use super::walk_items::{Answer, Fetch, Finding, MAX_HELD, MAX_STRETCHES, Query, Sought};
use crate::Level;
use crate::message::Id;
use crate::pacing::pacer::{cost, time};
use crate::store::{
    Commit, Cursor, Digest, HashRange, Hold, Loaded, MAX_HALVINGS, Parcel, RowId, StoreUnavailable,
};

const BRANCHES_PER_REQUEST: usize = 64;
/// Naming so many rows costs no more than hearing their stretch described.
const FEW_ROWS: u64 = 24;
/// What is set aside before a reply's size is known: for each digest, and for each stretch that is fetched.
const DIGEST_BYTES: usize = 9;
const LIKELY_STRETCH_BYTES: usize = 512;
/// A fetch aims at this share of a load, so that few leave a rest.
const FILL: f64 = 0.8;
/// How many rows a stretch is taken to have while it is cold.
const LIKELY_HELD: usize = 48;
const READ_AHEAD_BYTES: usize = 32 << 10;
/// Rows are merged so many at a time, since answers come in bursts and clients wait meanwhile.
const ROWS_PER_SLICE: usize = 128;
/// With so many slices waiting, the node is the bottleneck.
const MAX_SLICES: usize = 16;

pub(super) struct Walk {
    pub peer: NodeId,
    pub partition: Partition,
    /// The life of the source's disk. If that ends, what it had may be gone.
    run: Id,
    /// The batch that was filling when it began, and the head of the source's log in its first answer.
    since: u64,
    head: Option<Option<Commit>>,
    /// Each with how often it is to be halved. The first is last.
    to_describe: Vec<(HashRange, u8)>,
    /// Each with where in its first position a load has stopped.
    to_fetch: BTreeMap<HashRange, Option<Cursor>>,
    /// How many positions are likely to fill a load, once one has been full.
    reach: Option<f64>,
    requests: Vec<Request>,
    slices: VecDeque<Load>,
    hold: Hold,
    pub put_off: Vec<RowId>,
    pub shipment: Option<Shipment>,
    /// A walk has one at most.
    has_shipped: bool,
}

struct Request {
    id: Id,
    sought: Sought,
    /// How many rows this node had there.
    held: usize,
    set_aside: i64,
}

/// The source has another disk, or has made no sense.
pub(super) struct Abandoned;

/// What came of trying to ask.
pub(super) enum Asking {
    /// With about how many rows either end must scan for it.
    Sent(usize),
    NothingToAsk,
    WaitsForDevice,
    WaitsForLink,
    WaitsForMerging,
}

impl Walk {
    pub fn new(peer: NodeId, partition: Partition, run: Id) -> Self {
        Self {
            peer,
            partition,
            run,
            since: 0,
            head: None,
            to_describe: Vec::new(),
            to_fetch: BTreeMap::new(),
            reach: None,
            requests: Vec::new(),
            slices: VecDeque::new(),
            hold: Hold::new(Urgency::Background),
            put_off: Vec::new(),
            shipment: None,
            has_shipped: false,
        }
    }

    pub fn begin(&mut self, turn: &Turn) {
        self.since = turn.store.filling_batch();
        self.look_into(turn, HashRange::ALL);
    }

    fn look_into(&mut self, turn: &Turn, stretch: HashRange) {
        let sum = turn.store.sum(self.partition, stretch);
        let halvings = match sum {
            Some((_, rows)) if rows > FEW_ROWS => turn.store.halvings(self.partition, stretch),
            _ => 0,
        };
        match halvings {
            0 => _ = self.to_fetch.insert(stretch, None),
            _ => self.to_describe.push((stretch, halvings)),
        }
    }

    pub fn requests(&self) -> usize {
        self.requests.len()
    }

    pub fn awaits(&self, id: Id) -> bool {
        self.requests.iter().any(|it| it.id == id)
    }

    pub fn is_done(&self) -> bool {
        self.requests.is_empty()
            && self.shipment.is_none()
            && self.to_describe.is_empty()
            && self.to_fetch.is_empty()
            && self.unmerged().next().is_none()
    }

    fn unmerged(&self) -> impl Iterator<Item = &Load> {
        self.slices.iter().filter(|it| !it.rows.is_empty())
    }

    pub fn next_slice(&mut self) -> Option<&mut Load> {
        self.slices.pop_front_if(|it| it.rows.is_empty());
        if let Some(shipment) = self.shipment.as_mut().filter(|_| self.slices.len() < 2) {
            self.slices.extend(shipment.take_slice(ROWS_PER_SLICE));
        }
        self.slices.front_mut()
    }

    /// Whether one has just been merged, and there is another.
    pub fn has_slice_ready(&self) -> bool {
        self.slices.len() > 1 && self.slices[0].rows.is_empty()
    }

    /// Once it is done, and its rows that are put off have been noted.
    pub fn set_cursor(&self, turn: &mut Turn) {
        let known = turn.store.cursor(self.peer, self.partition);
        if let (None, Some(Some(head))) = (known, self.head) {
            (turn.store).set_cursor(self.peer, self.partition, head, self.since);
        }
    }

    /// Unloads what has come, and begins again from the root once all is merged.
    pub fn follow_shipment(&mut self, turn: &mut Turn) {
        let Some(shipment) = &mut self.shipment else {
            return;
        };
        shipment.unload(turn);
        if shipment.is_done() && self.requests.is_empty() && self.unmerged().next().is_none() {
            (self.shipment, self.to_describe, self.to_fetch) = Default::default();
            self.look_into(turn, HashRange::ALL);
        }
    }

    fn ask_for_a_crate(&mut self, turn: &mut Turn, line: &mut Line) -> Option<Asking> {
        let wanted = self
            .shipment
            .as_ref()?
            .wanted(turn, line.largest_load(turn));
        let has_room = self.requests.len() < shipment::MAX_REQUESTS;
        let Some((stretch, most_bytes)) = wanted.filter(|_| has_room) else {
            return Some(Asking::NothingToAsk);
        };
        let sought = Sought::Crate {
            stretch,
            most_bytes,
            packing: None,
        };
        if !self.send(turn, line, sought, most_bytes) {
            return Some(Asking::WaitsForLink);
        }
        self.shipment.as_mut()?.note_asked(stretch);
        Some(Asking::Sent(0))
    }

    /// Fetching first, and depth first, keeps both lists short however large the partition is.
    pub fn ask(&mut self, turn: &mut Turn, line: &mut Line) -> Asking {
        if let Some(asking) = self.ask_for_a_crate(turn, line) {
            return asking;
        }
        // Another walk's shipment may be putting rows on the disk, which writes can still replace.
        let may_be_misled = turn.store.is_unloading(self.partition);
        if may_be_misled || self.to_fetch.is_empty() && self.to_describe.is_empty() {
            return Asking::NothingToAsk;
        }
        if self.slices.len() >= MAX_SLICES && self.has_slice_ready() {
            return Asking::WaitsForMerging;
        }
        // The rest of a row is asked for by what this node has of it.
        let resumes = self.to_fetch.values().next().is_some_and(Option::is_some);
        match self.unmerged().next() {
            Some(next) if next.hold.is_waiting() && self.slices.len() >= MAX_SLICES => {
                return Asking::WaitsForDevice;
            }
            Some(_) if resumes || self.slices.len() >= MAX_SLICES => return Asking::NothingToAsk,
            _ => {}
        }
        // Only one request is made before the first answer, so none can be answered from an earlier state of the disk.
        if self.head.is_none() && !self.requests.is_empty() {
            return Asking::NothingToAsk;
        }
        match self.to_fetch.is_empty() {
            true => self.describe(turn, line),
            false => self.fetch(turn, line),
        }
    }

    fn describe(&mut self, turn: &mut Turn, line: &mut Line) -> Asking {
        let fitting = line.largest_load(turn) / (DIGEST_BYTES << MAX_HALVINGS);
        let first = self.to_describe.iter().rev().copied();
        let branches = Vec::from_iter(first.take(fitting.clamp(1, BRANCHES_PER_REQUEST)));
        let likely = branches.iter().map(|(_, it)| DIGEST_BYTES << it).sum();
        let left = self.to_describe.len() - branches.len();
        if !self.send(turn, line, Sought::Describe(branches), likely) {
            return Asking::WaitsForLink;
        }
        self.to_describe.truncate(left);
        Asking::Sent(0)
    }

    fn fetch(&mut self, turn: &mut Turn, line: &mut Line) -> Asking {
        // Its own rows are not scanned again and again while the link is full.
        let most_bytes = line.largest_load(turn);
        if !line.may_ask(turn) {
            return Asking::WaitsForLink;
        }
        let mut hold = std::mem::replace(&mut self.hold, Hold::new(Urgency::Background));
        let has_waited = hold.is_ready();
        let drafted = turn.attempt(&mut hold, |turn| {
            self.draft_fetch(turn, most_bytes, has_waited)
        });
        self.hold = hold;
        let Ok(fetch) = drafted else {
            return Asking::WaitsForDevice;
        };
        let (stretches, held) = (fetch.stretches.clone(), fetch.held.len());
        turn.pacer.spend(cost::SCANNED * held as i64);
        let (likely, rows) = match self.reach {
            Some(_) => (most_bytes, held.max(MAX_HELD / 2)),
            None => (most_bytes.min(LIKELY_STRETCH_BYTES * stretches.len()), held),
        };
        if !self.send(turn, line, Sought::Fetch(fetch), likely) {
            return Asking::WaitsForLink;
        }
        // It would only slow the small partitions of a node that has time to spare, or whose clients wait for its vote.
        if turn.pacer.is_busy() && turn.partitions.catching_up().is_empty() {
            turn.pacer.spend(cost::FETCHED);
        }
        for asked in stretches {
            let (whole, _) = self.to_fetch.pop_first().expect("they were the first");
            self.to_fetch
                .extend(whole.after(asked.last()).zip(Some(None)));
        }
        Asking::Sent(rows)
    }

    /// For the first stretches. The last of them may be cut short.
    fn draft_fetch(
        &self,
        turn: &mut Turn,
        most_bytes: usize,
        has_waited: bool,
    ) -> Result<Fetch, StoreUnavailable> {
        turn.store.read_ahead(READ_AHEAD_BYTES);
        let mut fetch = Fetch {
            stretches: Vec::new(),
            held: Vec::new(),
            receipts: Default::default(),
            resume: self.to_fetch.values().next().cloned().flatten(),
            most_bytes,
        };
        let most_held = (most_bytes / DIGEST_BYTES).clamp(2 * LIKELY_HELD, MAX_HELD);
        let (mut reach, mut cold) = (self.reach.map_or(u64::MAX, |it| it as u64), 0);
        for (stretch, resume) in self.to_fetch.iter().take(MAX_STRETCHES) {
            let is_full = fetch.held.len() + LIKELY_HELD * (cold + 2) > most_held || reach == 0;
            if !fetch.stretches.is_empty() && (is_full || resume.is_some()) {
                break;
            }
            let stretch = stretch.first_positions(reach);
            // It goes on past a cold stretch, so that all of those are waited for together.
            let covered =
                (turn.store).add_digests(self.partition, stretch, most_held, &mut fetch.held);
            // Waiting once more would mean scanning the others once more.
            if covered.is_err() && has_waited && cold == 0 && !fetch.stretches.is_empty() {
                break;
            }
            cold += usize::from(covered.is_err());
            let covered = covered.unwrap_or(stretch);
            fetch.stretches.push(covered);
            reach = reach.saturating_sub(stretch.width()) * u64::from(covered == stretch);
        }
        if cold > 0 {
            return Err(StoreUnavailable);
        }
        fetch.receipts =
            (turn.store).held_receipts(self.partition, &fetch.stretches, fetch.resume.as_ref())?;
        Ok(fetch)
    }

    fn send(
        &mut self,
        turn: &mut Turn,
        line: &mut Line,
        mut sought: Sought,
        likely: usize,
    ) -> bool {
        let (partition, set_aside) = (self.partition, likely as i64);
        let (held, price) = match &sought {
            Sought::Fetch(fetch) => (fetch.held.len(), set_aside),
            Sought::Describe(_) => (0, set_aside),
            Sought::Crate { .. } => (0, set_aside / BYTES_PER_CREDIT),
        };
        let query = Query {
            partition,
            sought: sought.for_the_wire(),
        };
        let Some(id) = line.ask(turn, set_aside, |id| RepairItem::Walk(id, query)) else {
            return false;
        };
        turn.pacer.spend(price);
        self.requests.push(Request {
            id,
            sought,
            held,
            set_aside,
        });
        true
    }

    pub fn take_answer(
        &mut self,
        turn: &mut Turn,
        line: &Line,
        id: Id,
        answer: Answer,
    ) -> Result<(), Abandoned> {
        let request = self.requests.extract_if(.., |it| it.id == id).next();
        let request = request.ok_or(Abandoned)?;
        line.refund(turn, request.set_aside);
        if answer.run != self.run {
            return Err(Abandoned);
        }
        if answer.is_strained {
            turn.pacer.peer_is_strained();
        }
        self.head.get_or_insert(answer.head);
        match (request.sought, answer.finding) {
            (Sought::Describe(branches), Finding::Described(theirs)) => {
                self.compare(turn, &branches, theirs)
            }
            (Sought::Fetch(fetch), Finding::Fetched(loaded)) => {
                (turn.pacer).spend_on_load(cost::of_keeping(&loaded.parcels) - request.set_aside);
                self.take_load(turn, &fetch, request.held, loaded)
            }
            (Sought::Crate { stretch, .. }, Finding::Crate(arrived)) => {
                let shipment = self.shipment.as_mut().ok_or(Abandoned)?;
                turn.counters.fetched_bytes += arrived.as_ref().map_or(0, |it| it.bytes as u64);
                shipment.take(stretch, arrived)
            }
            _ => Err(Abandoned),
        }
    }

    fn compare(
        &mut self,
        turn: &Turn,
        branches: &[(HashRange, u8)],
        theirs: Vec<Option<Digest>>,
    ) -> Result<(), Abandoned> {
        let parts = Vec::from_iter(branches.iter().flat_map(|(it, times)| it.parts(*times)));
        if parts.len() != theirs.len() {
            return Err(Abandoned);
        }
        for (part, theirs) in parts.into_iter().zip(theirs).rev() {
            let own = turn.store.sum(self.partition, part).map(|(it, _)| it);
            if theirs.is_none_or(|it| it != Digest::EMPTY && Some(it) != own) {
                self.look_into(turn, part);
            }
        }
        Ok(())
    }

    fn take_load(
        &mut self,
        turn: &mut Turn,
        fetch: &Fetch,
        held: usize,
        loaded: Loaded,
    ) -> Result<(), Abandoned> {
        let mut covered = width_of(&fetch.stretches);
        let is_full = loaded.rest.is_some();
        if let Some(rest) = loaded.rest {
            let position = turn.layout.position_of(&rest.key);
            let mut resume = Some(rest);
            for asked in fetch.stretches.iter().filter(|it| it.last() >= position) {
                let left = HashRange::between(asked.first().max(position), asked.last());
                covered -= left.width();
                self.to_fetch.insert(left, resume.take());
            }
        }
        let bytes: usize = loaded.parcels.iter().map(Parcel::bytes).sum();
        // The rest of an earlier fetch may be too short to tell anything.
        if is_full || self.reach.is_some_and(|it| 2.0 * covered as f64 >= it) {
            let filled = (bytes as f64 / fetch.most_bytes as f64).clamp(FILL / 4.0, 1.0);
            let likely = covered as f64 * FILL / filled;
            // Nor does one large row, which must not bring the reach down to nothing.
            let least = self.reach.unwrap_or(width_of(&fetch.stretches) as f64) / 2.0;
            self.reach = Some(match loaded.parcels.len() {
                ..8 if is_full => likely.max(least).max(HashRange::ALL.width() as f64 / 1e6),
                _ => likely.max(1.0),
            });
        }
        turn.counters.fetched_bytes += bytes as u64;
        let partition = self.partition;
        (self.put_off).extend(loaded.put_off.iter().map(|&hash| RowId { partition, hash }));
        (turn.pacer).take_time_to_walk(time::LOOKUP * loaded.parcels.len());
        let is_mostly_new = 2 * held < loaded.parcels.len();
        if is_full && is_mostly_new {
            self.consider_shipping(
                turn,
                fetch,
                &loaded.parcels,
                bytes as f64 / covered.max(1) as f64,
            );
        }
        let mut rows = loaded
            .parcels
            .into_iter()
            .map(|it| it.open().map(|row| (it, row)));
        while rows.len() > 0 {
            let count = rows.len() / rows.len().div_ceil(ROWS_PER_SLICE);
            let rows: Vec<_> = rows
                .by_ref()
                .take(count)
                .collect::<Option<_>>()
                .ok_or(Abandoned)?;
            let [first, last] = [0, count - 1].map(|at| turn.layout.position_of(&rows[at].0.key));
            let span = HashRange::between(first, last);
            let is_vacant = is_mostly_new
                && count as u64 > FEW_ROWS
                && span.width() <= width_of(&fetch.stretches);
            self.slices.push_back(Load {
                rows,
                vacancy: is_vacant.then_some((partition, span)),
                ..Load::default()
            });
        }
        Ok(())
    }

    /// A full load has shown this node to lack most rows, of which its source has so many bytes at each position.
    fn consider_shipping(&mut self, turn: &Turn, fetch: &Fetch, parcels: &[Parcel], density: f64) {
        let rest = HashRange::between(fetch.stretches[0].first(), u32::MAX);
        let is_shipped = |it: &&Parcel| it.values.is_empty() && it.receipts.values().is_empty();
        if turn.level >= Level::V13
            && !turn.partitions.of(self.partition).has_moved_in()
            && parcels.len() as u64 > FEW_ROWS
            && 2 * parcels.iter().filter(is_shipped).count() > parcels.len()
            && density * rest.width() as f64 >= shipment::LEAST_BYTES
            && !std::mem::replace(&mut self.has_shipped, true)
        {
            self.shipment = Some(Shipment::new(self.partition, rest, density));
        }
    }
}

fn width_of<'a>(stretches: impl IntoIterator<Item = &'a HashRange>) -> u64 {
    stretches.into_iter().map(|it| it.width()).sum()
}
