//! Moving a guest's cart into a shopper's own, as a shop does at login.
//!
//! An [`Attempt`] has the rules, and this module makes its reads and writes. Claims are saved on a majority of the
//! guest's owners, and that cart is read from a majority, so of two attempts one sees the other. With fewer in reach the merge is
//! degraded, and moves what it can see. Nothing is taken back afterwards.
//!
//! Both carts are held (`holds.rs`) for the last read and the writes that follow from it, so no edit in this data center comes between.
//! The shopper's deadline can, and `remainder.rs` makes up for that.

use cartwheel_causal::{
    Attempt, Change, Context, KeyType, Receiver, Row, Step, Terms, Timestamp, Unfinished,
};
use cartwheel_ring::Key;

use super::holds::Holds;
use super::remainder::Remainder;
use crate::expiry;
use crate::{
    Carried, Edit, Evidence, Found, Level, Read, Refusal, Reply, Request, Saved, Source, Write,
};

/// An attempt claims anew when its lines have changed under it, but only so often.
const MOST_READS: usize = 13;
/// At so many of them it also does so for new writes, and thus moves all that its turn finds. Later ones stay with the guest.
const READS_FOR_LATECOMERS: usize = 5;
/// From this read on it keeps its turn while it claims, so only a write in another data center is such a latecomer.
const FIRST_READ_IN_TURN: usize = 2;
/// A degraded read may have missed a checkout, so it holds the shopper's cart only to so many times the limit.
/// A cart has as much room again for what checkouts have taken.
const DEGRADED_LEEWAY: usize = 4;

/// Why a merge or a checkout could not be exact. This attempt has moved nothing.
#[derive(Debug, thiserror::Error)]
pub enum Inexact {
    #[error(
        "too few owners of the guest's cart are in reach and caught up, or they lack a write that after names; this attempt moved nothing, so try again later"
    )]
    OwnerMissing,
    #[error(
        "too few owners of the receiving cart are in reach to tell what it has; this attempt moved nothing, so try again later"
    )]
    ShopperUnread,
    #[error(
        "a line that both carts have may be leaving the receiving cart, since one of its owners is away or another merge is moving the line; this attempt moved nothing, so try again later"
    )]
    SharedLineInDoubt,
    #[error("the guest's cart kept changing; this attempt moved nothing, so try again")]
    KeptChanging,
    #[error(
        "the guest's lines are being merged into another cart, so this attempt moved nothing; if that merge has failed, repeat it"
    )]
    Contested,
    #[error("other writes to this cart kept coming first, so nothing was taken; try again")]
    Overtaken,
}

/// A merge's or a checkout's way to its node, and what it must know of its client.
pub trait Door {
    type Failure: From<Inexact> + From<Refusal>;
    /// Holds the memory for the rows that were read.
    type Permit;
    /// The writes that the client's connection had made to a key, at some time.
    type OwnWrites;
    /// A row of up to this size needs no permit.
    const SMALL_ROW_BYTES: usize;

    fn level(&self) -> Level;
    fn replicas(&self) -> usize;
    fn max_cart_bytes(&self) -> usize;
    fn timestamp(&self) -> Timestamp;

    /// With room for so many `bytes`, if they are known.
    fn read_guest(
        &self,
        read: Read,
        bytes: Option<usize>,
    ) -> impl Future<Output = Result<(Found, Self::Permit), Self::Failure>>;
    /// None if the node gives no reply.
    fn call(&self, request: Request) -> impl Future<Output = Option<Reply>>;
    fn write(&self, write: Write) -> impl Future<Output = Result<Saved, Self::Failure>>;
    fn is_refusal(failure: &Self::Failure) -> bool;

    fn ensure_client_is_present(&self, read: &Row) -> Result<(), Self::Failure>;
    fn check_movable(guest: &Row, terms: &Terms) -> Result<(), Self::Failure>;

    fn own_writes_so_far(&self, key: &Key) -> Self::OwnWrites;
    fn ensure_seen_in(&self, writes: &Self::OwnWrites, row: &Row) -> Result<(), Self::Failure>;
    fn are_all_own_writes_in(&self, key: &Key, row: &Row) -> bool;
    fn remember(&self, key: &Key, saved: &mut Saved);
}

/// A checked request to move the guest's lines into another cart.
pub struct Merge {
    pub cart: Key,
    pub guest: Key,
    pub w: Option<usize>,
    /// Refuse rather than move what a degraded read has shown.
    pub strict: bool,
    pub idempotency_key: Option<Vec<u8>>,
    pub terms: Terms,
    /// As [`Read::after`], for the guest's cart. What those writes have ended stays behind, even if they are out of reach.
    pub after: Row,
}

/// The outcome of a merge.
pub struct Merged {
    /// The write to the shopper's cart, unless this attempt found nothing to change there.
    pub saved: Option<Saved>,
    /// Whether a read of the guest's cart, or one of the writes, was degraded.
    pub degraded: bool,
    /// Whether a line that this request had claimed has stayed with the guest, at this attempt or an earlier one.
    pub has_left_lines: bool,
}

/// The two carts of a merge, as they were read.
struct Carts<Permit> {
    guest: Found,
    /// `None` if it could not be read.
    shopper: Option<Found>,
    /// The terms count on the shopper's lines, and one of her owners has not said that they stand.
    lacks_an_owner: bool,
    _permit: Permit,
}

/// The last two writes of a merge.
struct Move<Permit> {
    graft: Row,
    carried: Carried,
    /// Says which cart the graft joins, if a read could tell.
    stamp: Option<Change>,
    remainder: Option<Box<Remainder>>,
    clearing: Option<Write>,
    leaves_claimed_lines: bool,
    /// A merge out of the shopper's cart and into the guest's, which may have brought some of these lines.
    opposite: Option<Unfinished>,
    _permit: Permit,
}

impl Merge {
    pub async fn run<D: Door>(&self, door: &D, random: u64) -> Result<Merged, D::Failure> {
        let (mut attempt, mut holds) = (self.begin(door, random), Holds::new(random));
        let mut planned = self.claim(door, &mut holds, &mut attempt).await;
        // An opposite merge that has stopped leaves lines in both carts, and this one would put the two copies in one.
        if let Ok(Move { opposite, .. }) = &mut planned
            && let Some(opposite) = opposite.take()
        {
            drop(planned);
            holds.release(door).await;
            _ = Self::finish(door, &self.cart, vec![opposite], random).await;
            planned = self.claim(door, &mut holds, &mut attempt).await;
        }
        self.carry_out(door, holds, attempt, planned).await
    }

    /// Moves what these merges have claimed of a guest's lines. Says whether they all have left it, and for certain.
    pub(crate) async fn finish<D: Door>(
        door: &D,
        guest: &Key,
        stopped: Vec<Unfinished>,
        mut random: u64,
    ) -> Result<bool, D::Failure> {
        let mut have_all_left = true;
        for unfinished in stopped {
            let Some(cart) = Key::from_bytes(&unfinished.cart) else {
                return Ok(false);
            };
            let merge = Self {
                cart,
                guest: guest.clone(),
                w: None,
                strict: false,
                idempotency_key: None,
                terms: unfinished.terms.clone(),
                after: Row::default(),
            };
            random = random.rotate_left(17);
            let mut attempt = merge.begin(door, random);
            attempt.finishes(&unfinished);
            let mut holds = Holds::new(random);
            let planned = merge.claim(door, &mut holds, &mut attempt).await;
            let merged = merge.carry_out(door, holds, attempt, planned).await?;
            have_all_left &= !merged.degraded && !merged.has_left_lines;
        }
        Ok(have_all_left)
    }

    fn begin(&self, door: &impl Door, random: u64) -> Attempt {
        let mut attempt = Attempt::new(
            self.cart.as_bytes(),
            self.guest.as_bytes(),
            self.idempotency_key.as_deref(),
            random,
        );
        attempt.terms = self.terms.clone();
        attempt.sends_every_line = door.level() >= Level::V13;
        attempt.known_ended = self.after.ended();
        attempt.names_its_cart = door.level() >= Level::V13;
        attempt.began = door.timestamp();
        attempt
    }

    async fn carry_out<D: Door>(
        &self,
        door: &D,
        mut holds: Holds,
        attempt: Attempt,
        planned: Result<Move<D::Permit>, D::Failure>,
    ) -> Result<Merged, D::Failure> {
        let has_failed_early = planned.is_err();
        let outcome = match planned {
            Ok(planned) => (self.save(door, &mut holds, planned, attempt.is_degraded)).await,
            Err(failure) => Err(failure),
        };
        holds.release(door).await;
        if has_failed_early {
            // If this fails too, the claim stays until the merge is finished.
            _ = (self.save_claim(door, &mut holds, attempt.withdrawal(), false)).await;
        }
        outcome
    }

    async fn save<D: Door>(
        &self,
        door: &D,
        holds: &mut Holds,
        planned: Move<D::Permit>,
        degraded: bool,
    ) -> Result<Merged, D::Failure> {
        let grafting = |delta: Row| {
            let changes = [Change::Graft(delta.into())].into_iter();
            let edit = Edit::Cart(changes.chain(planned.stamp.clone()).collect());
            Write {
                w: self.w,
                carried: planned.carried.clone(),
                ..Write::of(self.cart.clone(), edit)
            }
        };
        let mut merged = Merged {
            saved: None,
            degraded,
            has_left_lines: planned.leaves_claimed_lines,
        };
        if !planned.graft.is_empty() {
            let mut saved = holds.write(door, grafting(planned.graft)).await?;
            door.remember(&self.cart, &mut saved);
            merged.degraded |= saved.degraded;
            if let Some(remainder) = planned.remainder
                && (remainder.is_due(door, &self.cart, &mut merged.degraded)).await
            {
                let token = saved.token;
                saved = door.write(grafting(remainder.lines)).await?;
                door.remember(&self.cart, &mut saved);
                merged.degraded |= saved.degraded;
                saved.token = saved.token.merge(&token);
            }
            merged.saved = Some(saved);
        }
        if let Some(mut clearing) = planned.clearing {
            // The next merge must find the receipt, or the claim.
            let least = if merged.degraded { 1 } else { majority(door) };
            clearing.w = self.w.map(|w| w.max(least));
            let mut saved = holds.write(door, clearing).await?;
            door.remember(&self.guest, &mut saved);
            merged.degraded |= saved.degraded;
        }
        Ok(merged)
    }

    /// Takes the attempt as far as it can go without changing what any client sees.
    async fn claim<D: Door>(
        &self,
        door: &D,
        holds: &mut Holds,
        attempt: &mut Attempt,
    ) -> Result<Move<D::Permit>, D::Failure> {
        // A degraded read may miss the attempt's own claims.
        let mut claims = Row::default();
        let [to_guest, to_cart] = [&self.guest, &self.cart].map(|it| door.own_writes_so_far(it));
        let mut first_lines = None;
        for reads in 0..MOST_READS {
            attempt.takes_latecomers = reads < READS_FOR_LATECOMERS;
            let began = door.timestamp();
            let keeps_turn = attempt.takes_latecomers && door.level() >= Level::V13;
            let is_in_turn = attempt.has_claimed() || (keeps_turn && reads >= FIRST_READ_IN_TURN);
            let carts = self.read(door, holds, attempt, is_in_turn).await?;
            let guest = &*carts.guest.decoded;
            let first_lines = first_lines.get_or_insert_with(|| expiry::dots_of_lines(guest));
            // The writes are built on that read. Once the graft is made, the clearing must follow.
            door.ensure_client_is_present(guest)?;
            door.ensure_seen_in(&to_guest, guest)?;
            D::check_movable(guest, &self.terms)?;
            if attempt.reuses_a_key(guest) {
                return Err(Refusal::IdempotencyKeyReused.into());
            }
            attempt.is_degraded |= carts.guest.degraded;
            let moment = &carts.guest.moment;
            let stored = moment.revealing_moves(guest).merge(&claims);
            let receiver = carts.shopper.as_ref().map(|it| Receiver {
                shown: (*it.decoded).clone(),
                expired: it.moment.hidden().clone(),
                // The small side of a split may have removed what a majority shows.
                is_degraded: it.degraded || it.moment.misses_an_owner || carts.lacks_an_owner,
            });
            match attempt.next_into(&receiver.unwrap_or_default(), &stored, moment.hidden()) {
                Step::Yield => return Err(Inexact::Contested.into()),
                Step::Claim(claim) => {
                    claims = claims.merge(&claim);
                    if !(keeps_turn && claim.is_only_a_claim()) {
                        holds.release(door).await;
                    }
                    attempt.is_degraded |= self
                        .save_claim(door, holds, claim, attempt.is_degraded)
                        .await?;
                }
                Step::Move { .. } if self.strict && attempt.is_in_doubt() => {
                    return Err(Inexact::SharedLineInDoubt.into());
                }
                Step::Move {
                    mut graft,
                    mut clearing,
                } => {
                    let mut whole = None;
                    if self.terms.depend_on_the_shopper() && graft.has_contents() {
                        let shopper = carts
                            .shopper
                            .as_ref()
                            .filter(|it| !(it.degraded && self.strict));
                        let shopper = shopper.ok_or(Inexact::ShopperUnread)?;
                        door.ensure_seen_in(&to_cart, &shopper.decoded)?;
                        attempt.is_degraded |= shopper.degraded;
                        if !attempt.sends_every_line {
                            graft = self.terms.fit(whole.insert(graft), guest, &shopper.decoded);
                        }
                    }
                    let mut carried = Carried::default();
                    if attempt.sends_every_line {
                        (graft, carried) =
                            self.sending(attempt, &graft, &carts.guest, carts.shopper.as_ref());
                    }
                    if let Some(shopper) = &carts.shopper {
                        let limit = door.max_cart_bytes();
                        if graft.has_contents()
                            && !shopper.degraded
                            && (shopper.decoded.key_type()).is_some_and(|it| it != KeyType::Hash)
                            && door.are_all_own_writes_in(&self.cart, &shopper.decoded)
                        {
                            return Err(Refusal::OnlyAString.into());
                        }
                        check_room(shopper, &graft, limit)?;
                    }
                    let after = stored.merge(&clearing);
                    let remainder = whole.zip(carts.shopper.as_ref()).and_then(|(whole, it)| {
                        let moved = Attempt::lines_ended_by(guest, &clearing);
                        let leaving = whole.only_fields(moved.lines().map(|line| line.field));
                        Remainder::of(&self.terms, &leaving, &graft, [&carts.guest, it], began)
                    });
                    let shopper = carts.shopper.filter(|it| !it.degraded);
                    let left = expiry::dots_of_lines(&after.hiding_moves());
                    let empties = left.is_empty()
                        || (self.terms.items.is_none() && left.without(first_lines) == left);
                    if empties
                        && attempt.has_claimed()
                        && !attempt.is_degraded
                        && let Some(clocks) = moment.clocks
                    {
                        let dropped = cartwheel_expiry::after_a_login(&after, clocks.latest);
                        clearing = clearing.merge(&dropped);
                    }
                    let opposite = (shopper.iter().flat_map(|it| it.decoded.unfinished_merges()))
                        .find(|it| it.cart == self.guest.as_bytes());
                    return Ok(Move {
                        opposite: opposite.filter(|it| it.has_brought_any_of(guest)),
                        leaves_claimed_lines: attempt.claims_any_of(&left)
                            || attempt.has_left_any_of(&left, &stored),
                        graft,
                        carried,
                        stamp: shopper.and_then(|it| it.moment.stamping(Some(&it.decoded), None)),
                        remainder: remainder.map(Box::new),
                        clearing: (!clearing.is_empty()).then(|| Write {
                            empties,
                            ..last_write(self.guest.clone(), guest, clearing)
                        }),
                        _permit: carts._permit,
                    });
                }
            }
        }
        Err(Inexact::KeptChanging.into())
    }

    /// What to save of a graft, and the receipts that go with that.
    fn sending(
        &self,
        attempt: &Attempt,
        graft: &Row,
        guest: &Found,
        shopper: Option<&Found>,
    ) -> (Row, Carried) {
        let unread = Row::default();
        let carts = cartwheel_causal::Carts {
            source: self.guest.as_bytes(),
            guest: &guest.decoded,
            shopper: shopper.map_or(&unread, |it| &it.decoded),
        };
        // A plain number is copied as its line shows it, so what stays behind must not be in that line.
        let claimed = cartwheel_causal::Carts {
            guest: &attempt.claimed_in(&guest.decoded),
            ..carts
        };
        let sent = self.terms.sending(graft, claimed);
        let carried = Carried::of(&guest.attempts, carts, &self.cart, &sent);
        (sent, carried)
    }

    /// Saves a delta of the guest's cart on a majority, whatever W the client has asked for, unless the merge is `degraded`
    /// already. Says whether this write was.
    async fn save_claim<D: Door>(
        &self,
        door: &D,
        holds: &mut Holds,
        delta: Row,
        degraded: bool,
    ) -> Result<bool, D::Failure> {
        if delta.is_empty() {
            return Ok(false);
        }
        let edit = Edit::Cart(vec![Change::Graft(delta.into())]);
        let write = Write {
            w: if degraded {
                self.w
            } else {
                Some(majority(door))
            },
            ..Write::of(self.guest.clone(), edit)
        };
        match holds.claim(door, write).await {
            Ok(saved) if !(saved.degraded && self.strict) => Ok(saved.degraded),
            Err(failure) if !D::is_refusal(&failure) => Err(failure),
            _ => Err(Inexact::OwnerMissing.into()),
        }
    }

    /// A graft asks no issuer for dots, and it is issuers who notice that a cart may be full. So the merge reads the
    /// shopper's cart itself. One reservation covers both rows, since a request must not wait while it holds another.
    async fn read<D: Door>(
        &self,
        door: &D,
        holds: &mut Holds,
        attempt: &Attempt,
        with_shopper: bool,
    ) -> Result<Carts<D::Permit>, D::Failure> {
        let (mut both_bytes, mut max_bytes) = (None, D::SMALL_ROW_BYTES);
        let mut lacks_an_owner = false;
        loop {
            let read = Read {
                r: Some(majority(door)),
                strict: self.strict,
                is_for_edit: with_shopper,
                with_receipts: attempt.has_claimed() && attempt.sends_every_line,
                after: self.after.clone(),
                evidence: Evidence::Clocks,
                ..Read::of(self.guest.clone())
            };
            let outcome = door.read_guest(read, both_bytes).await;
            let (mut guest, _permit) =
                outcome.map_err(|failure| match D::is_refusal(&failure) {
                    true => Inexact::OwnerMissing.into(),
                    false => failure,
                })?;
            if !with_shopper {
                return Ok(Carts {
                    guest,
                    shopper: None,
                    lacks_an_owner,
                    _permit,
                });
            }
            // Only an owner's answer shows that no cut has just begun.
            let counts_on_her = self.terms.depend_on_the_shopper() && !attempt.sends_every_line;
            let asks_all = counts_on_her && !lacks_an_owner;
            let read = Read {
                r: asks_all.then(|| door.replicas()),
                or_any_copy: !self.terms.depend_on_the_shopper(),
                evidence: Evidence::Clocks,
                is_for_edit: true,
                max_bytes,
                ..Read::of(self.cart.clone())
            };
            match door.call(Request::Read(read.into())).await {
                Some(Reply::TooLarge { bytes, .. }) => {
                    max_bytes = bytes + bytes / 8;
                    both_bytes = Some(guest.bytes() + max_bytes);
                }
                reply => {
                    let mut shopper = match reply {
                        Some(Reply::Found(found)) if found.source == Source::FitCopy => {
                            Some(*found)
                        }
                        _ => None,
                    };
                    if asks_all && shopper.as_ref().is_none_or(|it| it.degraded) {
                        lacks_an_owner = true;
                        continue;
                    }
                    let mut carts = vec![(&self.guest, &mut guest)];
                    carts.extend(shopper.as_mut().map(|it| (&self.cart, it)));
                    if !holds.take(door, carts).await {
                        continue;
                    }
                    return Ok(Carts {
                        guest,
                        shopper,
                        lacks_an_owner,
                        _permit,
                    });
                }
            }
        }
    }
}

/// The write that saves a `clearing`. To the `guest`'s cart, it is a clear by a client who has seen only the lines that move.
pub fn last_write(key: Key, guest: &Row, clearing: Row) -> Write {
    let moved = Attempt::lines_ended_by(guest, &clearing);
    let context = (!moved.is_empty()).then(|| Context::of(&moved));
    let clear = context.is_some().then_some(Change::Clear);
    let changes = clear.into_iter().chain([Change::Graft(clearing.into())]);
    Write {
        context,
        ..Write::of(key, Edit::Cart(changes.collect()))
    }
}

pub(super) fn majority(door: &impl Door) -> usize {
    door.replicas() / 2 + 1
}

/// A graft that the cart already has does not grow it, so a retry is never refused.
fn check_room(shopper: &Found, graft: &Row, limit: usize) -> Result<(), Refusal> {
    let cart = &shopper.decoded;
    let most = limit * if shopper.degraded { DEGRADED_LEEWAY } else { 1 };
    let most = most + cart.taken_bytes().min(limit * DEGRADED_LEEWAY);
    let may_pass_limit = cart.cart_bytes_at_most() + graft.cart_bytes_at_most() > most;
    if may_pass_limit && cart.merge(graft).cart_bytes() > most.max(cart.cart_bytes()) {
        return Err(Refusal::CartFull { limit });
    }
    Ok(())
}
