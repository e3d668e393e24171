//! A replica's part in a read, and in the second round that `serve/read/sharing.rs` explains.

use cartwheel_causal::{Dots, Row};
use cartwheel_ring::{Key, Partition, Space};

use crate::idempotency::{IdempotencyId, MAX_IN_CONTEXT, Receipt, Receipts};
use crate::readiness::Readiness;
use crate::serve::holdings::Holdings;
use crate::serve::items::{Copies, Tenure};
use crate::serve::read::receipts::MAX_FETCHED;
use crate::serve::{Ask, Reply, Shared, Turn, Vote};
use crate::store::{Page, PageStart, Parcel, StoreUnavailable, read_all};

pub(super) fn answer(
    turn: &mut Turn,
    holdings: &Holdings,
    ask: &Ask,
) -> Result<Reply, StoreUnavailable> {
    let Ask {
        key,
        page,
        unwanted,
        have,
        tips,
        copies,
        evidence,
    } = ask;
    let partition = turn.partition_of(key);
    let is_fit = turn.partitions.of(partition).readiness > Readiness::WriteOnly;
    let attempts = match copies {
        Copies::AnyWithAttempts(ids) => turn.attempts_under(partition, ids),
        Copies::Fit | Copies::Any => Ok(Vec::new()),
    };
    let is_news = (is_fit || !matches!(copies, Copies::Fit))
        && (*have != Some(turn.store.digest(key)?)
            || attempts.as_ref().is_ok_and(|it| !it.is_empty())
            || !turn.store.unsynced_receipts(key).is_empty());
    let start = PageStart {
        from: *page,
        unwanted,
    };
    let mut page = is_news.then(|| turn.page(key, start)).transpose()?;
    let attempts = Receipts::new(attempts?, Dots::default());
    if let Some(page) = &mut page {
        page.receipts.add(attempts);
    }
    if let Some((page, tips)) = page.as_mut().zip(tips.as_ref()) {
        let row = turn.store.decode(key, &page.row)?;
        let wanted = tips.wanted_of(row.receipts());
        let wanted = wanted.without(&page.receipts.dots());
        (page.receipts).add(
            turn.store
                .receipts(key, row.receipts(), &wanted, usize::MAX)?,
        );
    }
    let witness = turn.witness(*evidence);
    let vote = Vote {
        released_in: holdings.released_in(partition),
        ..turn.vote(partition)
    };
    Ok(Reply::Answer {
        vote,
        page,
        witness,
    })
}

impl Turn<'_> {
    /// This node's copy, as a read gets it.
    pub fn page(&mut self, key: &Key, start: PageStart) -> Result<Page, StoreUnavailable> {
        let mut page = self.store.page(key, start)?;
        page.is_everywhere = self.is_everywhere(key, &page.row);
        if key.space() == Space::Object && !page.is_everywhere {
            // They go in the context. Its edit may reach an owner that has missed one of those puts, and gets its retry.
            let held = self.store.receipt_dots(key)?;
            let latest = held.latest(MAX_IN_CONTEXT as u64);
            (page.receipts).add(self.store.receipts(key, &held, &latest, MAX_IN_CONTEXT)?);
        }
        Ok(page)
    }

    /// The receipts that this node has under these idempotency keys.
    pub fn attempts_under(
        &mut self,
        partition: Partition,
        ids: &[IdempotencyId],
    ) -> Result<Vec<Receipt>, StoreUnavailable> {
        let attempts: Vec<_> = read_all(ids.iter().map(|id| self.store.attempts(partition, *id)))?;
        let is_numbered = |it: &Receipt| it.dot != Receipt::UNNUMBERED;
        Ok(attempts.into_iter().flatten().filter(is_numbered).collect())
    }

    /// Whether every other owner is known to have this node's row on disk.
    pub fn is_everywhere(&self, key: &Key, row: &[u8]) -> bool {
        let through = self.partitions.everywhere.through(self.partition_of(key));
        through.is_some_and(|batch| {
            self.store
                .has_had_since(self.store.digest_of(key, row), batch)
        })
    }

    /// For a copy that is shown as the read begins, so that none can have been let go meanwhile.
    pub fn vote(&mut self, partition: Partition) -> Vote {
        let (state, owners) = (
            self.partitions.of(partition),
            self.view.ring().owners(partition),
        );
        let is_near = |node| self.view.dc_of(node) == self.dc;
        let tenure =
            match (self.partitions.caretaking).fellows(partition, &owners, self.me, is_near) {
                Some(fellows) if !self.may_be_reverted => Tenure::Caretaker(fellows),
                _ if state.has_moved_in() => Tenure::MovedIn,
                _ => Tenure::None,
            };
        Vote {
            run: self.run,
            owners: owners.digest(),
            readiness: state.readiness,
            is_vouched_for: self.is_vouched_for(&owners),
            leased_votes: self.leased_votes(partition) as u8,
            covering: self.partitions.pairs.covering(partition),
            tenure,
            released_in: 0,
        }
    }
}

pub(super) fn receipts(turn: &mut Turn, key: &Key, dots: &Dots) -> Result<Reply, StoreUnavailable> {
    let row = turn.store.row(key)?;
    let receipts = (turn.store).receipts(key, row.receipts(), dots, MAX_FETCHED as usize)?;
    Ok(Reply::Receipts(receipts))
}

pub(super) fn share(
    turn: &mut Turn,
    parcel: &Parcel,
    wants_aliases: bool,
) -> Result<Reply, StoreUnavailable> {
    let can_keep = turn.has_disk() && turn.store.has_room();
    let row = match parcel.open() {
        Some(row) if can_keep && turn.has_receipts_for(parcel, &row)? => row,
        _ => return Ok(Reply::Unable),
    };
    let partition = turn.partition_of(&parcel.key);
    let aliases = match wants_aliases {
        true => turn.file_receipts(&parcel.key, &parcel.receipts)?,
        false => turn.file_new_receipts(parcel)?,
    };
    let votes = turn.votes_in(partition) || turn.partitions.caretaking.includes(partition);
    // The row leaves out what this node has shown. One that no longer votes may have lost that, and would keep half of a request.
    let row = match votes {
        true => row,
        false => Row::default().with_receipts(parcel.receipts.dots()),
    };
    Ok(Reply::Shared(Shared {
        receipts: turn.merge(parcel, &row, &aliases)?.row.receipts().clone(),
        owners: votes.then(|| turn.view.ring().owners(partition).digest()),
        aliases,
    }))
}
