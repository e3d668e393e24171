//! What a node does with its own copies for others: it stores deltas, and shows rows.

mod confirming;
mod list;
mod showing;
mod storing;

use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId};

use self::confirming::Confirming;
use super::holdings::Holdings;
use super::{CopyNews, Reply, Tag, ToReplica, Turn};
use crate::store::{Hold, StoreUnavailable};

/// A request that finds no room to wait in is turned down.
const MAX_PARKED: usize = 1 << 16;
const MAX_PARKED_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Replica {
    /// The requests that wait for the device, oldest first.
    parked: Vec<Job>,
    parked_bytes: usize,
    confirming: Confirming,
    pub ragged_keys: Vec<Key>,
}

struct Job {
    from: NodeId,
    tag: Tag,
    request: ToReplica,
    hold: Hold,
}

impl Job {
    fn bytes(&self) -> usize {
        match &self.request {
            ToReplica::Store(store) => store.delta.parcel.bytes(),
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
            request,
            hold: Hold::new(Urgency::Client),
        };
        if self.run(turn, holdings, &mut job) {
            return;
        }
        if self.parked.len() < MAX_PARKED && self.parked_bytes < MAX_PARKED_BYTES {
            turn.counters.requests_parked += u64::from(job.hold.is_waiting());
            self.parked_bytes += job.bytes();
            self.parked.push(job);
        } else {
            turn.counters.requests_not_parked += 1;
            turn_down(turn, &job);
        }
    }

    pub fn resume(&mut self, turn: &mut Turn, holdings: &mut Holdings) {
        let mut parked = std::mem::take(&mut self.parked);
        parked.retain_mut(|job| {
            let is_done = self.run(turn, holdings, job);
            self.parked_bytes -= if is_done { job.bytes() } else { 0 };
            !is_done
        });
        self.parked = parked;
    }

    /// Says whether the job is done with. It may be run again, as `store/cold.rs` explains.
    fn run(&mut self, turn: &mut Turn, holdings: &mut Holdings, job: &mut Job) -> bool {
        let &mut Job {
            from,
            tag,
            ref request,
            ref mut hold,
        } = job;
        let outcome = turn.attempt(hold, |turn| {
            let reply = match request {
                ToReplica::Store(store) => {
                    return self.store(turn, holdings, (from, tag), store);
                }
                ToReplica::Sync if !turn.has_disk() => Reply::Unable,
                ToReplica::Sync => {
                    turn.store.force_batch();
                    return self
                        .confirming
                        .defer(turn, (from, tag), Reply::Synced, None);
                }
                ToReplica::Ask(ask) => {
                    let answer = showing::answer(turn, holdings, ask)?;
                    // An expiry is shown only once it is on disk.
                    if turn.store.has_unsynced_expiry(&ask.key) {
                        return self.confirming.defer(turn, (from, tag), answer, None);
                    }
                    answer
                }
                ToReplica::List(request) => list::list(turn, holdings, request)?,
                ToReplica::Receipts(key, dots) => showing::receipts(turn, key, dots)?,
                ToReplica::Share {
                    parcel,
                    wants_aliases,
                } => showing::share(turn, parcel, *wants_aliases)?,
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

    pub fn parked(&self) -> usize {
        self.parked.len()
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
    let reply = match job.request {
        ToReplica::Store(_) => Reply::Copy(CopyNews::Unable),
        _ => Reply::Unable,
    };
    turn.peers.reply(job.from, job.tag, reply);
}
