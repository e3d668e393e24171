//! The deltas that their home stores only once a second owner has.
//!
//! A plain `EXPIRE` is worked out from the home's copy, which may lack a shorter deadline that has passed. Any other owner has that,
//! and turns the delta back. So until one has taken it, no node that cannot judge it may have it, and the key's next writes wait.

use cartwheel_ring::Key;

use super::copies::Copies;
use crate::Map;
use crate::serve::{Standing, Turn};

/// For each key, how many such deltas there are. They are among the writes that are being saved.
#[derive(Default)]
pub(super) struct Unseconded(Map<Key, usize>);

impl Unseconded {
    pub fn add(&mut self, key: &Key) {
        *self.0.entry(key.clone()).or_default() += 1;
    }

    pub fn remove(&mut self, key: &Key) {
        match self.0.get_mut(key) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.0.remove(key),
        }
    }

    pub fn has(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }
}

/// Whether a delta is to go on waiting. One that is short must be saved without a second owner, as in any split. Until then the
/// key's next writes could not be saved either, so they lose little by waiting.
pub(super) fn is_awaited(turn: &Turn, copies: &Copies) -> bool {
    let mut others = copies.targets[..copies.owners.len()].iter();
    let may_come = others.any(|it| {
        it.node != turn.me && !it.has_stored() && it.standing(turn.peers) != Standing::Silent
    });
    let has_come = copies.voters(turn.me).any(|it| it.node != turn.me);
    may_come && !has_come && !copies.is_short
}
