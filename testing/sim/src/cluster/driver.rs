//! The loop that drives every node, as the server's runtime drives one.

use std::time::Duration;

use cartwheel_disk::{Batch, Edit};
use cartwheel_protocol::{Destination, Message, Node, Output, Time, Traffic};
use cartwheel_ring::Partition;

use super::{Cluster, Event, Host, Packet, REOPEN_DELAY, Standing};

impl Cluster {
    pub fn run_for(&mut self, duration: Duration) {
        let until = self.now + duration;
        while self.step(until) {}
    }

    /// Runs until `done`, which is asked after every event. Says whether that took less than `patience`.
    pub fn run_until(&mut self, patience: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let until = self.now + patience;
        while !done(self) {
            if !self.step(until) {
                return false;
            }
        }
        true
    }

    /// Handles the next event if it is due by `until`, and otherwise moves the clock there.
    pub fn step(&mut self, until: Time) -> bool {
        let Some((at, (host, event))) = self.agenda.pop_until(until) else {
            self.now = self.now.max(until);
            return false;
        };
        self.now = at;
        self.handle(host, event);
        true
    }

    pub(super) fn handle(&mut self, host: Host, event: Event) {
        // The kernel sends on, even for a process that is paused or busy.
        if let Event::WindowSent { to, traffic } = event {
            return self.window_sent(host, to, traffic);
        }
        let Some(process) = &mut self.machines[host].process else {
            return;
        };
        if let Some(pause) = &mut process.pause {
            return pause.waiting.push(event);
        }
        if let Some(event) = self.wait_if_busy(host, event) {
            self.work_on(host, event);
            self.end_turn_if_idle(host);
        }
        self.plan_next_event(host);
    }

    fn work_on(&mut self, host: Host, event: Event) {
        let machine = &mut self.machines[host];
        let process = machine.process.as_mut().expect("it is running");
        match event {
            Event::Arrival(arrival) => self.receive(arrival.packet),
            Event::Work(work) => self.drive(host, |node, now| node.work(now, *work)),
            Event::Request(ticket, request) => {
                self.drive(host, |node, now| node.request(now, ticket, *request))
            }
            Event::Tick if process.tick_at.is_some_and(|at| at <= self.now) => {
                process.tick_at = None;
                self.note_awaited_members(host);
                self.note_lease_waits(host);
                self.drive(host, Node::tick);
            }
            Event::Synced { mount } if mount == machine.mount => self.finish_batch(host),
            Event::Reopen { mount } if mount == machine.mount => self.reopen_disk(host),
            Event::Read { mount, read } if mount == machine.mount => self.finish_read(host, read),
            Event::Tick | Event::Synced { .. } | Event::Read { .. } | Event::Reopen { .. } => {}
            Event::Free | Event::WindowSent { .. } => unreachable!("these are not for the node"),
        }
    }

    /// Gives a running node an event, and carries out what it asks for.
    pub(super) fn drive<T>(&mut self, host: Host, event: impl FnOnce(&mut Node, Time) -> T) -> T {
        let clock = self.machines[host].clock;
        let now = clock.read(self.now);
        let wall_clock = self.wall_clock(host);
        self.node_mut(host).set_wall_clock(now, wall_clock);
        let entropy = self.entropy.u64(..);
        self.node_mut(host).stir(entropy);
        let released = self.node_mut(host).counters().rows_released;
        let result = event(self.node_mut(host), now);
        self.charge(host, 1, 0);
        self.follow_identity(host);
        let mut has_left = false;
        let mut is_replaced = false;
        let mut is_readmitted = false;
        while let Some(output) = self.next_output(host, now) {
            match output {
                Output::Send {
                    to,
                    traffic,
                    message,
                } => self.send(host, to, traffic, &message),
                Output::Reply { ticket, reply } => self.answer(host, ticket, reply),
                Output::Abandoned(ticket) => self.abandoned(ticket),
                Output::DiskFailed(_) => self.unmount(host),
                Output::NoteW(noted) => {
                    self.machines[host].noted_w = self.machines[host].noted_w.max(Some(noted))
                }
                Output::Founded => self.machines[host].has_founding_note = true,
                Output::NewCluster => {}
                Output::Voucher(voucher) => self.machines[host].voucher = voucher,
                Output::Left => has_left = true,
                Output::Replaced => is_replaced = true,
                Output::Readmitted => is_readmitted = true,
                Output::NeedsEntropy => {
                    let seed = self.rng.u64(..);
                    self.node_mut(host).reseed(seed);
                }
            }
        }
        // Only now, because reseeding opens the node's gate, and the messages that waited there may release rows.
        if self.node_mut(host).counters().rows_released > released {
            // Every partition has the same number.
            let ring = self.node_mut(host).ring();
            let n = ring.datacenters().terms().replicas;
            let owners = ring.owners(Partition(0)).len() + ring.stand_ins(Partition(0), n).len();
            let fewest = &mut self.machines[host].handed_to.next_batch;
            *fewest = Some(fewest.map_or(owners, |fewest| fewest.min(owners)));
        }
        if is_replaced {
            self.hand_over_as_replaced(host);
            return result;
        }
        if is_readmitted {
            self.start_as_member_again(host);
            return result;
        }
        if has_left {
            self.exit(host);
            return result;
        }

        self.end_turn_if_idle(host);
        while let Some(read) = self.node_mut(host).take_read() {
            self.begin_read(host, read);
        }
        if let Some(batch) = self.node_mut(host).take_batch() {
            self.begin_batch(host, batch);
        }
        let process = self.machines[host].process.as_mut().expect("it is running");
        let wanted = clock.reaches(process.node.next_tick()).max(self.now);
        let wanted = round_up_for(host, wanted, self.shape.timer_resolution);
        if process.tick_at.is_none_or(|at| wanted < at) {
            process.tick_at = Some(wanted);
            self.agenda.schedule(wanted, (host, Event::Tick));
        }
        result
    }

    /// Has the node do the work that has come, unless a story holds it, and then takes an output.
    fn next_output(&mut self, host: Host, now: Time) -> Option<Output> {
        while let Some(work) = self.node_mut(host).take_work(now) {
            self.work_taken.count(&work.message, 0);
            if let Some(work) = self.intercept_work(host, work) {
                let from = self.hosts.get(&work.from);
                trace!(
                    self,
                    "{} => {} {:.600}",
                    from.map_or("?", |it| self.name(*it)),
                    self.name(host),
                    format!("{:?}", work.message)
                );
                if let Some(&home) = from {
                    for key in work.message.keys_of_short_writes() {
                        self.note_announcers(&key, [home, host]);
                    }
                }
                self.node_mut(host).work(now, work);
            }
        }
        self.node_mut(host).poll_output()
    }

    fn node_mut(&mut self, host: Host) -> &mut Node {
        &mut self.machines[host]
            .process
            .as_mut()
            .expect("it is running")
            .node
    }

    fn send(&mut self, from: Host, to: Destination, traffic: Traffic, message: &Message) {
        let process = self.machines[from].process.as_ref().expect("it is running");
        let sender = process.node.id();
        let can_call_on_it = |peer: Host| {
            let listed = self.node(peer).and_then(|node| node.members().get(sender));
            peer != from
                && self.standing(peer).is_staying()
                && listed
                    .is_some_and(|listed| listed.peer_addr == self.machines[from].member.peer_addr)
        };
        let has_outlived_its_seeds = || {
            self.standing(from).is_staying()
                && process
                    .seeds
                    .iter()
                    .all(|seed| self.standing(*seed) == Standing::Left)
                && !self.hosts().any(can_call_on_it)
        };
        let (host, receiver) = match to {
            Destination::Seed(seed)
                if process.node.status().founded && !has_outlived_its_seeds() =>
            {
                (process.seeds.get(seed), None)
            }
            // Nobody can call on a newcomer that nobody has heard of, or on a member that has moved and whose seeds have
            // all gone for good. So their seeds are host names, which follow a replacement, as an operator would see to.
            Destination::Seed(seed) => (
                self.hosts
                    .get(&self.machines[process.seeds[seed]].member.id()),
                None,
            ),
            Destination::Process(record) => (self.addresses.get(&record.peer_addr), None),
            Destination::Member(id) => {
                assert_ne!(id, sender, "a node addressed itself");
                let host = match process.node.members().get(id) {
                    Some(record) => self.addresses.get(&record.peer_addr),
                    None => process.callers.get(&id),
                };
                (host, Some(id))
            }
        };
        let Some(&to) = host else { return };
        let mut bytes = Vec::with_capacity(128);
        message.encode(&mut bytes);
        self.fingerprint
            .add_message(self.now, from, to, traffic, &bytes);
        self.messages_sent.count(message, bytes.len());
        self.gossip_bytes += if traffic == Traffic::Gossip {
            bytes.len() as u64
        } else {
            0
        };
        self.charge(from, 0, bytes.len());
        let packet = Packet {
            from,
            to,
            sender,
            receiver,
            traffic,
            kind: message.kind(),
            bytes,
            sent: self.now,
        };
        if let Some(packet) = self.intercept(packet, [message]) {
            self.transmit(packet);
        }
    }

    fn receive(
        &mut self,
        Packet {
            from,
            to,
            sender,
            receiver,
            traffic,
            bytes,
            sent,
            ..
        }: Packet,
    ) {
        if receiver.is_some_and(|receiver| receiver != self.node_mut(to).id()) {
            return trace!(
                self,
                "{} -> {} is for another name",
                self.name(from),
                self.name(to)
            );
        }
        let Ok(message) = Message::decode(&bytes) else {
            return assert!(
                self.script.is_tampering(),
                "a node sent what no node can decode"
            );
        };
        trace!(
            self,
            "{} -> {} {:.600}",
            self.name(from),
            self.name(to),
            format!("{message:?}")
        );
        self.charge(to, 0, bytes.len());
        self.note_trip(from, to, sent);
        self.script.note_sender(to, sender, from);
        if self.shape.answers_unlisted
            && let Some(process) = &mut self.machines[to].process
            && process.node.members().get(sender).is_none()
        {
            process.callers.entry(sender).or_insert(from);
        }
        if receiver.is_some() {
            self.note_heard(to, from, sent);
        }
        self.drive(to, |node, now| node.receive(now, sender, traffic, message));
    }

    fn begin_batch(&mut self, host: Host, batch: Batch) {
        let bytes = |edit: &Edit| {
            if let Edit::Put { key, value } = edit {
                key.len() + value.len()
            } else {
                0
            }
        };
        self.fingerprint.add_batch(self.now, host, &batch);
        let ends = self.now + self.fsync_time(host, batch.edits.iter().map(bytes).sum());
        let machine = &mut self.machines[host];
        machine.handed_to.this_batch = machine.handed_to.next_batch.take();
        machine.disk.begin(batch, self.rng.bool());
        machine.fsync_ends = ends;
        self.agenda.schedule(
            ends,
            (
                host,
                Event::Synced {
                    mount: machine.mount,
                },
            ),
        );
    }

    fn finish_batch(&mut self, host: Host) {
        // Mending a disk that hung ends its fsync, which may also have been waiting in the inbox.
        let machine = &self.machines[host];
        if machine.is_hung || !machine.disk.is_writing() || self.now < machine.fsync_ends {
            return;
        }
        if self.machines[host].is_full {
            self.faults.count("fsync failed");
            self.unmount(host);
            return self.drive(host, Node::disk_failed);
        }
        self.machines[host].disk.end(true);
        self.observe(host);
        self.drive(host, Node::batch_synced);
    }

    /// The node has let go of its disk, or is about to be told to.
    pub(super) fn unmount(&mut self, host: Host) {
        trace!(self, "{} loses the use of its disk", self.name(host));
        self.abandon_batch(host);
        let reopen = Event::Reopen {
            mount: self.machines[host].mount,
        };
        self.agenda
            .schedule(self.now + REOPEN_DELAY / 2, (host, reopen));
    }

    /// Nobody can tell whether a batch that was never reported synced has reached the disk.
    pub(super) fn abandon_batch(&mut self, host: Host) {
        let machine = &mut self.machines[host];
        machine.mount += 1;
        if machine.disk.is_writing() {
            let lands = self.rng.bool();
            self.faults.count(if lands {
                "unsynced batch kept"
            } else {
                "unsynced batch lost"
            });
            machine.disk.end(lands);
            self.observe(host);
        }
        self.machines[host].handed_to = Default::default();
    }

    fn reopen_disk(&mut self, host: Host) {
        trace!(self, "{} opens its disk again", self.name(host));
        let recovery = self.node_mut(host).recovery();
        let disk = self.open_disk(host, |disk| recovery.run(disk));
        self.drive(host, |node, now| node.replace_disk(now, disk));
    }

    /// Shows the ledger a disk that has just changed, and has no batch in flight.
    pub(super) fn observe(&mut self, host: Host) {
        let owners = self.machines[host].handed_to.this_batch.take();
        let disk = &self.machines[host].disk;
        let touched = disk.take_touched();
        if !self.shape.watches_disks {
            return;
        }
        for (key, row) in disk.look(|disk| self.ledger.changes(host, disk, touched.as_deref())) {
            trace!(self, "{} has {key:?} on disk as {row:?}", self.name(host));
            self.ledger
                .stored(host, &key, row, owners, self.now.as_micros() * 1000);
            if self.machines[host].is_being_fenced {
                self.give_up_more_of_disk(host);
            }
        }
    }
}

/// Each host's multiples of the resolution are shifted by a different amount, so that the hosts do not tick in step.
fn round_up_for(host: Host, time: Time, resolution: Duration) -> Time {
    let resolution = resolution.as_micros() as u64;
    let shift = (host as u64 * 7919) % resolution;
    Time::from_micros((time.as_micros() + shift).next_multiple_of(resolution) - shift)
}
