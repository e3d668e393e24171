//! A [merge](errand) as a front door runs it: within its client's memory, and after its connection's own writes.

use std::time::Duration;

use cartwheel_causal::{KeyType, Row, Terms, Timestamp};
use cartwheel_commands::Now;
use cartwheel_protocol::errands::checkout;
use cartwheel_protocol::errands::merge as errand;
pub use cartwheel_protocol::errands::merge::Inexact;
use cartwheel_protocol::{Found, Level, Read, Renewed, Reply, Request, Saved, StillWanted};
use cartwheel_ring::Key;
use cartwheel_runtime::clock;

use crate::check::{self, MAX_CHANGES, MAX_QUANTITY, Wrong};
use crate::fields;
use crate::limits::{MemoryPermit, ReplyMemory, SMALL_ROW_BYTES, read_within_budget};
use crate::own_writes::OwnWrites;
use crate::presence::{Risk, confirm};
use crate::store::{self, Failure, Store};

/// A checked request to move the guest's lines into the cart.
pub struct Merge {
    errand: Box<errand::Merge>,
}

/// The outcome of a merge.
pub struct Merged {
    /// The token of the write to the shopper's cart, unless this attempt found nothing to change there.
    pub token: Option<String>,
    /// Whether a read of the guest's cart, or one of the writes, was degraded.
    pub degraded: bool,
    /// The cart's new deadline in milliseconds since 1970, if it was given a lifetime and is not empty.
    pub expires_at: Option<i64>,
}

impl Merge {
    pub fn new(
        cart: Key,
        guest: Key,
        w: Option<usize>,
        strict: bool,
        idempotency_key: Option<&[u8]>,
        terms: Terms,
        after: Row,
    ) -> Result<Self, Wrong> {
        if cart == guest {
            return Err(Wrong::Syntax("a cart cannot be merged into itself".into()));
        }
        let idempotency_key = idempotency_key.map(check::idempotency_key).transpose()?;
        let errand = Box::new(errand::Merge {
            cart,
            guest,
            w,
            strict,
            idempotency_key: idempotency_key.map(Vec::from),
            terms,
            after,
            lifetime: None,
        });
        Ok(Self { errand })
    }

    /// Has it give the cart a deadline with its lines.
    pub fn set_lifetime(&mut self, lifetime: Option<Duration>) {
        self.errand.lifetime = lifetime;
    }

    pub fn cart(&self) -> &Key {
        &self.errand.cart
    }

    pub fn guest(&self) -> &Key {
        &self.errand.guest
    }

    pub async fn run(
        &self,
        store: &Store,
        memory: &(impl ReplyMemory + Sync),
        own_writes: &OwnWrites<'_>,
    ) -> Result<Merged, Failure> {
        if self.errand.lifetime.is_some() {
            store.ensure_upgraded("a merge with a lifetime")?;
        }
        let door = Door {
            store,
            memory,
            own_writes,
        };
        let merge = &self.errand;
        let merged = merge.run(&door, rand::random()).await?;
        let saved = merged.saved.as_ref();
        if saved.is_some_and(|it| it.renewed == Some(Renewed::Late)) {
            return Err(Failure::RenewedLate);
        }
        let (signer, own) = (store.checker.keys.signer(), clock::timestamp());
        Ok(Merged {
            token: saved.map(|it| signer.sign_token(merge.cart.as_bytes(), &it.token)),
            // No retry would move those lines either.
            degraded: merged.degraded || (merged.has_left_lines && !merge.strict),
            expires_at: Now { clocks: None, own }.expiry_of(saved.and_then(|it| it.deadline)),
        })
    }
}

/// Checkouts go through it too.
pub struct Door<'a, 'b, Memory> {
    pub store: &'a Store,
    pub memory: &'a Memory,
    pub own_writes: &'a OwnWrites<'b>,
}

impl<Memory: ReplyMemory + Sync> checkout::Door for Door<'_, '_, Memory> {
    async fn pause(&self, time: Duration) {
        tokio::time::sleep(time).await;
    }
}

impl<Memory: ReplyMemory + Sync> errand::Door for Door<'_, '_, Memory> {
    type Failure = Failure;
    type Permit = Option<MemoryPermit>;
    type OwnWrites = Vec<Row>;
    const SMALL_ROW_BYTES: usize = SMALL_ROW_BYTES;

    fn level(&self) -> Level {
        self.store.handle.level().of_protocol()
    }

    fn replicas(&self) -> usize {
        self.store.checker.replicas()
    }

    fn max_cart_bytes(&self) -> usize {
        self.store.handle.cluster().max_cart_bytes
    }

    fn timestamp(&self) -> Timestamp {
        clock::timestamp()
    }

    async fn read_guest(
        &self,
        read: Read,
        bytes: Option<usize>,
    ) -> Result<(Found, Option<MemoryPermit>), Failure> {
        let (outcome, permit) =
            read_within_budget(&self.store.handle, self.memory, read, bytes).await;
        Ok((store::found(outcome)?, permit))
    }

    async fn call(&self, request: Request) -> Option<Reply> {
        let client = self.memory.client();
        client.call(&self.store.handle, request).await.ok()
    }

    fn is_refusal(failure: &Failure) -> bool {
        matches!(failure, Failure::Refused(_))
    }

    async fn confirm_client(&self, key: &Key, read: &Row) -> Result<(), Failure> {
        confirm(self.memory, &[Risk::of_an_edit(key, read)], b'*').await
    }

    fn while_client_stays(&self) -> Option<StillWanted> {
        Some(self.memory.client().while_open())
    }

    fn check_movable(guest: &Row, terms: &Terms) -> Result<(), Failure> {
        Ok(check_movable(guest, terms)?)
    }

    fn own_writes_so_far(&self, key: &Key) -> Self::OwnWrites {
        self.own_writes.so_far(key)
    }

    fn ensure_seen_in(&self, writes: &Self::OwnWrites, row: &Row) -> Result<(), Failure> {
        self.own_writes.ensure_seen_in(writes, row)
    }

    fn are_all_own_writes_in(&self, key: &Key, row: &Row) -> bool {
        self.own_writes.are_all_in(key, row)
    }

    fn remember(&self, key: &Key, saved: &mut Saved) {
        self.own_writes.remember(key, saved);
    }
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
