//! The names of units, assignments and versions.

use serde::{Deserialize, Serialize};

const LANE_BITS: u32 = 12;
/// Enough for every line of a cart that is many times over the default limit to be busy.
const ACTORS_WITH_ANNEXES: u64 = 256;

/// The identity under which one process issues dots for one partition. It is drawn at random and never stored,
/// so no disk, however old, can lead a node to issue a dot twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Actor(u64);

impl Actor {
    pub const LANES: u16 = 1 << LANE_BITS;

    /// Keeps 51 of the random bits, so that a lane is encoded in nine bytes.
    /// Actors need only differ from the others in the same row.
    pub fn from_random(bits: u64) -> Self {
        Self(bits >> (LANE_BITS + 1))
    }

    /// The actors that this one goes on to, each when it has opened every lane of the one before. It comes first itself.
    /// They are as unlikely to be another's as if they had been drawn.
    pub(crate) fn with_annexes(self) -> impl Iterator<Item = Self> {
        const STRIDE: u64 = 0xd6e8_feb8_6659_fd93;
        let bits = self.0 << (LANE_BITS + 1);
        (0..ACTORS_WITH_ANNEXES)
            .map(move |it| Self::from_random(bits.wrapping_add(STRIDE.wrapping_mul(it))))
    }

    /// The actor that is so far on. A negated `stride` leads back.
    #[inline]
    pub(crate) fn stepped(self, stride: u64) -> Self {
        Self::from_random(self.0.wrapping_add(stride) << (LANE_BITS + 1))
    }

    #[inline]
    pub fn lane(self, number: u16) -> Lane {
        debug_assert!(number < Self::LANES);
        Lane(self.0 << LANE_BITS | u64::from(number))
    }
}

/// One of an actor's counters for a key. A busy line gets a lane to itself; see `lanes.rs`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(pub u64);

impl Lane {
    #[inline]
    pub fn actor(self) -> Actor {
        Actor(self.0 >> LANE_BITS)
    }

    #[inline]
    pub fn number(self) -> u16 {
        (self.0 % u64::from(Actor::LANES)) as u16
    }
}

/// One object version, one assignment to a field, or one unit of quantity. Unique within its key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dot {
    pub lane: Lane,
    pub counter: u64,
}

/// By lane and counter. As one number, that takes no branch.
impl Ord for Dot {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.as_number().cmp(&other.as_number())
    }
}

impl PartialOrd for Dot {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Dot {
    pub const FIRST: Self = Self {
        lane: Lane(0),
        counter: 0,
    };

    /// This dot alone.
    #[inline]
    pub fn span(self) -> Span {
        Span {
            lane: self.lane,
            start: self.counter,
            end: self.counter + 1,
        }
    }

    /// Bytes that sort as dots do.
    pub fn to_bytes(self) -> [u8; 16] {
        self.as_number().to_be_bytes()
    }

    #[inline]
    fn as_number(self) -> u128 {
        u128::from(self.lane.0) << 64 | u128::from(self.counter)
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let number = u128::from_be_bytes(bytes);
        Self {
            lane: Lane((number >> 64) as u64),
            counter: number as u64,
        }
    }
}

/// Consecutive dots of one lane: counters `start..end`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub lane: Lane,
    pub start: u64,
    pub end: u64,
}

impl Span {
    /// No counter goes past this, so sums of them cannot overflow. It takes 280 million adds of the
    /// largest quantity to one line to get here, and the line then moves to another lane.
    pub const LIMIT: u64 = 1 << 48;

    #[inline]
    pub fn units(self) -> u64 {
        self.end - self.start
    }

    /// Whether a span that came from outside can be put in a row.
    #[inline]
    pub fn is_valid(self) -> bool {
        self.start < self.end && self.end <= Self::LIMIT
    }

    #[inline]
    pub fn first(self) -> Dot {
        Dot {
            lane: self.lane,
            counter: self.start,
        }
    }

    /// The dot just past the last.
    #[inline]
    pub fn bound(self) -> Dot {
        Dot {
            lane: self.lane,
            counter: self.end,
        }
    }

    /// The dots between this span and a `later` one of its lane, if there are any.
    #[inline]
    pub(crate) fn gap_until(self, later: Self) -> Option<Self> {
        let (lane, start, end) = (self.lane, self.end, later.start);
        (lane == later.lane && start < end).then_some(Self { lane, start, end })
    }

    pub fn dots(self) -> impl Iterator<Item = Dot> {
        (self.start..self.end).map(move |counter| Dot {
            lane: self.lane,
            counter,
        })
    }

    /// The part that lies at or after `from` and before `until`, if any does.
    #[inline]
    pub fn within(mut self, from: Dot, until: Option<Dot>) -> Option<Self> {
        if self.bound() <= from || until.is_some_and(|until| until <= self.first()) {
            return None;
        }
        if from.lane == self.lane {
            self.start = self.start.max(from.counter);
        }
        if let Some(until) = until.filter(|until| until.lane == self.lane) {
            self.end = self.end.min(until.counter);
        }
        (self.start < self.end).then_some(self)
    }
}
