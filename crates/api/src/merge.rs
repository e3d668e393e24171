//! A [merge](errand) as a front door runs it: within its client's memory, and after its connection's own writes.

use std::time::Duration;

use cartwheel_causal::{KeyType, Row, Terms, Timestamp};
use cartwheel_protocol::errands::checkout;
use cartwheel_protocol::errands::merge as errand;
pub use cartwheel_protocol::errands::merge::Inexact;
use cartwheel_protocol::{Edit, Found, Level, Read, Reply, Request, Saved, Write};
use cartwheel_ring::Key;
use cartwheel_runtime::clock;

use crate::check::{self, MAX_CHANGES, MAX_QUANTITY, Wrong};
use crate::fields;
use crate::lifetime::write_with_lifetime;
use crate::limits::{MemoryPermit, ReplyMemory, SMALL_ROW_BYTES, read_within_budget};
use crate::own_writes::OwnWrites;
use crate::store::{self, Failure, Store};

/// A checked request to move the guest's lines into the cart.
pub struct Merge {
    errand: Box<errand::Merge>,
    /// To give the cart afterwards.
    pub lifetime: Option<Duration>,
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
        });
        let lifetime = None;
        Ok(Self { errand, lifetime })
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
        if self.lifetime.is_some() {
            store.ensure_upgraded("a merge with a lifetime")?;
        }
        let door = Door {
            store,
            memory,
            own_writes,
        };
        let (merge, mut expires_at) = (&self.errand, None);
        let merged = merge.run(&door, rand::random()).await?;
        let mut degraded = merged.degraded || merged.has_left_lines;
        let mut token = merged.saved.map(|it| it.token);
        if let Some(lifetime) = self.lifetime {
            // With an idempotency key, a retry moves no deadline.
            let id =
                (merge.idempotency_key.as_deref()).map(|it| [merge.guest.as_bytes(), it].concat());
            let write = Write {
                w: merge.w,
                idempotency_key: id.map(Into::into),
                ..Write::of(merge.cart.clone(), Edit::Cart(Vec::new()))
            };
            let mut saved;
            (saved, expires_at) =
                write_with_lifetime(store, memory.client(), write, lifetime).await?;
            own_writes.remember(&merge.cart, &mut saved);
            degraded |= saved.degraded;
            token = Some(token.unwrap_or_default().and_token(&saved.token));
        }
        let signer = store.checker.keys.signer();
        Ok(Merged {
            token: token.map(|it| signer.sign_token(merge.cart.as_bytes(), &it)),
            degraded,
            expires_at,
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
        let found = store::found(outcome)?;
        self.memory.hear_client(b'*').await;
        Ok((found, permit))
    }

    async fn call(&self, request: Request) -> Option<Reply> {
        let client = self.memory.client();
        client.call(&self.store.handle, request).await.ok()
    }

    async fn write(&self, write: Write) -> Result<Saved, Failure> {
        self.store.write(self.memory.client(), write).await
    }

    fn is_refusal(failure: &Failure) -> bool {
        matches!(failure, Failure::Refused(_))
    }

    fn ensure_client_is_present(&self, read: &Row) -> Result<(), Failure> {
        self.memory.client().ensure_present(read)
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
