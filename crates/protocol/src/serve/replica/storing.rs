//! Merging a home's shipment, and what the home is told of that.

use cartwheel_causal::{Moves, Timestamp, Weight};
use cartwheel_ring::{NodeId, Partition};
use smallvec::SmallVec;

use super::Replica;
use crate::serve::holdings::Holdings;
use crate::serve::shipping::Load;
use crate::serve::{
    Acknowledgement, CopyNews, Delta, Keeping, Places, Remark, Reply, Shipment, Stored, Tag, Terms,
    Turn, Version, Word,
};
use crate::steps::Steps;
use crate::store::StoreUnavailable;
use crate::{expiry, mending};

/// Loads that have been merged, and for which one word will do.
struct Merged {
    acknowledgement: Acknowledgement,
    /// The version of the node's state that tells of them, if they are short.
    holding: Option<Version>,
    places: Places,
    exceptions: Vec<(u8, Remark)>,
}

impl Replica {
    /// Leaves the shipment the loads that have to wait for the device, to read or to make room. Fails if there are any.
    pub(super) fn store(
        &mut self,
        turn: &mut Turn,
        holdings: &mut Holdings,
        home @ (from, tag): (NodeId, Tag),
        Shipment { terms, loads, .. }: &mut Shipment,
    ) -> Result<(), StoreUnavailable> {
        for &lessee in &terms.revoke {
            turn.counters.leases_revoked += u64::from(turn.leases.granted.revoke(lessee, turn.now));
        }
        if !(turn.has_disk() && self.confirming.has_room()) {
            return Err(StoreUnavailable);
        }
        // A home has only just looked at them.
        if from != turn.me {
            (turn.store).warm_for_merges(loads.iter().map(|it| &it.delta.parcel.key));
        }
        let (clock, mut refusals) = (turn.time().time, Vec::new());
        let mut merged = SmallVec::<[Merged; 1]>::new();
        loads.retain(|load| {
            let partition = turn.partition_of(&load.delta.parcel.key);
            let remark = match self.merge(turn, terms, (load, partition), clock) {
                Err(StoreUnavailable) => return true,
                Ok(Ok(remark)) => remark,
                Ok(Err(news)) => {
                    refusals.push(Word::of(Places::only(load.place), news));
                    return false;
                }
            };
            if from != turn.me {
                turn.counters.arrears_dropped += turn.peers.arrears.note_write(&load.delta);
            }
            let holding = match terms.keeping {
                Keeping::Holding { backer, spread } => {
                    let row = turn.store.id_of(&load.delta.parcel.key);
                    (turn.peers.pushed).note_short(row, turn.store.latest_batch(), turn.now);
                    Some(holdings.hold(turn, partition, backer, spread))
                }
                Keeping::Plain => None,
            };
            let acknowledgement = acknowledgement(turn, partition);
            let known = (merged.iter()).position(|it| it.acknowledgement == acknowledgement);
            let number = known.unwrap_or_else(|| {
                merged.push(Merged {
                    acknowledgement,
                    holding,
                    places: Places::default(),
                    exceptions: Vec::new(),
                });
                merged.len() - 1
            });
            let alike = &mut merged[number];
            alike.places.add(load.place);
            alike.holding = alike.holding.max(holding);
            if !remark.is_usual() {
                alike.exceptions.push((load.place, remark));
            }
            false
        });

        let mut to_come = refusals.len() + merged.len() + loads.len();
        let mut is_partial = || {
            to_come -= 1;
            to_come > 0
        };
        for mut word in refusals {
            word.is_partial = is_partial();
            (turn.peers).reply(from, tag, word.into_reply(turn.settings.level));
        }
        for Merged {
            acknowledgement,
            holding,
            places,
            exceptions,
        } in merged
        {
            if from == turn.me {
                let word = Word::of(places, CopyNews::Merged(acknowledgement.clone()));
                self.confirming.report(turn, holdings, home, word);
            }
            let stored = Stored {
                acknowledgement,
                is_announced: false,
                remark: Remark::usual(clock),
            };
            let word = Word {
                places,
                is_partial: is_partial(),
                news: CopyNews::Stored(stored.into()),
                exceptions,
            };
            self.confirming.push(turn, home, Reply::Word(word), holding);
        }
        loads.is_empty().then_some(()).ok_or(StoreUnavailable)
    }

    /// Gives news of its own for a load that it turns back.
    fn merge(
        &mut self,
        turn: &mut Turn,
        terms: &Terms,
        (load, partition): (&Load, Partition),
        clock: Timestamp,
    ) -> Result<Result<Remark, CopyNews>, StoreUnavailable> {
        let Load {
            is_doubted,
            belief,
            report,
            ..
        } = load;
        let Delta {
            parcel,
            issuers_dead,
            checks,
        } = &*load.delta;
        let key = &parcel.key;
        if !turn.store.has_room_to_merge(key, parcel.bytes()) {
            return Err(StoreUnavailable);
        }
        let Some(row) = load.delta.row() else {
            turn.counters.declined_malformed += 1;
            return Ok(Err(CopyNews::Rejected));
        };
        let (id, is_hint) = (
            turn.store.id_of(key),
            !turn.partitions.of(partition).is_owner,
        );
        if is_hint {
            turn.store.note_if_absent(id);
        }
        if checks.may_follow_a_merge
            && let copy = turn.store.row(id)?
            && copy.has_moves()
            && let spared = Moves::of(&copy).sparing(row)
            && !spared.is_empty()
        {
            return Ok(Err(CopyNews::Moved(spared.into())));
        }
        if terms.needs_a_second && expiry::Renewal::is_too_late(&*turn.store.row(key)?, row) {
            return Ok(Err(CopyNews::TooLate));
        }
        // A report must have the aliases.
        let aliases = turn.file_receipts_of_a_write(parcel, row)?;
        let mut remark = Remark::usual(clock);
        if let Some(report) = report {
            remark.report = report.news(turn, key, row)?;
        }
        let copy = turn.store.row(id)?;
        let is_doubted = *is_doubted || expiry::doubts(&copy, row, *belief, || clock);
        remark.outline = is_doubted.then(|| Box::new(expiry::outline(&copy)));
        let is_amended = (row.live_stamps()).any(|(.., it)| it.is_some_and(|it| it.is_amended));
        let followed = is_amended.then(|| expiry::with_followers(&copy, row.clone()));
        drop(copy);
        let merged = turn.merge(parcel, followed.as_ref().unwrap_or(row), &aliases)?;
        if terms.has_stand_in {
            turn.store.note_delta(parcel, &merged, is_hint);
        }
        let merged = merged.row;
        turn.note_write_for_leases(partition, parcel);
        turn.counters.hints_stored += u64::from(is_hint);
        if mending::is_ragged(&merged) {
            self.ragged_keys.push(key.clone());
        }
        if !is_hint {
            turn.settle_burials(key, &merged, Weight::MostOwners);
            self.sealing.follow(turn, key, &merged);
        }
        remark.objection = (report.as_ref()).and_then(|it| it.objection(turn, partition, &merged));
        if !issuers_dead.is_empty() {
            remark.not_dead = issuers_dead.without(&merged.dead());
        }
        Ok(Ok(remark))
    }
}

/// The answer to a [fence](crate::serve::holdings::fences): no more than it would say of a write to any one of these partitions.
pub(super) fn acknowledgement_of_all(turn: &Turn, partitions: &Steps) -> Option<Acknowledgement> {
    let exist = partitions.partitions().all(|it| turn.partitions.has(it));
    let partitions = (partitions.partitions()).take_while(|_| exist && !turn.may_be_reverted);
    let words = partitions.map(|it| acknowledgement(turn, it));
    words.reduce(|mut all, mut word| {
        all.owners = all.owners.filter(|it| word.owners == Some(*it));
        word.lessees.retain(|it| !all.lessees.contains(it));
        word.promised.retain(|it| !all.promised.contains(it));
        all.lessees.extend(word.lessees);
        all.promised.extend(word.promised);
        all
    })
}

fn acknowledgement(turn: &Turn, partition: Partition) -> Acknowledgement {
    let ring = turn.view.ring();
    let owners = ring.owners_of(ring.owner_set(partition));
    let partners = turn.partitions.pairs.promised(partition);
    Acknowledgement {
        run: turn.run,
        // An owner that does not vote yet may be one that readers do not know to ask: it is new, or its
        // disk is old and so is its ring.
        owners: turn.votes_in(partition).then(|| owners.digest()),
        is_vouched_for: turn.is_vouched_for(owners),
        lessees: turn.leases.granted.holders(partition, turn.steady_now),
        promised: Vec::from_iter(partners.iter().map(|it| (*it, turn.peers.run(*it)))),
    }
}
