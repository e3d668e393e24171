//! Checking a cart out, so that no merge and no other checkout gets the same lines.
//!
//! A checkout's [record](Taking) is its claim. It saves that on a majority of the owners, and then reads the cart back from a majority.
//! A merge does the same with its own claim, so of any two at least one sees the other. A merge passes over what a record hides.
//! A checkout that sees a **rival** for one of its lines **cedes** the line, unless the rival gives way. To cede, it replaces
//! its record with one that lacks the line.
//!
//! | Rival | The checkout |
//! |---|---|
//! | A merge that has moved the line | Cedes |
//! | A merge that has claimed it | Waits to see whether that merge has read in time |
//! | A checkout whose request sorts first | Cedes |
//! | Any other checkout | Waits for it to cede, which it does not if it has been answered |
//!
//! A retry cedes nothing, since its first attempt may have been answered. If it has a rival, it says that it is degraded. It also
//! [seals](Taking::sealing) the record, so that whoever gets a line which the first attempt cedes later is told the same.
//!
//! A merge that has stopped halfway may have given the lines to the other cart. So a checkout first finishes it.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_causal::{
    Change, Field, Row, TAKINGS_FIELD, Taking, Timestamp, details_of, makes_a_key,
};

use super::merge::{self, Inexact, Merge, majority};
use super::take::removal;
use crate::{Edit, Evidence, Found, InTurn, Level, Read, Refusal, Reply, Request, Saved, Write};

/// How long a checkout waits for a rival, which may have stopped for good, and how long between its reads.
const PATIENCE: Duration = Duration::from_millis(750);
const PAUSE: Duration = Duration::from_millis(20);

/// A checkout's way to its node.
pub trait Door: merge::Door {
    fn pause(&self, time: Duration) -> impl Future<Output = ()>;
}

/// A checked request to take all that a cart has.
pub struct Checkout {
    /// How to read the cart.
    pub read: Read,
    pub w: Option<usize>,
    /// A hash of the idempotency key.
    pub request: [u8; 16],
}

/// The outcome of a checkout.
pub struct Taken<Permit> {
    /// A read that has only what was taken. Unless it is degraded, nobody else gets that without being told `degraded`.
    pub found: Found,
    /// The dots of the removal.
    pub token: Row,
    pub permit: Permit,
}

/// What an attempt keeps of its write.
struct Record {
    token: Row,
    is_on_majority: bool,
    /// The dot of its record, and those of the records that it had read, as dead. `None` for a retry.
    dots: Option<(Row, Row)>,
}

/// Those of a checkout's lines that have a rival.
#[derive(Default)]
struct Contest {
    lost: BTreeSet<Field>,
    /// Their rivals may yet give way.
    open: BTreeSet<Field>,
    /// Some line may be another's too, and is not to be ceded.
    is_in_doubt: bool,
}

/// A wait for a rival.
#[derive(Default)]
struct Patience(Option<Timestamp>);

impl Patience {
    /// Pauses, unless it has run out.
    async fn lasts(&mut self, door: &impl Door) -> bool {
        let now = door.timestamp();
        let waited = now.0.abs_diff(self.0.get_or_insert(now).0);
        let lasts = Duration::from_millis(waited) < PATIENCE;
        if lasts {
            door.pause(PAUSE).await;
        }
        lasts
    }
}

// A request must not wait for memory while it holds some, so each read's rows are dropped before the next is made.
impl Checkout {
    pub async fn run<D: Door>(
        &self,
        door: &D,
        random: u64,
    ) -> Result<Taken<D::Permit>, D::Failure> {
        let (mut taken, mut record) = self.take(door, false, random).await?;
        loop {
            let found = &taken.found;
            if door.level() < Level::V13 || found.degraded || found.decoded.key_type().is_none() {
                return Ok(taken);
            }
            drop(taken);
            if record.is_on_majority {
                return self.read_back(door, record).await;
            }
            (taken, _) = self.take(door, true, random).await?;
            record.is_on_majority = true;
        }
    }

    async fn read<D: Door>(&self, door: &D) -> Result<(Found, D::Permit), D::Failure> {
        let read = Read {
            evidence: Evidence::Clocks,
            is_for_edit: true,
            ..self.read.clone()
        };
        door.read_guest(read, None).await
    }

    /// Reads the cart, and in its turn removes what it has read. If it does so `again`, that is to save its record on a majority.
    async fn take<D: Door>(
        &self,
        door: &D,
        again: bool,
        job: u64,
    ) -> Result<(Taken<D::Permit>, Record), D::Failure> {
        let w = again.then(|| majority(door)).or(self.w);
        let (key, mut cart) = (&self.read.key, self.read(door).await?);
        let (mut times_overtaken, mut patience) = (0, Patience::default());
        // Whether the merges that it has finished, if it has come to that, took all their lines.
        let mut have_merges_ended = None;
        loop {
            let (mut found, permit) = cart;
            door.ensure_client_is_present(&found.decoded)?;
            let insisting = InTurn::insisting(times_overtaken);
            let turn = found.basis.clone().map(|basis| InTurn {
                job,
                times_overtaken: insisting.unwrap_or(times_overtaken),
                basis,
            });
            let is_retry = Taking::has_any_of(&found.decoded, &self.request);
            let meets = |claimed: Row| {
                !(is_retry || found.degraded)
                    && (found.decoded.live_spans()).any(|it| claimed.has_seen_any(it))
            };
            let is_refused = insisting.is_none() && self.read.strict;
            if is_refused || (have_merges_ended.is_none() && meets(found.decoded.claimed())) {
                let stopped = found.decoded.unfinished_merges();
                if times_overtaken > 0 {
                    let pass = Write::of(key.clone(), Edit::Cart(Vec::new()));
                    door.call(Request::Write(Write { turn, ..pass })).await;
                } else {
                    drop(turn);
                }
                drop((found, permit));
                if is_refused {
                    return Err(Inexact::Overtaken.into());
                } else if !patience.lasts(door).await {
                    let outcome = Merge::finish(door, key, stopped, job).await;
                    have_merges_ended = Some(matches!(outcome, Ok(true)));
                }
                cart = self.read(door).await?;
                continue;
            }
            let (lines, mut write) = removal(
                key.clone(),
                &found,
                &self.request,
                door.timestamp(),
                door.level(),
            );
            if let (Edit::Cart(changes), false) = (&mut write.edit, again || found.degraded) {
                changes.extend(Taking::sealing(&found.decoded, &self.request));
            }
            let write = Write {
                w,
                turn,
                takes_turn: true,
                ..write
            };
            cart = match door.call(Request::Write(write)).await {
                Some(Reply::Found(newer)) => (newer, permit),
                Some(
                    Reply::TooLarge { .. }
                    | Reply::Refused(Refusal::OnlyDegraded | Refusal::Unavailable),
                ) => {
                    drop((found, lines, permit));
                    self.read(door).await?
                }
                Some(Reply::Saved(saved)) => {
                    found.degraded |= saved.degraded
                        || insisting.is_none()
                        || have_merges_ended == Some(false)
                        || meets(found.decoded.moving());
                    let record = Record::of(door, &saved, (!is_retry).then_some(&*found.decoded));
                    found.decoded = lines.into();
                    let token = record.token.clone();
                    return Ok((
                        Taken {
                            found,
                            token,
                            permit,
                        },
                        record,
                    ));
                }
                Some(Reply::Refused(refusal)) => return Err(refusal.into()),
                _ => {
                    let (confirmed, w) = (0, w.unwrap_or(majority(door)));
                    return Err(Refusal::Unconfirmed { confirmed, w }.into());
                }
            };
            times_overtaken = times_overtaken.saturating_add(1);
        }
    }

    /// Waits until the request's lines have no rival, or cedes those that have.
    async fn read_back<D: Door>(
        &self,
        door: &D,
        Record {
            mut token, dots, ..
        }: Record,
    ) -> Result<Taken<D::Permit>, D::Failure> {
        let (key, mut patience) = (&self.read.key, Patience::default());
        let mut may_wait = true;
        loop {
            let read = Read {
                r: Some(majority(door)),
                evidence: Evidence::Clocks,
                after: token.clone(),
                ..Read::of(key.clone())
            };
            let (mut found, permit) = door.read_guest(read, None).await?;
            let stored = found.moment.with_takings(&found.decoded);
            let (mut lines, _) =
                Taking::recall(stored, &self.request).ok_or(Refusal::Unavailable)?;
            let contest = self.contest(stored, &lines, dots.as_ref().map(|it| &it.1));
            // A retry also waits for its first attempt, which may be about to cede.
            let is_open = !contest.open.is_empty() || (dots.is_none() && !contest.lost.is_empty());
            if may_wait && is_open && !found.degraded {
                drop((found, lines, permit));
                may_wait = patience.lasts(door).await;
                continue;
            }
            found.degraded |= contest.is_in_doubt;
            let ceded = &contest.lost | &contest.open;
            match &dots {
                _ if ceded.is_empty() => {}
                None => found.degraded = true,
                Some((own, _)) => {
                    lines = without_lines(&lines, &ceded);
                    let now = (found.moment.clocks).map_or(door.timestamp(), |it| it.latest);
                    let changes = vec![
                        Taking::recording(&self.request, &lines, now),
                        Change::Graft(own.clone().into()),
                    ];
                    let write = Write {
                        w: Some(majority(door)),
                        ..Write::of(key.clone(), Edit::Cart(changes))
                    };
                    let saved = door.write(write).await?;
                    found.degraded |= saved.degraded;
                    token = token.merge(&saved.token);
                }
            }
            found.decoded = lines.into();
            return Ok(Taken {
                found,
                token,
                permit,
            });
        }
    }

    /// `known` has the dots of the records that the attempt had read before it wrote its own, unless it is a retry.
    fn contest(&self, cart: &Row, lines: &Row, known: Option<&Row>) -> Contest {
        let among = |dots: &Row| {
            let shared = lines.without(&lines.without(&cart.and_twins(&lines.and_twins(dots))));
            let fields = shared
                .lines()
                .map(|it| it.field)
                .filter(|it| makes_a_key(it));
            Vec::from_iter(fields.map(Field::from_slice))
        };
        let mut contest = Contest::default();
        contest
            .lost
            .extend(among(&cart.moved_among(self.read.key.as_bytes(), lines)));
        contest.open.extend(among(&cart.moving()));
        for (dot, request, dots) in Taking::of_others(cart, &self.request) {
            let shared = among(&dots);
            if known.is_some_and(|it| it.has_seen_any(dot)) {
                // These were put back, since only some of that request's attempts took them.
                contest.is_in_doubt |= !shared.is_empty();
            } else if *request < self.request {
                contest.lost.extend(shared);
            } else {
                contest.open.extend(shared);
            }
        }
        contest.open = &contest.open - &contest.lost;
        // The write that removed such a line may also have ended a merge's claim on it.
        let is_removed = |it: &Field| !contest.lost.contains(it);
        contest.is_in_doubt |= known.is_some() && among(&cart.dead()).iter().any(is_removed);
        contest
    }
}

impl Record {
    /// `first_read` is the cart that the write was worked out from, unless it is a retry's.
    fn of(door: &impl Door, saved: &Saved, first_read: Option<&Row>) -> Self {
        let records = |row: &Row| Row::killing(row.assignments(TAKINGS_FIELD).map(|it| it.0));
        Self {
            // Its burials name every line. A copy that has the record's dot has had them too.
            token: saved.token.without(&Row::default()),
            is_on_majority: saved.laggards.nodes().len() + majority(door) <= door.replicas(),
            dots: first_read.map(|cart| (records(&saved.delta), records(cart))),
        }
    }
}

fn without_lines(lines: &Row, fields: &BTreeSet<Field>) -> Row {
    let ceded = Vec::from_iter(fields.iter().flat_map(|it| [it.clone(), details_of(it)]));
    let ceded = lines.only_fields(ceded.iter().map(|it| &it[..]));
    lines
        .before(&Row::killing(ceded.live_spans()))
        .stamped_as_in(lines)
}
