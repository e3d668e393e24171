//! The other end of background work: answering a peer's sync, and receiving its handoff.
//! None of it keeps any state between requests.

use cartwheel_ring::Partition;

use super::handoff::ROWS_PER_SURVEYED_STRETCH;
use super::syncs::GROUP;
use crate::local::{Asker, Local};
use crate::message::{Chore, HandoffStep, Id, Verdict};
use crate::replica::Fitness;
use crate::store::{Bookmark, Digest, Lens, NoDisk, Print, Stretch};

/// A request that names more things than this did not come from a sound peer.
pub(super) const MAX_NAMED: usize = 1024;
/// About what a named stretch or row costs on the wire.
const NAME_BYTES: i64 = 32;
/// No further branch is described after this many rows have been scanned: requests wait meanwhile.
pub(super) const MAX_SCANNED: u64 = 2000;

/// The reply waits for the disk. That way it also promises that the ring it names is stored, and that
/// every write confirmed under an earlier one is where the scans that follow will find it.
pub(super) fn compare(local: &mut Local, from: Asker, id: Id, steps: &[u16], lens: Lens, groups: &[Print]) {
    let step = |last: &mut u16, step: &u16| {
        *last = last.saturating_add(*step);
        Some(Partition(*last))
    };
    let partitions: Vec<_> =
        steps.iter().take(local.settings.layout.partitions.into()).scan(0, step).collect();
    if !partitions.iter().all(|partition| local.standings.has(*partition)) {
        return;
    }
    let all: Vec<_> = partitions.iter().map(|partition| local.standings.of(*partition)).collect();
    let standings = all.chunk_by(|a, b| a == b).map(|run| (run[0], run.len() as u16)).collect();

    let mut roots = Vec::new();
    for (index, (group, theirs)) in partitions.chunks(GROUP).zip(groups).enumerate() {
        let mine: Vec<_> = group.iter().map(|partition| local.store.root(*partition)).collect();
        let sum = Digest::of_all(mine.iter().copied());
        if lens.print(sum) != *theirs {
            // Most members asked in a census hold nothing, and say so with no roots at all.
            let shown = mine.into_iter().filter(|_| sum != Digest::EMPTY);
            roots.push((index as u16, shown.map(|root| lens.print(root)).collect()));
        }
    }
    local.answer_when_synced(
        from,
        Chore::Compared { id, run: local.run, members: local.view.digest(), standings, roots },
    );
}

pub(super) fn describe(
    local: &mut Local,
    from: Asker,
    id: Id,
    partition: Partition,
    lens: Lens,
    branches: &[Stretch],
) -> Result<(), NoDisk> {
    if local.standings.has(partition) && branches.len() <= MAX_NAMED {
        let (before, mut descriptions) = (local.store.rows_scanned(), Vec::new());
        for branch in branches {
            descriptions.push(local.store.describe(partition, *branch, lens)?);
            if local.store.rows_scanned() - before >= MAX_SCANNED {
                break;
            }
        }
        let scanned = (local.store.rows_scanned() - before) as u32;
        local.answer(from, Chore::Described { id, run: local.run, partition, descriptions, scanned });
    }
    Ok(())
}

pub(super) fn fetch(
    local: &mut Local,
    from: Asker,
    id: Id,
    partition: Partition,
    stretches: &[Stretch],
    resume: Option<Bookmark>,
) -> Result<(), NoDisk> {
    if local.standings.has(partition) && stretches.len() <= MAX_NAMED {
        let (parcels, resume) = local.store.load(partition, stretches, resume.as_ref())?;
        let strained = local.pacer.is_strained();
        local.answer(from, Chore::Fetched { id, run: local.run, partition, parcels, resume, strained });
    }
    Ok(())
}

/// Only a node that takes itself for a home, by the sender's ring, accepts a handoff. Otherwise two
/// groups could each hand a partition to the other, and both let go. A home that has not synced with anyone
/// yet waits too: it is about to fetch the same rows.
pub(super) fn take_over(
    local: &mut Local,
    from: Asker,
    id: Id,
    partition: Partition,
    homes: u32,
    step: HandoffStep,
) -> Result<(), NoDisk> {
    if !local.standings.has(partition) {
        return Ok(());
    }
    let (standing, dc) = (local.standings.of(partition), local.view.dc_of(from.node));
    let is_ready = standing.is_home && standing.fitness > Fitness::Unfit && local.can_write();
    let verdict = match step {
        _ if !is_ready || homes != local.view.ring().homes(partition).digest() => Verdict::NotReady,
        HandoffStep::Survey(_) | HandoffStep::Offer(_) if !local.pacer.has_credit(dc) => Verdict::Busy,
        HandoffStep::Survey(theirs) if theirs.len() <= MAX_NAMED => {
            local.pacer.spend(dc, 4 * NAME_BYTES * theirs.len() as i64);
            let (mut differing, mut rows) = (Vec::new(), Vec::new());
            for (index, (stretch, digest)) in theirs.into_iter().enumerate() {
                // A few of the sender's rows may span the whole partition, so only so many are looked at.
                let mine = local.store.digests(partition, stretch, 2 * ROWS_PER_SURVEYED_STRETCH)?;
                if Digest::of_all(mine.iter().copied()) != digest {
                    differing.push(index as u16);
                    rows.extend(mine);
                }
            }
            local.pacer.spend(dc, size_of_val(&rows[..]) as i64);
            Verdict::Differs(differing, rows)
        }
        HandoffStep::Offer(outlines) if outlines.len() <= MAX_NAMED => {
            let mut lacking = Vec::new();
            for (index, outline) in outlines.iter().enumerate() {
                local.pacer.spend(dc, NAME_BYTES + 4 * outline.dots.run_count() as i64);
                if !local.store.row_by_digest(partition, outline.key)?.covers(&outline.dots) {
                    local.pacer.spend(dc, outline.bytes.min(1 << 20).into());
                    lacking.push(index as u16);
                }
            }
            Verdict::Lacks(lacking)
        }
        HandoffStep::Give(parcels) => {
            for parcel in &parcels {
                let Some(row) = parcel.open() else { return Ok(()) };
                local.keep(parcel, &row)?;
                // The rows were paid for when they were offered; an object's values were not.
                local.pacer.spend(dc, parcel.values.iter().map(|(_, value)| value.len() as i64).sum());
            }
            Verdict::Lacks(Vec::new())
        }
        HandoffStep::Survey(_) | HandoffStep::Offer(_) => return Ok(()),
    };
    local.answer_when_synced(from, Chore::Handed { id, partition, verdict });
    Ok(())
}
