//! Checking a cart out, so that all attempts get the same lines, and no merge and no other checkout gets them.
//!
//! An attempt saves a [bid](Ballot) for the lines on a majority of the owners, and reads the cart back from a majority. It then does the
//! same with a verdict. If that still leads it records its answer, and only then do the lines leave the cart. It keeps the cart's turn
//! from its bid to its answer, unless it has to wait. One that has been outbid waits for the other attempt, and then bids again.
//! One that cannot reach a majority records its answer at once, and says that it is degraded. Its hold may have lapsed by then, so unless
//! it has a verdict that answer takes a new turn, and lacks what another checkout has got meanwhile.
//!
//! A merge too saves its claim on a majority and reads back, so of any two at least one sees the other. A merge passes over what a bid
//! reserves. A checkout that sees a **rival** for one of its lines **cedes** the line, unless the rival gives way: its verdict lacks it.
//!
//! | Rival | The checkout |
//! |---|---|
//! | A merge that has moved the line, or a checkout whose verdict has it | Cedes |
//! | A merge that has claimed it | Waits to see whether that merge has read in time |
//! | A checkout whose request sorts first | Cedes |
//! | Any other checkout | Waits for its verdict |
//! | A removal, which may have ended a merge's claim with the line | Cedes |
//!
//! Nothing is ceded after a verdict, which may have been answered. A rival that turns up then was degraded, and so is the answer.
//!
//! A **strict** attempt that cannot reach a majority fails instead, and a retry settles it. It cedes every line that another answer has,
//! so any other request that gets one of its lines is degraded, and it need not be.
//!
//! A bid spells its lines out. So where that is much, a checkout does not bid beside another that is making progress, but waits for its answer.
//!
//! A checkout that it waits for in vain may have died, so it finishes that one.
//! A merge that has stopped halfway may have given the lines to the other cart. So a checkout first finishes it.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_causal::{
    Ballot, Change, Field, KeyType, Rival, Row, Selection, Standing, Taking, Timestamp, details_of,
    makes_a_key,
};

use super::holds::Holds;
use super::merge::{self, Inexact, Merge, majority};
use super::take::time_of;
use crate::store::ORDINARY_ROW_BYTES;
use crate::{Edit, Evidence, Found, InTurn, Level, Read, Refusal, Reply, Request, Saved, Write};

/// How long a checkout waits for a rival or another attempt, which may have stopped for good, and how long between its reads.
const PATIENCE: Duration = Duration::from_millis(750);
const PAUSE: Duration = Duration::from_millis(20);
/// Both are longer by this much for each byte of a large cart, of which every step of the rival and every read takes longer.
const PATIENCE_PER_BYTE: Duration = Duration::from_nanos(1000);
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(100);
/// Each round leaves a record. After so many, an attempt goes on as if it had no majority. A strict one counts only those since it began.
const MOST_ROUNDS: u8 = 32;
/// A bid and a verdict, both again if one of the rival's own attempts comes between, and an answer.
const MOST_WRITES_FOR_A_RIVAL: usize = 5;

/// A checkout's way to its node.
pub trait Door: merge::Door {
    fn pause(&self, time: Duration) -> impl Future<Output = ()>;
}

/// A checked request to take lines out of a cart.
pub struct Checkout {
    /// How to read the cart.
    pub read: Read,
    pub w: Option<usize>,
    /// A hash of the idempotency key.
    pub request: [u8; 16],
    /// A retry gets its first attempt's lines, whatever it selects.
    pub selection: Selection,
}

/// The outcome of a checkout.
pub struct Taken<Permit> {
    /// A read that has only what was taken. Unless it is degraded, nobody else gets that without being told `degraded`.
    pub found: Found,
    /// The dots of the removal.
    pub token: Row,
    pub permit: Permit,
}

/// What an attempt has saved.
struct Progress {
    attempt: u64,
    holds: Holds,
    token: Row,
    /// The request's highest ballot, as of the last write.
    lead: Option<Ballot>,
    /// The round at which it gives up.
    last_round: u8,
    is_on_majority: bool,
    /// A write could not reach one.
    is_cut_off: bool,
    /// A write was degraded or out of turn, or the first read was degraded.
    is_inexact: bool,
}

/// What an attempt does after it has read the cart back.
enum Step {
    /// For another attempt, a merge, or these other requests.
    Wait(Vec<[u8; 16]>),
    /// Saves the request's records again, with this one for these lines if it is new.
    Save(Ballot, Row),
    Answer {
        is_in_doubt: bool,
    },
}

/// Those of a checkout's lines that have a rival.
#[derive(Default)]
struct Contest {
    lost: BTreeSet<Field>,
    /// These have been moved, or another checkout's verdict or answer has them.
    sold: BTreeSet<Field>,
    /// Their rivals may yet give way.
    open: BTreeSet<Field>,
    /// The checkouts among those rivals.
    undecided: Vec<[u8; 16]>,
    /// Checkouts that have reserved a line which it bid for, and have yet to take it.
    unanswered: Vec<[u8; 16]>,
    /// A merge has claimed one.
    has_claim: bool,
    /// One that no rival has got has been removed, perhaps with a merge's claim on it.
    has_removal: bool,
}

/// A wait for a rival, or for the attempt that has the lead.
#[derive(Default)]
struct Patience {
    since: Option<Timestamp>,
    lead: Option<Ballot>,
    has_run_out: bool,
}

impl Patience {
    /// Pauses, unless it has run out. The cart's row has so many `bytes`.
    async fn lasts(&mut self, door: &impl Door, bytes: usize) -> bool {
        let excess = u32::try_from(bytes.saturating_sub(ORDINARY_ROW_BYTES)).unwrap_or(u32::MAX);
        let now = door.timestamp();
        let waited = now.0.abs_diff(self.since.get_or_insert(now).0);
        self.has_run_out = Duration::from_millis(waited) >= PATIENCE + PATIENCE_PER_BYTE * excess;
        if !self.has_run_out {
            door.pause(PAUSE + PAUSE_PER_BYTE * excess).await;
        }
        !self.has_run_out
    }

    /// Begins anew if the lead has changed.
    fn follow(&mut self, lead: Option<Ballot>) {
        if self.lead != lead {
            *self = Self {
                lead,
                ..Self::default()
            };
        }
    }
}

/// A wait for other checkouts, before a bid.
#[derive(Default)]
struct Queueing {
    patience: Patience,
    /// Of all the cart's records, when it began.
    taken_bytes: usize,
}

impl Queueing {
    /// Whether a bid for `lines` is to wait. Each new record starts the wait again, so those who wait in vain bid one at a time.
    fn is_due(&mut self, cart: &Row, request: &[u8; 16], lines: &Row) -> bool {
        let taken_bytes = cart.taken_bytes();
        if std::mem::replace(&mut self.taken_bytes, taken_bytes) != taken_bytes {
            self.patience = Patience::default();
        }
        let is_in_the_way = |it: &Rival| {
            !it.has_answer && lines.live_spans().any(|span| it.held.has_seen_any(span))
        };
        !self.patience.has_run_out
            && taken_bytes + lines.cart_bytes_at_most() > ORDINARY_ROW_BYTES
            && Taking::lead(cart, request).is_none()
            && Taking::rivals(cart, request).iter().any(is_in_the_way)
    }
}

// A request must not wait for memory while it holds some, so each read's rows are dropped before the next is made.
impl Checkout {
    pub fn of_all(read: Read, request: [u8; 16]) -> Self {
        Self {
            read,
            w: None,
            request,
            selection: Selection::default(),
        }
    }

    pub async fn run<D: Door>(
        &self,
        door: &D,
        random: u64,
    ) -> Result<Taken<D::Permit>, D::Failure> {
        let mut progress = Progress::of(random);
        if let Some(taken) = self.begin(door, &mut progress).await? {
            return Ok(taken);
        }
        let outcome = self.agree(door, &mut progress).await;
        progress.holds.release(door).await;
        // Its bid is saved, and the next checkout would finish it.
        outcome.or(Err(Inexact::HalfDone.into()))
    }

    async fn read<D: Door>(&self, door: &D) -> Result<(Found, D::Permit), D::Failure> {
        let read = Read {
            evidence: Evidence::Clocks,
            is_for_edit: true,
            after: self.read.after.and_token(&self.selection.needs()),
            ..self.read.clone()
        };
        door.read_guest(read, None).await
    }

    /// Reads the cart, and in its turn bids for what it has read. Below level 13 it removes that at once, and has its outcome.
    async fn begin<D: Door>(
        &self,
        door: &D,
        progress: &mut Progress,
    ) -> Result<Option<Taken<D::Permit>>, D::Failure> {
        let (bids, job) = (door.level() >= Level::V13, progress.attempt);
        let (key, mut cart) = (&self.read.key, self.read(door).await?);
        let (mut times_overtaken, mut patience) = (0, Patience::default());
        // Whether the merges that it has finished, if it has come to that, took all their lines.
        let mut have_merges_ended = None;
        let mut queueing = Queueing::default();
        loop {
            let (mut found, permit) = cart;
            let is_gone = door.confirm_client(key, &found.decoded).await.err();
            let insisting = InTurn::insisting(times_overtaken);
            let turn = found.basis.clone().map(|basis| InTurn {
                job,
                // It asks for the longest hold, which has to last until the verdict.
                times_overtaken: insisting.map_or(times_overtaken, |_| InTurn::MOST_HOLDS - 1),
                basis,
            });
            let stored = found.moment.with_takings(&found.decoded);
            let decided = Taking::standing(stored, &self.request).filter(|it| it.is_decided);
            let is_retry = decided.is_some();
            let is_no_hash = found
                .decoded
                .key_type()
                .is_some_and(|it| it != KeyType::Hash);
            let is_of_another_type = self.selection.only_a_hash && is_no_hash && !is_retry;
            let meets = |claimed: Row| {
                let items = self.selection.items.as_ref();
                let chosen = items.map(|it| found.decoded.only_fields(it.iter().map(|it| &it[..])));
                let mut wanted = chosen.as_ref().unwrap_or(&found.decoded).live_spans();
                !(is_retry || found.degraded) && wanted.any(|it| claimed.has_seen_any(it))
            };
            let (strict, stopped) = (self.read.strict, found.decoded.unfinished_merges());
            let is_moving = have_merges_ended.is_some() && meets(found.decoded.moving());
            let failure = is_gone.or_else(|| match strict {
                _ if is_of_another_type => Some(Refusal::OnlyAString.into()),
                true if insisting.is_none() => Some(Inexact::Overtaken.into()),
                true if is_moving && !stopped.is_empty() => Some(Inexact::BeingMerged.into()),
                _ => None,
            });
            let awaits_a_merge = have_merges_ended.is_none() && meets(found.decoded.claimed());
            let (lines, mut records) = match decided {
                Some(it) => (it.lines, vec![it.records]),
                None => (self.lines_in(&found.decoded), Vec::new()),
            };
            if failure.is_some()
                || awaits_a_merge
                || (!is_retry && queueing.is_due(stored, &self.request, &lines))
            {
                if times_overtaken > 0 {
                    let pass = Write::of(key.clone(), Edit::Cart(Vec::new()));
                    door.call(Request::Write(Box::new(Write { turn, ..pass })))
                        .await;
                } else {
                    drop(turn);
                }
                let bytes = found.bytes();
                drop((found, lines, records, permit));
                if let Some(failure) = failure {
                    return Err(failure);
                } else if !awaits_a_merge {
                    queueing.patience.lasts(door, bytes).await;
                } else if !patience.lasts(door, bytes).await {
                    let outcome = Merge::finish(door, key, stopped, strict, job).await;
                    have_merges_ended = Some(matches!(outcome, Ok(true)));
                }
                cart = self.read(door).await?;
                continue;
            }
            let is_in_doubt = !strict && (have_merges_ended == Some(false) || is_moving);
            let now = time_of(&found, door.timestamp());
            let write = if bids {
                let bid = Ballot {
                    is_in_doubt,
                    ..progress.bid_over(Taking::lead(stored, &self.request))
                };
                if !is_retry {
                    records.extend(Taking::adding(
                        stored,
                        &self.request,
                        Some(bid),
                        &lines,
                        now,
                    ));
                }
                Write::of(key.clone(), Edit::Cart(records))
            } else {
                if !is_retry {
                    records.push(Taking::recording_an_end(
                        &self.request,
                        &lines,
                        &found.decoded,
                        now,
                    ));
                }
                self.removal(&found, &lines, records)
            };
            let write = Write {
                w: self.w,
                turn: turn.clone(),
                takes_turn: true,
                ..write
            };
            cart = match door.call(Request::Write(write.into())).await {
                Some(Reply::Found(newer)) => (*newer, permit),
                Some(
                    Reply::TooLarge { .. }
                    | Reply::Refused(Refusal::OnlyDegraded | Refusal::Unavailable),
                ) => {
                    drop((found, lines, permit));
                    self.read(door).await?
                }
                Some(Reply::Saved(saved)) => {
                    progress.is_inexact = found.degraded || insisting.is_none();
                    progress.note(door, &saved, &self.request);
                    if let Some(lead) = progress.lead.filter(|_| strict) {
                        progress.last_round = lead.round.saturating_add(MOST_ROUNDS);
                    }
                    if let Some(turn) = turn.filter(|_| saved.delta.is_only_a_claim()) {
                        progress.holds.keep(key, turn);
                    }
                    found.degraded = progress.is_inexact || is_in_doubt;
                    found.decoded = lines.into();
                    return Ok((!bids).then(|| progress.outcome(found, permit)));
                }
                Some(Reply::Refused(refusal)) => return Err(refusal.into()),
                _ => {
                    let (confirmed, w) = (0, self.w.unwrap_or(majority(door)));
                    return Err(Refusal::Unconfirmed { confirmed, w }.into());
                }
            };
            times_overtaken = times_overtaken.saturating_add(1);
        }
    }

    /// Reads back and writes until it has recorded its answer.
    async fn agree<D: Door>(
        &self,
        door: &D,
        progress: &mut Progress,
    ) -> Result<Taken<D::Permit>, D::Failure> {
        let mut patience = Patience::default();
        loop {
            let (mut found, permit) = self.read_back(door, progress).await?;
            let stored = found.moment.with_takings(&found.decoded);
            let standing = Taking::standing(stored, &self.request).ok_or(Refusal::Unavailable)?;
            patience.follow(standing.lead);
            let step = match progress.must_give_up(&found, &standing) {
                true if self.read.strict => return Err(Inexact::HalfDone.into()),
                true => Step::Answer { is_in_doubt: true },
                false => self.next(stored, &standing, progress, !patience.has_run_out),
            };
            match step {
                Step::Wait(rivals) => {
                    let bytes = found.bytes();
                    drop((found, standing, permit));
                    progress.holds.release(door).await;
                    if !patience.lasts(door, bytes).await {
                        for request in rivals {
                            _ = self.finish(door, request, progress.attempt).await;
                        }
                    }
                }
                Step::Save(ballot, lines) => {
                    let record = (ballot, lines, standing.records);
                    self.save(door, &found, record, progress).await?
                }
                Step::Answer { is_in_doubt } => {
                    let lines = match standing.is_decided {
                        true => self.answer(door, &found, standing, progress).await?,
                        false => self.answer_in_turn(door, &mut found, progress).await?,
                    };
                    found.degraded = is_in_doubt || progress.is_inexact;
                    if found.degraded && self.read.strict {
                        return Err(Inexact::HalfDone.into());
                    }
                    found.decoded = lines.into();
                    return Ok(progress.outcome(found, permit));
                }
            }
        }
    }

    /// Finishes another request, whose attempts have stalled or died. It cedes to every rival, as they would have.
    async fn finish<D: Door>(
        &self,
        door: &D,
        request: [u8; 16],
        attempt: u64,
    ) -> Result<(), D::Failure> {
        let (mut rival, mut progress) = (
            Self::of_all(self.read.clone(), request),
            Progress::of(attempt),
        );
        // The lines that it has left may be ones that it did not choose, and keep their deadline.
        rival.selection.items = Some(BTreeSet::new());
        rival.read.strict = true;
        for _ in 0..MOST_WRITES_FOR_A_RIVAL {
            let (found, _permit) = rival.read_back(door, &progress).await?;
            let stored = found.moment.with_takings(&found.decoded);
            let standing = Taking::standing(stored, &request).ok_or(Refusal::Unavailable)?;
            if Taking::has_answer_to(stored, &request) || progress.must_give_up(&found, &standing) {
                break;
            }
            if let Step::Save(ballot, lines) = rival.next(stored, &standing, &progress, false) {
                let record = (ballot, lines, standing.records);
                rival.save(door, &found, record, &mut progress).await?;
            } else {
                rival.answer(door, &found, standing, &mut progress).await?;
                break;
            }
        }
        Ok(())
    }

    /// Takes the lines out of the cart, and gives them.
    async fn answer<D: Door>(
        &self,
        door: &D,
        found: &Found,
        Standing { lines, records, .. }: Standing,
        progress: &mut Progress,
    ) -> Result<Row, D::Failure> {
        let write = self.answering(door, found, &lines, records);
        let mut saved = progress.holds.write(door, write).await?;
        door.remember(&self.read.key, &mut saved);
        progress.note(door, &saved, &self.request);
        Ok(lines)
    }

    /// The same for an attempt that can get no verdict. If it can get no turn either, it goes by what it has `found` last.
    async fn answer_in_turn<D: Door>(
        &self,
        door: &D,
        found: &mut Found,
        progress: &mut Progress,
    ) -> Result<Row, D::Failure> {
        let mut times_overtaken = 0;
        loop {
            let stored = found.moment.with_takings(&found.decoded);
            let mut standing =
                Taking::standing(stored, &self.request).ok_or(Refusal::Unavailable)?;
            if !standing.is_decided {
                standing.lines =
                    without_lines(&standing.lines, &self.contest(stored, &standing).sold);
            }
            let turn = found.basis.clone().zip(InTurn::insisting(times_overtaken));
            let Some((basis, told)) = turn else {
                return self.answer(door, found, standing, progress).await;
            };
            let write = Write {
                turn: Some(InTurn {
                    job: progress.attempt,
                    times_overtaken: told,
                    basis,
                }),
                ..self.answering(door, found, &standing.lines, standing.records)
            };
            match door.call(Request::Write(write.into())).await {
                Some(Reply::Found(newer)) => *found = *newer,
                Some(Reply::Saved(mut saved)) => {
                    door.remember(&self.read.key, &mut saved);
                    progress.note(door, &saved, &self.request);
                    return Ok(standing.lines);
                }
                Some(Reply::Refused(refusal @ Refusal::Unconfirmed { .. })) => {
                    return Err(refusal.into());
                }
                _ => found.basis = None,
            }
            times_overtaken += 1;
        }
    }

    /// The write that records an answer.
    fn answering(&self, door: &impl Door, found: &Found, lines: &Row, records: Change) -> Write {
        let (stored, now) = (
            found.moment.with_takings(&found.decoded),
            time_of(found, door.timestamp()),
        );
        let answer = Taking::adding(stored, &self.request, None, lines, now);
        let answer = match door.level() < Level::V14 || Taking::has_answer_to(stored, &self.request)
        {
            true => answer,
            false => answer.map(|it| Taking::noting_a_sale(it, lines, &found.decoded, stored)),
        };
        self.removal(found, lines, [records].into_iter().chain(answer).collect())
    }

    async fn read_back<D: Door>(
        &self,
        door: &D,
        progress: &Progress,
    ) -> Result<(Found, D::Permit), D::Failure> {
        let read = Read {
            r: Some(majority(door)),
            is_for_edit: true,
            evidence: Evidence::Clocks,
            after: progress.token.clone(),
            ..Read::of(self.read.key.clone())
        };
        door.read_guest(read, None).await
    }

    /// Saves the `records` that were `found`, and one more unless it is among them.
    async fn save<D: Door>(
        &self,
        door: &D,
        found: &Found,
        (ballot, lines, records): (Ballot, Row, Change),
        progress: &mut Progress,
    ) -> Result<(), D::Failure> {
        let (stored, now) = (
            found.moment.with_takings(&found.decoded),
            time_of(found, door.timestamp()),
        );
        let record = Taking::adding(stored, &self.request, Some(ballot), &lines, now);
        let changes = [records].into_iter().chain(record).collect();
        let least = majority(door);
        let w = self.w.or((!progress.is_on_majority).then_some(least));
        let write = Write {
            w: w.map(|it| it.max(least)),
            ..Write::of(self.read.key.clone(), Edit::Cart(changes))
        };
        let saved = progress.holds.claim(door, write).await?;
        progress.note(door, &saved, &self.request);
        progress.is_on_majority |= w.is_some();
        Ok(())
    }

    fn next(&self, cart: &Row, standing: &Standing, progress: &Progress, may_wait: bool) -> Step {
        let (lines, attempt) = (&standing.lines, progress.attempt);
        let is_of_use = |it: &Ballot| it.is_verdict || it.attempt == attempt;
        let Some(lead) = standing.lead.filter(is_of_use) else {
            // A retry that finds a decision does not wait, since the attempt in the lead has most likely ended.
            let has_bid = progress.lead.is_some_and(|it| it.attempt == attempt);
            return match may_wait && (has_bid || !standing.is_decided) {
                true => Step::Wait(Vec::new()),
                false => Step::Save(progress.bid_over(standing.lead), lines.clone()),
            };
        };
        if !(progress.lead == Some(lead) && progress.is_on_majority) {
            return Step::Save(lead, lines.clone());
        }
        let contest = self.contest(cart, standing);
        if lead.is_verdict {
            let is_late = Taking::has_answer_to(cart, &self.request);
            // What it has ceded must be gone by the time that it answers without it, unless the rival is waiting for that answer.
            if may_wait && !is_late && !contest.unanswered.is_empty() && !standing.has_open_bids {
                return Step::Wait(contest.unanswered);
            }
            // A lone attempt's bid has kept the lines from every merge that it did not see then.
            let is_exposed = contest.has_removal || contest.has_claim;
            let is_in_doubt = standing.is_in_doubt
                || !contest.sold.is_empty()
                || (is_exposed && !standing.has_one_attempt);
            return Step::Answer {
                is_in_doubt: is_in_doubt && !self.read.strict,
            };
        }
        let may_cede = !standing.is_decided && (self.read.strict || !standing.is_in_doubt);
        if may_cede && may_wait && !contest.open.is_empty() {
            return Step::Wait(contest.undecided);
        }
        let verdict = Ballot {
            is_verdict: true,
            is_in_doubt: standing.is_in_doubt,
            ..lead
        };
        let mut ceded = BTreeSet::new();
        if may_cede {
            ceded = &contest.lost | &contest.open;
        }
        // An answer that has had no verdict was degraded, and binds no strict one.
        if self.read.strict && !standing.has_verdict {
            ceded.extend(contest.sold);
        }
        Step::Save(verdict, without_lines(lines, &ceded))
    }

    fn contest(&self, cart: &Row, standing: &Standing) -> Contest {
        let lines = &standing.lines;
        let among = |dots: &Row| {
            let shared = lines.without(&lines.without(&cart.and_twins(&lines.and_twins(dots))));
            let fields = shared
                .lines()
                .map(|it| it.field)
                .filter(|it| makes_a_key(it));
            BTreeSet::from_iter(fields.map(Field::from_slice))
        };
        let lost = among(&cart.moved_among(self.read.key.as_bytes(), lines));
        let open = among(&cart.moving());
        let mut contest = Contest {
            sold: lost.clone(),
            has_claim: !open.is_empty(),
            lost,
            open,
            ..Contest::default()
        };
        for rival in Taking::rivals(cart, &self.request) {
            let (sold, mut shared) = (among(&rival.answered), among(&rival.held));
            if !rival.has_answer && rival.held.without(&standing.bid_for) != rival.held {
                contest.unanswered.push(*rival.request);
            }
            let is_first = !rival.is_decided && *rival.request < self.request;
            let is_lost = |line: &Field| is_first || rival.has_answer || sold.contains(line);
            contest.lost.extend(shared.extract_if(.., is_lost));
            contest.sold.extend(sold);
            if !shared.is_empty() {
                contest.open.extend(shared);
                contest.undecided.push(*rival.request);
            }
        }
        let removed = among(&cart.dead());
        contest.has_removal = !removed.is_subset(&contest.lost);
        contest.lost.extend(removed);
        contest.open = &contest.open - &contest.lost;
        contest
    }
}

impl Progress {
    fn of(attempt: u64) -> Self {
        Self {
            attempt,
            holds: Holds::new(attempt),
            token: Row::default(),
            lead: None,
            last_round: MOST_ROUNDS,
            is_on_majority: false,
            is_cut_off: false,
            is_inexact: false,
        }
    }

    fn bid_over(&self, lead: Option<Ballot>) -> Ballot {
        Ballot {
            round: lead.map_or(0, |it| it.round.saturating_add(1)),
            attempt: self.attempt,
            is_verdict: false,
            is_in_doubt: false,
        }
    }

    fn outcome<Permit>(&self, found: Found, permit: Permit) -> Taken<Permit> {
        let token = self.token.clone();
        Taken {
            found,
            token,
            permit,
        }
    }

    /// Whether no verdict can be had.
    fn must_give_up(&self, found: &Found, standing: &Standing) -> bool {
        found.degraded
            || self.is_cut_off
            || standing.lead.is_some_and(|it| it.round >= self.last_round)
    }

    fn note(&mut self, door: &impl Door, saved: &Saved, request: &[u8; 16]) {
        // Its burials name every line. A copy that has the record's dot has had them too.
        self.token = self.token.merge(&saved.token.without(&Row::default()));
        self.lead = Taking::lead(&saved.delta, request);
        self.is_on_majority = saved.laggards.len() + majority(door) <= door.replicas();
        self.is_cut_off |= saved.degraded && !(saved.is_on_quorum && self.is_on_majority);
        self.is_inexact |= saved.degraded;
    }
}

fn without_lines(lines: &Row, fields: &BTreeSet<Field>) -> Row {
    let ceded = Vec::from_iter(fields.iter().flat_map(|it| [it.clone(), details_of(it)]));
    let ceded = lines.only_fields(ceded.iter().map(|it| &it[..]));
    lines
        .before(&Row::killing(ceded.live_spans()))
        .stamped_as_in(lines)
}
