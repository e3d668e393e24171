//! Syncing one partition from one peer: walk down the trees where they differ, and fetch only there.
//!
//! When it ends, this node's copy covers everything that the peer had on disk when it began. Rows only
//! grow, so writes that arrive meanwhile do no harm, and one pass is always enough. Every row fetched is
//! progress that stays, so a move that is interrupted resumes just by starting again.
//!
//! No row holds up another. [Large rows](super::large_rows) are passed over, and left to a descent of their own. If a
//! request is hopeless, or a row makes no sense, the descent goes on with the rest, and ends as having fallen short.

use cartwheel_causal::Row;
use cartwheel_disk::Urgency;
use cartwheel_ring::{NodeId, Partition};

use super::large_rows::is_in_arrears;
use super::pending_request::{PendingRequest, likely_reply_bytes};
use super::serve::{MAX_NAMED, MAX_SCANNED};
use crate::Traffic;
use crate::local::Local;
use crate::message::{Id, RepairMessage};
use crate::pacing::links;
use crate::pacing::pacer::cost;
use crate::store::{
    Cursor, Description, Digest, Entry, HashRange, Hold, LargeRows, Lens, Loaded, Parcel, Position,
    Print, StoreUnavailable, read_all,
};

const BRANCHES_PER_REQUEST: usize = 64;
const STRETCHES_PER_REQUEST: usize = 256;
/// Where the peer has this many rows for each of this node's, they cost less than finding which differ.
const FAR_BEHIND: u64 = 4;
/// Naming this many rows that it holds costs a node no more than hearing the branch described.
const MAX_HELD: usize = 24;
/// Where the peer lists a handful of rows, this node may have millions. It looks at no more than this many.
const FAR_AHEAD: usize = 64;

pub(super) struct Descent {
    pub peer: NodeId,
    partition: Partition,
    /// The life of the peer's disk that this began with. If that ends, what it had may be gone.
    run: Option<Id>,
    /// For repair: leave rows alone where this node is ahead, and tell the peer to fetch them.
    is_mutual: bool,
    lens: Lens,
    to_describe: Vec<HashRange>,
    to_fetch: Vec<Wanted>,
    to_nudge: Vec<HashRange>,
    /// What is being fetched, sorted, and how far that has got.
    fetching: (Vec<Wanted>, Option<Cursor>),
    /// With the credit set aside for it.
    waiting: Option<(PendingRequest, i64)>,
    /// The credit for the last scans, which is set aside for the next.
    scan_cost: i64,
    /// What is left of the last reply, because this node's own rows were cold.
    uncompared: Vec<(HashRange, Description)>,
    unmerged: Vec<Unmerged>,
    /// How many rows the peer scanned for the last reply, until that is paid for.
    peer_scanned: Option<u64>,
    hold: Hold,
    large_rows: LargeRows,
    passed_over: Vec<HashRange>,
    has_fallen_short: bool,
}

/// A row that has been fetched, and is waiting for the device, or for [this node's records](Local::must_settle_before).
struct Unmerged {
    parcel: Parcel,
    row: Row,
}

/// The rows in a stretch, except those with these digests.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Wanted {
    stretch: HashRange,
    held: Vec<Digest>,
}

impl From<HashRange> for Wanted {
    fn from(stretch: HashRange) -> Self {
        Self {
            stretch,
            held: Vec::new(),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    UnderWay,
    /// Except for any large rows that it has passed over.
    Finished,
    /// It has done what it could, and there is something that it could not fetch.
    FellShort,
    /// It is for large rows, and must wait until earlier ones are paid for.
    InArrears,
    Abandoned,
}

impl Descent {
    pub fn from_root(
        local: &Local,
        peer: NodeId,
        partition: Partition,
        run: Id,
        lens: Lens,
        root: Print,
        is_mutual: bool,
    ) -> Self {
        let mut descent = Self {
            run: Some(run),
            is_mutual,
            lens,
            ..Self::fetching(peer, partition, Vec::new())
        };
        if descent.compare(HashRange::ALL, local.store.root(partition), root) {
            descent.to_describe.push(HashRange::ALL);
        }
        descent
    }

    pub fn fetching(peer: NodeId, partition: Partition, stretches: Vec<HashRange>) -> Self {
        let to_fetch = stretches.into_iter().map(Wanted::from).collect();
        let (to_describe, to_nudge, fetching) = Default::default();
        Self {
            peer,
            partition,
            run: None,
            is_mutual: false,
            lens: Lens::Whole,
            to_describe,
            to_fetch,
            to_nudge,
            fetching,
            waiting: None,
            scan_cost: 0,
            uncompared: Vec::new(),
            unmerged: Vec::new(),
            peer_scanned: None,
            hold: Hold::new(Urgency::Background),
            large_rows: LargeRows::PassOver,
            passed_over: Vec::new(),
            has_fallen_short: false,
        }
    }

    /// The descent for the large rows that this one has passed over, if any. It first asks whether each still differs,
    /// since another peer may send it meanwhile.
    pub fn of_large_rows(self, local: &mut Local) -> Option<Self> {
        let mut to_describe = Some(self.passed_over).filter(|rows| !rows.is_empty())?;
        local.counters.large_rows_put_off += to_describe.len() as u64;
        // A peer that is restarted often may never get to the last.
        local.rng.shuffle(&mut to_describe);
        Some(Self {
            run: self.run,
            is_mutual: self.is_mutual,
            large_rows: LargeRows::Take,
            to_describe,
            has_fallen_short: self.has_fallen_short,
            ..Self::fetching(self.peer, self.partition, Vec::new())
        })
    }

    pub fn takes_large_rows(&self) -> bool {
        self.large_rows == LargeRows::Take
    }

    pub fn is_stalled(&self, local: &Local) -> bool {
        self.waiting
            .as_ref()
            .is_some_and(|(pending, _)| pending.is_stalled(local))
    }

    pub fn can_resume(&self) -> bool {
        self.hold.is_ready()
    }

    pub fn advance(&mut self, local: &mut Local) -> Step {
        let mut hold = std::mem::replace(&mut self.hold, Hold::new(Urgency::Background));
        let taken_in = local.attempt(&mut hold, |local| {
            self.compare_described(local).and(self.merge_fetched(local))
        });
        self.hold = hold;
        if taken_in.is_err() || !self.unmerged.is_empty() {
            return Step::UnderWay;
        }
        if let Some((pending, _)) = self.waiting.take_if(|(it, _)| it.is_hopeless(local)) {
            local.counters.background_requests_given_up += 1;
            self.has_fallen_short = true;
            if matches!(pending.request(), RepairMessage::Fetch { .. }) {
                self.fetching = Default::default();
            }
        }
        if let Some((pending, _)) = &mut self.waiting {
            return if pending.advance(local).is_ok() {
                Step::UnderWay
            } else {
                Step::Abandoned
            };
        }
        let (peer, partition, lens) = (self.peer, self.partition, self.lens);
        for stretches in std::mem::take(&mut self.to_nudge).chunks(STRETCHES_PER_REQUEST) {
            let nudge = RepairMessage::Nudge {
                partition,
                stretches: stretches.to_vec(),
            };
            local
                .links
                .pay(local.view.dc_of(peer), links::bytes_of(&nudge));
            local.send(peer, Traffic::Background, nudge);
        }
        if self.fetching.0.is_empty() && self.to_fetch.is_empty() && self.to_describe.is_empty() {
            return match self.has_fallen_short {
                true => Step::FellShort,
                false => Step::Finished,
            };
        }
        if self.takes_large_rows() && is_in_arrears(local, peer) {
            return Step::InArrears;
        }
        if !local.store.has_room() || !local.pacer.has_credit() {
            return Step::UnderWay;
        }

        // Fetching first, and depth first, keeps both lists short however large the partition is.
        if self.fetching.0.is_empty() {
            let mut named = 0;
            let fits = |wanted: &&Wanted| {
                named += wanted.held.len().max(MAX_NAMED / STRETCHES_PER_REQUEST);
                named <= MAX_NAMED
            };
            let count = self.to_fetch.iter().rev().take_while(fits).count();
            self.fetching.0 = take_last(&mut self.to_fetch, count);
            self.fetching.0.sort_unstable();
        }
        let (wanted, resume) = (&self.fetching.0, self.fetching.1.clone());
        let held = wanted
            .iter()
            .flat_map(|wanted| &wanted.held)
            .copied()
            .collect();
        let mut stretches: Vec<_> = wanted.iter().map(|wanted| wanted.stretch).collect();
        stretches.dedup_by(|next, last| last.absorb(*next));
        let pending = if stretches.is_empty() {
            let count = match self.large_rows {
                LargeRows::Take => 1,
                LargeRows::PassOver => BRANCHES_PER_REQUEST,
            };
            let branches = take_last(&mut self.to_describe, count);
            local.pacer.spend(self.scan_cost);
            PendingRequest::send(local, peer, |id| RepairMessage::Describe {
                id,
                partition,
                lens,
                branches,
            })
        } else {
            let most_bytes = local.links.largest_load(local.view.dc_of(peer));
            PendingRequest::send(local, peer, |id| RepairMessage::Fetch {
                id,
                partition,
                stretches,
                held,
                resume,
                most_bytes,
                large_rows: self.large_rows,
            })
        };
        let set_aside = likely_reply_bytes(pending.request());
        local.pacer.spend(set_aside);
        self.waiting = Some((pending, set_aside));
        Step::UnderWay
    }

    pub fn replied(&mut self, local: &mut Local, from: NodeId, reply: RepairMessage) -> Step {
        let (RepairMessage::Described { id, run, .. } | RepairMessage::Fetched { id, run, .. }) =
            reply
        else {
            return Step::UnderWay;
        };
        let Some((mut pending, set_aside)) = self
            .waiting
            .take_if(|(pending, _)| pending.is_answered_by(from, id))
        else {
            return Step::UnderWay;
        };
        pending.answered(local);
        if self.run.is_some_and(|began| began != run) {
            return Step::Abandoned;
        }
        match (pending.request(), reply) {
            (
                RepairMessage::Describe { branches, .. },
                RepairMessage::Described {
                    descriptions,
                    scanned,
                    ..
                },
            ) if (1..=branches.len()).contains(&descriptions.len()) => {
                self.to_describe.extend(&branches[descriptions.len()..]);
                self.uncompared = branches.iter().copied().zip(descriptions).collect();
                self.peer_scanned = Some(scanned.into());
            }
            (
                RepairMessage::Fetch { .. },
                RepairMessage::Fetched {
                    load:
                        Loaded {
                            parcels,
                            passed_over,
                            rest: resume,
                        },
                    strained,
                    ..
                },
            ) => {
                let bytes: usize = parcels.iter().map(Parcel::bytes).sum();
                local
                    .pacer
                    .spend_on_load(cost::of_keeping(&parcels) - set_aside);
                if strained {
                    local.pacer.peer_is_strained();
                }
                local.counters.fetched_bytes += bytes as u64;
                for parcel in parcels {
                    match parcel.open() {
                        Some(row) => self.unmerged.push(Unmerged { parcel, row }),
                        None => self.has_fallen_short = true,
                    }
                }
                if let Some(Position(position)) = passed_over {
                    self.passed_over.push(HashRange::at(position));
                }
                self.fetching.0.retain(|Wanted { stretch, .. }| {
                    resume.as_ref().is_some_and(|mark| {
                        local.settings.layout.position_of(&mark.key) <= stretch.last()
                    })
                });
                self.fetching.1 = resume.filter(|_| !self.fetching.0.is_empty());
            }
            _ => return Step::Abandoned,
        }
        self.advance(local)
    }

    fn compare_described(&mut self, local: &mut Local) -> Result<(), StoreUnavailable> {
        let Some(peer_scanned) = self.peer_scanned else {
            return Ok(());
        };
        let before = local.store.rows_scanned();
        for (branch, description) in std::mem::take(&mut self.uncompared) {
            let lengths = [
                self.to_describe.len(),
                self.to_fetch.len(),
                self.to_nudge.len(),
            ];
            if local.store.rows_scanned() - before >= MAX_SCANNED {
                self.to_describe.push(branch);
            } else if self.described(local, branch, description.clone()).is_err() {
                let [to_describe, to_fetch, to_nudge] = lengths;
                self.to_describe.truncate(to_describe);
                self.to_fetch.truncate(to_fetch);
                self.to_nudge.truncate(to_nudge);
                self.uncompared.push((branch, description));
            }
        }
        if !self.uncompared.is_empty() {
            return Err(StoreUnavailable);
        }
        // Below the leaves a branch is described by scanning it, at both ends.
        let cost = cost::SCANNED * (local.store.rows_scanned() - before).max(peer_scanned) as i64;
        local
            .pacer
            .spend(cost - std::mem::replace(&mut self.scan_cost, cost));
        self.peer_scanned = None;
        Ok(())
    }

    fn merge_fetched(&mut self, local: &mut Local) -> Result<(), StoreUnavailable> {
        let mut outcome = Ok(());
        self.unmerged.retain(|Unmerged { parcel, row }| {
            if local.must_settle_before(&parcel.key, row) {
                return true;
            }
            let Ok(merged) = local.turn().keep(parcel, row) else {
                outcome = Err(StoreUnavailable);
                return true;
            };
            local.counters.rows_fetched += 1;
            local.counters.rows_mended += u64::from(merged.changed);
            false
        });
        outcome
    }

    fn described(
        &mut self,
        local: &mut Local,
        branch: HashRange,
        description: Description,
    ) -> Result<(), StoreUnavailable> {
        match (description, branch.children()) {
            (Description::Children(theirs, rows), Some(children)) => {
                let mine = local.store.sums(self.partition, &children)?;
                let mut sparse = Vec::new();
                for ((child, (digest, own_rows)), theirs) in
                    children.into_iter().zip(mine).zip(theirs)
                {
                    if !self.compare(child, digest, theirs) {
                        continue;
                    }
                    // Positions are hashes, so the children hold much the same number of rows.
                    if own_rows * FAR_BEHIND <= rows / children.len() as u64 {
                        self.to_fetch.push(child.into());
                    } else if own_rows <= MAX_HELD as u64 && !self.is_mutual {
                        sparse.push(child);
                    } else {
                        self.to_describe.push(child);
                    }
                }
                let held = read_all(
                    sparse
                        .iter()
                        .map(|child| local.store.digests(self.partition, *child, MAX_HELD)),
                )?;
                self.to_fetch.extend(
                    sparse
                        .into_iter()
                        .zip(held)
                        .map(|(stretch, held)| Wanted { stretch, held }),
                );
            }
            (Description::Rows(theirs), _) if theirs.is_empty() => {}
            (Description::Rows(theirs), _) => {
                let mine = local
                    .store
                    .entries(self.partition, branch, self.lens, FAR_AHEAD)?;
                if self.is_mutual {
                    self.to_fetch.extend(news(&theirs, &mine).map(Wanted::from));
                    match mine.len() {
                        FAR_AHEAD => self.to_nudge.push(branch),
                        _ => self.to_nudge.extend(news(&mine, &theirs)),
                    }
                } else {
                    let is_held = |entry: &Entry| mine.iter().any(|own| own.print == entry.print);
                    let differing = theirs.iter().filter(|entry| !is_held(entry));
                    self.to_fetch
                        .extend(differing.map(|entry| Wanted::from(HashRange::at(entry.position))));
                }
            }
            (Description::Children(..), None) => self.to_fetch.push(branch.into()),
        }
        Ok(())
    }

    /// Deals with a branch that is the same, or empty at one end. Says whether it needs a closer look instead.
    fn compare(&mut self, branch: HashRange, mine: Digest, theirs: Print) -> bool {
        let mine = self.lens.print(mine);
        match (mine, theirs) {
            _ if mine == theirs => {}
            (Print::EMPTY, _) => self.to_fetch.push(branch.into()),
            (_, Print::EMPTY) if self.is_mutual => self.to_nudge.push(branch),
            (_, Print::EMPTY) => {}
            _ => return true,
        }
        false
    }
}

/// Where `from` has a row that `to` certainly lacks something of. If each has something for the other,
/// the lighter fetches now and the heavier in the next round.
fn news<'a>(from: &'a [Entry], to: &'a [Entry]) -> impl Iterator<Item = HashRange> + 'a {
    let is_news = |entry: &&Entry| {
        let others = || to.iter().filter(|other| other.position == entry.position);
        // Two keys may share a position, and then the weights are not comparable.
        let is_alone = from
            .iter()
            .filter(|own| own.position == entry.position)
            .count()
            == 1
            && others().count() == 1;
        others()
            .all(|other| other.print != entry.print && !(is_alone && other.weight > entry.weight))
    };
    from.iter()
        .filter(is_news)
        .map(|entry| HashRange::at(entry.position))
}

fn take_last<T>(list: &mut Vec<T>, count: usize) -> Vec<T> {
    list.split_off(list.len().saturating_sub(count))
}
