//! A coordinator's requests for dots: those that are open, and those whose dots it will never use.
//!
//! Dots that are granted and never stored leave a gap in the row for good, and a hot cart would gain one with every
//! write that changes its issuer. So when a write takes one issuer's dots, it cancels its requests to the others,
//! answered or not, and repeats that until each has acknowledged it. A request is used or cancelled, and never both.
//!
//! A machine that is put back to a snapshot could decide a second time, and otherwise. So a request is opened on a
//! [chain](crate::chains), and either decision waits for a step of it. A request that is on no chain is never cancelled.

use std::collections::BTreeMap;

use cartwheel_ring::{Key, NodeId};

use crate::budget::Purpose;
use crate::chains::Held;
use crate::local::Local;
use crate::message::{Id, ReplicaRequest, ReplicaResponse};
use crate::timing::hot_keys::{CANCEL_FOR, CANCELS, HOT_MEMORY};
use crate::{Map, Time, Traffic};

/// For each issuer. A further cancellation is sent once, and not repeated.
const MAX_UNACKNOWLEDGED: usize = 4096;
/// As many as fit in a datagram.
const CANCELS_PER_MESSAGE: usize = 128;
/// Further hot keys are treated as any other.
const MAX_HOT_KEYS: usize = 1024;

/// The cancellations that one issuer has yet to acknowledge.
struct Cancellations {
    requests: Vec<Id>,
    /// When the first was made, or the issuer last acknowledged some.
    since: Time,
    tries: u32,
    due: Time,
}

/// A request that has been neither used nor cancelled.
struct Open {
    write: Id,
    chain: Option<Id>,
    /// Its dots have come, and the decision to use them waits for a step.
    is_chosen: bool,
}

#[derive(Default)]
pub(crate) struct Allocations {
    open: Map<Id, Open>,
    cancelled: BTreeMap<NodeId, Cancellations>,
    /// When an issuer last called each of these keys hot.
    hot_keys: Map<Key, Time>,
}

impl Allocations {
    pub fn open(&mut self, request: Id, write: Id, chain: Option<Id>) {
        let open = Open {
            write,
            chain,
            is_chosen: false,
        };
        self.open.insert(request, open);
    }

    pub fn write_of(&self, request: Id) -> Option<Id> {
        self.open.get(&request).map(|open| open.write)
    }

    pub fn chain_of(&self, request: Id) -> Option<Id> {
        self.open.get(&request)?.chain
    }

    pub fn is_chosen(&self, request: Id) -> bool {
        self.open.get(&request).is_some_and(|open| open.is_chosen)
    }

    /// Decides to use the dots in `response`, once the request's chain has made a step.
    pub fn choose(
        &mut self,
        local: &mut Local,
        issuer: NodeId,
        request: Id,
        response: ReplicaResponse,
    ) {
        if let Some(open) = self.open.get_mut(&request)
            && let Some(chain) = open.chain
        {
            open.is_chosen = true;
            if !local.chains.hold(chain, Held::Use { issuer, response }) {
                self.cancel(local, issuer, request);
            }
        }
    }

    /// The request's dots are being used.
    pub fn close(&mut self, request: Id) {
        self.open.remove(&request);
    }

    pub fn forget_open(&mut self) {
        self.open.clear();
    }

    /// Does nothing unless the request is open.
    pub fn cancel(&mut self, local: &mut Local, issuer: NodeId, request: Id) {
        let Some(open) = self.open.remove(&request).filter(|_| issuer != local.me) else {
            return;
        };
        let chain = open.chain.filter(|_| !open.is_chosen);
        if !chain.is_some_and(|chain| local.chains.hold(chain, Held::Cancel { issuer, request }))
            && !local.is_down(issuer)
        {
            let withdrawal = ReplicaRequest::Withdraw {
                allocation: request,
            };
            local.send(issuer, Traffic::Request, withdrawal);
        }
    }

    /// A step has confirmed that the request is cancelled.
    pub fn give_back(&mut self, local: &mut Local, issuer: NodeId, request: Id) {
        let none = || Cancellations {
            requests: Vec::new(),
            since: local.now,
            tries: 0,
            due: local.now + CANCELS.first,
        };
        let requests = &mut self.cancelled.entry(issuer).or_insert_with(none).requests;
        if requests.len() < MAX_UNACKNOWLEDGED {
            requests.push(request);
        }
        if !local.is_down(issuer) {
            local.ask(
                issuer,
                Traffic::Request,
                ReplicaRequest::Cancel {
                    allocations: vec![request],
                },
            );
        }
    }

    pub fn acknowledged(&mut self, issuer: NodeId, requests: &[Id], now: Time) {
        if let Some(cancellations) = self.cancelled.get_mut(&issuer) {
            cancellations
                .requests
                .retain(|request| !requests.contains(request));
            cancellations.since = now;
            cancellations.tries = 0;
        }
    }

    pub fn note_hot(&mut self, key: &Key, now: Time) {
        if self.hot_keys.len() < MAX_HOT_KEYS || self.hot_keys.contains_key(key) {
            self.hot_keys.insert(key.clone(), now);
        }
    }

    pub fn is_hot(&self, key: &Key) -> bool {
        self.hot_keys.contains_key(key)
    }

    pub fn tick(&mut self, local: &mut Local) {
        self.hot_keys
            .retain(|_, noted| local.now - *noted < HOT_MEMORY);
        self.cancelled
            .retain(|_, it| !it.requests.is_empty() && local.now - it.since < CANCEL_FOR);
        for (
            &issuer,
            Cancellations {
                requests,
                tries,
                due,
                ..
            },
        ) in &mut self.cancelled
        {
            if local.now >= *due && !local.is_down(issuer) {
                *due = local.now + CANCELS.pause(*tries);
                if local.pay(issuer, Purpose::Write) {
                    *tries = tries.saturating_add(1);
                    let allocations = requests.iter().copied().take(CANCELS_PER_MESSAGE).collect();
                    local.ask(
                        issuer,
                        Traffic::Hedge,
                        ReplicaRequest::Cancel { allocations },
                    );
                }
            }
        }
    }
}
