//! Moving a guest's cart into a shopper's own, as a shop does at login.
//!
//! An [`Attempt`] has the rules, and this module makes its reads and writes. Claims are saved on a majority of the
//! guest's owners, and that cart is read from a majority, so of two attempts one sees the other. With fewer in reach the merge is
//! degraded, and moves what it can see. Nothing is taken back afterwards.
//!
//! Both carts are held (`holds.rs`) for the last read and the writes that follow from it, so no edit in this data center comes between.
//! The shopper's deadline can, and `remainder.rs` makes up for that. A new deadline for her cart is in the graft's own delta.
//!
//! Anybody may finish a merge whose claim is accepted. So from then on it fails as [half done](Inexact::HalfDone), unless it has taken
//! that claim back in time.

use std::time::Duration;

use cartwheel_causal::{
    Attempt, Change, Context, KeyType, Receiver, Row, Step, Terms, Timestamp, Unfinished,
};
use cartwheel_ring::Key;

use super::holds::Holds;
use super::remainder::Remainder;
use crate::expiry;
use crate::{
    Carried, Deadline, Edit, Evidence, Found, Level, Read, Refusal, Reply, Request, Saved, Source,
    StillWanted, Write,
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

/// Why a merge or a checkout could not be exact. Unless it is half done, this attempt has moved nothing.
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
    #[error(
        "a merge out of this cart has stopped halfway, and cannot be finished yet, so nothing was taken; try again later"
    )]
    BeingMerged,
    #[error(
        "the request was begun and could not be finished, so it may yet take effect; send it again with the same idempotency key"
    )]
    HalfDone,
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
    fn is_refusal(failure: &Self::Failure) -> bool;

    /// Call after each `read` that a write may be built on. It waits while it is in doubt, and fails if the client has gone.
    fn confirm_client(
        &self,
        key: &Key,
        read: &Row,
    ) -> impl Future<Output = Result<(), Self::Failure>>;
    /// For a write that gives a deadline.
    fn while_client_stays(&self) -> Option<StillWanted> {
        None
    }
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
    /// Fail rather than be degraded.
    pub strict: bool,
    pub idempotency_key: Option<Vec<u8>>,
    pub terms: Terms,
    /// As [`Read::after`], for the guest's cart. What those writes have ended stays behind, even if they are out of reach.
    pub after: Row,
    /// For the receiving cart. A retry with an idempotency key moves no deadline.
    pub lifetime: Option<Duration>,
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

/// What an attempt has saved before its graft.
struct Progress {
    attempt: Attempt,
    holds: Holds,
    /// The guest's dots that an accepted claim of its own may have named.
    offered: Row,
    /// It was degraded before that, so its withdrawal goes to the same side of a split as its claims.
    was_cut_off: bool,
}

/// Why an attempt has stopped.
enum Stop<Failure> {
    /// It has given the shopper nothing.
    Early(Failure),
    Halfway,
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
    lifetime: Option<Duration>,
    remainder: Option<Box<Remainder>>,
    clearing: Option<Write>,
    leaves_claimed_lines: bool,
    /// A merge out of the shopper's cart and into the guest's, which may have brought some of these lines.
    opposite: Option<Unfinished>,
    _permit: Permit,
}

impl Merge {
    pub async fn run<D: Door>(&self, door: &D, random: u64) -> Result<Merged, D::Failure> {
        let mut progress = self.begin(door, random);
        let mut planned = self.claim(door, &mut progress).await;
        // An opposite merge that has stopped leaves lines in both carts, and this one would put the two copies in one.
        if let Ok(Move { opposite, .. }) = &mut planned
            && let Some(opposite) = opposite.take()
        {
            drop(planned);
            progress.holds.release(door).await;
            _ = Self::finish(door, &self.cart, vec![opposite], self.strict, random).await;
            planned = self.claim(door, &mut progress).await;
        }
        match self.carry_out(door, &mut progress, planned).await {
            Ok(merged) => Ok(merged),
            Err(Stop::Early(failure)) if self.withdraw(door, &mut progress).await => Err(failure),
            Err(_) => Err(Inexact::HalfDone.into()),
        }
    }

    /// Moves what these merges have claimed of a guest's lines. Says whether they all have left it, and for certain.
    pub(crate) async fn finish<D: Door>(
        door: &D,
        guest: &Key,
        stopped: Vec<Unfinished>,
        strict: bool,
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
                strict,
                idempotency_key: None,
                terms: unfinished.terms.clone(),
                after: Row::default(),
                lifetime: unfinished.lifetime,
            };
            random = random.rotate_left(17);
            let mut progress = merge.begin(door, random);
            progress.attempt.finishes(&unfinished);
            let planned = merge.claim(door, &mut progress).await;
            let merged = match merge.carry_out(door, &mut progress, planned).await {
                Ok(merged) => merged,
                Err(Stop::Early(failure)) => {
                    _ = merge.save_withdrawal(door, &mut progress).await;
                    return Err(failure);
                }
                Err(Stop::Halfway) => return Err(Inexact::HalfDone.into()),
            };
            have_all_left &= !merged.degraded && !merged.has_left_lines;
        }
        Ok(have_all_left)
    }

    fn begin(&self, door: &impl Door, random: u64) -> Progress {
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
        attempt.lifetime = self.lifetime.filter(|_| door.level() >= Level::V14);
        attempt.began = door.timestamp();
        Progress {
            attempt,
            holds: Holds::new(random),
            offered: Row::default(),
            was_cut_off: false,
        }
    }

    async fn carry_out<D: Door>(
        &self,
        door: &D,
        progress: &mut Progress,
        planned: Result<Move<D::Permit>, D::Failure>,
    ) -> Result<Merged, Stop<D::Failure>> {
        let outcome = match planned {
            Ok(planned) => self.save(door, progress, planned).await,
            Err(failure) => Err(Stop::Early(failure)),
        };
        progress.holds.release(door).await;
        outcome
    }

    /// If this fails, the claim stays until the merge is finished. Says whether it was degraded.
    async fn save_withdrawal(
        &self,
        door: &impl Door,
        progress: &mut Progress,
    ) -> Result<bool, Inexact> {
        let withdrawal = progress.attempt.withdrawal();
        (self.save_claim(door, &mut progress.holds, withdrawal, false)).await
    }

    /// Takes the attempt's claim back. Says whether nobody has set out to finish it, and nobody can.
    async fn withdraw(&self, door: &impl Door, progress: &mut Progress) -> bool {
        let withdrawn = self.save_withdrawal(door, progress).await;
        let is_sure = |degraded: bool| !degraded || progress.was_cut_off;
        if progress.offered.is_empty() || !withdrawn.is_ok_and(is_sure) {
            return progress.offered.is_empty();
        }
        // Whoever finishes it saves a claim of its own, and then reads this one once more.
        let read = Read {
            r: Some(majority(door)),
            ..Read::of(self.guest.clone())
        };
        (door.read_guest(read, None).await).is_ok_and(|(guest, _permit)| {
            let mut under_way = guest.decoded.unfinished_merges().into_iter();
            is_sure(guest.degraded)
                && progress.offered.without(&guest.decoded.dead()) == progress.offered
                && under_way.all(|it| it.cart != self.cart.as_bytes())
        })
    }

    async fn save<D: Door>(
        &self,
        door: &D,
        Progress { attempt, holds, .. }: &mut Progress,
        planned: Move<D::Permit>,
    ) -> Result<Merged, Stop<D::Failure>> {
        let grafting = |delta: Row| {
            let stamp = planned.stamp.clone().filter(|_| !delta.is_empty());
            let changes = [Change::Graft(delta.into())].into_iter().chain(stamp);
            Write {
                w: self.w,
                carried: planned.carried.clone(),
                ..Write::of(self.cart.clone(), Edit::Cart(changes.collect()))
            }
        };
        let mut merged = Merged {
            saved: None,
            degraded: attempt.is_degraded,
            has_left_lines: planned.leaves_claimed_lines,
        };
        if !planned.graft.is_empty() || planned.lifetime.is_some() {
            let write = Write {
                expires_in: planned.lifetime,
                idempotency_key: planned.lifetime.and(self.key_of_deadline(door)),
                is_still_wanted: planned.lifetime.and(door.while_client_stays()),
                ..grafting(planned.graft)
            };
            let mut saved = match holds.write(door, write).await {
                Err(Refusal::Unconfirmed { .. }) => return Err(Stop::Halfway),
                outcome => outcome.map_err(|refusal| Stop::Early(refusal.into()))?,
            };
            door.remember(&self.cart, &mut saved);
            merged.degraded |= saved.degraded;
            if let Some(remainder) = planned.remainder
                && (remainder.is_due(door, &self.cart, &mut merged.degraded)).await
            {
                let token = saved.token;
                saved = (save(door, grafting(remainder.lines)).await).or(Err(Stop::Halfway))?;
                door.remember(&self.cart, &mut saved);
                merged.degraded |= saved.degraded;
                saved.token = saved.token.merge(&token);
            }
            merged.saved = Some(saved);
        }
        // The claim then stays, and keeps the lines for a retry.
        let is_short = |merged: &Merged| self.strict && merged.degraded;
        if let Some(mut clearing) = planned.clearing.filter(|_| !is_short(&merged)) {
            // The next merge must find the receipt, or the claim.
            let least = if merged.degraded { 1 } else { majority(door) };
            clearing.w = self.w.map(|w| w.max(least));
            let mut saved = (holds.write(door, clearing).await).or(Err(Stop::Halfway))?;
            door.remember(&self.guest, &mut saved);
            merged.degraded |= saved.degraded;
        }
        match is_short(&merged) {
            true => Err(Stop::Halfway),
            false => Ok(merged),
        }
    }

    /// The idempotency key of the graft's write, if that gives a deadline. Release 0.4.0 puts no length in front.
    fn key_of_deadline(&self, door: &impl Door) -> Option<bytes::Bytes> {
        let (guest, key) = (self.guest.as_bytes(), self.idempotency_key.as_deref()?);
        let length = (door.level() >= Level::V14).then(|| (guest.len() as u64).to_le_bytes());
        Some(
            [length.as_ref().map_or(&[][..], |it| it), guest, key]
                .concat()
                .into(),
        )
    }

    /// The lifetime to save with a `graft`. Whoever finishes another's merge comes late, and so repeats no deadline and shortens none.
    fn lifetime_for(
        &self,
        attempt: &Attempt,
        graft: &Row,
        shopper: Option<&Found>,
    ) -> Option<Duration> {
        let Some(shopper) = shopper.filter(|_| attempt.is_standing_in()) else {
            return self.lifetime;
        };
        let stored = shopper.moment.with_takings(&shopper.decoded);
        let end = |lifetime| Some(Deadline::after(lifetime, shopper.moment.clocks));
        (self.lifetime).filter(|it| {
            graft.without(stored).has_contents() && Deadline::of(&shopper.decoded) < end(*it)
        })
    }

    /// Takes the attempt as far as it can go without changing what any client sees.
    async fn claim<D: Door>(
        &self,
        door: &D,
        progress: &mut Progress,
    ) -> Result<Move<D::Permit>, D::Failure> {
        let (attempt, holds) = (&mut progress.attempt, &mut progress.holds);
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
            door.confirm_client(&self.guest, guest).await?;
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
                    if progress.offered.is_empty() {
                        progress.was_cut_off = attempt.is_degraded;
                    }
                    progress.offered.merge_in(&claim.moving());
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
                    if self.needs_the_shopper() && graft.has_contents() {
                        let shopper = carts
                            .shopper
                            .as_ref()
                            .filter(|it| !(it.degraded && self.strict));
                        let shopper = shopper.ok_or(Inexact::ShopperUnread)?;
                        if self.terms.depend_on_the_shopper() {
                            door.ensure_seen_in(&to_cart, &shopper.decoded)?;
                            if self.terms.overburden(&graft, &shopper.decoded) {
                                let limit = door.max_cart_bytes();
                                return Err(Refusal::CartFull { limit }.into());
                            }
                            attempt.is_degraded |= shopper.degraded;
                            if !attempt.sends_every_line {
                                let whole = whole.insert(graft);
                                graft = self.terms.fit(whole, guest, &shopper.decoded);
                            }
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
                    let lifetime = self.lifetime_for(attempt, &graft, carts.shopper.as_ref());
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
                    if attempt.sends_every_line {
                        clearing = clearing.merge(&guest.details_for_what_stays(&clearing));
                    }
                    let opposite = (shopper.iter().flat_map(|it| it.decoded.unfinished_merges()))
                        .find(|it| it.cart == self.guest.as_bytes());
                    return Ok(Move {
                        opposite: opposite.filter(|it| it.has_brought_any_of(guest)),
                        leaves_claimed_lines: attempt.claims_any_of(&left)
                            || attempt.has_left_any_of(&left, &stored),
                        graft,
                        carried,
                        lifetime,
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

    /// Whether it is refused if the receiving cart cannot be read. A strict graft would only stop halfway.
    fn needs_the_shopper(&self) -> bool {
        self.strict || self.terms.depend_on_the_shopper()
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
    async fn save_claim(
        &self,
        door: &impl Door,
        holds: &mut Holds,
        delta: Row,
        degraded: bool,
    ) -> Result<bool, Inexact> {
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
            _ => Err(Inexact::OwnerMissing),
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
                or_any_copy: !self.needs_the_shopper(),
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

/// Makes a write that takes no turn. After any refusal but [`Refusal::Unconfirmed`], nothing is written.
pub(crate) async fn save(door: &impl Door, write: Write) -> Result<Saved, Refusal> {
    let w = write.w.unwrap_or(majority(door));
    match door.call(Request::Write(write.into())).await {
        Some(Reply::Saved(saved)) => Ok(*saved),
        Some(Reply::Refused(refusal)) => Err(refusal),
        _ => Err(Refusal::Unconfirmed { confirmed: 0, w }),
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
