//! Merging a home's delta, and what the home is told of that.

use cartwheel_causal::{Moves, Row};
use cartwheel_ring::NodeId;

use super::Replica;
use crate::expiry;
use crate::serve::holdings::Holdings;
use crate::serve::{Acknowledgement, CopyNews, Delta, Keeping, Reply, Store, Stored, Tag, Turn};
use crate::store::StoreUnavailable;

/// A copy with more gaps than writes in flight explain is missing a share of a hot key's writes, as a stand-in's
/// does, and each gap costs it a run. Burials likewise wait for dots that an owner has.
const MAX_GAPS: usize = 24;
/// A larger delta leaves the last of the write buffer to smaller ones.
const BULK_BYTES: usize = 64 << 10;

impl Replica {
    /// Fails if it has to wait for the device: to read, or to make room.
    pub(super) fn store(
        &mut self,
        turn: &mut Turn,
        holdings: &mut Holdings,
        home @ (from, tag): (NodeId, Tag),
        Store {
            delta,
            keeping,
            has_stand_in,
            is_doubted,
            belief,
            report,
            revoke,
        }: &Store,
    ) -> Result<(), StoreUnavailable> {
        let Delta {
            parcel,
            issuers_dead,
            checks,
        } = delta;
        let (key, partition) = (&parcel.key, turn.partition_of(&parcel.key));
        for &lessee in revoke {
            turn.counters.leases_revoked += u64::from(turn.leases.granted.revoke(lessee, turn.now));
        }
        let has_room = turn.store.has_room()
            && (parcel.bytes() <= BULK_BYTES || turn.store.has_room_for_bulk());
        if !(has_room && turn.has_disk() && self.confirming.has_room()) {
            return Err(StoreUnavailable);
        }
        let Some(row) = parcel.open() else {
            turn.counters.declined_malformed += 1;
            turn.peers.reply(from, tag, Reply::Copy(CopyNews::Rejected));
            return Ok(());
        };
        if checks.may_follow_a_merge
            && let copy = turn.store.row(key)?
            && copy.has_moves()
            && let spared = Moves::of(&copy).sparing(&row)
            && !spared.is_empty()
        {
            let news = CopyNews::Moved(spared.into());
            turn.peers.reply(from, tag, Reply::Copy(news));
            return Ok(());
        }
        if checks.needs_a_second && expiry::Renewal::is_too_late(&*turn.store.row(key)?, &row) {
            turn.peers.reply(from, tag, Reply::Copy(CopyNews::TooLate));
            return Ok(());
        }
        // A report must have the aliases.
        let aliases = turn.file_receipts(key, &parcel.receipts)?;
        let news = report.as_ref().map(|report| report.news(turn, key, &row));
        let news = news.transpose()?.flatten();
        let (copy, clock) = (turn.store.row(key)?, turn.time().time);
        let is_doubted = *is_doubted || expiry::doubts(&copy, &row, *belief, || clock);
        let outline = is_doubted.then(|| Box::new(expiry::outline(&copy)));
        let row = expiry::with_followers(&copy, row);
        let merged = turn.merge(parcel, &row, &aliases)?;
        let is_hint = !turn.partitions.of(partition).is_owner;
        if *has_stand_in {
            turn.store.note_delta(parcel, &merged, is_hint);
        }
        let merged = merged.row;
        turn.note_write_for_leases(partition, parcel);
        turn.counters.hints_stored += u64::from(is_hint);
        let holding = match *keeping {
            Keeping::Holding { backer, audience } => {
                Some(holdings.hold(turn, partition, backer, audience))
            }
            Keeping::Plain => None,
        };
        if (merged.run_count() > MAX_GAPS && merged.gaps() > MAX_GAPS)
            || merged.burial_count() > MAX_GAPS
        {
            self.ragged_keys.push(key.clone());
        }

        // An owner that does not vote yet may be one that readers do not know to ask: it is new, or its
        // disk is old and so is its ring.
        let (votes, owners) = (turn.votes_in(partition), turn.view.ring().owners(partition));
        let partners = turn.partitions.pairs.promised(partition);
        let acknowledgement = Acknowledgement {
            run: turn.run,
            owners: votes.then(|| owners.digest()),
            is_vouched_for: turn.is_vouched_for(&owners),
            lessees: turn.leases.granted.holders(partition, turn.steady_now),
            promised: Vec::from_iter(partners.iter().map(|it| (*it, turn.peers.run(*it)))),
        };
        if from == turn.me {
            self.confirming.report(
                turn,
                holdings,
                home,
                CopyNews::Merged(acknowledgement.clone()),
            );
        }
        let stored = Stored {
            acknowledgement,
            is_announced: false,
            report: news,
            clock,
            outline,
            objection: report
                .as_ref()
                .and_then(|report| report.objection(turn, partition, &merged)),
            not_dead: match issuers_dead.is_empty() {
                true => Row::default(),
                false => issuers_dead.without(&merged.dead()),
            },
        };
        self.confirming.defer(
            turn,
            home,
            Reply::Copy(CopyNews::Stored(Box::new(stored))),
            holding,
        )
    }
}
