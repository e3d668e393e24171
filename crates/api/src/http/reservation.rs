//! The memory that one HTTP request has set aside for its answer, and the keys that the answer may have.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use axum::body::{Body, HttpBody};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::Response;
use cartwheel_protocol::{Found, Read};

use super::extract;
use crate::auth::Scope;
use crate::check::Wrong;
use crate::limits::{
    ALLOWANCE_BYTES, Client, MemoryPermit, ReplyMemory, memory_to_read, read_together,
    read_within_budget,
};
use crate::store::{self, Failure, Store};

/// A handler whose answer may be large takes one of these, and reserves before it fetches anything. The memory
/// stays reserved until the client has taken the answer.
#[derive(Clone)]
pub struct Reservation {
    client: Arc<Client>,
    scope: Scope,
    permit: Arc<Mutex<Option<MemoryPermit>>>,
}

impl Reservation {
    pub(super) fn new(client: &Arc<Client>) -> Self {
        Self {
            client: client.clone(),
            scope: Scope::Prefixes(Arc::default()),
            permit: Arc::default(),
        }
    }

    pub(super) fn within(self, scope: Scope) -> Self {
        Self { scope, ..self }
    }

    /// The keys of the request's token. Those in its path have been checked.
    pub fn scope(&self) -> &Scope {
        &self.scope
    }

    pub(super) fn client(&self) -> &Arc<Client> {
        &self.client
    }

    /// Waits for the memory to fetch and show rows of so many bytes. What was reserved before is given back
    /// first, so the caller must have dropped whatever that covered.
    pub async fn reserve_for_rows(&self, bytes: usize) {
        self.replace(None);
        self.replace(Some(self.client.reserve(memory_to_read(bytes)).await));
    }

    pub(super) async fn read(&self, store: &Store, read: Read) -> Result<Found, Failure> {
        // A request must not wait for room while it holds that of an earlier read.
        self.replace(None);
        let (outcome, permit) = read_within_budget(&store.handle, &self.client, read, None).await;
        self.replace(permit);
        store::found(outcome)
    }

    pub(super) async fn read_together(
        &self,
        store: &Store,
        reads: Vec<Read>,
    ) -> Result<Vec<Found>, Failure> {
        self.read_noting_refusals(store, reads, |_| {}).await
    }

    pub(super) async fn read_noting_refusals(
        &self,
        store: &Store,
        reads: Vec<Read>,
        mut note: impl FnMut(&Read),
    ) -> Result<Vec<Found>, Failure> {
        // One cart cannot be asked for in several batches, so it may be of any size.
        if let [only] = &reads[..] {
            let found = self.read(store, only.clone()).await;
            if matches!(found, Err(Failure::Refused(_))) {
                note(only);
            }
            return Ok(vec![found?]);
        }
        let outcome = read_together(&store.handle, &self.client, reads, |read, outcome| {
            if matches!(outcome, Ok(cartwheel_protocol::Reply::Refused(_))) {
                note(read);
            }
        })
        .await?;
        let (found, permit) = outcome.ok_or_else(|| {
            Wrong::Syntax("these carts are too large for one batch; send several".into())
        })?;
        self.replace(Some(permit));
        Ok(found)
    }

    /// Turns the reservation into a charge for the answer as it really is.
    pub(super) async fn cover(self, response: Response) -> Response {
        let permit = self.replace(None);
        if response.body().size_hint().lower() <= ALLOWANCE_BYTES as u64 {
            return response;
        }
        let (head, body) = response.into_parts();
        let permit = permit.unwrap_or_else(|| MemoryPermit::empty(&self.client));
        Response::from_parts(head, Body::from(permit.cover(extract::body(body).await)))
    }

    pub(super) fn replace(&self, permit: Option<MemoryPermit>) -> Option<MemoryPermit> {
        std::mem::replace(&mut self.permit.lock().unwrap(), permit)
    }
}

impl<S: Sync> FromRequestParts<S> for Reservation {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(parts
            .extensions
            .remove()
            .expect("the connection gives every request one"))
    }
}
