//! A read: ask the nearest R owners, merge what they have, and say so if fewer than R could vote.
//!
//! A coordinator that is itself an owner sends the hash of its own row, so a replica that agrees replies
//! in a few bytes and one that differs replies with its row. Either way it is one round trip. A reply
//! that is late is asked for again and from the next owner as well, and whichever comes first counts.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::{Dot, Row};
use cartwheel_ring::{NodeId, Owners, Space};
use smallvec::SmallVec;

use super::hedging::POSTPONEMENT;
use super::read_repair::ReadRepairs;
use crate::backoff::Backoff;
use crate::local::{Local, ReplyTo};
use crate::membership::{Wait, probe};
use crate::message::{Id, ReplicaRequest};
use crate::readiness::Readiness;
use crate::store::{Digest, Page, PageStart, Parcel};
use crate::time::millis;
use crate::timing::read::{DEGRADE_AFTER, LONGEST_RESEND_PAUSE};
use crate::{Found, Read, Refusal, Time, Traffic};

/// Once all have replied: how long to keep asking for a token's write, or for one to become fit.
const TOKEN_PATIENCE: Duration = millis(120);
const FITNESS_PATIENCE: Duration = millis(400);
const ASK_AGAIN_AFTER: Duration = millis(40);
const RECHECK: Duration = millis(6);
/// How far down each data center's preference list to look for a previous owner.
const PREVIOUS_OWNERS_ASKED: usize = 4;

struct Asked {
    node: NodeId,
    tries: u32,
    sent: Time,
    /// When to ask it again.
    due: Time,
    is_awaited: bool,
    /// It has said that it is waiting for a slow disk.
    has_declined: bool,
    has_replied: bool,
    readiness: Readiness,
    /// Which of the read's copies it holds.
    copy: Option<usize>,
}

pub(super) struct Reading {
    id: Id,
    pub read: Read,
    /// The dead versions of an object that an earlier attempt learnt of.
    known_dead: Row,
    owners: Owners,
    began: Time,
    pub wake: Time,
    next_look: Time,
    asked: SmallVec<[Asked; 3]>,
    /// The distinct pages that have come. The coordinator's own, if it has one, is the first.
    copies: SmallVec<[Page; 2]>,
    own: Option<Digest>,
    /// The merge of their rows.
    merged: Option<Arc<Row>>,
    /// The copies that are not fit to answer, if the read will make do with any.
    unfit: Vec<Row>,
    /// The size of a page that was beyond the read's `max_bytes`, and so was neither decoded nor kept.
    pub too_large: Option<usize>,
    /// Whether an owner has voted that another owner has lately taken for a member.
    has_vouched_vote: bool,
}

impl Reading {
    pub fn new(local: &mut Local, id: Id, read: Read, known_dead: Row) -> Self {
        let now = local.now;
        let (owners, state) =
            (local.owners_of(&read.key), local.partitions.of(local.partition_of(&read.key)));
        let (asked, copies) = (SmallVec::new(), SmallVec::new());
        let mut reading = Self {
            id,
            read,
            known_dead,
            owners,
            began: now,
            wake: now,
            next_look: now + RECHECK,
            asked,
            copies,
            own: None,
            merged: None,
            unfit: Vec::new(),
            too_large: None,
            has_vouched_vote: false,
        };
        let start = PageStart { from: reading.read.page.from, known_dead: &reading.known_dead };
        // A copy that is cold is asked for later, like any other owner's.
        if state.is_owner
            && state.readiness > Readiness::WriteOnly
            && let Ok(page) = local.store.page(&reading.read.key, start)
            && reading.make_room_for(&page)
            && let Ok(row) = local.store.decode(&reading.read.key, &page.row)
        {
            reading.merged = Some(row);
            reading.has_vouched_vote =
                state.readiness == Readiness::Quorum && local.is_vouched_for(&reading.owners);
            let (node, readiness, due) = (local.me, state.readiness, now + ASK_AGAIN_AFTER);
            reading.asked.push(Asked {
                node,
                tries: 1,
                sent: now,
                due,
                is_awaited: false,
                has_declined: false,
                has_replied: true,
                readiness,
                copy: Some(0),
            });
            reading.own = Some(local.store.digest_of(&reading.read.key, &page.row));
            reading.copies.push(page);
        }
        reading
    }

    /// Says whether the page may be kept.
    fn make_room_for(&mut self, page: &Page) -> bool {
        self.too_large = self.too_large.max(Some(page.bytes()).filter(|bytes| *bytes > self.read.max_bytes));
        self.too_large.is_none()
    }

    pub fn found(
        &mut self,
        local: &mut Local,
        ReplyTo { node: from, traffic }: ReplyTo,
        owners: u32,
        readiness: Readiness,
        page: Option<Page>,
    ) {
        let fits = page.as_ref().is_none_or(|page| self.make_room_for(page));
        let Some(asked) = self.asked.iter_mut().find(|asked| asked.node == from && asked.is_awaited) else {
            return;
        };
        (asked.is_awaited, asked.due) = (false, local.now + ASK_AGAIN_AFTER);
        asked.has_replied = true;
        // Only the first try is sent as a request, so such a reply's round trip is known.
        if traffic == Traffic::Request || asked.tries == 1 {
            local.liveness.timed(from, Wait::Network, local.now - asked.sent);
        }
        if readiness < Readiness::Quorum {
            local.liveness.found_catching_up(from, local.now);
        }
        let copy = match page {
            Some(page) if readiness == Readiness::WriteOnly && fits => {
                self.unfit.push(Row::decode(&page.row).unwrap_or_default());
                return;
            }
            _ if readiness == Readiness::WriteOnly || !fits => return,
            None if self.own.is_some() => 0,
            None => return,
            Some(page) => match self.copies.iter().position(|copy| copy.row == page.row) {
                Some(copy) => copy,
                None => {
                    let Ok(row) = Row::decode(&page.row) else { return };
                    self.merged = Some(Arc::new(match &self.merged {
                        Some(merged) => merged.merge(&row),
                        None => row,
                    }));
                    self.copies.push(page);
                    self.copies.len() - 1
                }
            },
        };
        let agrees = owners == self.owners.digest();
        asked.readiness = asked.readiness.max(if agrees { readiness } else { Readiness::DegradedOnly });
        asked.copy = Some(copy);
    }

    /// The replica may yet answer, so it is still awaited; but another is asked at once.
    pub fn declined(&mut self, from: NodeId) {
        self.asked.iter_mut().filter(|asked| asked.node == from).for_each(|asked| asked.has_declined = true);
    }

    /// The replica says that it has sent its page. The page would have come first, so if it is awaited it was lost.
    pub fn already_sent(&mut self, local: &mut Local, from: NodeId, copy: Id) {
        if let Some(asked) = self.asked.iter_mut().find(|asked| asked.node == from && asked.is_awaited) {
            local.send(from, Traffic::Hedge, ReplicaRequest::Missed { id: self.id, copy });
            asked.due = asked.due.min(local.now + RECHECK);
            self.wake = self.wake.min(asked.due);
        }
    }

    /// Returns the outcome, once there is one.
    pub fn advance(
        &mut self,
        local: &mut Local,
        repairs: &mut ReadRepairs,
    ) -> Option<Result<Found, Refusal>> {
        let votes = self.asked.iter().filter(|asked| asked.readiness == Readiness::Quorum).count();
        let r = self.votes_needed(local, votes);
        let has_tokens = self.read.after.is_empty()
            || self.merged.as_ref().is_some_and(|row| row.covers(&self.read.after));
        if votes >= r && has_tokens {
            return Some(Ok(self.finish(local, repairs, false)));
        }

        self.postpone_hedges(local);
        let may_degrade = !self.copies.is_empty() && !self.read.strict;
        self.ask_owners(local, if votes >= r { self.owners.len() } else { r }, may_degrade);
        let elapsed = local.now - self.began;
        let is_expected = |node| !local.is_suspect(node) && local.may_yet_answer(node);
        let is_hopeful = self.asked.iter().any(|asked| asked.is_awaited && is_expected(asked.node));
        if may_degrade
            && (elapsed >= DEGRADE_AFTER || !is_hopeful && (has_tokens || elapsed >= TOKEN_PATIENCE))
        {
            return Some(Ok(self.finish(local, repairs, true)));
        }
        let has_asked_more = !is_hopeful && self.copies.is_empty() && self.ask_previous_owners(local);
        // A suspect is worth waiting for, when the alternative is a refusal: it may only be slow.
        let may_reply = |asked: &Asked| !asked.has_replied && local.may_yet_answer(asked.node);
        // A read that will make do with any copy has a write waiting behind it, and that is promised in time.
        let is_out_of_time = self.read.or_any_copy && elapsed >= DEGRADE_AFTER;
        let is_patient =
            is_hopeful || has_asked_more || (!is_out_of_time && self.asked.iter().any(may_reply));
        if !is_patient && elapsed >= FITNESS_PATIENCE {
            if self.read.or_any_copy {
                let merged = self.merged.take().unwrap_or_default();
                self.merged =
                    Some(self.unfit.iter().fold(merged, |merged, copy| Arc::new(merged.merge(copy))));
                return Some(Ok(self.finish(local, repairs, true)));
            }
            let refusal = if self.copies.is_empty() { Refusal::Unavailable } else { Refusal::OnlyDegraded };
            return Some(Err(refusal));
        }

        self.ask_again(local, !is_hopeful && !has_asked_more);
        let due = self
            .asked
            .iter()
            .filter(|asked| asked.is_awaited && asked.tries == 1)
            .map(|asked| asked.due)
            .min();
        self.wake = due.filter(|_| is_hopeful).unwrap_or(local.now + RECHECK);
        if !has_tokens {
            self.look_again_nearby(local);
        }
        None
    }

    /// A reply has come from a replica that another owner has lately taken for a member.
    pub fn note_vouched(&mut self, owners: u32, readiness: Readiness) {
        self.has_vouched_vote |= readiness == Readiness::Quorum && owners == self.owners.digest();
    }

    /// An owner that is cut off cannot know that it has been removed or replaced. In a quorum of two the other
    /// owner knows. Alone, it needs another's recent word, and a strict read relies on no clock to say "recent".
    fn votes_needed(&self, local: &Local, votes: usize) -> usize {
        let r = self.read.r.unwrap_or(local.settings.r);
        let may_stand_alone = !self.read.strict && (votes == 0 || self.has_vouched_vote);
        if may_stand_alone { r } else { r.max(self.owners.len().min(2)) }
    }

    fn postpone_hedges(&mut self, local: &mut Local) {
        for asked in self.asked.iter_mut().filter(|asked| asked.is_awaited && asked.tries == 1) {
            if local.now >= asked.due && !local.hedges.spend(local.now - asked.sent) {
                local.counters.hedges_postponed += 1;
                asked.due = local.now + POSTPONEMENT;
            }
        }
    }

    /// Asks more owners, nearest first, until `wanted` of them have voted or can be expected to.
    fn ask_owners(&mut self, local: &mut Local, wanted: usize, skip_suspects: bool) {
        let is_promising =
            |local: &Local, node| !local.is_suspect(node) && !local.liveness.is_catching_up(node, local.now);
        let is_on_time = |asked: &Asked| {
            asked.is_awaited && !asked.has_declined && asked.tries == 1 && local.now < asked.due
        };
        let will_vote = |asked: &&Asked| {
            asked.readiness == Readiness::Quorum || is_on_time(asked) && is_promising(local, asked.node)
        };
        let mut expected = self.asked.iter().filter(will_vote).count();
        let is_late = self.asked.iter().any(|asked| asked.is_awaited && !is_on_time(asked));
        while expected < wanted {
            let unasked =
                self.owners.iter().filter(|owner| self.asked.iter().all(|asked| asked.node != **owner));
            let Some(&owner) = unasked.min_by_key(|owner| slowness(local, **owner)) else { return };
            if skip_suspects && local.is_suspect(owner) {
                return;
            }
            expected += usize::from(is_promising(local, owner));
            self.ask(local, owner, if is_late { Traffic::Hedge } else { Traffic::Request });
        }
    }

    /// When every owner of a partition is new at once, only those they took over from can answer. The same
    /// nodes are its first fallbacks.
    fn ask_previous_owners(&mut self, local: &mut Local) -> bool {
        let (partition, ring) = (local.partition_of(&self.read.key), local.view.ring());
        let depth = local.settings.layout.replicas_per_dc + PREVIOUS_OWNERS_ASKED;
        let likely = (0..local.settings.layout.datacenters.len())
            .flat_map(|dc| ring.preference_list(dc, partition).take(depth));
        // This node may have been a fallback of last resort.
        let likely = likely
            .filter(|node| !self.read.or_any_copy || *node != local.me)
            .chain(self.read.or_any_copy.then_some(local.me));
        let is_unasked = |node: &NodeId| self.asked.iter().all(|asked| asked.node != *node);
        let nodes: Vec<_> = likely.filter(is_unasked).filter(|node| !local.is_suspect(*node)).collect();
        for node in &nodes {
            self.ask(local, *node, Traffic::Request);
        }
        !nodes.is_empty()
    }

    fn ask(&mut self, local: &mut Local, node: NodeId, traffic: Traffic) {
        local.ask(node, traffic, self.question());
        let (sent, due) = (local.now, local.now + local.liveness.patience(node, Wait::Network));
        self.asked.push(Asked {
            node,
            tries: 1,
            sent,
            due,
            is_awaited: true,
            has_declined: false,
            has_replied: false,
            readiness: Readiness::WriteOnly,
            copy: None,
        });
    }

    /// Repeats questions whose replies are late, and with `even_answered` those whose replies would not do.
    fn ask_again(&mut self, local: &mut Local, even_answered: bool) {
        for index in 0..self.asked.len() {
            let asked = &mut self.asked[index];
            let node = asked.node;
            if local.now >= asked.due && (asked.is_awaited || even_answered && self.owners.contains(&node)) {
                let pause = Backoff { first: local.liveness.patience(node, Wait::Network), doublings: 4 }
                    .pause(asked.tries)
                    .min(LONGEST_RESEND_PAUSE);
                if local.is_suspect(node) {
                    probe(local, node);
                }
                (asked.tries, asked.due, asked.is_awaited) = (asked.tries + 1, local.now + pause, true);
                local.ask(node, Traffic::Hedge, self.question());
            }
        }
    }

    /// A token's write is most likely on its way here, and will come sooner than a reply from where it was made.
    fn look_again_nearby(&mut self, local: &mut Local) {
        self.wake = self.wake.min(local.now + RECHECK);
        let has_answered = |asked: &&mut Asked| !asked.is_awaited && asked.copy.is_some();
        let nearest =
            self.asked.iter_mut().filter(has_answered).min_by_key(|asked| local.remoteness(asked.node));
        let Some(asked) = nearest.filter(|asked| local.view.dc_of(asked.node) == local.dc) else { return };
        if local.now >= self.next_look && local.now - self.began < TOKEN_PATIENCE {
            let node = asked.node;
            (asked.tries, asked.is_awaited, self.next_look) = (asked.tries + 1, true, local.now + RECHECK);
            local.ask(node, Traffic::Hedge, self.question());
        }
    }

    fn question(&self) -> ReplicaRequest {
        ReplicaRequest::Read {
            id: self.id,
            key: self.read.key.clone(),
            page: self.read.page.from,
            known_dead: self.known_dead.clone(),
            have: self.own,
            even_unfit: self.read.or_any_copy,
        }
    }

    fn finish(&mut self, local: &mut Local, repairs: &mut ReadRepairs, degraded: bool) -> Found {
        let mut merged = self.merged.take().unwrap_or_default();
        if !self.known_dead.is_empty() {
            merged = Arc::new(merged.merge(&self.known_dead));
        }
        let whole = match &*self.copies {
            [only] if self.known_dead.is_empty() => only.row.clone(),
            _ => merged.encode().into(),
        };
        let (found, values) = answer(&self.read, merged, whole.clone(), &self.copies, degraded);
        if self.copies.len() > 1 {
            let is_behind = |asked: &&Asked| asked.copy.is_some_and(|copy| self.copies[copy].row != whole);
            let behind = self.asked.iter().filter(is_behind).map(|asked| asked.node);
            let parcel = Parcel { key: self.read.key.clone(), row: found.row.clone(), values };
            repairs.schedule(local, parcel, behind.filter(|node| self.owners.contains(node)));
        }

        // Against the farthest of those asked at the start: it cannot have been quicker than that.
        let first_asked =
            self.asked.iter().filter(|asked| asked.sent == self.began && asked.node != local.me);
        // A detour around owners that are catching up is no sign of load, and a slower pace would prolong it.
        let is_behind = |asked: &Asked| {
            asked.node != local.me && !asked.is_awaited && asked.readiness < Readiness::Quorum
        };
        if !self.asked.iter().any(is_behind)
            && let Some(least) =
                first_asked.map(|asked| local.liveness.distance(local.view.dc_of(asked.node))).max()
        {
            local.pacer.observe((local.now - self.began).saturating_sub(least));
        }
        found
    }
}

/// For sorting owners, best first.
fn slowness(local: &Local, owner: NodeId) -> impl Ord + use<> {
    let (is_suspect, distance) = local.remoteness(owner);
    (is_suspect, local.liveness.is_lagging(owner), distance)
}

/// The answer, from the merged row in both its forms and the replicas' pages, with the dot of each value.
///
/// An object's page ends where the shortest of theirs does. Up to there, a version that is live in the
/// merge is live on some replica and within that replica's page, so its value is at hand. If all
/// of one replica's page is dead in the merge, the answer may have a `next` and no version.
pub(super) fn answer(
    read: &Read,
    whole: Arc<Row>,
    encoded: Bytes,
    copies: &[Page],
    degraded: bool,
) -> (Found, Vec<(Dot, Bytes)>) {
    if read.key.space() == Space::Cart {
        return (
            Found { row: encoded, decoded: whole, values: Vec::new(), next: None, degraded },
            Vec::new(),
        );
    }
    let whole = whole.versions_left(&read.page);
    let value_of = |dot: Dot| {
        copies.iter().find_map(|copy| {
            Some(&copy.values[copy.values.binary_search_by_key(&dot, |(dot, _)| *dot).ok()?])
        })
    };
    let end = copies.iter().filter_map(|copy| copy.until).min();
    let (mut values, mut next) = (Vec::new(), None);
    for dot in whole.live_dots(read.page.from) {
        match value_of(dot).filter(|_| end.is_none_or(|end| dot < end)) {
            Some(version) => values.push(version.clone()),
            None => {
                next = Some(dot);
                break;
            }
        }
    }
    let (page, bare) =
        (whole.page(read.page.from, next), values.iter().map(|(_, value)| value.clone()).collect());
    (
        Found {
            row: page.encode().into(),
            decoded: Arc::new(page),
            values: bare,
            next: next.map(|until| whole.cursor_after(&read.page, until)),
            degraded,
        },
        values,
    )
}
