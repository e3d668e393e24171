//! The deltas that their home stores only once a second owner has.
//!
//! A plain `EXPIRE` is worked out from the home's copy, which may lack a shorter deadline that has passed. Any other owner has that,
//! and turns the delta back. So until one has taken it, no node that cannot judge it may have it, and the key's next writes wait.

use cartwheel_ring::Key;

use super::copies::Copies;
use crate::serve::{Standing, Turn};
use crate::timing::serve::SECOND_OWNERS_PATIENCE;
use crate::{Map, Time};

/// For each key, how many such deltas there are, and since when there have been any. They are among the writes that are being saved.
#[derive(Default)]
pub(super) struct Unseconded(Map<Key, (usize, Time)>);

impl Unseconded {
    pub fn add(&mut self, key: &Key, now: Time) {
        self.0.entry(key.clone()).or_insert((0, now)).0 += 1;
    }

    pub fn remove(&mut self, key: &Key) {
        match self.0.get_mut(key) {
            Some((count @ 2.., _)) => *count -= 1,
            _ => _ = self.0.remove(key),
        }
    }

    pub fn since(&self, key: &Key) -> Option<Time> {
        self.0.get(key).map(|(_, since)| *since)
    }
}

/// Until when a delta that `came` then is to go on waiting. With no second owner in reach it is stored, as in any split.
pub(super) fn awaited_until(turn: &Turn, copies: &Copies, came: Time) -> Option<Time> {
    let mut others = copies.targets[..copies.owners.len()].iter();
    let may_come = others.any(|it| {
        it.node != turn.me && !it.has_stored() && it.standing(turn.peers) <= Standing::Late
    });
    let has_come = copies.voters(turn.me).any(|it| it.node != turn.me);
    Some(came + SECOND_OWNERS_PATIENCE).filter(|until| turn.now < *until && may_come && !has_come)
}
