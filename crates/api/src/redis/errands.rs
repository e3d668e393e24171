//! Those of Cartwheel's own commands that make several requests to the node.

use std::time::Duration;

use cartwheel_causal::{is_item, name_of};
use cartwheel_commands::{Contents, Reply};
use cartwheel_protocol::{self as node, Write};
use cartwheel_ring::Key;

use super::ask::{Shape, lines_of};
use super::execution::{Environment, Execution};
use crate::checkout::{Checkout, ids};
use crate::lifetime::write_with_lifetime;
use crate::limits::MemoryPermit;
use crate::merge::Merge;
use crate::store::Failure;

pub enum Errand {
    Merge(Merge),
    Take(Checkout),
    /// A write with `EX`.
    Renewing(Box<(Write, Shape)>, Duration),
}

impl Errand {
    /// The key by which a cluster client chose this node.
    pub fn key(&self) -> &Key {
        match self {
            Self::Merge(merge) => merge.cart(),
            Self::Take(checkout) => &checkout.0.read.key,
            Self::Renewing(write, _) => &write.0.key,
        }
    }

    /// Whether it keeps its place among its connection's Redis commands for that key.
    pub fn keeps_order(&self) -> bool {
        matches!(self, Self::Take(_))
    }

    /// Gives the memory that its reply needs, if that may be large.
    pub async fn run(
        self,
        execution: Execution<'_>,
        reply: &mut Reply,
    ) -> Result<Option<MemoryPermit>, Failure> {
        let Environment {
            store, own_writes, ..
        } = execution.environment;
        match self {
            Self::Merge(merge) => {
                // Once its client has gone it begins no move, and finishes one that it has begun.
                let _writing = execution.write_several_keys();
                let merged = merge.run(store, &execution, own_writes).await?;
                reply.array(2).flag(merged.degraded).optional(merged.token);
            }
            Self::Take(checkout) => {
                let taken = checkout.run(store, &execution, own_writes).await?;
                let (key, lines) = (&checkout.0.read.key, &taken.found.decoded);
                let Some(hash) = lines.hash() else {
                    reply.wrong_type();
                    return Ok(None);
                };
                lines_of(&hash, reply.array(4).flag(taken.found.degraded));
                let ids = Vec::from_iter(ids(key, lines).filter(|it| is_item(it.0)));
                reply.array(2 * ids.len());
                for (field, id) in ids {
                    reply.bulk(name_of(field)).bulk(id);
                }
                reply.bulk((store.checker.keys.signer()).sign_token(key.as_bytes(), &taken.token));
                return Ok(taken.permit);
            }
            Self::Renewing(ask, lifetime) => {
                store.ensure_upgraded("EX")?;
                let (write, shape) = *ask;
                let key = write.key.clone();
                let first_byte = match shape {
                    Shape::Quantity { .. } => b':',
                    _ => b'*',
                };
                let (mut saved, _) =
                    write_with_lifetime(store, &execution, write, lifetime, first_byte).await?;
                own_writes.remember(&key, &mut saved);
                let mut outcome = Ok(node::Reply::Saved(saved.into()));
                if let (Some(_), Ok(node::Reply::Saved(saved))) =
                    (shape.expiry_in(&outcome), &mut outcome)
                {
                    super::adds::learn_what_is_left(execution, key, saved).await;
                }
                shape.fill(None, outcome, store, reply)?;
            }
        }
        Ok(None)
    }
}
