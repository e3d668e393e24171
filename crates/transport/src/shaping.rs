//! Makes loopback behave like the links between data centers, without root.
//!
//! The sender holds each packet and frame back until it would have arrived. A lost datagram is gone. A lost
//! packet of a stream is sent again, and everything behind it waits, as it would in TCP. A frame that meets a cut
//! resets its link.

use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const MAX_DELAY_MS: f64 = 10_000.0;
/// Linux's least retransmission timeout, which comes on top of a round trip.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// The shaping of what a node sends to one node, or to a whole data center.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// A node's name or a data center's. The link that names the node wins.
    pub to: String,
    #[serde(default)]
    pub delay_ms: f64,
    /// A random extra delay of up to this much.
    #[serde(default)]
    pub jitter_ms: f64,
    /// The share of packets lost, from 0 to 1.
    #[serde(default)]
    pub loss: f64,
    #[serde(default)]
    pub cut: bool,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the link to {0:?} needs delay_ms and jitter_ms from 0 to {MAX_DELAY_MS}, and a loss from 0 to 1"
)]
pub struct WrongLink(String);

impl Link {
    pub fn check(&self) -> Result<(), WrongLink> {
        let is_sane = [self.delay_ms, self.jitter_ms]
            .iter()
            .all(|ms| (0.0..=MAX_DELAY_MS).contains(ms));
        if is_sane && (0.0..=1.0).contains(&self.loss) {
            Ok(())
        } else {
            Err(WrongLink(self.to.clone()))
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Shape {
    delay: Duration,
    jitter: Duration,
    /// A cut link loses everything.
    loss: f64,
}

/// What the shaping remembers of a TCP connection.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Flow {
    last_sent: Instant,
    /// When the last frame that was held arrives.
    last_due: Option<Instant>,
}

impl Flow {
    /// A connection that is dialled now, which takes a round trip.
    pub fn dialled(now: Instant, shape: Option<Shape>) -> Self {
        Self {
            last_sent: now,
            last_due: shape.map(|shape| now + 3 * shape.delay + shape.jitter),
        }
    }

    /// The connection is dialled again, unless frames are still held for an earlier dial.
    pub fn dial(&mut self, now: Instant, shape: Option<Shape>) {
        if self.last_due.is_none_or(|due| due <= now) {
            *self = Self::dialled(now, shape);
        }
    }

    pub fn held_until(&self) -> Option<Instant> {
        self.last_due
    }
}

impl Shape {
    pub fn find(links: &[Link], name: &str, dc: &str) -> Option<Self> {
        let link = [name, dc]
            .iter()
            .find_map(|to| links.iter().find(|link| link.to == *to))?;
        let [delay, jitter] =
            [link.delay_ms, link.jitter_ms].map(|ms| Duration::from_secs_f64(ms / 1e3));
        Some(Self {
            delay,
            jitter,
            loss: if link.cut { 1.0 } else { link.loss },
        })
    }

    /// When a datagram arrives, if it does.
    pub fn datagram(&self, now: Instant, random: &mut impl Rng) -> Option<Instant> {
        (!random.random_bool(self.loss)).then(|| now + self.one_way(random))
    }

    /// When a frame of so many packets arrives, if it does.
    pub fn frame(
        &self,
        now: Instant,
        packets: usize,
        flow: &mut Flow,
        random: &mut impl Rng,
    ) -> Option<Instant> {
        if self.loss == 1.0 {
            return None;
        }
        let round_trip = 2 * self.delay + self.jitter;
        let mut due = now + self.one_way(random);
        if random.random_bool(1.0 - (1.0 - self.loss).powf(packets as f64)) {
            // The next packet shows the gap a round trip later, and TCP allows a quarter more for
            // reordering. We cannot know when that packet comes, so we go by the one before.
            let until_next = if packets > 1 {
                Duration::ZERO
            } else {
                now - flow.last_sent
            };
            due += round_trip + (until_next + round_trip / 4).min(RETRANSMISSION_TIMEOUT);
            if random.random_bool(self.loss) {
                due += round_trip + RETRANSMISSION_TIMEOUT;
            }
        }
        *flow = Flow {
            last_sent: now,
            last_due: flow.last_due.max(Some(due)),
        };
        flow.last_due
    }

    fn one_way(&self, random: &mut impl Rng) -> Duration {
        self.delay + self.jitter.mul_f64(random.random())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn loss_drops_a_datagram_but_stalls_a_stream() {
        let links = [Link {
            to: "west".into(),
            delay_ms: 10.0,
            loss: 0.01,
            ..Link::default()
        }];
        let shape = Shape::find(&links, "west-1", "west").unwrap();
        let (start, mut random) = (Instant::now(), SmallRng::seed_from_u64(1));
        let mut flow = Flow::dialled(start, Some(shape));
        let sends = || (0..10_000).map(|n| start + n * MS);

        let arrived = sends().filter_map(|now| Some(shape.datagram(now, &mut random)? - now));
        assert!((9850..9950).contains(&arrived.inspect(|took| assert_eq!(*took, 10 * MS)).count()));

        let dues: Vec<_> = sends()
            .map(|now| shape.frame(now, 1, &mut flow, &mut random).unwrap())
            .collect();
        assert!(dues.is_sorted());
        assert_eq!(dues[0] - start, 30 * MS, "a round trip to dial");
        let held_up = sends()
            .zip(dues)
            .filter(|(now, due)| *due - *now > 10 * MS)
            .count();
        assert!(
            (1500..3500).contains(&held_up),
            "each loss holds up some 26 frames, not {held_up} in all"
        );
    }

    #[test]
    fn a_link_to_a_node_overrides_the_one_to_its_data_center() {
        let links = [
            Link {
                to: "west".into(),
                cut: true,
                ..Link::default()
            },
            Link {
                to: "west-1".into(),
                ..Link::default()
            },
        ];
        let loss = |name, dc| Shape::find(&links, name, dc).map(|shape| shape.loss);
        assert_eq!(
            [loss("west-1", "west"), loss("west-2", "west")],
            [Some(0.0), Some(1.0)]
        );
        assert_eq!(loss("east-1", "east"), None);
    }
}
