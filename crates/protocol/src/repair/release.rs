//! Letting go of the rows that all their keepers have, a chunk at a time.

use std::ops::ControlFlow;

use cartwheel_disk::Urgency;
use cartwheel_ring::Partition;

use super::Turn;
use super::keepers::Keepers;
use crate::pacing::pacer::{cost, time};
use crate::partition_set::{Groups, PartitionSet};
use crate::store::{HashRange, Hold, LOAD_BYTES, RowId, StoreUnavailable, read_all};

const CHUNK_ROWS: usize = 64;

#[derive(Default)]
pub(super) struct Releases {
    /// The partitions that are worth a pass.
    pub queue: PartitionSet,
    last: Option<Partition>,
    pass: Option<Pass>,
}

struct Pass {
    partition: Partition,
    from: u32,
    hold: Hold,
}

impl Releases {
    pub fn is_idle(&self) -> bool {
        self.pass.is_none() && self.queue.is_empty()
    }

    pub fn advance(&mut self, turn: &mut Turn, shared: &Groups<Keepers>) {
        while !self.is_idle() && turn.pacer.has_time() && turn.pacer.has_credit() {
            let pass = self.pass.get_or_insert_with(|| {
                let partition = self.queue.next_after(self.last).expect("it is not idle");
                self.queue.remove(&partition);
                self.last = Some(partition);
                let (from, hold) = (0, Hold::new(Urgency::Background));
                Pass {
                    partition,
                    from,
                    hold,
                }
            });
            let (partition, from) = (pass.partition, pass.from);
            // What a keeper said before it went away may be of a disk that is lost.
            let are_here = |it: &Keepers| it.nodes().all(|node| !(turn.is_away)(node));
            let keepers = shared
                .get(partition)
                .filter(|it| it.may_release && are_here(it));
            let through =
                keepers.and_then(|it| turn.partitions.everywhere.extend(partition, it.released()));
            let Some((keepers, through)) = keepers.zip(through) else {
                self.pass = None;
                continue;
            };
            let scanned = turn.store.rows_scanned();
            let Ok(next) = turn.attempt(&mut pass.hold, |turn| {
                release_chunk(turn, partition, from, keepers, through)
            }) else {
                break;
            };
            turn.pacer
                .take_time(time::SEEK + time::ROW * (turn.store.rows_scanned() - scanned) as usize);
            if let Some(next) = next {
                pass.from = next;
                continue;
            }
            if turn.store.row_count(partition) == 0 {
                give_up_copy(turn, partition);
                turn.partitions.mark_drained(partition, turn.store);
            }
            self.pass = None;
        }
    }
}

/// Says where the next chunk begins.
fn release_chunk(
    turn: &mut Turn,
    partition: Partition,
    from: u32,
    keepers: &Keepers,
    through: u64,
) -> Result<Option<u32>, StoreUnavailable> {
    let (mut chunk, mut bytes, mut next) = (Vec::new(), 0, None);
    (turn.store).scan(partition, HashRange::between(from, u32::MAX), |row| {
        if (chunk.len() >= CHUNK_ROWS || bytes >= LOAD_BYTES) && row.position > from {
            next = Some(row.position);
            return ControlFlow::Break(());
        }
        bytes += row.encoded.len();
        chunk.push((row.digest(), row.key));
        ControlFlow::Continue(())
    })?;
    let rows = chunk.len() as i64;
    (turn.pacer).spend(cost::SOUGHT * rows.min(1) + cost::SCANNED * rows);
    chunk.retain(|(digest, key)| {
        let hash = turn.layout.hash_of(key);
        turn.store.has_had_since(*digest, through) && !keepers.is_lacked(RowId { partition, hash })
    });
    if !chunk.is_empty() {
        give_up_copy(turn, partition);
    }
    read_all(chunk.into_iter().map(|(digest, key)| {
        if turn.store.release(&key, digest)?.is_some() {
            turn.pacer.spend(cost::RELEASED);
            turn.counters.rows_released += 1;
        }
        Ok(())
    }))?;
    Ok(next)
}

fn give_up_copy(turn: &mut Turn, partition: Partition) {
    turn.partitions.stop_answering(partition);
    turn.partitions
        .disown_copy(partition, turn.view, turn.store);
}
