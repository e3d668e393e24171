//! What a node does with its own copies for others: it stores deltas, and shows rows.

mod confirming;
mod list;
mod sealing;
mod showing;
mod storing;

use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId};

use self::confirming::Confirming;
use self::sealing::Sealing;
pub(crate) use self::showing::Seat;
use super::holdings::Holdings;
use super::read::{patching, pushing};
use super::{CopyNews, Reply, Tag, ToReplica, Turn, Word};
use crate::store::{Hold, StoreUnavailable};
use crate::{Map, Time};

/// A request that finds no room to wait in is turned down.
const MAX_PARKED: usize = 1 << 16;
const MAX_PARKED_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Replica {
    /// The requests that wait for the device, oldest first.
    parked: Vec<Job>,
    parked_bytes: usize,
    /// The keys of this node's own deltas among those, and when the oldest for each came.
    unmerged: Map<Key, Time>,
    confirming: Confirming,
    sealing: Sealing,
    pub ragged_keys: Vec<Key>,
}

struct Job {
    from: NodeId,
    tag: Tag,
    request: ToReplica,
    hold: Hold,
    came: Time,
}

impl Job {
    fn bytes(&self) -> usize {
        match &self.request {
            ToReplica::Ship(shipment) => shipment
                .loads
                .iter()
                .map(|it| it.delta.parcel.bytes())
                .sum(),
            ToReplica::Share { parcel, .. } => parcel.bytes(),
            _ => 0,
        }
    }
}

impl Replica {
    pub fn receive(
        &mut self,
        turn: &mut Turn,
        holdings: &mut Holdings,
        from: NodeId,
        tag: Tag,
        request: ToReplica,
    ) {
        let mut job = Job {
            from,
            tag,
            request: match request {
                ToReplica::Store(store) => ToReplica::Ship((*store).into()),
                other => other,
            },
            hold: Hold::new(Urgency::Client),
            came: turn.now,
        };
        if self.run(turn, holdings, &mut job) {
            return;
        }
        if self.parked.len() < MAX_PARKED && self.parked_bytes < MAX_PARKED_BYTES {
            turn.counters.requests_parked += u64::from(job.hold.is_waiting());
            self.park(turn.me, job);
        } else {
            turn.counters.requests_not_parked += 1;
            turn_down(turn, &job);
        }
    }

    pub fn resume(&mut self, turn: &mut Turn, holdings: &mut Holdings) {
        self.parked_bytes = 0;
        self.unmerged.clear();
        for mut job in std::mem::take(&mut self.parked) {
            if !self.run(turn, holdings, &mut job) {
                self.park(turn.me, job);
            }
        }
    }

    fn park(&mut self, me: NodeId, job: Job) {
        if let ToReplica::Ship(shipment) = &job.request
            && job.from == me
        {
            for load in &shipment.loads {
                let key = load.delta.parcel.key.clone();
                self.unmerged.entry(key).or_insert(job.came);
            }
        }
        self.parked_bytes += job.bytes();
        self.parked.push(job);
    }

    /// Since when this node's copy has lacked a delta that it is itself the home of.
    pub fn unmerged_since(&self, key: &Key) -> Option<Time> {
        self.unmerged.get(key).copied()
    }

    /// Says whether the job is done with. It may be run again, as `store/cold.rs` explains.
    fn run(&mut self, turn: &mut Turn, holdings: &mut Holdings, job: &mut Job) -> bool {
        let &mut Job {
            from,
            tag,
            ref mut request,
            ref mut hold,
            ..
        } = job;
        let outcome = turn.attempt(hold, |turn| {
            let reply = match request {
                ToReplica::Ship(shipment) => {
                    return self.store(turn, holdings, (from, tag), shipment);
                }
                ToReplica::Store(_) => unreachable!("it has been made a shipment"),
                ToReplica::Sync | ToReplica::Fence(_) if !turn.has_disk() => Reply::Unable,
                ToReplica::Fence(partitions) => {
                    let word = storing::acknowledgement_of_all(turn, partitions);
                    let reply = word.map_or(Reply::Unable, Reply::Fenced);
                    return self.confirming.defer(turn, (from, tag), reply, None);
                }
                ToReplica::Sync => {
                    turn.store.force_batch();
                    return self
                        .confirming
                        .defer(turn, (from, tag), Reply::Synced, None);
                }
                ToReplica::Ask(_) | ToReplica::Question(_) => {
                    match showing::answer(turn, holdings, request)? {
                        (answer, true) => {
                            return self.confirming.defer(turn, (from, tag), answer, None);
                        }
                        (Reply::Answers(answers), false)
                            if let ToReplica::Question(question) = request =>
                        {
                            patching::reply(turn, (from, tag), question, answers);
                            return Ok(());
                        }
                        (answer, false) => answer,
                    }
                }
                ToReplica::List(request) => list::list(turn, holdings, request)?,
                ToReplica::Receipts(key, dots) => showing::receipts(turn, key, dots)?,
                ToReplica::Share {
                    parcel,
                    wants_aliases,
                } => {
                    let shared = showing::share(turn, parcel, *wants_aliases)?;
                    if tag == pushing::PUSH {
                        pushing::note_received(turn, from, &parcel.key);
                        return Ok(());
                    }
                    if !*wants_aliases && turn.store.has_many_unsynced_receipts(&parcel.key) {
                        return self.confirming.defer(turn, (from, tag), shared, None);
                    }
                    shared
                }
            };
            turn.peers.reply(from, tag, reply);
            Ok(())
        });
        match outcome {
            Ok(()) => true,
            Err(StoreUnavailable) if turn.takes_rows() || job.hold.is_waiting() => false,
            Err(StoreUnavailable) => {
                turn_down(turn, job);
                true
            }
        }
    }

    /// Sends the replies that need wait no longer.
    pub fn confirm(&mut self, turn: &mut Turn, holdings: &Holdings) {
        self.confirming.advance(turn, holdings);
    }

    /// Each load counts.
    pub fn parked(&self) -> usize {
        let count = |job: &Job| match &job.request {
            ToReplica::Ship(shipment) => shipment.loads.len(),
            _ => 1,
        };
        self.parked.iter().map(count).sum()
    }

    pub fn awaiting_time(&self) -> usize {
        self.confirming.awaiting_time()
    }

    pub fn is_busy(&self) -> bool {
        self.awaiting_time() > 0
    }
}

fn turn_down(turn: &mut Turn, job: &Job) {
    turn.counters.requests_turned_down += 1;
    let reply = match &job.request {
        ToReplica::Ship(shipment) => {
            Word::of(shipment.places(), CopyNews::Unable).into_reply(turn.settings.level)
        }
        _ => Reply::Unable,
    };
    turn.peers.reply(job.from, job.tag, reply);
}
