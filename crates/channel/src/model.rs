//! Every state that one track can reach with three decisions, three frames, a snapshot of the sender and two reverts.
//!
//! Both ends are the real ones. Any frame or acknowledgement may come late, twice or never, also from a past that was lost.
//! The sender acts on all that it had decided before a frame left, once that frame is acknowledged. All that it ever acts
//! on must lie in one history.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use cartwheel_wire::Time;

use crate::inbound::Inbound;
use crate::outbound::{Outbound, Report};
use crate::packet::{Acknowledgement, Frame, Track, Way};
use crate::queue::Backlog;

const DECISIONS: u8 = 3;
const FRAMES: usize = 3;
const REVERTS: u8 = 2;

/// All that a snapshot of the sender holds.
#[derive(Clone, Hash)]
struct Memory {
    track: Outbound,
    decided: Vec<u8>,
    /// For each frame, how many decisions had been made when it left.
    vouched_for: Vec<usize>,
}

#[derive(Clone, Hash)]
struct World {
    sender: Memory,
    receiver: Inbound,
    snapshot: Option<(Memory, Option<Inbound>)>,
    /// All that was ever sent. Each can arrive at any time.
    frames: Vec<Frame>,
    acknowledgements: BTreeMap<u64, Acknowledgement>,
    acted_on: BTreeSet<Vec<u8>>,
    decisions: u8,
    reverts: u8,
}

/// Which of the design's assumptions is broken.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    TagsRepeat,
    FramesNameNoPredecessor,
    ReceiverIsRevertedToo,
}

const IDLE: Backlog = Backlog {
    wait: Duration::ZERO,
    has_room: false,
};

impl World {
    fn successors(&self, flaw: Flaw) -> Vec<Self> {
        let mut all = Vec::new();
        let mut step = |is_possible: bool, change: &dyn Fn(&mut Self)| {
            if is_possible {
                all.push(self.clone());
                change(all.last_mut().unwrap());
            }
        };
        step(self.decisions < DECISIONS, &|world| {
            world.sender.decided.push(world.decisions);
            world.decisions += 1;
        });
        step(self.frames.len() < FRAMES, &|world| world.send(flaw));
        for frame in &self.frames {
            let is_new = self.receiver.lacks(frame.number);
            step(is_new, &|world| world.receive(frame.clone(), flaw));
        }
        for acknowledgement in self.acknowledgements.values() {
            step(true, &|world| world.acknowledge(acknowledgement));
        }
        step(self.snapshot.is_none(), &|world| {
            let receiver = (flaw == Flaw::ReceiverIsRevertedToo).then(|| world.receiver.clone());
            world.snapshot = Some((world.sender.clone(), receiver));
        });
        if let Some((sender, receiver)) = &self.snapshot {
            step(self.reverts < REVERTS, &|world| {
                world.sender = sender.clone();
                world.receiver = receiver.as_ref().unwrap_or(&self.receiver).clone();
                world.reverts += 1;
            });
        }
        all
    }

    fn send(&mut self, flaw: Flaw) {
        let (sender, mut due) = (&mut self.sender, Vec::new());
        let tag = 1 + self.frames.len() as u64 * u64::from(flaw != Flaw::TagsRepeat);
        sender.track.push_step();
        sender
            .track
            .take_due(Time::default(), true, &mut || tag, &mut due);
        sender.vouched_for.push(sender.decided.len());
        for (number, reason) in due {
            let frame = (sender.track).dispatch(number, reason, Way::Datagram, Time::default());
            self.frames.push(frame);
        }
    }

    fn receive(&mut self, mut frame: Frame, flaw: Flaw) {
        if flaw == Flaw::FramesNameNoPredecessor {
            frame.follows = self.receiver.acknowledgement(IDLE).tag;
        }
        self.receiver.keep(frame);
        while self.receiver.pop(0).is_some() {
            self.receiver.took();
        }
        let acknowledgement = self.receiver.acknowledgement(IDLE);
        (self.acknowledgements).insert(fingerprint(&acknowledgement), acknowledgement);
    }

    /// A sender that is told of its revert goes on regardless, as it would if that packet were lost.
    fn acknowledge(&mut self, acknowledgement: &Acknowledgement) {
        let report = Report {
            acknowledgement,
            way: Way::Datagram,
            echoed: Time::default(),
            round_trip: Duration::ZERO,
        };
        let sender = &mut self.sender;
        _ = sender.track.acknowledge(Time::default(), &report);
        if let Some(decisions) = sender.vouched_for[..sender.track.taken() as usize].last() {
            self.acted_on.insert(sender.decided[..*decisions].to_vec());
        }
    }

    fn check(&self) {
        for (one, next) in self.acted_on.iter().zip(self.acted_on.iter().skip(1)) {
            assert!(
                next.starts_with(one),
                "two histories have acted: {one:?} and {next:?}"
            );
        }
    }
}

fn fingerprint(value: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn explore(flaw: Flaw) {
    let mut unexplored = vec![World {
        sender: Memory {
            track: Outbound::new(Track::Quick),
            decided: Vec::new(),
            vouched_for: Vec::new(),
        },
        receiver: Inbound::default(),
        snapshot: None,
        frames: Vec::new(),
        acknowledgements: BTreeMap::new(),
        acted_on: BTreeSet::new(),
        decisions: 0,
        reverts: 0,
    }];
    let mut seen = HashSet::new();
    while let Some(world) = unexplored.pop() {
        world.check();
        let successors = world.successors(flaw).into_iter();
        unexplored.extend(successors.filter(|next| seen.insert(fingerprint(next))));
    }
    println!("{} states", seen.len());
}

#[test]
fn no_order_of_steps_and_reverts_lets_two_histories_act() {
    explore(Flaw::None);
}

#[test]
#[should_panic = "two histories have acted"]
fn it_takes_tags_that_no_snapshot_holds() {
    explore(Flaw::TagsRepeat);
}

#[test]
#[should_panic = "two histories have acted"]
fn it_takes_frames_that_name_the_one_before() {
    explore(Flaw::FramesNameNoPredecessor);
}

#[test]
#[should_panic = "two histories have acted"]
fn it_takes_a_receiver_that_is_not_reverted_too() {
    explore(Flaw::ReceiverIsRevertedToo);
}
