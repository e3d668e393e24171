//! Moving a guest's cart into a shopper's own, as a shop does at login.
//!
//! An [`Attempt`] has the rules, and this module makes its reads and writes. Claims are saved on a majority of the
//! guest's owners, and that cart is read from a majority, so of two attempts one sees the other. With fewer in reach the merge is
//! degraded, and moves what it can see. Either way it leaves [a record](Moves), by which the store corrects it.

use cartwheel_causal::{Attempt, Change, KeyType, Moves, Receiver, Row, Step, Terms};
use cartwheel_protocol::{
    Edit, Evidence, Found, Level, Read, Refusal, Reply, Request, Source, Write,
};
use cartwheel_ring::Key;
use cartwheel_runtime::clock;

use crate::check::{self, MAX_CHANGES, MAX_QUANTITY, Wrong};
use crate::fields;
use crate::limits::{Client, MemoryPermit, ReplyMemory, SMALL_ROW_BYTES, read_within_budget};
use crate::own_writes::OwnWrites;
use crate::store::{self, Failure, Store};

/// An attempt claims anew when its lines have changed under it, but only so often.
const MOST_READS: usize = 9;
/// A degraded read may have missed a checkout, so it holds the shopper's cart only to so many times the limit.
/// A cart has as much room again for what checkouts have taken.
const DEGRADED_LEEWAY: usize = 4;

/// Why a merge could not be exact. This attempt has moved nothing.
#[derive(Debug, thiserror::Error)]
pub enum Inexact {
    #[error(
        "too few owners of the guest's cart are in reach and caught up; this attempt moved nothing, so try again later"
    )]
    OwnerMissing,
    #[error(
        "too few owners of the receiving cart are in reach to tell what it has; this attempt moved nothing, so try again later"
    )]
    ShopperUnread,
    #[error("the guest's cart kept changing; this attempt moved nothing, so try again")]
    KeptChanging,
    #[error(
        "the guest's lines are being merged into another cart, so this attempt moved nothing; if that merge has failed, repeat it"
    )]
    Contested,
}

/// A checked request to move the guest's lines into the cart.
pub struct Merge {
    cart: Key,
    guest: Key,
    w: Option<usize>,
    /// Refuse rather than move what a degraded read has shown.
    strict: bool,
    idempotency_key: Option<Vec<u8>>,
    terms: Terms,
}

/// The outcome of a merge.
pub struct Merged {
    /// The token of the write to the shopper's cart, unless this attempt found nothing to change there.
    pub token: Option<String>,
    /// Whether a read of the guest's cart, or one of the writes, was degraded.
    pub degraded: bool,
}

/// The two carts of a merge, as they were read.
struct Carts {
    guest: Found,
    /// `None` if it could not be read.
    shopper: Option<Found>,
    /// The terms count on the shopper's lines, and one of her owners has not said that they stand.
    lacks_an_owner: bool,
    _permit: Option<MemoryPermit>,
}

/// The last two writes of a merge.
struct Move {
    graft: Row,
    /// Says which cart the graft joins, if a read could tell.
    stamp: Option<Change>,
    clearing: Row,
    _permit: Option<MemoryPermit>,
}

impl Merge {
    pub fn new(
        cart: Key,
        guest: Key,
        w: Option<usize>,
        strict: bool,
        idempotency_key: Option<&[u8]>,
        terms: Terms,
    ) -> Result<Self, Wrong> {
        if cart == guest {
            return Err(Wrong::Syntax("a cart cannot be merged into itself".into()));
        }
        let idempotency_key = idempotency_key.map(check::idempotency_key).transpose()?;
        Ok(Self {
            cart,
            guest,
            w,
            strict,
            idempotency_key: idempotency_key.map(Vec::from),
            terms,
        })
    }

    pub async fn run(
        &self,
        store: &Store,
        memory: &(impl ReplyMemory + Sync),
        own_writes: &OwnWrites<'_>,
    ) -> Result<Merged, Failure> {
        let client = memory.client();
        let mut attempt = Attempt::new(
            self.cart.as_bytes(),
            self.guest.as_bytes(),
            self.idempotency_key.as_deref(),
            rand::random(),
        );
        attempt.terms = self.terms.clone();
        attempt.are_removals_dated = store.handle.level().of_protocol() >= Level::V12;
        let planned = match self.claim(store, memory, own_writes, &mut attempt).await {
            Ok(planned) => planned,
            Err(failure) => {
                // If this fails too, the claim stays until the merge is repeated.
                _ = (self.save_claim(store, client, attempt.withdrawal(), false)).await;
                return Err(failure);
            }
        };
        let write = |key: &Key, delta: Row, stamp: Option<Change>| {
            let changes = [Change::Graft(delta.into())].into_iter().chain(stamp);
            Write {
                w: self.w,
                ..Write::of(key.clone(), Edit::Cart(changes.collect()))
            }
        };
        let mut merged = Merged {
            token: None,
            degraded: attempt.is_degraded,
        };
        if !planned.graft.is_empty() {
            let mut saved = store
                .write(client, write(&self.cart, planned.graft, planned.stamp))
                .await?;
            own_writes.remember(&self.cart, &mut saved);
            merged.token = Some(store.receipt(&self.cart, &saved).0);
            merged.degraded |= saved.degraded;
        }
        if !planned.clearing.is_empty() {
            let mut write = write(&self.guest, planned.clearing, None);
            // A later edit of the guest's cart spares the shopper's lines only if it meets the move.
            if !merged.degraded {
                write.w = self.w.map(|w| w.max(majority(store)));
            }
            let mut saved = store.write(client, write).await?;
            saved.delta = saved.delta.hiding_moves().into_owned();
            own_writes.remember(&self.guest, &mut saved);
            merged.degraded |= saved.degraded;
        }
        Ok(merged)
    }

    /// Takes the attempt as far as it can go without changing what any client sees.
    async fn claim(
        &self,
        store: &Store,
        memory: &(impl ReplyMemory + Sync),
        own_writes: &OwnWrites<'_>,
        attempt: &mut Attempt,
    ) -> Result<Move, Failure> {
        let client = memory.client();
        // A degraded read may miss the attempt's own claims.
        let mut claims = Row::default();
        let [to_guest, to_cart] = [&self.guest, &self.cart].map(|it| own_writes.so_far(it));
        for _ in 0..MOST_READS {
            let carts = self.read(store, memory, attempt.has_claimed()).await?;
            let guest = &*carts.guest.decoded;
            // The writes are built on that read. Once the graft is made, the clearing must follow.
            client.ensure_present(guest)?;
            own_writes.ensure_seen_in(&to_guest, guest)?;
            check_movable(guest, &self.terms)?;
            if attempt.reuses_a_key(guest) {
                return Err(Refusal::IdempotencyKeyReused.into());
            }
            attempt.is_degraded |= carts.guest.degraded;
            let moment = &carts.guest.moment;
            attempt.has_missed_an_owner |= moment.misses_an_owner;
            let stored = moment.revealing_moves(guest).merge(&claims);
            let now = moment
                .clocks
                .map_or_else(clock::timestamp, |clocks| clocks.latest);
            let receiver = carts.shopper.as_ref().map(|it| Receiver {
                shown: (*it.decoded).clone(),
                expired: it.moment.hidden().clone(),
                // The small side of a split may have removed what a majority shows.
                is_degraded: it.degraded || it.moment.misses_an_owner || carts.lacks_an_owner,
            });
            match attempt.next_into(&receiver.unwrap_or_default(), &stored, moment.hidden(), now) {
                Step::Yield => return Err(Inexact::Contested.into()),
                Step::Claim(claim) => {
                    claims = claims.merge(&claim);
                    attempt.is_degraded |= self
                        .save_claim(store, client, claim, attempt.is_degraded)
                        .await?;
                }
                Step::Move {
                    mut graft,
                    mut clearing,
                } => {
                    if self.terms.depend_on_the_shopper() && graft.has_contents() {
                        let shopper = carts
                            .shopper
                            .as_ref()
                            .filter(|it| !(it.degraded && self.strict));
                        let shopper = shopper.ok_or(Inexact::ShopperUnread)?;
                        own_writes.ensure_seen_in(&to_cart, &shopper.decoded)?;
                        attempt.is_degraded |= shopper.degraded;
                        graft = self.terms.fit(&graft, guest, &shopper.decoded);
                    }
                    if let Some(shopper) = &carts.shopper {
                        let limit = store.handle.cluster().max_cart_bytes;
                        if graft.has_contents()
                            && !shopper.degraded
                            && (shopper.decoded.key_type()).is_some_and(|it| it != KeyType::Hash)
                            && own_writes.are_all_in(&self.cart, &shopper.decoded)
                        {
                            return Err(Refusal::OnlyAString.into());
                        }
                        check_room(shopper, &graft, limit)?;
                    }
                    // A sweep would soon do this, but the shopper must not see a new quantity beside the one that it replaced.
                    if !attempt.is_degraded
                        && let Some(correction) =
                            Moves::of(&stored).correction(self.cart.as_bytes())
                    {
                        attempt.is_degraded = self
                            .save_claim(store, client, correction.chosen, false)
                            .await?;
                        graft = graft.merge(&correction.taking);
                        clearing = clearing.merge(&correction.taken);
                    }
                    let shopper = carts.shopper.filter(|it| !it.degraded);
                    return Ok(Move {
                        graft,
                        stamp: shopper.and_then(|it| it.moment.stamping(Some(&it.decoded), None)),
                        clearing,
                        _permit: carts._permit,
                    });
                }
            }
        }
        Err(Inexact::KeptChanging.into())
    }

    /// Saves a delta of the guest's cart on a majority, whatever W the client has asked for, unless the merge is `degraded`
    /// already. Says whether this write was.
    async fn save_claim(
        &self,
        store: &Store,
        client: &Client,
        delta: Row,
        degraded: bool,
    ) -> Result<bool, Failure> {
        if delta.is_empty() {
            return Ok(false);
        }
        let edit = Edit::Cart(vec![Change::Graft(delta.into())]);
        let write = Write {
            w: if degraded {
                self.w
            } else {
                Some(majority(store))
            },
            ..Write::of(self.guest.clone(), edit)
        };
        match store.write(client, write).await {
            Ok(saved) if !(saved.degraded && self.strict) => Ok(saved.degraded),
            Ok(_) | Err(Failure::Refused(_)) => Err(Inexact::OwnerMissing.into()),
            Err(failure) => Err(failure),
        }
    }

    /// A graft asks no issuer for dots, and it is issuers who notice that a cart may be full. So the merge reads the
    /// shopper's cart itself. One reservation covers both rows, since a request must not wait while it holds another.
    async fn read(
        &self,
        store: &Store,
        memory: &(impl ReplyMemory + Sync),
        with_shopper: bool,
    ) -> Result<Carts, Failure> {
        let (mut both_bytes, mut max_bytes) = (None, SMALL_ROW_BYTES);
        let mut lacks_an_owner = false;
        loop {
            let read = Read {
                r: Some(majority(store)),
                strict: self.strict,
                evidence: Evidence::Clocks,
                ..Read::of(self.guest.clone())
            };
            let (outcome, _permit) =
                read_within_budget(&store.handle, memory, read, both_bytes).await;
            let guest = store::found(outcome).map_err(|failure| match failure {
                Failure::Refused(_) => Inexact::OwnerMissing.into(),
                other => other,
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
            let asks_all = self.terms.depend_on_the_shopper() && !lacks_an_owner;
            let read = Read {
                r: asks_all.then(|| store.checker.replicas()),
                or_any_copy: !self.terms.depend_on_the_shopper(),
                evidence: Evidence::Clocks,
                max_bytes,
                ..Read::of(self.cart.clone())
            };
            match memory
                .client()
                .call(&store.handle, Request::Read(read))
                .await
            {
                Ok(Reply::TooLarge { bytes, .. }) => {
                    max_bytes = bytes + bytes / 8;
                    both_bytes = Some(guest.bytes() + max_bytes);
                }
                outcome => {
                    let shopper = store::found(outcome)
                        .ok()
                        .filter(|found| found.source == Source::FitCopy);
                    if asks_all && shopper.as_ref().is_none_or(|it| it.degraded) {
                        lacks_an_owner = true;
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

fn majority(store: &Store) -> usize {
    store.checker.replicas() / 2 + 1
}

fn check_movable(guest: &Row, terms: &Terms) -> Result<(), Wrong> {
    let lines = || fields::lines(guest).filter(|line| terms.include(line.field));
    let quantities = || lines().filter(|line| !terms.plain.contains(line.field));
    if lines().count() > MAX_CHANGES
        || quantities().any(|line| line.quantity() > Some(MAX_QUANTITY.into()))
    {
        return Err(Wrong::Syntax(format!(
            "a merge can move at most {MAX_CHANGES} lines, with quantities of at most {MAX_QUANTITY}; name as plain the fields that are no quantities"
        )));
    }
    if !quantities().all(|line| line.can_be_grafted()) {
        return Err(Wrong::Syntax(
            "a merge cannot move a number as far from 0 as 2^48, so nothing was moved".into(),
        ));
    }
    if let Some(other) = guest.key_type().filter(|it| *it != KeyType::Hash) {
        return Err(Wrong::Syntax(format!(
            "the guest's key holds a {}, which cannot be merged",
            other.name()
        )));
    }
    Ok(())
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
