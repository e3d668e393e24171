//! One key as each of its owners holds it.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use bytes::Bytes;
use cartwheel_api::http::{Cart, CartKey, ObjectKey, Problem, Reservation, items};
use cartwheel_causal::{Context, PageCursor};
use cartwheel_protocol::{Found, Inspected, Reply, Request};
use cartwheel_ring::{Key, NodeId};
use cartwheel_runtime::Stopped;
use serde::Deserialize;
use serde_json::value::to_raw_value;
use utoipa::IntoParams;

use crate::Admin;
use crate::api::{CartReplica, CartReplicas, ObjectReplica, ObjectReplicas, Owner, StoredVersion};

/// All the copies of one object are held in memory together, and blind puts have no limit.
const MAX_SHOWN_BYTES: u64 = 256 << 20;
/// The memory for each copy at the first attempt.
const SMALL_COPY_BYTES: usize = 32 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Scope {
    // Gains a look at a fallback's copy, with no other node asked (not measured). Off because owners are what one
    // compares. Turn it on to see what one node holds. See journal/switches.md.
    /// Show only this node's copy, even if it is a fallback's.
    #[serde(default)]
    local: bool,
}

/// Each owner's own copy of a cart, with no merge and no repair
#[utoipa::path(
    get, path = "/v1/admin/replicas/carts/{key}", tag = "admin",
    params(("key" = String, Path, min_length = 1, max_length = 1024), Scope),
    responses((status = 200, description = "One entry for each owner", body = CartReplicas), Problem),
)]
pub(crate) async fn cart_replicas(
    State(admin): State<Arc<Admin>>,
    CartKey(key): CartKey,
    Query(Scope { local }): Query<Scope>,
    reservation: Reservation,
) -> Result<Response, Problem> {
    let copies = match local {
        true => {
            within_budget(&reservation, 1, |max_bytes| {
                admin.own_copy(key.clone(), max_bytes)
            })
            .await?
        }
        false => admin.copies_within_budget(&key, &reservation).await?,
    };
    let signer = admin.handle.context_keys().signer().clone();
    let replica = move |(owner, copy): (Owner, Option<Copy>)| CartReplica {
        owner,
        items: copy.as_ref().map(|copy| items(&copy.first)),
        cart: copy.as_ref().map(|copy| {
            to_raw_value(&Cart::without_context(&copy.first)).expect("a cart is plain data")
        }),
        context_bytes: copy.map(|copy| {
            signer
                .sign_context(
                    key.as_bytes(),
                    &Context::of(&copy.first.decoded).without(&copy.first.decoded.sealed()),
                )
                .len()
        }),
    };
    crate::off_thread(|| {
        Json(CartReplicas {
            agree: agree(&copies),
            replicas: copies.into_iter().map(replica).collect(),
        })
        .into_response()
    })
    .await
}

/// Each owner's own copy of an object, with no merge and no repair
#[utoipa::path(get, path = "/v1/admin/replicas/objects/{key}", tag = "admin", params(("key" = String, Path, min_length = 1, max_length = 1024)),
    responses((status = 200, description = "One entry for each owner", body = ObjectReplicas), Problem))]
pub(crate) async fn object_replicas(
    State(admin): State<Arc<Admin>>,
    ObjectKey(key): ObjectKey,
    reservation: Reservation,
) -> Result<Response, Problem> {
    let copies = admin.copies_within_budget(&key, &reservation).await?;
    crate::off_thread(|| {
        let agree = agree(&copies);
        let versions = |copy: Copy| {
            copy.values
                .iter()
                .map(|value| StoredVersion {
                    value: BASE64.encode(value),
                })
                .collect()
        };
        let replicas = copies.into_iter().map(|(owner, copy)| ObjectReplica {
            owner,
            versions: copy.map(versions),
        });
        Json(ObjectReplicas {
            agree,
            replicas: replicas.collect(),
        })
        .into_response()
    })
    .await
}

/// One owner's copy, as far as it has been read.
struct Copy {
    first: Found,
    /// The encoded row of each page.
    rows: Vec<Bytes>,
    values: Vec<Bytes>,
    bytes: u64,
    next: Option<PageCursor>,
}

impl Copy {
    fn new(first: Found) -> Self {
        Self {
            first: first.clone(),
            rows: Vec::new(),
            values: Vec::new(),
            bytes: 0,
            next: None,
        }
        .with(first)
    }

    fn with(mut self, page: Found) -> Self {
        self.bytes += page.bytes() as u64;
        self.rows.push(page.row);
        self.values.extend(page.values);
        self.next = page.next;
        self
    }
}

type Copies = Vec<(Owner, Option<Copy>)>;

/// Copies that show the same can still differ: each may have an add that the other lacks.
fn agree(copies: &Copies) -> Option<bool> {
    let fetched = Vec::from_iter(copies.iter().flat_map(|(_, copy)| copy));
    let are_equal =
        |pair: &[&Copy]| pair[0].rows == pair[1].rows && pair[0].values == pair[1].values;
    (fetched.len() > 1).then(|| fetched.windows(2).all(are_equal))
}

/// Why an attempt to fetch the copies ended without them.
enum NotFetched {
    /// A copy has at least so many bytes.
    TooLarge(usize),
    Failed(Problem),
}

impl From<Stopped> for NotFetched {
    fn from(stopped: Stopped) -> Self {
        Self::Failed(stopped.into())
    }
}

/// Calls `fetch` with the most that each of `count` copies may have, and again with more until that is enough.
async fn within_budget<Fetch: Future<Output = Result<Copies, NotFetched>>>(
    reservation: &Reservation,
    count: usize,
    fetch: impl Fn(usize) -> Fetch,
) -> Result<Copies, Problem> {
    let mut max_bytes = SMALL_COPY_BYTES;
    loop {
        reservation.reserve_for_rows(count * max_bytes).await;
        match fetch(max_bytes).await {
            Ok(copies) => return Ok(copies),
            Err(NotFetched::TooLarge(bytes)) => max_bytes = 2 * bytes,
            Err(NotFetched::Failed(problem)) => return Err(problem),
        }
    }
}

impl Admin {
    async fn copies_within_budget(
        &self,
        key: &Key,
        reservation: &Reservation,
    ) -> Result<Copies, Problem> {
        let owners = self
            .handle
            .replicas()
            .load(std::sync::atomic::Ordering::Relaxed);
        within_budget(reservation, owners, |max_bytes| {
            self.copies(key.clone(), max_bytes)
        })
        .await
    }

    async fn copies(&self, key: Key, max_bytes: usize) -> Result<Copies, NotFetched> {
        let first = self.inspect(&key, PageCursor::FIRST, max_bytes).await?;
        let mut copies: Vec<_> = first
            .into_iter()
            .map(|owner| (owner.node, owner.copy.map(Copy::new)))
            .collect();

        // Owners that differ break their pages at different dots, so each follows its own trail.
        let next_of = |copy: &Option<Copy>| copy.as_ref()?.next.clone();
        while let Some(page) = copies.iter().filter_map(|(_, copy)| next_of(copy)).min() {
            if copies
                .iter()
                .flat_map(|(_, copy)| copy)
                .map(|copy| copy.bytes)
                .sum::<u64>()
                > MAX_SHOWN_BYTES
            {
                let detail =
                    "this object's copies are too large to show at once; read it in pages instead";
                return Err(NotFetched::Failed(Problem::new(
                    StatusCode::UNPROCESSABLE_ENTITY,
                    detail,
                )));
            }
            let largest = copies
                .iter()
                .flat_map(|(_, copy)| copy)
                .map(|copy| copy.bytes as usize)
                .max();
            if let Some(bytes) = largest.filter(|bytes| *bytes > max_bytes) {
                return Err(NotFetched::TooLarge(bytes));
            }
            let mut pages = self.inspect(&key, page.clone(), max_bytes).await?;
            for (node, copy) in copies
                .iter_mut()
                .filter(|(_, copy)| next_of(copy) == Some(page.clone()))
            {
                let found = pages
                    .iter_mut()
                    .find(|owner| owner.node == *node)
                    .and_then(|owner| owner.copy.take());
                *copy = copy.take().zip(found).map(|(copy, found)| copy.with(found));
            }
        }

        let owners = self.handle.with_node(|node, _| {
            let name = |id: NodeId| {
                node.members()
                    .get(id)
                    .map_or(format!("{id:?}"), |member| member.name.clone())
            };
            let owner = |id, copy: Option<&Copy>| Owner {
                node: name(id),
                votes: copy.map(|copy| !copy.first.degraded),
                bytes: copy.map(|copy| copy.bytes),
            };
            copies
                .into_iter()
                .map(|(id, copy)| (owner(id, copy.as_ref()), copy))
                .collect()
        });
        Ok(owners.await?)
    }

    async fn own_copy(&self, key: Key, max_bytes: usize) -> Result<Copies, NotFetched> {
        let mut own = self
            .call(Request::Inspect {
                key,
                page: PageCursor::FIRST.into(),
                is_local: true,
                max_bytes,
            })
            .await?;
        let copy = own.pop().and_then(|own| own.copy).map(Copy::new);
        let owner = Owner {
            node: self.name.clone(),
            votes: None,
            bytes: copy.as_ref().map(|copy| copy.bytes),
        };
        Ok(vec![(owner, copy)])
    }

    async fn inspect(
        &self,
        key: &Key,
        page: PageCursor,
        max_bytes: usize,
    ) -> Result<Vec<Inspected>, NotFetched> {
        self.call(Request::Inspect {
            key: key.clone(),
            page: page.into(),
            is_local: false,
            max_bytes,
        })
        .await
    }

    async fn call(&self, inspection: Request) -> Result<Vec<Inspected>, NotFetched> {
        match self.handle.call(inspection).await? {
            Reply::Inspected(owners) => Ok(owners),
            Reply::TooLarge { bytes, .. } => Err(NotFetched::TooLarge(bytes)),
            _ => Err(NotFetched::Failed(Problem::new(
                StatusCode::SERVICE_UNAVAILABLE,
                "the owners could not be asked; try again shortly",
            ))),
        }
    }
}
