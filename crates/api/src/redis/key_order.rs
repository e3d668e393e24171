//! Keeps Redis's order among one connection's hash commands on one key, and leaves other keys free.
//!
//! A key's commands form groups, and each group waits for the one before. Consecutive reads share a
//! group, and so do consecutive adds, since neither can change what the others leave behind:
//!
//! ```text
//! [HINCRBY HINCRBY] [HGETALL HLEN] [HSET] [HDEL] [HGET]
//! ```
//!
//! But adds to one line would see each other in their answers. So they share a group only as a [`Wave`], which
//! gathers while the group before it runs.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cartwheel_causal::Field;
use cartwheel_ring::Key;
use foldhash::HashMap;
use smallvec::SmallVec;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::waiters::Sequence;
use super::wave::{Member, Wave};

/// A group's members each hold one of its permits, so whoever can get them all knows that it is over.
const PERMITS: u32 = 1 << 24;
/// The most adds in a group that is no wave.
const MOST_FIELDS: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Alone,
}

#[derive(Default)]
pub struct KeyOrder {
    /// The latest group of each key. Two keys with one hash only wait a little more.
    groups: HashMap<u64, Group>,
    sweep_at: usize,
    /// The command that is taking its turns.
    pub command: Sequence,
    /// The groups that a later one has begun to wait for. The pipeline takes them from here.
    pub awaited: Vec<Awaited>,
}

/// A group that another waits for.
pub struct Awaited {
    /// Its members are among these.
    pub commands: RangeInclusive<Sequence>,
    members: Arc<Semaphore>,
}

impl Awaited {
    pub fn has(&self, turn: &Turn) -> bool {
        Arc::ptr_eq(&self.members, turn.membership.semaphore())
    }
}

enum Kind {
    Other(Access),
    /// Adds that have all begun, each to a field of its own.
    Adds(SmallVec<[Field; 1]>),
    Wave(Arc<Wave>),
}

struct Group {
    kind: Kind,
    commands: RangeInclusive<Sequence>,
    members: Arc<Semaphore>,
    before: Option<Arc<Semaphore>>,
}

/// A command's place in line. The next group starts when all of this one's are dropped.
pub struct Turn {
    membership: OwnedSemaphorePermit,
    before: Option<Arc<Semaphore>>,
}

impl KeyOrder {
    pub fn take(&mut self, key: &Key, access: Access) -> Turn {
        match self.groups.get_mut(&key.table_hash()) {
            Some(
                group @ Group {
                    kind: Kind::Other(Access::Read),
                    ..
                },
            ) if access == Access::Read => group.turn(self.command),
            _ => self.start_group(key, Kind::Other(access)),
        }
    }

    /// An add that has to wait gets a place in a wave.
    pub fn take_for_add(&mut self, key: &Key, field: &Field) -> (Turn, Option<Member>) {
        let latest = self.groups.get_mut(&key.table_hash());
        let Some(group) = latest.filter(|group| !group.is_over()) else {
            return (
                self.start_group(key, Kind::Adds([field.clone()].into())),
                None,
            );
        };
        match &mut group.kind {
            Kind::Adds(fields) if fields.len() < MOST_FIELDS && !fields.contains(field) => {
                fields.push(field.clone());
                return (group.turn(self.command), None);
            }
            Kind::Wave(wave) if let Some(member) = wave.join() => {
                return (group.turn(self.command), Some(member));
            }
            _ => {}
        }
        let wave = Arc::<Wave>::default();
        let member = wave.join();
        (self.start_group(key, Kind::Wave(wave)), member)
    }

    fn start_group(&mut self, key: &Key, kind: Kind) -> Turn {
        if self.groups.len() >= self.sweep_at {
            self.groups.retain(|_, group| !group.is_over());
            self.sweep_at = 2 * self.groups.len() + 16;
            self.groups.shrink_to(self.sweep_at);
        }
        let before = self.groups.get(&key.table_hash());
        self.awaited.extend(
            before
                .filter(|group| !group.is_over())
                .map(|group| Awaited {
                    commands: group.commands.clone(),
                    members: group.members.clone(),
                }),
        );
        let mut group = Group {
            kind,
            commands: self.command..=self.command,
            members: Arc::new(Semaphore::new(PERMITS as usize)),
            before: before.map(|group| group.members.clone()),
        };
        let turn = group.turn(self.command);
        self.groups.insert(key.table_hash(), group);
        turn
    }
}

impl Group {
    fn is_over(&self) -> bool {
        self.members.available_permits() == PERMITS as usize
    }

    fn turn(&mut self, command: Sequence) -> Turn {
        self.commands = *self.commands.start()..=command;
        let membership = self.members.clone().try_acquire_owned();
        Turn {
            membership: membership.expect("nobody waits for the latest group"),
            before: self.before.clone(),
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
        let key = |name: &str| Key::new(Space::Cart, name.as_bytes()).unwrap();
        let [add, other_add] =
            [b"mug", b"pen"].map(|field| turns.take_for_add(&key("a"), &field[..].into()).0);
        let mut take = |name: &str, access| turns.take(&key(name), access);
        let has_come = |turn: &Turn| {
            assert_eq!(turn.come().now_or_never().is_some(), turn.has_come());
            turn.has_come()
        };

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
