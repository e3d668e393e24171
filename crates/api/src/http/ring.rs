//! `/v1/ring`: the slot map, for clients that go to a key's owner.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Serialize;
use utoipa::ToSchema;

use super::{Problem, Reservation};
use crate::listener::Shared;
use crate::redis::MAP_GUESS_BYTES;

/// Who owns each key in this node's data center.
#[derive(Serialize, ToSchema)]
pub struct Ring {
    /// In order, and without a gap.
    slots: Vec<Slots>,
}

/// A key's slot is that of Redis Cluster: the CRC-16/XMODEM of the key, or of its hash tag, modulo 16,384.
#[derive(Serialize, ToSchema)]
struct Slots {
    first: u16,
    last: u16,
    /// Their owner's `HOST:PORT`, or another live node's while that is down.
    http: String,
}

/// Find the owners of keys
///
/// Any node serves any key, and its owner does so with one hop less. Fetch it again after a failed connection, and once a minute.
#[utoipa::path(get, path = "/v1/ring", tag = "carts", responses((status = 200, body = Ring, description = "The map"), Problem))]
pub async fn read_ring(
    State(shared): State<Arc<Shared>>,
    reservation: Reservation,
) -> Result<Json<Ring>, Problem> {
    let store = &shared.store;
    reservation.reserve_for_rows(MAP_GUESS_BYTES).await;
    let map = store.http_map.get(&store.handle).await?;
    let slots = map
        .ranges()
        .into_iter()
        .map(|((first, last), master)| Slots {
            first,
            last,
            http: master.address.clone(),
        });
    Ok(Json(Ring {
        slots: slots.collect(),
    }))
}
