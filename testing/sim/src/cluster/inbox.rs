//! A node does one thing at a time, and each takes a while. What comes meanwhile waits here.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_checker::FaultKind;
use cartwheel_protocol::Time;

use super::transport::Carrier;
use super::{Cluster, Event, Host};
use crate::millis;

/// A datagram that finds this many waiting is dropped, as from a socket's buffer. All else waits.
const MAX_DATAGRAMS: usize = 128;
/// The same in a cluster that is to be as near to a real one as possible. A real socket has a buffer of 4 MiB.
const MAX_DATAGRAMS_WITH_UPLINK: usize = 4096;

/// A node that spends this long on one event answers nothing for as long as its peers promise to wait. No peer can
/// tell that from a pause, so the history has it as one.
const LONGEST_SILENT_EVENT: Duration = millis(4800);

/// The events that are waiting for one node.
#[derive(Default)]
pub struct Inbox {
    pub busy_until: Time,
    /// Indexed by [`Source`]. The node takes from each in turn, as the server's loop does.
    queues: [VecDeque<Event>; 3],
    last_turn: usize,
    waiting: usize,
    /// The [`Event::Free`] that is on the agenda, if any. Others that turn up are stale.
    free_at: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Datagrams,
    Streams,
    /// Timers, the disk and clients.
    Machine,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.waiting == 0
    }

    /// Says whether there was room.
    fn push(&mut self, event: Event, max_datagrams: usize) -> bool {
        let source = match &event {
            Event::Arrival(arrival) if arrival.carrier == Carrier::Datagram => Source::Datagrams,
            Event::Arrival(_) => Source::Streams,
            _ => Source::Machine,
        };
        let queue = &mut self.queues[source as usize];
        let has_room = source != Source::Datagrams || queue.len() < max_datagrams;
        if has_room {
            queue.push_back(event);
            self.waiting += 1;
        }
        has_room
    }

    fn pop(&mut self) -> Option<Event> {
        let mut turns =
            (1..=self.queues.len()).map(|step| (self.last_turn + step) % self.queues.len());
        self.last_turn = turns.find(|turn| !self.queues[*turn].is_empty())?;
        self.waiting -= 1;
        self.queues[self.last_turn].pop_front()
    }
}

impl Cluster {
    /// Gives an event that the node can take now, if there is one.
    pub(super) fn wait_if_busy(&mut self, host: Host, event: Event) -> Option<Event> {
        let inbox = &mut self.machines[host].process.as_mut()?.inbox;
        let is_free = inbox.busy_until <= self.now;
        if let Event::Free = event {
            let is_current = inbox.free_at.take_if(|at| *at <= self.now).is_some();
            return if is_current && is_free {
                inbox.pop()
            } else {
                None
            };
        }
        if is_free && inbox.waiting == 0 {
            return Some(event);
        }
        let max_datagrams = if self.shape.uplink.is_some() {
            MAX_DATAGRAMS_WITH_UPLINK
        } else {
            MAX_DATAGRAMS
        };
        if !inbox.push(event, max_datagrams) {
            self.faults.count("datagram dropped from a full inbox");
        }
        None
    }

    /// Sees to it that the node takes the next event that is waiting, when it is free.
    pub(super) fn plan_next_event(&mut self, host: Host) {
        let Some(process) = &mut self.machines[host].process else {
            return;
        };
        let inbox = &mut process.inbox;
        if inbox.waiting > 0 && inbox.free_at.is_none() {
            let at = inbox.busy_until.max(self.now);
            inbox.free_at = Some(at);
            self.agenda.schedule(at, (host, Event::Free));
        }
    }

    /// Keeps a node busy for some events, and for the bytes of its messages.
    pub(super) fn charge(&mut self, host: Host, events: u32, bytes: usize) {
        let machine = &mut self.machines[host];
        let Some(process) = &mut machine.process else {
            return;
        };
        let nanos = machine.cpu.per_event.as_nanos() as u64 * u64::from(events)
            + machine.cpu.per_kib.as_nanos() as u64 * bytes as u64 / 1024;
        process.inbox.busy_until =
            Time::from_micros(process.inbox.busy_until.max(self.now).as_micros() + nanos / 1000);
        let busy = process.inbox.busy_until - self.now;
        machine.longest_event = machine.longest_event.max(busy);
        if busy >= LONGEST_SILENT_EVENT {
            let fault = self.begin_fault(FaultKind::Paused(self.name(host).into()));
            self.history.faults[fault].end = self.stamp() + busy.as_nanos() as u64;
        }
    }
}
