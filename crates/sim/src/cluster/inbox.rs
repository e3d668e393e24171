//! A node does one thing at a time, and each takes a while. What comes meanwhile waits here.

use std::collections::VecDeque;

use cartwheel_mtu::Carrier;
use cartwheel_protocol::Time;

use super::{Cluster, Event, Host};

/// A datagram that finds this many events waiting is dropped, as from a socket's buffer. All else waits.
const MAX_WAITING: usize = 256;

#[derive(Default)]
pub struct Inbox {
    pub busy_until: Time,
    waiting: VecDeque<Event>,
    /// The [`Event::Free`] that is on the agenda, if any. Others that turn up are stale.
    free_at: Option<Time>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Cluster {
    /// Gives the event back if the node can take it now.
    pub(super) fn wait_if_busy(&mut self, host: Host, event: Event) -> Option<Event> {
        let inbox = &mut self.machines[host].process.as_mut()?.inbox;
        let is_free = inbox.busy_until <= self.now;
        match event {
            Event::Free if inbox.free_at.take_if(|at| *at <= self.now).is_some() && is_free => {
                return inbox.waiting.pop_front();
            }
            Event::Free => {}
            _ if is_free && inbox.waiting.is_empty() => return Some(event),
            Event::Arrival(arrival)
                if arrival.carrier == Carrier::Datagram && inbox.waiting.len() >= MAX_WAITING =>
            {
                self.faults.count("datagram dropped from a full inbox");
            }
            _ => inbox.waiting.push_back(event),
        }
        None
    }

    /// Sees to it that the node takes the next event that is waiting, when it is free.
    pub(super) fn plan_next_event(&mut self, host: Host) {
        let Some(process) = &mut self.machines[host].process else { return };
        let inbox = &mut process.inbox;
        if !inbox.waiting.is_empty() && inbox.free_at.is_none() {
            let at = inbox.busy_until.max(self.now);
            inbox.free_at = Some(at);
            self.agenda.schedule(at, (host, Event::Free));
        }
    }

    /// Keeps a node busy for some events, and for the bytes of its messages.
    pub(super) fn charge(&mut self, host: Host, events: u32, bytes: usize) {
        let machine = &mut self.machines[host];
        let Some(process) = &mut machine.process else { return };
        let nanos = machine.cpu.per_event.as_nanos() as u64 * u64::from(events)
            + machine.cpu.per_kib.as_nanos() as u64 * bytes as u64 / 1024;
        process.inbox.busy_until =
            Time::from_micros(process.inbox.busy_until.max(self.now).as_micros() + nanos / 1000);
    }
}
