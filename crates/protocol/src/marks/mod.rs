//! Marks, by which a read finds a write that is saved on too few of its owners.
//!
//! A read quorum meets every write that W owners have. A degraded write is on fewer, and its hints may wait for minutes.
//! So the key's owners keep a **mark**, with the write's dots and the fallbacks that are its **holders**. An owner shows
//! its marks to each read, and one that lacks those dots asks the holders too (`coordinator/hints.rs`).
//!
//! - A mark travels ahead of all paced work. The write's coordinator takes it to the owners in its reach before it answers
//!   (`coordinator/write/marking.rs`), by way of its replicas if they have a wider reach. The owners pass it on to the others.
//!   So a data center that rejoins needs only the links between mirrors. If no owner was in reach, the holders go on trying until one has it, also through a [bridge]. Catching up brings marks too,
//!   and holders remind the owners slowly, in case all that knew have been lost.
//! - A holder is one until a handoff that began after the write has reached W owners. A spare copy, made beside W owners,
//!   marks nothing, or one dead node would keep its keys marked for good.
//! - Anyone may set a mark, and a needless one costs a read no more than a question. Only a holder's own word strikes it
//!   off: the owner asks, and spares the marks that have been set since it asked. So messages may come in any order.
//! - An owner that has found another one unreachable does not know what marks that has for it. So from when the other is back until
//!   it says that it has passed them all on, reads ask it as if it were a holder.
//! - A node that is told by any but the write's coordinator asks nobody else to pass the mark on. While rings differ, each would
//!   take others for the owners, and marks would go round without end.
//! - When the [table] is full, a mark is on a whole partition and has no dots. Every read there asks its holders.
//! - An owner that does not vote yet may have a false ring, so it keeps marks in [reserve](mod@reserve).
//!
//! Nothing here is stored. A node that starts has each partition in which it has hints marked as a whole.

mod bridge;
mod reserve;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, Layout, NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::bridge::Bridging;
pub(crate) use self::bridge::relayed;
pub(crate) use self::reserve::{reserve, reserve_if_cut_off};
use self::table::Table;
pub(crate) use self::table::{Mark, Nodes, Subject};
use crate::health::Health;
use crate::local::Local;
use crate::message::Id;
use crate::steps::Steps;
use crate::store::Store;
use crate::timing::marks::{
    CLOGGED_PAUSE, CLOGGING_SENDINGS, LONGEST_RETURN, ROUND, SUSPICION, TELL_AGAIN_AFTER, TURN,
};
use crate::{Map, Time, Traffic};

/// How many peers are sent their marks at each beat.
const PEERS_PER_BEAT: usize = 64;
/// A message ends before the mark that would take it past a datagram.
const MESSAGE_BYTES: usize = 1000;
/// The most that a peer is sent before it has replied.
const MESSAGES_AT_ONCE: usize = 32;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum MarkMessage {
    /// `sent` is on the sender's clock. The reply repeats it, and `write`, which is the write that waits for the reply.
    Mark {
        sent: Time,
        write: Option<Id>,
        /// The receiver is to see the marks to the other owners.
        is_passed_on: bool,
        marks: Vec<Mark>,
    },
    Marked {
        sent: Time,
        write: Option<Id>,
        subjects: Vec<Subject>,
    },
    /// A mark for owners that the write's `coordinator` cannot reach. A receiver that is not one of them sends it on.
    /// A holder that looks for a [bridge] names itself, and makes up a `write`.
    Relay {
        coordinator: NodeId,
        write: Id,
        mark: Mark,
        to: Nodes,
    },
    /// The reply, which goes back the same way.
    Relayed {
        coordinator: NodeId,
        write: Id,
        news: RelayNews,
    },
    /// "In which of my partitions are you still a holder?"
    Inquire { sent: Time },
    Holding {
        sent: Time,
        /// `None` if it cannot be sure.
        partitions: Option<Steps>,
        /// The asker has confirmed every mark that this node has for it.
        has_told_all: bool,
    },
}

/// What has come of a [`MarkMessage::Relay`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RelayNews {
    /// The owners to which the relay has sent the mark. The others are down for it too.
    Trying(Nodes),
    Taken(NodeId),
}

/// What a node that is no owner can say of the hints that it has shown a read.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Custody {
    /// It has let go of no row of the partition for this long.
    pub undisturbed_for: Duration,
    /// It has started so lately that an owner may still have the only copy of a hint that it has lost.
    pub is_doubtful: bool,
}

/// A mark that an owner has yet to confirm.
#[derive(Clone, Copy)]
struct Unconfirmed {
    changed: Time,
    /// This node holds the hints, or has the mark from their coordinator. If it is no owner, one owner is to tell the others.
    is_first_hand: bool,
}

/// The marks that one owner has yet to confirm.
#[derive(Default)]
struct Outbox {
    subjects: BTreeMap<Subject, Unconfirmed>,
    last_sent: Option<Time>,
    /// How many messages of that sending have had no reply. Until they all have, the owner is sent only one at a time.
    unanswered: usize,
    /// That sending left some marks behind.
    has_more: bool,
    /// How many sendings in a row have had no reply, while the owner was neither healthy nor given up on.
    ignored: u32,
}

#[derive(Default)]
pub(crate) struct Marks {
    pub table: Table,
    pub reserve: Table,
    /// When most members were last out of reach.
    last_cut_off: Option<Time>,
    outboxes: BTreeMap<NodeId, Outbox>,
    bridging: Bridging,
    /// When rows were last let go of, for the partitions in which that was lately.
    released: Map<Partition, Time>,
    /// Since when each holder has been no member.
    departed: Map<NodeId, Time>,
    /// The other owners that have been unreachable, with until when, and have not passed on all their marks since.
    absentees: Map<NodeId, Time>,
    /// The owners and the holders whose turn has yet to come in this round.
    to_remind: BTreeSet<NodeId>,
    to_ask: BTreeSet<NodeId>,
    next_turn: Time,
    next_round: Time,
}

impl Marks {
    /// The failure detector has started again, so they would all seem to be back.
    pub fn forget_absentees(&mut self) {
        self.absentees.clear();
    }

    /// Rows of the partition are being let go of.
    pub fn note_release(&mut self, partition: Partition, now: Time) {
        self.released.insert(partition, now);
    }
}

pub(crate) fn subject_of(local: &Local, key: &Key) -> Subject {
    Subject {
        partition: local.partition_of(key),
        key: Some(local.settings.layout.hash_of(key)),
    }
}

/// The marks that a read of the key must heed.
pub(crate) fn on_key(local: &Local, key: &Key) -> SmallVec<[Mark; 0]> {
    let (table, partition) = (&local.marks.table, local.partition_of(key));
    let mut marks = SmallVec::from_iter(on_absentees(local, partition));
    if table.has_any_in(partition) {
        let subjects = [Subject::all_of(partition), subject_of(local, key)];
        marks.extend(subjects.into_iter().filter_map(|it| table.get(it).cloned()));
    }
    marks
}

/// What stands in for the marks that owners which have just come back have yet to pass on.
pub(crate) fn on_absentees(local: &Local, partition: Partition) -> Option<Mark> {
    let absentees = Some(&local.marks.absentees).filter(|it| !it.is_empty())?;
    let owners = local.view.ring().owners(partition);
    let is_back =
        |owner: &NodeId| absentees.contains_key(owner) && local.health(*owner) == Health::Healthy;
    let holders = Nodes::from_iter(owners.iter().copied().filter(is_back));
    (!holders.is_empty()).then_some(Mark {
        subject: Subject::all_of(partition),
        holders,
        token: None,
    })
}

/// To be called at each beat for every member that shares a partition with this node.
pub(crate) fn watch_fellow_owner(local: &mut Local, owner: NodeId) {
    if !local.is_reachable(owner) {
        local.marks.absentees.insert(owner, local.now);
    } else if local.marks.absentees.contains_key(&owner) {
        let sent = local.now;
        local.send(owner, Traffic::Request, MarkMessage::Inquire { sent });
    }
}

/// This node has stored a delta that may be on too few owners. Its coordinator tells them.
pub(crate) fn hold(local: &mut Local, key: &Key, delta: &Row) {
    let mark = Mark {
        subject: subject_of(local, key),
        holders: Nodes::from_iter([local.me]),
        token: Some(delta.nameless()),
    };
    set(local, mark);
}

fn set(local: &mut Local, mark: Mark) -> Subject {
    let subject = mark.subject;
    let own_row = || own_row(&mut local.store, &local.settings.layout, subject);
    local.marks.table.set(mark, local.now, own_row)
}

fn own_row(store: &mut Store, layout: &Layout, subject: Subject) -> Option<Arc<Row>> {
    store.cached_row(&layout.key_at(subject.partition, subject.key?))
}

/// A disk does not say which of its hints are of degraded writes.
pub(crate) fn hold_every_hint(local: &mut Local) {
    reserve::reserve_every_row(local);
    for stray in local.partitions.strays().clone() {
        let mark = Mark {
            subject: Subject::all_of(stray),
            holders: Nodes::from_iter([local.me]),
            token: None,
        };
        let subject = set(local, mark);
        pass_on(local, subject, true);
    }
}

/// W owners have been given every row of the partition that this node had at `began`.
pub(crate) fn handed_off(local: &mut Local, partition: Partition, began: Time) {
    let me = local.me;
    let is_struck = |holder, last_set| holder == me && last_set < began;
    local.marks.table.strike(partition, is_struck);
}

/// Takes a mark on another node's word, and says which of this node's it has become. It may name members that this node has
/// yet to hear of.
pub(crate) fn take(local: &mut Local, mut mark: Mark) -> Option<Subject> {
    let partition = mark.subject.partition;
    let has_hints = local.partitions.strays().contains(&partition);
    mark.holders.retain(|it| *it != local.me || has_hints);
    (local.partitions.has(partition) && !mark.holders.is_empty()).then(|| set(local, mark))
}

fn pass_on(local: &mut Local, subject: Subject, is_first_hand: bool) {
    let owners = local.view.ring().owners(subject.partition);
    for &owner in owners.iter().filter(|owner| **owner != local.me) {
        let outbox = local.marks.outboxes.entry(owner).or_default();
        let was_first_hand = (outbox.subjects.get(&subject)).is_some_and(|it| it.is_first_hand);
        let unconfirmed = Unconfirmed {
            changed: local.now,
            is_first_hand: is_first_hand || was_first_hand,
        };
        outbox.subjects.insert(subject, unconfirmed);
    }
}

/// Whether `owner` is to see this mark to the other owners.
fn is_left_to(local: &Local, owner: NodeId, subject: &Subject) -> bool {
    let unconfirmed = (local.marks.outboxes.get(&owner)).and_then(|it| it.subjects.get(subject));
    unconfirmed.is_some_and(|it| it.is_first_hand)
        && !local.partitions.of(subject.partition).is_owner
}

/// A write is waiting, whose coordinator may believe in other owners, or be unable to reach them.
fn tell_owners_now(local: &mut Local, subject: Subject) {
    for &owner in local.view.ring().owners(subject.partition).iter() {
        if let Some(mark) = local
            .marks
            .table
            .get(subject)
            .filter(|_| !local.is_down(owner))
        {
            send(local, owner, vec![mark.clone()], true);
        }
    }
}

/// `None` from an owner, and from a node that cannot read its disk.
pub(crate) fn custody(local: &Local, partition: Partition) -> Option<Custody> {
    if !local.store.is_open() || local.partitions.of(partition).is_owner {
        return None;
    }
    let running_for = local.now - local.run_began;
    let released = local.marks.released.get(&partition);
    let undisturbed_for = released.map_or(SUSPICION, |released| local.now - *released);
    Some(Custody {
        undisturbed_for: undisturbed_for.min(running_for),
        is_doubtful: running_for < SUSPICION,
    })
}

pub(crate) fn receive(local: &mut Local, from: NodeId, message: MarkMessage) {
    match message {
        MarkMessage::Mark {
            sent,
            write,
            is_passed_on,
            marks,
        } => {
            let subjects = marks.iter().map(|mark| mark.subject).collect();
            for mark in marks {
                if let Some(subject) = take(local, mark).filter(|_| is_passed_on) {
                    pass_on(local, subject, write.is_some());
                    if write.is_some() && !local.partitions.of(subject.partition).is_owner {
                        tell_owners_now(local, subject);
                    }
                }
            }
            let marked = MarkMessage::Marked {
                sent,
                write,
                subjects,
            };
            local.send(from, Traffic::Request, marked);
        }
        MarkMessage::Marked { sent, subjects, .. } => confirmed(local, from, sent, &subjects),
        MarkMessage::Relay {
            coordinator,
            write,
            mark,
            mut to,
        } => {
            let news = if to.contains(&local.me) {
                take(local, mark).inspect(|subject| pass_on(local, *subject, true));
                RelayNews::Taken(local.me)
            } else {
                let layout = &local.settings.layout;
                to.truncate(layout.datacenters.len() * layout.replicas_per_dc);
                to.retain(|it| local.view.is_present(*it) && !local.is_down(*it));
                for &owner in &to {
                    let relay = MarkMessage::Relay {
                        coordinator,
                        write,
                        mark: mark.clone(),
                        to: Nodes::from_iter([owner]),
                    };
                    local.ask(owner, Traffic::Request, relay);
                }
                RelayNews::Trying(to)
            };
            let relayed = MarkMessage::Relayed {
                coordinator,
                write,
                news,
            };
            local.send(from, Traffic::Request, relayed);
        }
        MarkMessage::Relayed { coordinator, .. } => {
            if coordinator != local.me && local.view.is_present(coordinator) {
                local.send(coordinator, Traffic::Request, message);
            }
        }
        MarkMessage::Inquire { sent } => {
            // An owner may have the only other copy of what a disk has lost, and a mark makes reads ask every owner.
            let is_sure = local.store.is_open() && local.now - local.run_began >= SUSPICION;
            let is_held = |it: &Partition| own_marks(local, *it).next().is_some();
            let held = || Steps::to(&Vec::from_iter(partitions_of(local, from).filter(is_held)));
            let outbox = local.marks.outboxes.get(&from);
            let holding = MarkMessage::Holding {
                sent,
                partitions: is_sure.then(held),
                has_told_all: outbox.is_none_or(|outbox| outbox.subjects.is_empty()),
            };
            local.send(from, Traffic::Request, holding);
        }
        MarkMessage::Holding {
            sent,
            partitions,
            has_told_all,
        } => {
            let Marks {
                table, absentees, ..
            } = &mut local.marks;
            if has_told_all && absentees.get(&from).is_some_and(|until| *until < sent) {
                absentees.remove(&from);
            }
            let Some(held) = partitions.map(|it| BTreeSet::from_iter(it.partitions())) else {
                return;
            };
            for partition in Vec::from_iter(table.partitions().filter(|it| !held.contains(it))) {
                table.strike(partition, |holder, last_set| {
                    holder == from && last_set < sent
                });
            }
        }
    }
}

/// The marked partitions that `owner` owns.
fn partitions_of(local: &Local, owner: NodeId) -> impl Iterator<Item = Partition> {
    let is_owned = move |it: &Partition| local.view.ring().owners(*it).contains(&owner);
    local.marks.table.partitions().filter(is_owned)
}

fn own_marks(local: &Local, partition: Partition) -> impl Iterator<Item = &Mark> {
    let marks = local.marks.table.in_partition(partition);
    marks.filter(|mark| mark.holders.contains(&local.me))
}

fn confirmed(local: &mut Local, from: NodeId, sent: Time, subjects: &[Subject]) {
    for subject in subjects
        .iter()
        .filter(|it| local.partitions.has(it.partition))
    {
        let tells_others = is_left_to(local, from, subject);
        let owners = local.view.ring().owners(subject.partition);
        for owner in (owners.iter().filter(|_| tells_others)).chain([&from]) {
            if let Some(Outbox { subjects, .. }) = local.marks.outboxes.get_mut(owner)
                && subjects.get(subject).is_some_and(|it| it.changed < sent)
            {
                subjects.remove(subject);
            }
        }
    }
    let outbox = local.marks.outboxes.get_mut(&from);
    if let Some(outbox) = outbox.filter(|it| it.last_sent == Some(sent) && it.unanswered > 0) {
        outbox.unanswered -= 1;
        if outbox.unanswered == 0 && outbox.has_more {
            send_outbox(local, from);
        }
    }
}

fn is_limping(local: &Local, owner: NodeId) -> bool {
    local.health(owner) != Health::Healthy && local.may_yet_answer(owner)
}

pub(crate) fn beat(local: &mut Local) {
    if local.view.founded {
        reserve::review(local);
    }
    let now = local.now;
    let is_due = |(owner, outbox): &(&NodeId, &Outbox)| {
        let round_trip = local.detector.round_trip(**owner).unwrap_or_default();
        let pause = match local.is_down(**owner) {
            true => TELL_AGAIN_AFTER,
            false => TELL_AGAIN_AFTER.max(2 * round_trip),
        };
        // Marks that fit no datagram go by stream, and could keep a thin link too full for their replies.
        let is_clogging = outbox.ignored >= CLOGGING_SENDINGS && is_limping(local, **owner);
        let pause = if is_clogging {
            pause.max(CLOGGED_PAUSE)
        } else {
            pause
        };
        !outbox.subjects.is_empty()
            && outbox.last_sent.is_none_or(|at| now - at >= pause)
            && !local.is_cut_off(**owner)
    };
    let due = local.marks.outboxes.iter().filter(is_due);
    let mut due = Vec::from_iter(due.map(|(owner, outbox)| (outbox.last_sent, *owner)));
    due.sort_unstable();
    for (_, owner) in due.into_iter().take(PEERS_PER_BEAT) {
        let is_limping = is_limping(local, owner);
        let outbox = local.marks.outboxes.entry(owner).or_default();
        outbox.ignored = if is_limping && outbox.unanswered > 0 {
            outbox.ignored.saturating_add(1)
        } else {
            0
        };
        send_outbox(local, owner);
    }
    if now >= local.marks.next_round {
        local.marks.next_round = now + ROUND;
        forget_old(local);
        line_up(local);
    }
    if now >= local.marks.next_turn {
        local.marks.next_turn = now + TURN;
        take_turns(local);
        bridge::take_turn(local);
    }
}

fn send_outbox(local: &mut Local, owner: NodeId) {
    let Some(outbox) = local.marks.outboxes.get(&owner) else {
        return;
    };
    let marks = |is_passed_on: bool| {
        let local = &*local;
        let subjects = outbox.subjects.keys();
        let subjects = subjects.filter(move |it| is_left_to(local, owner, it) == is_passed_on);
        subjects.filter_map(|it| local.marks.table.get(*it))
    };
    let most = most_messages(outbox.unanswered == 0 && !local.is_down(owner));
    let mut messages = pack(marks(true), most);
    let passed_on = messages.len();
    messages.extend(pack(marks(false), most - passed_on));
    let packed = messages.iter().map(Vec::len).sum::<usize>();
    if let Some(outbox) = local.marks.outboxes.get_mut(&owner) {
        outbox.last_sent = Some(local.now);
        outbox.unanswered = messages.len();
        outbox.has_more = packed < outbox.subjects.len();
    }
    for (index, marks) in messages.into_iter().enumerate() {
        send(local, owner, marks, index < passed_on);
    }
}

/// An owner that is not prompt may be overloaded, and more would keep it so.
fn most_messages(is_prompt: bool) -> usize {
    if is_prompt { MESSAGES_AT_ONCE } else { 1 }
}

/// As many of the marks as fit in `most` messages.
fn pack<'a>(marks: impl Iterator<Item = &'a Mark>, most: usize) -> Vec<Vec<Mark>> {
    let (mut messages, mut bytes) = (Vec::<Vec<Mark>>::new(), MESSAGE_BYTES);
    for mark in marks {
        if bytes + mark.bytes() > MESSAGE_BYTES {
            if messages.len() == most {
                break;
            }
            messages.push(Vec::new());
            bytes = 0;
        }
        bytes += mark.bytes();
        messages
            .last_mut()
            .expect("one has begun")
            .push(mark.clone());
    }
    messages
}

fn send(local: &mut Local, owner: NodeId, marks: Vec<Mark>, is_passed_on: bool) {
    let message = MarkMessage::Mark {
        sent: local.now,
        write: None,
        is_passed_on,
        marks,
    };
    local.send(owner, Traffic::Request, message);
}

fn forget_old(local: &mut Local) {
    let (me, now, view, marks) = (local.me, local.now, &local.view, &mut local.marks);
    marks
        .absentees
        .retain(|_, until| now - *until < LONGEST_RETURN);
    marks.released.retain(|_, at| now - *at < SUSPICION);
    let departed = marks
        .table
        .holders()
        .into_iter()
        .filter(|it| *it != me && !view.is_present(*it));
    let since = |holder| (holder, marks.departed.get(&holder).copied().unwrap_or(now));
    marks.departed = departed.map(since).collect();
    for partition in Vec::from_iter(marks.table.partitions()) {
        let has_hints = local.partitions.strays().contains(&partition);
        let is_owner = local.partitions.of(partition).is_owner;
        marks.table.strike(partition, |holder, last_set| {
            match marks.departed.get(&holder) {
                _ if holder == me => !has_hints,
                Some(since) => now - *since >= SUSPICION,
                // This node's ring may be behind that of the one that told it.
                None => !is_owner && now - last_set >= SUSPICION,
            }
        });
    }
    marks.outboxes.retain(|owner, Outbox { subjects, .. }| {
        subjects.retain(|subject, _| marks.table.get(*subject).is_some());
        !subjects.is_empty() && view.is_present(*owner)
    });
}

/// Begins another round of reminders or of inquiries, if the last is over. Marks that have just been set need neither, and
/// their owners are likely to be short of time.
fn line_up(local: &mut Local) {
    let (me, marks) = (local.me, &mut local.marks);
    let settled = || marks.table.set_before(local.now.saturating_sub(ROUND * 2));
    if marks.to_remind.is_empty() {
        let held = settled().filter(|mark| mark.holders.contains(&me));
        let owners = held.flat_map(|it| local.view.ring().owners(it.subject.partition).to_vec());
        marks.to_remind = owners.filter(|it| *it != me).collect();
    }
    if marks.to_ask.is_empty() {
        let owned = settled().filter(|it| local.partitions.of(it.subject.partition).is_owner);
        marks.to_ask = owned.flat_map(|mark| mark.holders.clone()).collect();
    }
}

/// Reminds one owner of the marks that this node is a holder of, and asks one holder whether it still is.
fn take_turns(local: &mut Local) {
    let is_worth_trying = |local: &Local, it| local.view.is_present(it) && !local.is_cut_off(it);
    while let Some(owner) = local.marks.to_remind.pop_first() {
        if is_worth_trying(local, owner) {
            let marks = partitions_of(local, owner).flat_map(|it| own_marks(local, it));
            let mut marks = Vec::from_iter(marks.map(|mark| mark.subject));
            // Not all of them may fit.
            local.rng.shuffle(&mut marks);
            let marks = marks.iter().filter_map(|it| local.marks.table.get(*it));
            let is_prompt = local.health(owner) == Health::Healthy && !local.pacer.is_strained();
            for marks in pack(marks, most_messages(is_prompt)) {
                send(local, owner, marks, false);
            }
            break;
        }
    }
    while let Some(holder) = local.marks.to_ask.pop_first() {
        if is_worth_trying(local, holder) {
            let sent = local.now;
            local.send(holder, Traffic::Request, MarkMessage::Inquire { sent });
            break;
        }
    }
}
