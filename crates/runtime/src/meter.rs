//! What a node's clients are doing: how long they wait, and which keys they crowd around.
//!
//! It sits on every request's path, so it has a fixed size and no timer. A request costs a few
//! increments, and a node that nobody uses pays nothing.

mod commands;

use cartwheel_protocol::Time;
use cartwheel_ring::Key;

pub use self::commands::{Command, Commands, Kind, Outcome, SLOW, Slow, SlowLog};

/// The upper bounds of the latency buckets; one more holds whatever is slower. They are densest below
/// the limits of 50 and 100 ms, and both limits are bounds, so which side a percentile is on is exact.
pub const LATENCY_BOUNDS_MICROS: [u64; 26] = [
    100, 250, 500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 25_000, 30_000,
    35_000, 40_000, 45_000, 50_000, 60_000, 75_000, 100_000, 150_000, 250_000, 500_000, 1_000_000,
    2_500_000, 5_000_000,
];

/// "Recent" means this many whole seconds, ending with the last one that is over.
pub const RECENT_SECONDS: u64 = 4;

const SAMPLE_ONE_IN: u64 = 16;
const SKETCH_KEYS: usize = 32;

/// A number of finished commands of one kind.
#[derive(Debug, Clone, Default)]
pub struct Tally {
    /// How many took longer than the bound before and no longer than their own.
    pub latencies: [u64; LATENCY_BOUNDS_MICROS.len() + 1],
    pub count: u64,
    pub total_micros: u64,
    /// Counted for each of a command's reads and writes.
    pub degraded: u64,
    pub wrong: u64,
    pub refused: u64,
}

impl Tally {
    fn add(&mut self, other: &Self) {
        self.latencies
            .iter_mut()
            .zip(other.latencies)
            .for_each(|(sum, count)| *sum += count);
        self.count += other.count;
        self.total_micros += other.total_micros;
        self.wrong += other.wrong;
        self.degraded += other.degraded;
        self.refused += other.refused;
    }
}

#[derive(Debug, Clone, Default)]
pub struct Tallies {
    pub reads: Tally,
    pub writes: Tally,
}

impl Tallies {
    fn of(&mut self, kind: Kind) -> &mut Tally {
        match kind {
            Kind::Read => &mut self.reads,
            Kind::Write => &mut self.writes,
        }
    }

    fn add(&mut self, other: &Self) {
        self.reads.add(&other.reads);
        self.writes.add(&other.writes);
    }
}

#[derive(Default)]
pub struct Meter {
    /// Each second's figures, at its number modulo the length.
    seconds: [Second; RECENT_SECONDS as usize + 1],
    /// Those of the seconds that have been overwritten.
    earlier: Tallies,
    dice: u64,
    pub commands: Commands,
    pub slow: SlowLog,
}

#[derive(Default)]
struct Second {
    number: u64,
    tallies: Tallies,
    keys: Sketch,
}

impl Meter {
    pub fn started(&mut self, now: Time, key: &Key) {
        // A plain counter would see only one kind of request from a client that repeats a cycle.
        self.dice = self
            .dice
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        if (self.dice >> 32).is_multiple_of(SAMPLE_ONE_IN) {
            self.second(now).keys.add(key);
        }
    }

    pub fn degraded(&mut self, now: Time, kind: Kind) {
        self.second(now).tallies.of(kind).degraded += 1;
    }

    pub fn finished(
        &mut self,
        now: Time,
        command: &Command,
        token: Option<[u8; 4]>,
        outcome: Outcome,
    ) {
        let micros = (now - command.arrived).as_micros() as u64;
        let bucket = LATENCY_BOUNDS_MICROS.partition_point(|bound| *bound < micros);
        let add = |tally: &mut Tally| {
            tally.latencies[bucket] += 1;
            tally.count += 1;
            tally.total_micros += micros;
            tally.wrong += u64::from(outcome == Outcome::Wrong);
            tally.refused += u64::from(outcome == Outcome::Refused);
        };
        self.commands.count(command.name, token, add);
        if let Some(kind) = command.kind {
            add(self.second(now).tallies.of(kind));
        }
    }

    pub fn since_start(&self) -> Tallies {
        let mut sum = self.earlier.clone();
        self.seconds
            .iter()
            .for_each(|second| sum.add(&second.tallies));
        sum
    }

    pub fn recent(&self, now: Time) -> Tallies {
        let mut sum = Tallies::default();
        self.recent_seconds(now)
            .for_each(|second| sum.add(&second.tallies));
        sum
    }

    /// Keys with about how many requests each had recently, hottest first. A key that has a
    /// sixteenth of this node's requests is found, with at least half of its true count.
    pub fn hot_keys(&self, now: Time) -> Vec<(Key, u64)> {
        let mut hot: Vec<(Key, u64)> = Vec::new();
        for (key, samples) in self.recent_seconds(now).flat_map(|second| &second.keys.0) {
            match hot.iter_mut().find(|(known, _)| known == key) {
                Some((_, sum)) => *sum += samples,
                None => hot.push((key.clone(), *samples)),
            }
        }
        // Any key may be sampled once or twice by chance.
        hot.retain(|(_, samples)| *samples > 2);
        hot.iter_mut()
            .for_each(|(_, count)| *count *= SAMPLE_ONE_IN);
        hot.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        hot
    }

    fn second(&mut self, now: Time) -> &mut Second {
        let number = now.as_micros() / 1_000_000;
        let second = &mut self.seconds[(number % (RECENT_SECONDS + 1)) as usize];
        if second.number != number {
            self.earlier.add(
                &std::mem::replace(
                    second,
                    Second {
                        number,
                        ..Second::default()
                    },
                )
                .tallies,
            );
        }
        second
    }

    fn recent_seconds(&self, now: Time) -> impl Iterator<Item = &Second> {
        let current = now.as_micros() / 1_000_000;
        let recent = current.saturating_sub(RECENT_SECONDS)..current;
        self.seconds
            .iter()
            .filter(move |second| recent.contains(&second.number))
    }
}

/// Misra and Gries's frequent items. A count is never too high, so a flood of keys that are each used
/// once cannot pass for a hot one.
#[derive(Default)]
struct Sketch(Vec<(Key, u64)>);

impl Sketch {
    fn add(&mut self, key: &Key) {
        if let Some((_, count)) = self.0.iter_mut().find(|(known, _)| known == key) {
            *count += 1;
        } else if self.0.len() < SKETCH_KEYS {
            self.0.push((key.clone(), 1));
        } else {
            self.0.retain_mut(|(_, count)| {
                *count -= 1;
                *count > 0
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_ring::Space;

    use super::*;

    fn at(millis: u64) -> Time {
        Time::from_micros(millis * 1000)
    }

    #[test]
    fn old_seconds_leave_the_recent_figures_and_stay_in_the_totals() {
        let mut meter = Meter::default();
        for second in 0..20 {
            let read = Command {
                name: "get",
                kind: Some(Kind::Read),
                key: None,
                arrived: at(second * 1000),
                read: at(second * 1000),
            };
            meter.finished(at(second * 1000 + 50), &read, None, Outcome::Refused);
        }
        assert_eq!(meter.recent(at(19_500)).reads.refused, RECENT_SECONDS);
        assert_eq!(meter.recent(at(60_000)).reads.refused, 0);
        let fifty = LATENCY_BOUNDS_MICROS.binary_search(&50_000).unwrap();
        assert_eq!(meter.since_start().reads.latencies[fifty], 20);
    }

    #[test]
    fn a_hot_key_stands_out_of_a_crowd_that_is_not_remembered() {
        let key = |name: &str| Key::new(Space::Cart, name.as_bytes()).unwrap();
        let mut meter = Meter::default();
        for n in 0..80_000 {
            let name = if n % 8 == 0 {
                "hot".into()
            } else {
                n.to_string()
            };
            meter.started(at(n / 20), &key(&name));
        }
        let [(hot, requests)] = &meter.hot_keys(at(4000))[..] else {
            panic!("exactly one key is hot")
        };
        assert_eq!(*hot, key("hot"));
        assert!((6_000..11_000).contains(requests), "{requests} of 10,000");
        assert!(
            meter
                .seconds
                .iter()
                .all(|second| second.keys.0.len() <= SKETCH_KEYS)
        );
    }
}
