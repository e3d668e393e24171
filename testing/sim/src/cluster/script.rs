//! What a story does to traffic: it holds it back, counts it, watches it or changes it.
//!
//! Stories see [`Item`]s, and the network carries [`Packet`]s. [`Cluster::intercept`] is the one place where the two meet.
//!
//! Reads and writes are [`Work`] on the channel, where a held packet would hold all that follows it. So a story sees work as its
//! receiver takes it, in [`Cluster::intercept_work`]. To the sender, a node whose work is held answers and is slow.

use std::cell::Cell;
use std::panic::Location;
use std::rc::Rc;

use cartwheel_protocol::{Kind, KindSent, Message};

use super::expectations::{Expectations, Place, Sought};
use super::{Arrival, Cluster, Event, Host, Item, Packet};
use cartwheel_protocol::Work;
use cartwheel_ring::NodeId;

const RULE: Sought = Sought::Other("this rule");

struct Rule {
    picks: Box<dyn Fn(&Item) -> bool>,
    /// Where it was made. `None` if it may pick nothing.
    place: Option<Place>,
}

type Watcher = Box<dyn FnMut(&Item)>;
type Tamper = Box<dyn FnMut(&Item, &mut Packet)>;

#[derive(Default)]
pub(super) struct Script {
    /// With its entry in the history.
    holding: Option<(Rule, usize)>,
    held: Vec<Item>,
    /// The receiver and the sender of all the work that has been held, until it is delivered.
    undelivered: Vec<Option<(Host, NodeId)>>,
    watchers: Vec<Watcher>,
    tamper: Option<Tamper>,
    expectations: Expectations,
    /// The machine that each receiver last heard under each name, while any story watches.
    senders: std::collections::BTreeMap<(Host, NodeId), Host>,
}

/// The items that a rule has picked so far.
#[derive(Clone, Default)]
pub struct Count(Rc<Cell<usize>>);

impl Count {
    pub fn get(&self) -> usize {
        self.0.get()
    }
}

impl Rule {
    fn picks(&self, item: &Item) -> bool {
        let (Some(place), Some(expectations)) = (self.place, &item.expectations) else {
            return (self.picks)(&item.perhaps());
        };
        let is_picked = (self.picks)(item);
        expectations.note(place, RULE, is_picked);
        is_picked
    }
}

impl Script {
    pub fn note_sender(&mut self, to: Host, name: NodeId, from: Host) {
        if self.holding.is_some() || !self.watchers.is_empty() {
            self.senders.insert((to, name), from);
        }
    }

    pub fn is_tampering(&self) -> bool {
        self.tamper.is_some()
    }

    fn rule(&self, place: Option<Place>, picks: impl Fn(&Item) -> bool + 'static) -> Rule {
        if let Some(place) = place {
            self.expectations.note(place, RULE, false);
        }
        Rule {
            picks: Box::new(picks),
            place,
        }
    }
}

/// Not every story calls [`Cluster::finish`], but each drops its cluster.
impl Drop for Script {
    fn drop(&mut self) {
        // `scripts/planted-bugs` sets this, so that only a story's own assertions can catch a bug.
        let is_waived = std::env::var_os("CARTWHEEL_RULES_NEED_NOT_MATCH").is_some();
        if !is_waived && !std::thread::panicking() {
            self.expectations.assert_met();
        }
    }
}

impl Cluster {
    /// From now on, keeps back the items that `rule` picks, in place of any earlier rule. Whatever shares a packet
    /// with one waits too. The story fails if the rule never picks anything.
    #[track_caller]
    pub fn hold(&mut self, rule: impl Fn(&Item) -> bool + 'static) {
        self.hold_by(self.script.rule(Some(Location::caller()), rule));
    }

    /// The same, for a rule that may pick nothing: a precaution, or a check that something is not sent.
    pub fn hold_if_any(&mut self, rule: impl Fn(&Item) -> bool + 'static) {
        self.hold_by(self.script.rule(None, rule));
    }

    fn hold_by(&mut self, rule: Rule) {
        let fault = self.script.holding.take().map(|(_, fault)| fault);
        let fault = fault.unwrap_or_else(|| self.begin_trouble_everywhere());
        self.script.holding = Some((rule, fault));
        self.lose_taken_work();
    }

    pub fn held(&self) -> &[Item] {
        &self.script.held
    }

    /// Hands over the items held so far, to be delivered or lost.
    pub fn take_held(&mut self) -> Vec<Item> {
        std::mem::take(&mut self.script.held)
    }

    /// Stops holding items, and delivers those that are still held.
    pub fn release(&mut self) {
        let over = self.script.holding.take();
        self.end_fault(over.map(|(_, fault)| fault));
        let mut held = self.take_held();
        held.dedup_by_key(|it| {
            (
                it.packet.as_ref().map(Rc::as_ptr),
                it.work.as_ref().map(|(number, _)| *number),
            )
        });
        held.into_iter().for_each(|item| self.deliver(item));
        self.lose_taken_work();
    }

    /// The channel loses nothing but with its session.
    fn lose_taken_work(&mut self) {
        let Script {
            held, undelivered, ..
        } = &mut self.script;
        let held = std::collections::BTreeSet::from_iter(
            held.iter().filter_map(|it| Some(it.work.as_ref()?.0)),
        );
        let taken = undelivered
            .iter_mut()
            .enumerate()
            .filter(|(number, _)| !held.contains(number));
        for (host, peer) in
            std::collections::BTreeSet::from_iter(taken.filter_map(|(_, it)| it.take()))
        {
            if self.machines[host].process.is_some() {
                self.drive(host, |node, now| node.hang_up(now, peer));
            }
        }
    }

    /// Delivers an item that was held, with the rest of its packet: at once, through any cut.
    pub fn deliver(&mut self, item: Item) {
        self.deliver_to(item.to, item);
    }

    /// The same, to a machine that it may not have been sent to.
    pub fn deliver_to(&mut self, to: Host, item: Item) {
        if let Some((number, work)) = item.work {
            if let Some(it) = self.script.undelivered.get_mut(number) {
                *it = None;
            }
            return self.handle(to, Event::Work(Rc::unwrap_or_clone(work).into()));
        }
        let packet = Rc::unwrap_or_clone(item.packet.expect("the item was held"));
        self.deliver_packet(Packet { to, ..packet });
    }

    pub(crate) fn deliver_packet(&mut self, packet: Packet) {
        self.handle(packet.to, Event::Arrival(Arrival::by_hand(packet)));
    }

    /// From now on, counts the items that are sent and that `rule` picks. The story fails if there is none.
    #[track_caller]
    pub fn count(&mut self, rule: impl Fn(&Item) -> bool + 'static) -> Count {
        self.count_by(self.script.rule(Some(Location::caller()), rule))
    }

    /// The same, for a count that may stay at zero.
    pub fn count_if_any(&mut self, rule: impl Fn(&Item) -> bool + 'static) -> Count {
        self.count_by(self.script.rule(None, rule))
    }

    fn count_by(&mut self, rule: Rule) -> Count {
        let count = Count::default();
        let Count(counter) = count.clone();
        self.watch(move |item| counter.set(counter.get() + usize::from(rule.picks(item))));
        count
    }

    /// What all the nodes that have run have sent of one kind. The story fails if that is nothing each time it asks.
    #[track_caller]
    pub fn sent(&self, kind: Kind) -> KindSent {
        let sent = self.messages_sent.of(kind);
        (self.script.expectations).note(Location::caller(), Sought::Kind(kind), sent.messages > 0);
        sent
    }

    /// From now on, shows `watcher` every item as it is sent.
    pub fn watch(&mut self, watcher: impl FnMut(&Item) + 'static) {
        self.script.watchers.push(Box::new(watcher));
    }

    /// From now on, shows `tamper` every item as it is sent, and lets it change the item's packet.
    pub fn tamper(&mut self, tamper: impl FnMut(&Item, &mut Packet) + 'static) {
        self.script.tamper = Some(Box::new(tamper));
    }

    /// Shows the story work that a node is about to do. Returns it, unless the story holds it.
    pub(super) fn intercept_work(&mut self, to: Host, work: Work) -> Option<Work> {
        let script = &mut self.script;
        let is_watched = script.holding.is_some() || !script.watchers.is_empty();
        let Some(&from) = script.senders.get(&(to, work.from)).filter(|_| is_watched) else {
            return Some(work);
        };
        let mut item = Item {
            from,
            to,
            traffic: work.traffic,
            message: Rc::new(work.message.clone()),
            layout: self.layout.clone(),
            packet: None,
            work: None,
            expectations: Some(script.expectations.clone()),
        };
        script.watchers.iter_mut().for_each(|watch| watch(&item));
        if !(script.holding.as_ref()).is_some_and(|(rule, _)| rule.picks(&item)) {
            return Some(work);
        }
        script.undelivered.push(Some((to, work.from)));
        item.work = Some((script.undelivered.len() - 1, Rc::new(work)));
        trace!(
            self,
            "{} => {} held: {}",
            self.name(from),
            self.name(to),
            item.kind()
        );
        self.script.held.push(item);
        None
    }

    /// Shows the story the `messages` of a packet that is being sent. Returns the packet, unless the story holds it.
    pub(super) fn intercept<'m>(
        &mut self,
        mut packet: Packet,
        messages: impl IntoIterator<Item = &'m Message>,
    ) -> Option<Packet> {
        let script = &mut self.script;
        if script.holding.is_none() && script.watchers.is_empty() && script.tamper.is_none() {
            return Some(packet);
        }
        let mut picked = Vec::new();
        for message in messages {
            let item = Item {
                from: packet.from,
                to: packet.to,
                traffic: packet.traffic,
                message: Rc::new(message.clone()),
                layout: self.layout.clone(),
                packet: None,
                work: None,
                expectations: Some(script.expectations.clone()),
            };
            script.watchers.iter_mut().for_each(|watch| watch(&item));
            if let Some(tamper) = &mut script.tamper {
                tamper(&item, &mut packet);
            }
            if (script.holding.as_ref()).is_some_and(|(rule, _)| rule.picks(&item)) {
                picked.push(item);
            }
        }
        if picked.is_empty() {
            return Some(packet);
        }
        let packet = Rc::new(packet);
        for mut item in picked {
            trace!(
                self,
                "{} -> {} held: {}",
                self.name(item.from),
                self.name(item.to),
                item.kind()
            );
            item.packet = Some(packet.clone());
            self.script.held.push(item);
        }
        None
    }
}
