//! Clients' commands, by name and by token, and the slowest of them one by one.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_protocol::{Time, Timestamp};
use cartwheel_ring::Key;

use super::Tally;

/// Further tokens count as one.
const MOST_TOKENS: usize = 64;
const MOST_SLOW: usize = 128;
/// The limit of a write's p99.
pub const SLOW: Duration = Duration::from_millis(100);

/// What a command does to carts or objects. The limits on p99 are for these.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Read,
    Write,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Served,
    /// The client's own mistake.
    Wrong,
    Refused,
}

/// A command that has begun.
pub struct Command {
    /// One of a fixed set.
    pub name: &'static str,
    pub kind: Option<Kind>,
    pub key: Option<Key>,
    /// When its bytes are known to have been in the socket, and when they were read.
    pub arrived: Time,
    pub read: Time,
}

/// A command that took [`SLOW`] or longer.
#[derive(Clone)]
pub struct Slow {
    pub number: u64,
    pub ended: Timestamp,
    pub name: &'static str,
    pub key: Option<Key>,
    /// Its three stages: in the socket, under way behind earlier replies on its connection, and then first in line.
    pub unread: Duration,
    pub behind: Duration,
    pub first: Duration,
    pub address: String,
    pub client: String,
}

#[derive(Default, Clone)]
pub struct Commands {
    pub by_name: Vec<(&'static str, Tally)>,
    /// By the first bytes of its hash. `None` has those with no token, and all beyond the most.
    pub by_token: Vec<(Option<[u8; 4]>, Tally)>,
}

impl Commands {
    pub(super) fn count(
        &mut self,
        name: &'static str,
        token: Option<[u8; 4]>,
        add: impl Fn(&mut Tally),
    ) {
        add(tally_of(&mut self.by_name, name));
        let has_room = self.by_token.len() < MOST_TOKENS;
        let token = token.filter(|_| has_room || self.by_token.iter().any(|it| it.0 == token));
        add(tally_of(&mut self.by_token, token));
    }
}

/// Each search moves what it finds a place forward, so the busiest are found first.
fn tally_of<T: PartialEq>(tallies: &mut Vec<(T, Tally)>, label: T) -> &mut Tally {
    let mut place = tallies
        .iter()
        .position(|it| it.0 == label)
        .unwrap_or(tallies.len());
    if place == tallies.len() {
        tallies.push((label, Tally::default()));
    } else if place > 0 && tallies[place].1.count > tallies[place - 1].1.count {
        tallies.swap(place, place - 1);
        place -= 1;
    }
    &mut tallies[place].1
}

/// The latest first.
#[derive(Default)]
pub struct SlowLog {
    pub entries: VecDeque<Slow>,
    so_far: u64,
}

impl SlowLog {
    pub fn add(&mut self, slow: Slow) {
        self.entries.truncate(MOST_SLOW - 1);
        self.entries.push_front(Slow {
            number: self.so_far,
            ..slow
        });
        self.so_far += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_beyond_the_most_count_as_one() {
        let mut commands = Commands::default();
        for token in (0..100u32).chain(0..100) {
            commands.count("get", Some(token.to_le_bytes()), |it| it.count += 1);
        }
        let count_of = |token| {
            commands
                .by_token
                .iter()
                .find(|it| it.0 == token)
                .unwrap()
                .1
                .count
        };
        assert_eq!(commands.by_token.len(), MOST_TOKENS + 1);
        assert_eq!([Some([0; 4]), None].map(count_of), [2, 72]);
    }
}
