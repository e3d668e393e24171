//! A replica's part in a read, and in the second round that `serve/read/sharing.rs` explains.

use cartwheel_causal::{Dot, Dots, Row};
use cartwheel_ring::{Key, OwnerSet, Partition, Space};

use crate::idempotency::{IdempotencyId, LATEST, MAX_IN_CONTEXT, Receipt, Receipts};
use crate::pairs::Covering;
use crate::readiness::Readiness;
use crate::serve::holdings::Holdings;
use crate::serve::items::{Copies, Tenure};
use crate::serve::read::receipts::MAX_FETCHED;
use crate::serve::{Answers, Asked, Question, Reply, Shared, ToReplica, Turn, Vote};
use crate::store::{Page, PageStart, Parcel, StoreUnavailable, read_all};

/// A larger copy would delay the other keys of its question.
const MOST_BYTES_AMONG_MANY: usize = 16 << 10;

/// All that may make a node's votes differ in two partitions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Seat {
    owners: OwnerSet,
    readiness: Readiness,
    has_moved_in: bool,
    covering: Covering,
    leased_votes: u8,
    in_care: Option<Partition>,
}

/// Also says whether the reply must wait for the disk.
pub(super) fn answer(
    turn: &mut Turn,
    holdings: &Holdings,
    request: &ToReplica,
) -> Result<(Reply, bool), StoreUnavailable> {
    match request {
        ToReplica::Question(question) if !question.keys.is_empty() => {
            answers(turn, holdings, question).map(|(it, waits)| (Reply::Answers(it), waits))
        }
        ToReplica::Ask(ask) => {
            answers(turn, holdings, &ask.into()).map(|(it, waits)| (it.into_answer(), waits))
        }
        _ => Ok((Reply::Unable, false)),
    }
}

fn answers(
    turn: &mut Turn,
    holdings: &Holdings,
    question: &Question,
) -> Result<(Answers, bool), StoreUnavailable> {
    (turn.store).warm_digests(question.keys.iter().map(|it| &it.key));
    let first = turn.partition_of(&question.keys[0].key);
    let (seat, mut vote, mut is_mixed) = (turn.seat(first), turn.vote(first), false);
    for Asked { key, .. } in &question.keys {
        let partition = turn.partition_of(key);
        if turn.seat(partition) != seat {
            (vote, is_mixed) = (vote.least(&turn.vote(partition)), true);
        }
        vote.released_in = vote.released_in.max(holdings.released_in(partition));
    }
    let shows = vote.readiness > Readiness::WriteOnly || !matches!(question.copies, Copies::Fit);
    let (mut pages, mut left_out) = (Vec::new(), Vec::new());
    let (mut must_wait, mut outcome) = (false, Ok(()));
    for (place, asked) in (0..=u8::MAX).zip(&question.keys).filter(|_| shows) {
        // It goes on, so that the device is asked for all the cold rows at once.
        match news(turn, question, asked) {
            Ok(Some(page)) if page.bytes() > MOST_BYTES_AMONG_MANY && question.keys.len() > 1 => {
                left_out.push(place)
            }
            Ok(page) => pages.extend(page.map(|it| (place, it))),
            Err(cold) => outcome = Err(cold),
        }
        // An expiry is shown only once it is on disk. So are more keyed writes than a context can name.
        must_wait |= turn.store.has_unsynced_expiry(&asked.key)
            || turn.store.has_many_unsynced_receipts(&asked.key);
    }
    let answers = Answers {
        vote,
        is_mixed,
        pages,
        patches: Vec::new(),
        left_out,
        witness: turn.witness(question.evidence),
    };
    outcome.map(|()| (answers, must_wait))
}

/// This node's copy, unless the asker has it.
fn news(
    turn: &mut Turn,
    question: &Question,
    Asked { key, have, tips }: &Asked,
) -> Result<Option<Page>, StoreUnavailable> {
    let attempts = match &question.copies {
        Copies::AnyWithAttempts(ids) => turn.attempts_under(turn.partition_of(key), ids),
        Copies::Fit | Copies::Any => Ok(Vec::new()),
    };
    let is_news = *have != Some(turn.store.digest(key)?)
        || attempts.as_ref().is_ok_and(|it| !it.is_empty())
        || turn.store.has_unsynced_receipts(key);
    if !is_news {
        return attempts.map(|_| None);
    }
    let whole = (Dot::FIRST, Row::default());
    let (from, unwanted) = question.start.as_deref().unwrap_or(&whole);
    let from = *from;
    let mut page = turn.page(key, PageStart { from, unwanted })?;
    (page.receipts).add(Receipts::new(attempts?, Dots::default()));
    if let Some(tips) = tips {
        let row = turn.store.row(key)?;
        let wanted = tips.wanted_of(row.receipts());
        let wanted = wanted.without(&page.receipts.dots());
        let values = (turn.store).receipts(key, row.receipts(), &wanted, usize::MAX)?;
        page.receipts.add(values);
    }
    Ok(Some(page))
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

    pub fn seat(&mut self, partition: Partition) -> Seat {
        let state = self.partitions.of(partition);
        Seat {
            owners: self.view.ring().owner_set(partition),
            readiness: state.readiness,
            has_moved_in: state.has_moved_in(),
            covering: self.partitions.pairs.covering(partition),
            leased_votes: self.leased_votes(partition) as u8,
            in_care: Some(partition).filter(|it| self.partitions.caretaking.includes(*it)),
        }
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
    // Only a levelling asks for more than a context's worth in a warm-up.
    if dots.count() > LATEST {
        turn.peers.prolong_warm_up();
    }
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
