//! Stamping on a machine that has been cut off since before another could bear out its clock.
//!
//! That clock may be slow by any amount, so a write may have come after any deadline, even one that is out of sight. Its line gets
//! a birth that no clock reaches. A deadline takes such a line only if its writer saw one of that birth.

use std::time::Duration;

use cartwheel_causal::{Stamp, Timestamp};
use cartwheel_ring::NodeId;

use super::{Agreement, Machine, clocks_needed};
use crate::Time;
use crate::membership::View;
use crate::message::Id;
use crate::serve::Peers;
use crate::time::millis;

/// A machine that has answered so lately is taken to be in reach. Its confirmation then corrects a slow stamp.
const LATELY: Duration = millis(500);

/// Whether the node has no clock to go by but its own machine's, although the cluster has others. A write to one node hears none of
/// theirs.
pub(crate) fn has_a_lone_clock(
    me: NodeId,
    agreement: &Agreement,
    view: &View,
    peers: &Peers,
    now: Time,
    awaits_a_replica: bool,
) -> bool {
    let since = now.saturating_sub(LATELY).max(Time::from_micros(1));
    let machine = |node| Machine::of(view.members(), node);
    let is_in_reach =
        |it: &NodeId| peers.has_answered_since(*it, since) && machine(*it) != machine(me);
    agreement.is_unchecked(now)
        && clocks_needed(view, view.replicas()) > 1
        && !(awaits_a_replica && view.present().iter().any(is_in_reach))
}

/// The birth of what such a node stamps. Each run has its own, and so has each cut, since a deadline may have seen the last one's.
pub(crate) fn lone_birth(run: Id, agreement: &Agreement) -> Timestamp {
    let cut = run.0.wrapping_add(agreement.last_heard_at().as_micros());
    Timestamp(Stamp::BEYOND_CLOCKS + cut % Stamp::BEYOND_CLOCKS)
}
