//! Keeps Redis's order among one connection's hash commands on one key, and leaves other keys free.
//!
//! A key's commands form groups, and each group waits for the one before. Reads that have no write to wait for share a
//! group, and overlap. Any other group is a job, which gathers the key's commands until it begins:
//!
//! ```text
//! [HGETALL HLEN] [HINCRBY EXPIRE HGETALL] [HSET HDEL HGET …
//!  under way      full                     gathering
//! ```

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use cartwheel_commands::{Command, Job};
use cartwheel_ring::Key;
use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::waiters::Sequence;

/// A group's members each hold one of its permits, so whoever can get them all knows that it is over.
const PERMITS: u32 = 1 << 24;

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
    Job(Gathering),
}

/// A job, and where its replies go.
pub struct Gathered {
    pub key: Key,
    pub job: Job,
    /// One for each of its commands.
    pub sequences: SmallVec<[Sequence; 2]>,
}

impl Gathered {
    pub fn of(key: Key, command: Command, sequence: Sequence) -> Box<Self> {
        let (job, sequences) = (Job::of(command), smallvec![sequence]);
        Box::new(Self {
            key,
            job,
            sequences,
        })
    }
}

/// A job that later commands may join, until it is taken.
#[derive(Clone)]
pub struct Gathering(Arc<Mutex<Option<Box<Gathered>>>>);

impl Gathering {
    pub fn take(self) -> Box<Gathered> {
        let gathered = self.0.lock().unwrap().take();
        gathered.expect("a job begins once")
    }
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

    /// Whether a read of this key would have to wait.
    pub fn is_being_written(&self, key: &Key) -> bool {
        let latest = self.groups.get(&key.table_hash());
        latest.is_some_and(|it| !matches!(it.kind, Kind::Other(Access::Read)) && !it.is_over())
    }

    /// Adds a command to the job that its key is gathering. If there is none with room, gives a new one, for the caller to run.
    pub fn gather(&mut self, key: Key, command: Command) -> Option<(Turn, Gathering)> {
        if let Some(Kind::Job(latest)) = self.groups.get(&key.table_hash()).map(|it| &it.kind)
            && let Some(gathered) = &mut *latest.0.lock().unwrap()
            && gathered.key == key
            && gathered.job.has_room_for(&command)
        {
            gathered.job.push(command);
            gathered.sequences.push(self.command);
            return None;
        }
        let gathered = Gathered::of(key.clone(), command, self.command);
        let gathering = Gathering(Arc::new(Mutex::new(Some(gathered))));
        Some((
            self.start_group(&key, Kind::Job(gathering.clone())),
            gathering,
        ))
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
    use cartwheel_commands::{MAX_CHANGES, Step};
    use cartwheel_ring::Space;
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_group_waits_for_all_of_the_one_before_and_for_no_other_key() {
        let mut turns = KeyOrder::default();
        let key = |name: &str| Key::new(Space::Cart, name.as_bytes()).unwrap();
        let [read, other_read] = [(); 2].map(|()| turns.take(&key("a"), Access::Read));
        let mut take = |name: &str, access| turns.take(&key(name), access);
        let has_come = |turn: &Turn| {
            assert_eq!(turn.come().now_or_never().is_some(), turn.has_come());
            turn.has_come()
        };

        assert!(has_come(&read) && has_come(&other_read));
        assert!((0..1000).all(|n| has_come(&take(&n.to_string(), Access::Alone))));
        let [set, later_read, other_set, last_set] =
            [Access::Alone, Access::Read, Access::Alone, Access::Alone]
                .map(|access| take("a", access));
        drop(other_read);
        assert!(!has_come(&set));
        drop(read);
        assert!(has_come(&set) && !has_come(&later_read));
        drop(set);
        assert!(has_come(&later_read) && !has_come(&other_set));
        drop(later_read);
        assert!(has_come(&other_set) && !has_come(&last_set));
        assert!(turns.groups.len() < 100);
    }

    #[test]
    fn a_job_gathers_until_it_begins_is_full_or_has_another_command_behind_it() {
        let (mut turns, key) = (KeyOrder::default(), Key::new(Space::Cart, b"a").unwrap());
        let gather = |turns: &mut KeyOrder| {
            turns.command += 1;
            turns.gather(key.clone(), Command::of(Step::Delete))
        };
        let (first_turn, first) = gather(&mut turns).unwrap();
        assert!(first_turn.has_come() && gather(&mut turns).is_none());
        assert_eq!(first.take().sequences[..], [1, 2]);

        let (second_turn, _) = gather(&mut turns).unwrap();
        assert!(!second_turn.has_come());
        assert!((1..MAX_CHANGES).all(|_| gather(&mut turns).is_none()));
        let _third = gather(&mut turns).unwrap();

        let _mget = turns.take(&key, Access::Read);
        assert!(gather(&mut turns).is_some());
    }
}
