//! Merging a guest's cart: the rules by which attempts that stop, repeat or overlap move each write once.
//!
//! No write spans two keys, so the guest's row keeps the books. An [`Attempt`] takes these steps:
//!
//! 1. It reads the guest's cart, and saves a **claim** there: these dots are on their way to that cart.
//! 2. It reads again, and gives up if another cart has a claim on any of them. Of two attempts that each save a claim
//!    and then read, at least one sees the other's.
//! 3. It [grafts](Row::graft) the claimed lines into the shopper's cart.
//! 4. It clears them from the guest's, with the claim. The same write leaves two kinds of dead dot there: those of the
//!    graft, which say that these lines were moved and not removed, and a **receipt** for the idempotency key.
//!
//! An attempt that stops leaves its claim, and the next one for that cart **settles** it: it moves what is still live,
//! and takes back from the shopper what the guest has removed or replaced since.
//!
//! Every read must include all that was saved before it. `tests/merges.rs` tries every order of these steps.

use crate::encoding::{Malformed, put, take};
use crate::labels::Kind;
use crate::row::{DEAD, Run};
use crate::{Actor, Assignment, Row, STRING_FIELD, Span, Timestamp};

/// The reserved field whose values are the claims.
const CLAIMS: &[u8] = &[0xFD];
/// Stored in front of a claim, so that it is never a whole number.
const CLAIM_TAG: u8 = b'c';
/// When one cart has so many claims on a guest, its next claim takes the place of them all.
const MOST_CLAIMS: usize = 32;

/// A cart's key is known by its hash, so that the guest's row does not keep a shopper's name.
type CartHash = [u8; 16];

/// One attempt to move a guest's lines into a cart.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Attempt {
    guest: Vec<u8>,
    cart: CartHash,
    receipt: Option<Span>,
    /// The dot for its next claim.
    next_dot: Span,
    held: Option<Held>,
}

/// The latest claim that an attempt has made.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Held {
    dot: Span,
    claim: Claim,
    /// It has taken the place of other attempts' claims, so it is not this one's to withdraw.
    is_shared: bool,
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
}

impl Attempt {
    /// `random` must be drawn anew for each attempt.
    pub fn new(cart: &[u8], guest: &[u8], idempotency_key: Option<&[u8]>, random: u64) -> Self {
        let first_dot = |bits| Span {
            lane: Actor::from_random(bits).lane(0),
            start: 0,
            end: 1,
        };
        let cart: CartHash = hash("cartwheel claim", &[cart]);
        let receipt = |key| first_dot(u64::from_le_bytes(hash("cartwheel receipt", &[&cart, key])));
        Self {
            guest: guest.into(),
            cart,
            receipt: idempotency_key.map(receipt),
            next_dot: first_dot(random),
            held: None,
        }
    }

    pub fn has_claimed(&self) -> bool {
        self.held.is_some()
    }

    /// The delta that takes the attempt's claim back, if it has one to take back. It must not be saved once a graft has been sent.
    pub fn withdrawal(&self) -> Row {
        let own = self.held.iter().filter(|held| !held.is_shared);
        Row::killing(own.map(|held| held.dot))
    }

    /// `guest` must have been read after the attempt's last claim was saved. `hidden` has the expired dots, which the
    /// read shows as superseded. A renewal can bring those back, so they are left alone.
    pub fn next(&mut self, guest: &Row, hidden: &Row) -> Step {
        let (ours, rivals): (Vec<_>, Vec<_>) =
            claims_in(guest).partition(|(_, claim)| claim.cart == self.cart);
        let is_contested = |lines: &Row| {
            let dots = Row::killing(lines.live_spans());
            rivals.iter().any(|(_, rival)| meet(&rival.dots, &dots))
        };
        let wanted = self.wanted(guest, &ours);
        let (lines, may_move) = match self.still_claimed(&wanted, &ours) {
            Some(lines) => (lines, true),
            None if wanted.runs.is_empty() => (wanted, true),
            None => (wanted, false),
        };
        if is_contested(&lines) {
            Step::Yield
        } else if may_move {
            self.moving(guest, &lines, &ours, hidden)
        } else {
            self.claiming(&lines, &ours)
        }
    }

    /// The live lines and details. After a merge with the same key has finished, only those that are half moved.
    fn wanted(&self, guest: &Row, ours: &[(Span, Claim)]) -> Row {
        let lines = live_lines(guest);
        if self.receipt.is_none() || !guest.covers(&Row::killing(self.receipt)) {
            return lines;
        }
        let own = self.withdrawal();
        let others = ours
            .iter()
            .filter(|(dot, _)| own != Row::killing([*dot]))
            .map(|(_, claim)| claim.dots.clone());
        within(&lines, &Row::merge_all(&mut Vec::from_iter(others)))
    }

    /// The lines of the attempt's claim, if it stands and they are all as they were.
    fn still_claimed(&self, wanted: &Row, ours: &[(Span, Claim)]) -> Option<Row> {
        let held = self.held.as_ref()?;
        let lines = within(wanted, &held.claim.dots);
        let stands = ours.iter().any(|(dot, _)| *dot == held.dot);
        (stands && self.claim_on(&lines) == held.claim).then_some(lines)
    }

    fn claim_on(&self, lines: &Row) -> Claim {
        let graft = lines.graft(&self.guest);
        Claim {
            cart: self.cart,
            dots: Row::killing(lines.live_spans()),
            brought: Row::killing(graft.live_spans()),
            dropped: graft.dead(),
        }
    }

    fn claiming(&mut self, lines: &Row, ours: &[(Span, Claim)]) -> Step {
        let (dot, claim) = (self.next_dot, self.claim_on(lines));
        (self.next_dot.start, self.next_dot.end) = (dot.end, dot.end + 1);
        let is_shared = ours.len() >= MOST_CLAIMS;
        let (mut stored, mut parts) = (claim.clone(), vec![self.withdrawal()]);
        for (dot, other) in ours.iter().filter(|_| is_shared) {
            stored.dots = stored.dots.merge(&other.dots);
            stored.brought = stored.brought.merge(&other.brought);
            stored.dropped = stored.dropped.merge(&other.dropped);
            parts.push(Row::killing([*dot]));
        }
        let assignment = Assignment {
            timestamp: Timestamp::default(),
            value: &stored.encode(),
        };
        parts.push(Row::assigning(CLAIMS, assignment, dot));
        self.held = Some(Held {
            dot,
            claim,
            is_shared,
        });
        Step::Claim(Row::merge_all(&mut parts))
    }

    fn moving(&self, guest: &Row, lines: &Row, ours: &[(Span, Claim)], hidden: &Row) -> Step {
        let Claim {
            dots,
            brought,
            dropped,
            ..
        } = self.claim_on(lines);
        let (dead, replaced) = (guest.dead(), replaced(guest).without(hidden));
        let gone = dead.merge(&replaced).merge(&dots);
        let mut graft = vec![lines.graft(&self.guest)];
        let mut clearing = vec![self.withdrawal(), Row::killing(self.receipt)];
        for (dot, claim) in ours.iter().filter(|(_, claim)| gone.covers(&claim.dots)) {
            // If a twin that it dropped has been moved, then that is what ended the twin that it brought.
            if !meet(&claim.dropped, &dead) {
                graft.push(claim.brought.without(&brought).without(&dead));
            }
            clearing.extend([Row::killing([*dot]), claim.dots.clone()]);
        }
        // What was superseded in these lines still has their names.
        let fields = lines.lines().map(|line| line.field);
        clearing.push(guest.only_fields(fields).ended().without(hidden));
        // The dead are repeated, since the read may have seen an earlier clearing that was never saved.
        clearing.extend([dead, dots, brought, dropped]);
        Step::Move {
            graft: Row::merge_all(&mut graft),
            clearing: Row::merge_all(&mut clearing),
        }
    }
}

fn is_movable(field: &[u8]) -> bool {
    field < STRING_FIELD && field != CLAIMS
}

/// The live dots that a merge would move, and the aliases.
fn live_lines(guest: &Row) -> Row {
    let lines = guest.rewrite(|run| {
        let label = guest.labels.get(run.state)?;
        (label.kind != Kind::Superseded && is_movable(label.field)).then_some(run)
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

/// Whether two sets of dots have one in common.
fn meet(one: &Row, other: &Row) -> bool {
    one.without(other).runs != one.runs
}

fn claims_in(guest: &Row) -> impl Iterator<Item = (Span, Claim)> {
    let claims = guest.live_runs().filter(|(label, _)| label.field == CLAIMS);
    claims.filter_map(|(label, dot)| Some((dot, Claim::decode(label.assignment()?.value).ok()?)))
}

fn hash<const BYTES: usize>(purpose: &str, parts: &[&[u8]]) -> [u8; BYTES] {
    let (mut hasher, mut hash) = (blake3::Hasher::new_derive_key(purpose), [0; BYTES]);
    parts.iter().for_each(|part| _ = hasher.update(part));
    hasher.finalize_xof().fill(&mut hash);
    hash
}

/// `claim = tag cart (length row){3}`
impl Claim {
    fn encode(&self) -> Vec<u8> {
        let mut out = [&[CLAIM_TAG], &self.cart[..]].concat();
        for row in [&self.dots, &self.brought, &self.dropped].map(Row::encode) {
            put(&mut out, row.len() as u64);
            out.extend(row);
        }
        out
    }

    fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let bytes = bytes.strip_prefix(&[CLAIM_TAG]).ok_or(Malformed)?;
        let (cart, mut rest) = bytes.split_first_chunk().ok_or(Malformed)?;
        let mut row = || {
            let length = take(&mut rest)?.try_into().or(Err(Malformed))?;
            Row::decode(rest.split_off(..length).ok_or(Malformed)?)
        };
        Ok(Self {
            cart: *cart,
            dots: row()?,
            brought: row()?,
            dropped: row()?,
        })
    }
}
