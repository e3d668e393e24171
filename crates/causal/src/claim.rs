//! Merging a guest's cart: the rules by which attempts that stop, repeat or overlap move each write once.
//!
//! No write spans two keys, so the guest's row keeps the books. An [`Attempt`] takes these steps:
//!
//! 1. It reads the guest's cart, and saves a **claim** there: these dots are on their way to that cart. The claim is only
//!    proposed, with a ballot above all that it has read.
//! 2. It reads again, saves the claim as accepted, and reads once more. At either read it gives up if another cart has a claim
//!    on any of the dots that has a higher ballot, or that [may have gone ahead](Entry::may_have_gone_ahead).
//! 3. It [grafts](Row::graft) the claimed lines into the shopper's cart.
//! 4. It ends them in the guest's, and the claim too. The same write leaves the graft's dots dead there, which tells a move from a
//!    removal, and a dead dot as a **receipt** for the idempotency key.
//!
//! The first two steps are those of Disk Paxos (Gafni and Lamport). Of two attempts that each save and then read, at least one sees
//! the other. So no claim is accepted over one that has gone ahead, and the cart with the highest accepted claim can always finish.
//!
//! An attempt that stops leaves its claim, and the next one for that cart **settles** it: it moves what is still live.
//!
//! **Nothing is taken back from the shopper.** A write to the guest's cart that an attempt did not see counts as later.
//!
//! Attempts on two sides of a split see none of each other's claims, and both go ahead. Otherwise every read must include all
//! that was saved before it. `tests/merges.rs` tries every order of these steps, and `tests/split_merges.rs` adds the splits.

mod passed_on;
mod receiver;
mod unfinished;

use std::time::Duration;

pub use receiver::Receiver;
pub use unfinished::Unfinished;

use crate::encoding::{Malformed, put, take};
use crate::graft::derived_actor;
use crate::labels::Kind;
use crate::moves::{Moves, among, meet};
use crate::row::{DEAD, Run};
use crate::{
    Actor, Assignment, Dot, Line, Row, Span, Terms, Timestamp, details_of, is_item,
    item_detailed_by,
};

/// The reserved field whose values are the claims.
pub(crate) const CLAIMS: &[u8] = &[0xFD];
/// One of these is stored in front of a claim, which is thus never a whole number.
const PROPOSED_TAG: u8 = b'p';
const ACCEPTED_TAG: u8 = b'a';
const FIRM_TAG: u8 = b'c';
/// When one cart has so many claims on a guest, its next claim takes the place of them all.
const MOST_CLAIMS: usize = 32;

/// Claims are compared by this. Only one that may go ahead also [names](Unfinished) its cart.
type CartHash = [u8; 16];

/// One attempt to move a guest's lines into a cart.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Attempt {
    guest: Vec<u8>,
    shopper: Vec<u8>,
    cart: CartHash,
    receipt: Option<Span>,
    /// The dot for its next claim.
    next_dot: Span,
    held: Option<Held>,
    /// The dots of the lines that the receiving cart had removed, at the last read.
    spurned: Row,
    /// The dots that it leaves with the guest, since they would only wait behind what an earlier attempt has copied.
    held_back: Row,
    /// The last read left it in doubt of a line that the terms count on.
    is_in_doubt: bool,
    /// Its driver sets this once any of its reads or writes has been degraded.
    pub is_degraded: bool,
    /// And this while it has time to claim anew for what the guest has added meanwhile.
    pub takes_latecomers: bool,
    /// And this if every node knows of all that [`Terms::sending`] sends. Otherwise its graft is [fitted](Terms::fit).
    pub sends_every_line: bool,
    pub terms: Terms,
    /// The dots that its client knows to have ended, which a read may yet show.
    pub known_ended: Row,
    /// Whether its claims may say how to finish it.
    pub names_its_cart: bool,
    /// The one that whoever finishes it is to give that cart.
    pub lifetime: Option<Duration>,
    /// That decides only when the sweep finishes it.
    pub began: Timestamp,
    /// The request of the stopped attempt for which it stands in.
    finishes: Option<u64>,
}

/// The latest claim that an attempt has made.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Held {
    dot: Span,
    /// The dot at which it was proposed, in case the write that accepted it has failed.
    proposed_at: Span,
    claim: Claim,
    standing: Standing,
}

/// How far a claim has got, with its ballot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Standing {
    Proposed(u64),
    Accepted(u64),
    /// It has taken the place of other attempts' claims, which may have gone ahead. So it is neither outbid nor withdrawn.
    Firm,
}

/// A claim as the guest's row has it.
struct Entry {
    dot: Span,
    claim: Claim,
    standing: Standing,
    began: Timestamp,
    unfinished: Option<Unfinished>,
}

impl Standing {
    fn ballot(self) -> Option<u64> {
        match self {
            Self::Proposed(ballot) | Self::Accepted(ballot) => Some(ballot),
            Self::Firm => None,
        }
    }
}

impl Entry {
    /// Whether it is another cart's, for some of the same dots, with a higher ballot. The cart's hash settles a tie.
    fn outbids(&self, claim: &Claim, standing: Standing) -> bool {
        let ballots = self.standing.ballot().zip(standing.ballot());
        self.claim.cart != claim.cart
            && ballots.is_some_and(|(own, other)| (own, self.claim.cart) > (other, claim.cart))
            && meet(&self.claim.dots, &claim.dots)
    }

    /// If not, its attempt has grafted nothing, and will see any claim that is saved by now before it does.
    fn may_have_gone_ahead(&self, all: &[Entry]) -> bool {
        let mut accepted = (all.iter()).filter(|it| matches!(it.standing, Standing::Accepted(_)));
        !matches!(self.standing, Standing::Proposed(_))
            && !accepted.any(|it| it.outbids(&self.claim, self.standing))
    }
}

/// What an attempt does after a read of the guest's cart.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Step {
    /// Save this delta on a majority of the guest's owners, and read again.
    Claim(Row),
    /// Save `graft` in the shopper's cart, and only then `clearing` in the guest's. Either may be empty.
    Move { graft: Row, clearing: Row },
    /// Another cart has a claim on some of the lines. [Withdraw](Attempt::withdrawal), and refuse.
    Yield,
}

/// What an attempt may have done, or may yet do. Each row is a set of dots, all dead.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Claim {
    cart: CartHash,
    /// The guest's dots.
    dots: Row,
    /// The dots that are live in their graft.
    brought: Row,
    /// Those that are dead in it, because a twin or a larger `set` is brought instead.
    dropped: Row,
    /// Tells the attempts with one idempotency key and one set of terms from others. It is 0 for those with neither.
    request: u64,
}

impl Attempt {
    /// `random` must be drawn anew for each attempt.
    pub fn new(cart: &[u8], guest: &[u8], idempotency_key: Option<&[u8]>, random: u64) -> Self {
        let first_dot = |bits| Span {
            lane: Actor::from_random(bits).lane(0),
            start: 0,
            end: 1,
        };
        let shopper = cart.into();
        let cart: CartHash = hash("cartwheel claim", &[cart]);
        let receipt = |key| first_dot(u64::from_le_bytes(hash("cartwheel receipt", &[&cart, key])));
        Self {
            guest: guest.into(),
            shopper,
            cart,
            receipt: idempotency_key.map(receipt),
            next_dot: first_dot(random),
            held: None,
            spurned: Row::default(),
            held_back: Row::default(),
            is_in_doubt: false,
            is_degraded: false,
            takes_latecomers: false,
            sends_every_line: false,
            terms: Terms::default(),
            known_ended: Row::default(),
            names_its_cart: false,
            lifetime: None,
            began: Timestamp::default(),
            finishes: None,
        }
    }

    /// Makes it a retry of a stopped merge, which moves only what that has claimed.
    pub fn finishes(&mut self, merge: &Unfinished) {
        self.finishes = Some(merge.request);
    }

    /// Whether it [finishes](Self::finishes) another's merge.
    pub fn is_standing_in(&self) -> bool {
        self.finishes.is_some()
    }

    /// Whether its next read may let it move lines.
    pub fn has_claimed(&self) -> bool {
        (self.held.as_ref()).is_some_and(|held| !matches!(held.standing, Standing::Proposed(_)))
    }

    /// Whether it has set out to move any of these dots of the guest's.
    pub fn claims_any_of(&self, dots: &Row) -> bool {
        (self.held.as_ref()).is_some_and(|held| meet(&held.claim.dots, dots))
    }

    /// The `guest`'s cart without the lines, and parts of lines, that it has not set out to move.
    pub fn claimed_in(&self, guest: &Row) -> Row {
        let lines = live_lines(guest, &Terms::default());
        let claimed = (self.held.as_ref()).map_or_else(Row::default, |it| it.claim.dots.clone());
        (guest.before(&lines.without(&claimed))).stamped_as_in(guest)
    }

    /// Whether its last step leaves a line with the guest that a later attempt could move.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Whether an earlier attempt with the same idempotency key has finished, and left any of these dots with the guest.
    pub fn has_left_any_of(&self, dots: &Row, guest: &Row) -> bool {
        meet(&self.receipt_for_staying(dots), guest)
    }

    fn receipt_for_staying(&self, dots: &Row) -> Row {
        let Some(key) = self.receipt.map(|it| it.lane.0.to_le_bytes()) else {
            return Row::default();
        };
        Row::killing(dots.spans().map(|span @ Span { lane, .. }| {
            let actor = derived_actor("cartwheel stayed", &key, lane.actor().lane(0).0, None);
            let lane = actor.lane(lane.number());
            Span { lane, ..span }
        }))
    }

    /// The lines and details that are live in `guest`, and that a `clearing` ends.
    pub fn lines_ended_by(guest: &Row, clearing: &Row) -> Row {
        among(&live_lines(guest, &Terms::default()), clearing)
    }

    /// The delta that takes the attempt's claim back, if it has one to take back. It must not be saved once a graft has been sent.
    pub fn withdrawal(&self) -> Row {
        let own = self
            .held
            .iter()
            .filter(|held| held.standing != Standing::Firm);
        Row::killing(own.map(|held| Span {
            start: held.proposed_at.start,
            ..held.dot
        }))
    }

    /// `guest` must have been read after the attempt's last claim was saved. `hidden` has the expired dots, which the
    /// read shows as superseded. A renewal can bring those back, so they are left alone. Moved lines must not be hidden in it.
    pub fn next(&mut self, guest: &Row, hidden: &Row) -> Step {
        self.next_into(&Receiver::default(), guest, hidden)
    }

    /// The same for a cart that is not new. It must have been read once the attempt [had claimed](Self::has_claimed).
    pub fn next_into(&mut self, cart: &Receiver, guest: &Row, hidden: &Row) -> Step {
        let (stored, guest) = (guest, &guest.merge(&Moves::of(guest).closing()));
        self.is_in_doubt = false;
        let all = Vec::from_iter(claims_in(guest));
        let (ours, rivals): (Vec<_>, Vec<_>) =
            all.iter().partition(|it| it.claim.cart == self.cart);
        let wanted = self.wanted(guest, &ours);
        let claimed = self.still_claimed(&wanted, &ours);
        let lines = claimed.as_ref().unwrap_or(&wanted);
        let held = self.held.as_ref().filter(|_| claimed.is_some());
        let dots = Row::killing(lines.live_spans());
        let is_in_the_way = |rival: &&Entry| {
            (meet(&rival.claim.dots, &dots) && rival.may_have_gone_ahead(&all))
                || held.is_some_and(|held| rival.outbids(&held.claim, held.standing))
        };
        if rivals.iter().any(is_in_the_way) {
            return Step::Yield;
        }
        let standing = match held.map(|held| held.standing) {
            Some(Standing::Proposed(ballot)) => Standing::Accepted(ballot),
            Some(_) => {
                let ending = self.passed_on(cart, lines, &ours).ending;
                if !ending.is_empty() {
                    return Step::Claim(ending);
                }
                let too_late = self.too_late_to_copy(cart, lines, &ours);
                if !too_late.is_empty() {
                    self.held_back = self.held_back.merge(&too_late);
                    return Step::Claim(Row::default());
                }
                // Opposite merges that have stopped halfway would wait for each other for good.
                self.is_in_doubt =
                    (cart.is_degraded || ours.len() == 1) && !self.doubtful(cart, lines).is_empty();
                return (self.renewing(cart, lines, &ours))
                    .unwrap_or_else(|| self.moving(cart, stored, lines, &ours, hidden));
            }
            None if lines.runs.is_empty() => {
                return self.moving(cart, stored, lines, &ours, hidden);
            }
            None if ours.len() >= MOST_CLAIMS => Standing::Firm,
            None => {
                let highest = all.iter().filter_map(|it| it.standing.ballot()).max();
                Standing::Proposed(highest.map_or(0, |ballot| ballot.saturating_add(1)))
            }
        };
        let replaced = match standing {
            Standing::Firm => replaceable(ours, &rivals),
            _ => Vec::new(),
        };
        self.claiming(lines, &replaced, standing)
    }

    /// The live lines and details. After a merge with the same key has finished, or to finish another's, only those that are half moved.
    fn wanted(&self, guest: &Row, ours: &[&Entry]) -> Row {
        let unwanted = guest.and_twins(&self.known_ended.merge(&self.held_back));
        let all = live_lines(guest, &self.terms);
        let lines = all.before(&unwanted);
        // What has replaced a line out of reach still needs its details.
        let ended = all.fields_under(&[]).filter(|it| !lines.has_line(it));
        let details = Vec::from_iter(ended.map(details_of));
        let details = lines.only_fields(details.iter().map(|it| &it[..]));
        let lines = lines.before(&Row::killing(details.live_spans()));
        let has_finished = self.receipt.is_some() && guest.covers(&Row::killing(self.receipt));
        if !has_finished && self.finishes.is_none() {
            return lines;
        }
        let own = self.withdrawal();
        let others = ours
            .iter()
            .filter(|it| !own.covers(&Row::killing([it.dot])))
            .map(|it| it.claim.dots.clone());
        within(&lines, &Row::merge_all(&mut Vec::from_iter(others)))
    }

    /// The lines of the attempt's claim, if it stands and they are all as they were.
    fn still_claimed(&self, wanted: &Row, ours: &[&Entry]) -> Option<Row> {
        let held = self.held.as_ref()?;
        // Another attempt may have claimed a twin that has turned up since.
        let lines = within(wanted, &wanted.and_twins(&held.claim.dots));
        let stands = ours.iter().any(|it| it.dot == held.dot);
        // A plain field is copied whole, so no part of it can stay behind.
        let must_come = |it: Line| {
            self.takes_latecomers
                || (self.terms.plain.contains(it.field) && lines.has_line(it.field))
        };
        let is_whole = !wanted.without(&lines).lines().any(must_come);
        (stands && is_whole && self.claim_on(&lines) == held.claim).then_some(lines)
    }

    fn claim_on(&self, lines: &Row) -> Claim {
        let graft = lines.graft(&self.guest);
        Claim {
            cart: self.cart,
            dots: Row::killing(lines.live_spans()),
            brought: Row::killing(graft.live_spans()),
            dropped: graft.dead(),
            request: self.request(),
        }
    }

    /// Whether a merge with the same idempotency key has finished on other terms.
    pub fn reuses_a_key(&self, guest: &Row) -> bool {
        (self.receipt_for_terms())
            .is_some_and(|[any, own]| guest.has_seen_any(any) && !guest.has_seen_any(own))
    }

    /// Two more dots in the receipt's lane. The first says that the terms are recorded, which version 0.2.0 does not do. The second names them.
    fn receipt_for_terms(&self) -> Option<[Span; 2]> {
        let lane = self.receipt?.lane;
        let counters = [1, 2 + u64::from(self.terms.fingerprint())];
        Some(counters.map(|counter| Dot { lane, counter }.span()))
    }

    fn request(&self) -> u64 {
        let own = || self.receipt.map_or(0, |it| it.lane.0) ^ u64::from(self.terms.fingerprint());
        self.finishes.unwrap_or_else(own)
    }

    fn claiming(&mut self, lines: &Row, replaced: &[&Entry], standing: Standing) -> Step {
        let (dot, claim) = (self.next_dot, self.claim_on(lines));
        (self.next_dot.start, self.next_dot.end) = (dot.end, dot.end + 1);
        let (mut stored, mut parts) = (claim.clone(), vec![self.withdrawal()]);
        for other in replaced {
            stored.dots = stored.dots.merge(&other.claim.dots);
            stored.brought = stored.brought.merge(&other.claim.brought);
            stored.dropped = stored.dropped.merge(&other.claim.dropped);
            parts.push(Row::killing([other.dot]));
        }
        let mut value = stored.encode(standing);
        if self.names_its_cart && !matches!(standing, Standing::Proposed(_)) {
            Unfinished::encode(self, lines, &mut value);
        }
        let assignment = Assignment {
            timestamp: self.began,
            value: &value,
        };
        parts.push(Row::assigning(CLAIMS, assignment, dot));
        let proposed_at = match (&self.held, standing) {
            (Some(proposed), Standing::Accepted(_)) => proposed.dot,
            _ => dot,
        };
        self.held = Some(Held {
            dot,
            proposed_at,
            claim,
            standing,
        });
        Step::Claim(Row::merge_all(&mut parts))
    }

    fn moving(
        &self,
        cart: &Receiver,
        stored: &Row,
        lines: &Row,
        ours: &[&Entry],
        hidden: &Row,
    ) -> Step {
        let earlier = Moves::of(stored).closing();
        let whole = lines.graft(&self.guest);
        let mut dropped = whole.dead();
        // A merge beyond the split may have chosen the other way, and each would end what the other has brought.
        if self.is_degraded {
            let claimed = ours.iter().map(|it| it.claim.brought.clone());
            dropped = among(&dropped, &Row::merge_all(&mut Vec::from_iter(claimed)));
        }
        let unwanted = self.unwanted(cart, lines, ours, &whole);
        // Details do not go without a line that stays. They do follow one that an earlier merge has moved.
        let stays = |item: &[u8]| !lines.has_line(item) && stored.has_line(item);
        let is_lone = |it: &&[u8]| item_detailed_by(it).is_some_and(stays);
        let lone = whole.only_fields(whole.fields_under(&[]).filter(is_lone));
        let graft = whole.without(&lone).without(&unwanted);

        let leaving = lines.before(&self.staying(cart, lines, ours));
        let staying = lines.before(&leaving);
        let mut clearing = vec![self.withdrawal(), Row::killing(self.receipt)];
        clearing.extend(self.receipt_for_terms().map(Row::killing));
        clearing.push(self.receipt_for_staying(&staying));
        let settled = lines.seen().merge(&self.held_back);
        let gone = [
            stored.dead(),
            replaced(stored).without(hidden),
            settled.clone(),
        ];
        let gone = gone.iter().fold(earlier.clone(), |all, it| all.merge(it));
        for Entry { dot, claim, .. } in ours.iter().filter(|it| gone.covers(&it.claim.dots)) {
            clearing.extend([Row::killing([*dot]), claim.dots.without(&settled)]);
        }
        if !leaving.runs.is_empty() {
            // What was superseded in these lines still has their names.
            let fields = leaving.lines().map(|line| line.field);
            clearing.push(stored.only_fields(fields).ended().without(hidden));
            clearing.extend([
                stored.ending_of(&leaving),
                leaving.graft(&self.guest).seen(),
            ]);
        }
        clearing.push(earlier);
        // The ends that it repeats may be an emptying's.
        if clearing.iter().any(|part| !part.is_empty()) {
            clearing.push(stored.shadows());
        }
        Step::Move {
            graft: graft.merge(&dropped),
            clearing: Row::merge_all(&mut clearing),
        }
    }
}

fn is_movable(field: &[u8]) -> bool {
    is_item(field) || item_detailed_by(field).is_some()
}

/// The live dots that a merge would move, the aliases, and what keeps details waiting.
fn live_lines(guest: &Row, terms: &Terms) -> Row {
    let awaited = guest.awaited_by_details();
    let lines = guest.rewrite(|run| {
        let label = guest.labels.get(run.state)?;
        let is_awaited =
            || awaited.within(run.span).next().is_some() && guest.has_line(label.field);
        let is_kept = label.kind != Kind::Superseded || is_awaited();
        (is_kept && is_movable(label.field) && terms.include(label.field)).then_some(run)
    });
    Row {
        aliases: guest.aliases.clone(),
        ..lines
    }
}

/// The dots that a `set` or a lowering has superseded, as dead. Those leave something live in the line.
fn replaced(guest: &Row) -> Row {
    guest.rewrite(|run| {
        let label = guest.labels.get(run.state)?;
        (label.kind == Kind::Superseded && guest.has_line(label.field))
            .then_some(Run { state: DEAD, ..run })
    })
}

/// The part of `lines` that is among `dots`. A line that is there whole keeps its tickets and accounts, however new.
fn within(lines: &Row, dots: &Row) -> Row {
    let outside = lines.without(dots);
    let inside = lines.without(&outside);
    let is_whole = |field: &&[u8]| inside.has_line(field) && !outside.has_line(field);
    let fields = outside.labels.fields(0..outside.labels.len());
    let lowerings = outside.only_fields(fields.map(|(field, _)| field).filter(is_whole));
    Row {
        aliases: lines.aliases.clone(),
        ..inside.merge(&lowerings)
    }
}

/// A firm claim outbids nobody. So for each rival, one claim stays that shows that it has not gone ahead.
fn replaceable<'a>(mut ours: Vec<&'a Entry>, rivals: &[&Entry]) -> Vec<&'a Entry> {
    let kept = Vec::from_iter(rivals.iter().filter_map(|rival| {
        let has_beaten = |it: &&&Entry| {
            matches!(it.standing, Standing::Accepted(_)) && it.outbids(&rival.claim, rival.standing)
        };
        ours.iter().find(has_beaten).map(|it| it.dot)
    }));
    ours.retain(|it| !kept.contains(&it.dot));
    ours
}

impl Row {
    /// Whether some `ended` dots finish a merge out of this cart, and it has seen every line that the merge has claimed.
    pub fn knows_the_lines_moved_with(&self, ended: &Self) -> bool {
        let mut claims = claims_in(self)
            .filter(|it| ended.has_seen(it.dot))
            .peekable();
        claims.peek().is_some() && claims.all(|it| it.claim.dots.without(self).is_empty())
    }
}

fn claims_in(guest: &Row) -> impl Iterator<Item = Entry> {
    let claims = guest.live_runs().filter(|(label, _)| label.field == CLAIMS);
    claims.filter_map(|(label, dot)| {
        let stored = label.assignment()?;
        let (claim, standing, rest) = Claim::decode(stored.value).ok()?;
        Some(Entry {
            began: stored.timestamp,
            unfinished: Unfinished::decode(rest, &claim).ok(),
            dot,
            claim,
            standing,
        })
    })
}

fn hash<const BYTES: usize>(purpose: &str, parts: &[&[u8]]) -> [u8; BYTES] {
    let (mut hasher, mut hash) = (blake3::Hasher::new_derive_key(purpose), [0; BYTES]);
    parts.iter().for_each(|part| _ = hasher.update(part));
    hasher.finalize_xof().fill(&mut hash);
    hash
}

/// `claim = tag ballot? cart (length row){3} (request:8 unfinished?)?`. A firm one has no ballot. Version 0.2.0 writes no request, and ignores one.
impl Claim {
    fn encode(&self, standing: Standing) -> Vec<u8> {
        let mut out = vec![match standing {
            Standing::Proposed(_) => PROPOSED_TAG,
            Standing::Accepted(_) => ACCEPTED_TAG,
            Standing::Firm => FIRM_TAG,
        }];
        if let Some(ballot) = standing.ballot() {
            put(&mut out, ballot);
        }
        out.extend(self.cart);
        for row in [&self.dots, &self.brought, &self.dropped].map(Row::encode) {
            put(&mut out, row.len() as u64);
            out.extend(row);
        }
        out.extend(self.request.to_le_bytes());
        out
    }

    /// Also gives the bytes after the request.
    fn decode(mut bytes: &[u8]) -> Result<(Self, Standing, &[u8]), Malformed> {
        let standing = match *bytes.split_off_first().ok_or(Malformed)? {
            PROPOSED_TAG => Standing::Proposed(take(&mut bytes)?),
            ACCEPTED_TAG => Standing::Accepted(take(&mut bytes)?),
            FIRM_TAG => Standing::Firm,
            _ => return Err(Malformed),
        };
        let (cart, mut rest) = bytes.split_first_chunk().ok_or(Malformed)?;
        let mut row = || {
            let length = take(&mut rest)?.try_into().or(Err(Malformed))?;
            Row::decode(rest.split_off(..length).ok_or(Malformed)?)
        };
        let claim = Self {
            cart: *cart,
            dots: row()?,
            brought: row()?,
            dropped: row()?,
            request: rest.first_chunk().map_or(0, |it| u64::from_le_bytes(*it)),
        };
        Ok((claim, standing, rest.get(8..).unwrap_or_default()))
    }
}
