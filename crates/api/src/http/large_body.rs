//! Writes to a cart whose context is large.
//!
//! A context names every field of its cart, so it has no bound, and neither has the work of checking it. That is done
//! away from the node's thread, and the node is given only the part of the context that the changes bear on.

use bytes::Bytes;
use cartwheel_causal::{Plan, Signer};
use cartwheel_protocol::{Edit, Saved};
use cartwheel_ring::{Key, Space};

use super::carts::{PREFIX, decode_write};
use super::{Problem, Receipt, key_in};
use crate::check::MAX_CHANGES;
use crate::store::{Failure, Store};

/// A longer body is worth the trips to another thread.
pub const LARGE_BODY_BYTES: usize = 128 << 10;

/// How much longer than the usual limit a body may be that begins with `start`: by the length of its context, if that is
/// one that the cluster has signed for this cart. So only someone who has read a huge cart can make a node take in as much.
pub fn room_for_context(signer: &Signer, path: &str, start: &[u8]) -> usize {
    let Some(key) = path.starts_with(PREFIX).then(|| key_in(Space::Cart, path).ok()).flatten() else {
        return 0;
    };
    // Item names, or what looks like them, may come first.
    let strings = memchr::memmem::find_iter(start, Signer::LONG_CONTEXT_MARK).take(MAX_CHANGES + 1);
    strings.filter_map(|at| signer.length_of_long_context(key.as_bytes(), &start[at..])).next().unwrap_or(0)
}

/// Gives the receipt as JSON.
pub async fn save(
    store: &Store,
    key: Key,
    body: Bytes,
    w: Option<usize>,
    idempotency_key: Option<Vec<u8>>,
) -> Result<Vec<u8>, Problem> {
    let (bytes, checker, cart) = (body.len(), store.checker.clone(), key.clone());
    let decode = move || {
        let mut write = decode_write(&checker, cart, &body, w, idempotency_key.as_deref())?;
        let whole = write.context.take();
        if let (Some(whole), Edit::Cart(changes)) = (&whole, &write.edit) {
            write.context = Some(whole.narrowed_to(&Plan::of(changes.iter().cloned())));
        }
        Ok::<_, Failure>((write, whole))
    };
    let (write, whole) = store.handle.off_thread(bytes, decode).await.or(Err(Failure::WriteStopped))??;
    let saved = store.write(write).await?;

    let signing_store = store.clone();
    let render = move || {
        let context = whole.zip(saved.context.as_ref()).map(|(whole, updated)| whole.merge(updated));
        let receipt = Receipt::new(&signing_store, &key, &Saved { context, ..saved });
        serde_json::to_vec(&receipt).expect("an answer is plain data")
    };
    Ok(store.handle.off_thread(bytes, render).await.or(Err(Failure::WriteStopped))?)
}
