//! Keeps Redis's order among one connection's hash commands on one key, and leaves other keys free.
//!
//! A key's commands form groups, and each group waits for the one before. Consecutive reads share a
//! group, and so do consecutive adds, since neither can change what the others leave behind:
//!
//! ```text
//! [HINCRBY HINCRBY] [HGETALL HLEN] [HSET] [HDEL] [HGET]
//! ```

use std::sync::Arc;

use cartwheel_ring::Key;
use foldhash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A group's members each hold one of its permits, so whoever can get them all knows that it is over.
const PERMITS: u32 = 1 << 24;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Add,
    Alone,
}

#[derive(Default)]
pub struct KeyOrder {
    /// The latest group of each key. Two keys with one hash only wait a little more.
    groups: HashMap<u64, Group>,
    sweep_at: usize,
}

struct Group {
    access: Access,
    members: Arc<Semaphore>,
    before: Option<Arc<Semaphore>>,
}

/// A command's place in line. The next group starts when all of this one's are dropped.
pub struct Turn {
    _membership: OwnedSemaphorePermit,
    before: Option<Arc<Semaphore>>,
}

impl KeyOrder {
    pub fn take(&mut self, key: &Key, access: Access) -> Turn {
        if self.groups.len() >= self.sweep_at {
            self.groups
                .retain(|_, group| group.members.available_permits() < PERMITS as usize);
            self.sweep_at = 2 * self.groups.len() + 16;
            self.groups.shrink_to(self.sweep_at);
        }
        let fresh = |before| Group {
            access,
            members: Arc::new(Semaphore::new(PERMITS as usize)),
            before,
        };
        let group = self
            .groups
            .entry(key.table_hash())
            .and_modify(|group| {
                if group.access != access || access == Access::Alone {
                    *group = fresh(Some(group.members.clone()));
                }
            })
            .or_insert_with(|| fresh(None));
        let membership = group
            .members
            .clone()
            .try_acquire_owned()
            .expect("nobody waits for the latest group");
        Turn {
            _membership: membership,
            before: group.before.clone(),
        }
    }
}

impl Turn {
    pub fn has_come(&self) -> bool {
        self.before
            .as_ref()
            .is_none_or(|before| before.available_permits() == PERMITS as usize)
    }

    pub async fn come(&self) {
        if let Some(before) = &self.before {
            drop(before.acquire_many(PERMITS).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_ring::Space;
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_group_waits_for_all_of_the_one_before_and_for_no_other_key() {
        let mut turns = KeyOrder::default();
        let mut take = |name: &str, access| {
            turns.take(&Key::new(Space::Cart, name.as_bytes()).unwrap(), access)
        };
        let has_come = |turn: &Turn| {
            assert_eq!(turn.come().now_or_never().is_some(), turn.has_come());
            turn.has_come()
        };

        let (add, other_add) = (take("a", Access::Add), take("a", Access::Add));
        assert!(has_come(&add) && has_come(&other_add));
        assert!((0..1000).all(|n| has_come(&take(&n.to_string(), Access::Alone))));
        let [read, set, other_set] =
            [Access::Read, Access::Alone, Access::Alone].map(|access| take("a", access));
        drop(other_add);
        assert!(!has_come(&read));
        drop(add);
        assert!(has_come(&read) && !has_come(&set));
        drop(read);
        assert!(has_come(&set) && !has_come(&other_set));
        assert!(turns.groups.len() < 100);
    }
}
