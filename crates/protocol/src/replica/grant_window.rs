//! Flow control for a hot key's dots.
//!
//! Dots that have been granted and not yet stored are a gap in the row. An issuer that fell behind would grant every
//! request in its queue, long after their coordinators had gone elsewhere. The row would grow by a gap for each, and a
//! larger row makes the issuer later still. So a key has a window of grants that are unconfirmed, and further requests
//! wait here without dots. A grant leaves the window when its delta comes, when it is cancelled, or after a second.

use std::collections::VecDeque;

use cartwheel_causal::{Row, Span};
use cartwheel_ring::Key;

use crate::issuer::Requester;
use crate::local::{Local, ReplyTo};
use crate::message::ReplicaRequest;
use crate::timing::hot_keys::GRANT_LIFE;
use crate::{Map, Time};

/// Enough for 5,000 writes a second from a data center that is 12 ms away.
pub(super) const WINDOW: usize = 64;
/// A key with more grants than this in one [`GRANT_LIFE`] is hot: a stall would leave as many unconfirmed.
const HOT_GRANTS: u32 = 32;
/// Over all keys. A further request is dropped, and its coordinator repeats it or goes elsewhere.
const MAX_WAITING: usize = 8192;
/// Further keys have no window.
const MAX_KEYS: usize = 1 << 16;

struct Unconfirmed {
    requester: Requester,
    /// The first of the grant's spans.
    dots: Span,
    granted: Time,
}

struct Waiting {
    requester: Requester,
    from: ReplyTo,
    request: ReplicaRequest,
    came: Time,
}

#[derive(Default)]
struct Window {
    unconfirmed: Vec<Unconfirmed>,
    waiting: VecDeque<Waiting>,
    /// The grants in the present period of [`GRANT_LIFE`], and in the one before.
    grants: u32,
    earlier_grants: u32,
    period_began: Time,
}

/// The windows of the keys that other nodes have lately asked this one for dots of.
#[derive(Default)]
pub(super) struct GrantWindows {
    windows: Map<Key, Window>,
    /// The key of each request that is in a window, unconfirmed or waiting.
    keys: Map<Requester, Key>,
    waiting: usize,
}

impl GrantWindows {
    pub fn is_full(&self, key: &Key) -> bool {
        self.windows
            .get(key)
            .is_some_and(|window| window.unconfirmed.len() >= WINDOW)
    }

    pub fn is_hot(&self, key: &Key) -> bool {
        self.windows
            .get(key)
            .is_some_and(|window| window.grants.max(window.earlier_grants) > HOT_GRANTS)
    }

    /// Keeps a request for a key whose window is full, and handles it again when there is room.
    pub fn hold(
        &mut self,
        local: &mut Local,
        key: &Key,
        requester: Requester,
        from: ReplyTo,
        request: &ReplicaRequest,
    ) {
        if self.waiting < MAX_WAITING
            && let Some(window) = self.windows.get_mut(key)
            && self.keys.insert(requester, key.clone()).is_none()
        {
            window.waiting.push_back(Waiting {
                requester,
                from,
                request: request.clone(),
                came: local.now,
            });
            self.waiting += 1;
            local.counters.allocations_held_back += 1;
        }
    }

    pub fn granted(&mut self, key: &Key, requester: Requester, dots: Span, now: Time) {
        if self.windows.len() < MAX_KEYS || self.windows.contains_key(key) {
            let window = self.windows.entry(key.clone()).or_insert_with(|| Window {
                period_began: now,
                ..Window::default()
            });
            window.unconfirmed.push(Unconfirmed {
                requester,
                dots,
                granted: now,
            });
            window.grants = window.grants.saturating_add(1);
            self.keys.insert(requester, key.clone());
        }
    }

    /// `delta` has come from another node.
    pub fn stored(&mut self, local: &mut Local, key: &Key, delta: &Row) {
        self.remove(local, key, |grant| delta.has_seen(grant.dots), |_| false);
    }

    pub fn cancel(&mut self, local: &mut Local, requester: Requester) {
        if let Some(key) = self.keys.get(&requester).cloned() {
            self.remove(
                local,
                &key,
                |grant| grant.requester == requester,
                |waiting| waiting.requester == requester,
            );
        }
    }

    pub fn beat(&mut self, local: &mut Local) {
        let now = local.now;
        let is_stale = |window: &Window| {
            window
                .unconfirmed
                .first()
                .is_some_and(|grant| now - grant.granted >= GRANT_LIFE)
                || !window.waiting.is_empty()
        };
        let stale: Vec<_> = self
            .windows
            .iter()
            .filter(|(_, it)| is_stale(it))
            .map(|(key, _)| key.clone())
            .collect();
        for key in stale {
            self.remove(
                local,
                &key,
                |grant| now - grant.granted >= GRANT_LIFE,
                |waiting| now - waiting.came >= GRANT_LIFE,
            );
        }
        self.windows.retain(|_, window| {
            if now - window.period_began >= GRANT_LIFE {
                window.period_began = now;
                window.earlier_grants = std::mem::take(&mut window.grants);
            }
            window.grants > 0
                || window.earlier_grants > HOT_GRANTS
                || !window.unconfirmed.is_empty()
        });
    }

    /// Takes some grants and requests out of a key's window, and lets in as many requests as there is then room for.
    fn remove(
        &mut self,
        local: &mut Local,
        key: &Key,
        is_over: impl Fn(&Unconfirmed) -> bool,
        is_unwanted: impl Fn(&Waiting) -> bool,
    ) {
        let Some(Window {
            unconfirmed,
            waiting,
            ..
        }) = self.windows.get_mut(key)
        else {
            return;
        };
        let waited = waiting.len();
        unconfirmed
            .extract_if(.., |grant| is_over(grant))
            .for_each(|grant| _ = self.keys.remove(&grant.requester));
        waiting.retain(|request| {
            !is_unwanted(request) || self.keys.remove(&request.requester).is_none()
        });
        let room = WINDOW.saturating_sub(unconfirmed.len()).min(waiting.len());
        for Waiting {
            requester,
            from,
            request,
            ..
        } in waiting.drain(..room)
        {
            self.keys.remove(&requester);
            local.loopback.push_back((from, request.into()));
        }
        self.waiting -= waited - waiting.len();
    }
}
