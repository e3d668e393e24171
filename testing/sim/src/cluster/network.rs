//! What can befall a message: cuts and the weather.

use std::time::Duration;

use cartwheel_protocol::{Kind, Traffic};
use cartwheel_ring::NodeId;
use fastrand::Rng;

use super::Host;
use crate::{Tally, any_duration, millis, seconds};

#[derive(Debug, Clone)]
pub struct Packet {
    pub from: Host,
    pub to: Host,
    /// The ids that the transport authenticates. There is no receiver for a seed.
    pub sender: NodeId,
    pub receiver: Option<NodeId>,
    pub traffic: Traffic,
    /// For the trace.
    pub(crate) kind: Kind,
    pub bytes: Vec<u8>,
    pub sent: cartwheel_protocol::Time,
}

/// The chance of each mishap, for every message.
#[derive(Debug, Clone, Copy, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// Arriving up to ten seconds late: after a restart, a wipe or a change of ring.
    pub straggling: f64,
}

/// What the weather does to one message.
pub struct Fate {
    pub is_lost: bool,
    /// How much later than usual it arrives, and its second copy.
    pub detour: Option<Duration>,
    pub second_copy: Option<Duration>,
}

/// Drops what one group sends to another.
pub struct Cut {
    /// Both are sorted.
    from: Vec<Host>,
    to: Vec<Host>,
    /// Its entry in the history.
    pub fault: usize,
}

impl Cut {
    pub fn new(from: &[Host], to: &[Host], fault: usize) -> Self {
        let (mut from, mut to) = (from.to_vec(), to.to_vec());
        from.sort_unstable();
        to.sort_unstable();
        Self { from, to, fault }
    }
}

#[derive(Default)]
pub struct Network {
    pub weather: Weather,
    /// Worse weather that prevails for now, with its entry in the history.
    pub storm: Option<(Weather, usize)>,
    pub cuts: Vec<Cut>,
}

impl Network {
    pub fn is_cut(&self, from: Host, to: Host) -> bool {
        self.cuts
            .iter()
            .any(|cut| cut.from.binary_search(&from).is_ok() && cut.to.binary_search(&to).is_ok())
    }

    /// What the weather does to one message.
    pub fn fate(&self, rng: &mut Rng, faults: &mut Tally) -> Fate {
        let weather = self.storm.map_or(self.weather, |(storm, _)| storm);
        let mut happens = |chance: f64, what| {
            let happens = chance > 0.0 && rng.f64() < chance;
            if happens {
                faults.count(what);
            }
            happens
        };
        if happens(weather.loss, "message lost") {
            return Fate {
                is_lost: true,
                detour: None,
                second_copy: None,
            };
        }
        let is_late = happens(weather.straggling, "message delayed by up to 10 s");
        let is_doubled = happens(weather.duplication, "message duplicated");
        let mut detour = || any_duration(rng, millis(1), seconds(10));
        Fate {
            is_lost: false,
            detour: is_late.then(&mut detour),
            second_copy: is_doubled.then(detour),
        }
    }
}
