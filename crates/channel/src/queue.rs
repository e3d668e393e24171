//! The frames that are in order and wait for the node. Those that a client waits for pass the background ones, for a while.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_ring::NodeId;
use cartwheel_wire::Time;

use crate::packet::{self, Frame, Track};
use crate::timing::{ACKNOWLEDGEMENT, GIVE_WAY};

/// The items of one frame.
#[derive(Clone)]
pub struct Delivery {
    pub from: NodeId,
    pub track: Track,
    pub(crate) session: u64,
    pub(crate) frame: Frame,
}

impl Delivery {
    pub fn items(&self) -> impl Iterator<Item = &[u8]> {
        packet::items(&self.frame.items)
    }
}

/// What every acknowledgement says of the node's queue.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub wait: Duration,
    /// Whether a frame that came now could be kept.
    pub has_room: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Queue {
    frames: VecDeque<(Time, Delivery)>,
    background: VecDeque<(Time, Delivery)>,
    wait: Duration,
    last_popped: Time,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.background.is_empty()
    }

    /// Senders come in bursts, one for each acknowledgement. So this is an average over that time, which is the same for all.
    pub fn wait(&self) -> Duration {
        self.wait
    }

    pub fn push(&mut self, now: Time, delivery: Delivery) {
        match delivery.track {
            Track::Quick | Track::Medium | Track::Bulk => &mut self.frames,
            Track::Background | Track::Giant | Track::Sync => &mut self.background,
        }
        .push_back((now, delivery));
    }

    pub fn pop(&mut self, now: Time) -> Option<Delivery> {
        let is_due = |(came, _): &mut (Time, Delivery)| {
            (self.frames.front()).is_none_or(|(other, _)| *other > *came + GIVE_WAY)
        };
        if let Some((_, delivery)) = self.background.pop_front_if(is_due) {
            return Some(delivery);
        }
        let (came, delivery) = self.frames.pop_front()?;
        let passed = now - std::mem::replace(&mut self.last_popped, now);
        let [new, all] =
            [passed.min(ACKNOWLEDGEMENT), ACKNOWLEDGEMENT].map(|it| it.as_micros() as u32);
        self.wait = (self.wait * (all - new) + (now - came) * new) / all;
        Some(delivery)
    }
}
