//! Telling a background request that is lost from one that is late, which no timeout can do.
//!
//! Background traffic travels on one ordered stream each way. When a reply is overdue, the node sends a small
//! **marker** down the stream, and the peer **echoes** it behind every reply that it owes. While there is no echo,
//! the request or its reply may still be on its way, however long that takes. An echo with no reply before it
//! proves that one of them was lost. Only then is the request sent again.
//!
//! Order only saves bytes. If it is broken, as when a stream is dialled again, a request may be sent twice, and
//! whichever reply comes first is used.

use cartwheel_ring::NodeId;

use super::links;
use crate::local::{Local, ReplyTo};
use crate::message::{Id, RepairMessage};
use crate::timing::background::MARKERS;
use crate::{Map, Time, Traffic};

/// What an echo says of the requests that were sent before its marker, and have had no reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Lost,
    /// The peer has lost the use of its disk, and answers no such request.
    Unserved,
}

/// One peer's stream. All the requests on it share its markers.
#[derive(Default)]
struct Stream {
    last_marker: Time,
    next_marker: Time,
    /// Markers sent since all had been echoed.
    unechoed: u32,
    /// When the latest marker to be echoed was sent, and what the echo said.
    echoed: Time,
    fate: Option<Fate>,
    last_reply: Time,
}

/// The streams to the members that this node has asked something.
#[derive(Default)]
pub(crate) struct Markers(Map<NodeId, Stream>);

impl Markers {
    /// None while a request that was sent then may still be answered.
    pub(crate) fn fate(&self, peer: NodeId, sent: Time) -> Option<Fate> {
        self.0
            .get(&peer)
            .filter(|stream| stream.echoed > sent)?
            .fate
    }

    /// When the peer last answered any background request.
    pub(crate) fn last_reply(&self, peer: NodeId) -> Time {
        self.0
            .get(&peer)
            .map_or(Time::default(), |stream| stream.last_reply)
    }

    pub(crate) fn replied(&mut self, peer: NodeId, now: Time) {
        self.0.entry(peer).or_default().last_reply = now;
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }
}

/// Sends a marker, if one is due. A suspect gets none, so that one is due as soon as it is back.
pub(crate) fn send(local: &mut Local, peer: NodeId) {
    let is_down = local.is_down(peer);
    let stream = local.markers.0.entry(peer).or_default();
    if is_down || local.now < stream.next_marker {
        return;
    }
    stream.last_marker = local.now;
    stream.next_marker = local.now + MARKERS.pause(stream.unechoed);
    stream.unechoed = stream.unechoed.saturating_add(1);

    let marker = RepairMessage::Marker {
        run: local.run,
        sent: local.now,
    };
    local
        .links
        .pay(local.view.dc_of(peer), links::bytes_of(&marker));
    local.counters.markers_sent += 1;
    local.ask(peer, Traffic::Background, marker);
}

/// Some replies wait for an fsync, so the echo does too.
pub(crate) fn echo(local: &mut Local, to: ReplyTo, run: Id, sent: Time) {
    let has_disk = local.store.is_open();
    let echo = RepairMessage::Echo {
        run,
        sent,
        has_disk,
    };
    if has_disk {
        local.reply_when_durable(to, echo)
    } else {
        local.answer(to, echo)
    }
}

pub(crate) fn echoed(local: &mut Local, peer: NodeId, run: Id, sent: Time, has_disk: bool) {
    // A time from an earlier run may be from another clock.
    let is_news = |stream: &&mut Stream| {
        run == local.run && stream.echoed < sent && sent <= stream.last_marker
    };
    let Some(stream) = local.markers.0.get_mut(&peer).filter(is_news) else {
        return;
    };
    stream.echoed = sent;
    stream.fate = Some(if has_disk { Fate::Lost } else { Fate::Unserved });
    if sent == stream.last_marker {
        stream.unechoed = 0;
        stream.next_marker = sent + MARKERS.first;
    }
}
