//! Moving a guest's cart into a shopper's own, as a shop does at login.
//!
//! No write spans two keys, so a merge is a read of the guest's cart and two ordinary writes:
//!
//! 1. [Graft](cartwheel_causal::Row::graft) what was read into the shopper's cart.
//! 2. Remove from the guest's cart exactly what was read.
//!
//! Until step 1 is saved the guest keeps everything, so nothing is lost wherever an attempt stops. Grafts of the same unit
//! count once, so attempts may be repeated, overlap, and read different things.

use cartwheel_causal::{Change, Context, Row};
use cartwheel_protocol::{Edit, Found, Read, Refusal, Reply, Request, Write};
use cartwheel_ring::Key;

use crate::check::{MAX_CHANGES, MAX_QUANTITY, Wrong};
use crate::fields;
use crate::limits::{MemoryPermit, ReplyMemory, SMALL_ROW_BYTES, read_within_budget};
use crate::store::{self, Failure, Store};

/// A checked request to move the guest's lines into the cart.
pub struct Merge {
    cart: Key,
    guest: Key,
    w: Option<usize>,
    strict: bool,
}

/// The outcome of a merge.
#[derive(Default)]
pub struct Merged {
    /// The token of the write to the shopper's cart, unless this attempt found nothing left to add.
    pub token: Option<String>,
    /// Whether the read of the guest's cart, or one of the writes, was degraded.
    pub degraded: bool,
}

/// The two carts of a merge, as they were read.
struct Carts {
    guest: Found,
    /// `None` unless a read that was not degraded showed it.
    shopper: Option<Found>,
    _permit: Option<MemoryPermit>,
}

impl Merge {
    pub fn new(cart: Key, guest: Key, w: Option<usize>, strict: bool) -> Result<Self, Wrong> {
        if cart == guest {
            return Err(Wrong::Syntax("a cart cannot be merged into itself".into()));
        }
        Ok(Self {
            cart,
            guest,
            w,
            strict,
        })
    }

    pub async fn run(
        &self,
        store: &Store,
        memory: &(impl ReplyMemory + Sync),
    ) -> Result<Merged, Failure> {
        let write = async |key: &Key, context, change| {
            let write = Write {
                context,
                w: self.w,
                ..Write::of(key.clone(), Edit::Cart(vec![change]))
            };
            store.write(memory.client(), write).await
        };
        let carts = self.read_both(store, memory).await?;
        let (guest, mut merged) = (
            &*carts.guest.decoded,
            Merged {
                token: None,
                degraded: carts.guest.degraded,
            },
        );
        if guest.is_empty() {
            return Ok(merged);
        }
        // Both writes are built on that read. Once the first is made, the second must follow.
        memory.client().ensure_present()?;
        if has_something_to_move(guest)? {
            let graft = movable(guest).graft(self.guest.as_bytes());
            if let Some(shopper) = &carts.shopper {
                check_room(
                    &shopper.decoded,
                    &graft,
                    store.handle.cluster().max_cart_bytes,
                )?;
            }
            let saved = write(&self.cart, None, Change::Graft(graft.into())).await?;
            merged.token = Some(store.receipt(&self.cart, &saved).0);
            merged.degraded |= saved.degraded;
        } else if guest.line(fields::STRING).is_some() {
            return Err(Wrong::Syntax(
                "the guest's key holds a string, which cannot be merged".into(),
            )
            .into());
        }
        // Even with nothing to clear: the read may have seen an earlier attempt's step 2, which was never saved.
        let staying = guest
            .lines()
            .map(|line| line.field)
            .filter(|field| *field == fields::STRING);
        let seen = guest.without(&Row::killing(guest.only_fields(staying).live_spans()));
        merged.degraded |= write(&self.guest, Some(Context::of(&seen)), Change::Clear)
            .await?
            .degraded;
        Ok(merged)
    }

    /// A graft asks no issuer for dots, and it is issuers who notice that a cart may be full. So the merge reads the
    /// shopper's cart itself. One reservation covers both rows, since a request must not wait while it holds another.
    async fn read_both(
        &self,
        store: &Store,
        memory: &(impl ReplyMemory + Sync),
    ) -> Result<Carts, Failure> {
        let (mut both_bytes, mut max_bytes) = (None, SMALL_ROW_BYTES);
        loop {
            let read = Read {
                strict: self.strict,
                ..Read::of(self.guest.clone())
            };
            let (outcome, _permit) =
                read_within_budget(&store.handle, memory, read, both_bytes).await;
            let guest = store::found(outcome)?;
            if fields::lines(&guest.decoded).next().is_none() {
                return Ok(Carts {
                    guest,
                    shopper: None,
                    _permit,
                });
            }
            let read = Read {
                or_any_copy: true,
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
                    let shopper = store::found(outcome).ok().filter(|found| !found.degraded);
                    return Ok(Carts {
                        guest,
                        shopper,
                        _permit,
                    });
                }
            }
        }
    }
}

/// The lines and their details.
fn movable(guest: &Row) -> Row {
    let is_movable =
        |field: &&[u8]| fields::is_item(field) || fields::item_detailed_by(field).is_some();
    guest.only_fields(guest.lines().map(|line| line.field).filter(is_movable))
}

fn has_something_to_move(guest: &Row) -> Result<bool, Wrong> {
    let lines = fields::lines(guest).count();
    if lines > MAX_CHANGES
        || guest
            .items()
            .any(|(_, quantity)| quantity > MAX_QUANTITY.into())
    {
        return Err(Wrong::Syntax(format!(
            "a merge can move at most {MAX_CHANGES} lines, with quantities of at most {MAX_QUANTITY}"
        )));
    }
    Ok(lines > 0)
}

/// A graft that the cart already has does not grow it, so a retry is never refused.
fn check_room(cart: &Row, graft: &Row, limit: usize) -> Result<(), Refusal> {
    let may_pass_limit = cart.cart_bytes_at_most() + graft.cart_bytes_at_most() > limit;
    if may_pass_limit && cart.merge(graft).cart_bytes() > limit.max(cart.cart_bytes()) {
        return Err(Refusal::CartFull { limit });
    }
    Ok(())
}
