//! Listing keys: one page, from a read quorum of every partition on it.
//!
//! The page's partitions are grouped by their owners, and all groups are asked at once. So a wide range with few keys
//! takes one round trip. Each group follows the rules of a read, except that even a degraded answer needs R owners that
//! are fit to answer. The page ends at the first place that one of them has not covered.
//!
//! A key is live in a merge only if it is live in one of the copies, so replicas send nothing about deleted keys.
//! The holders of degraded writes are asked too, as [`hints`] says. One of them may have a removal, so only a read can
//! then tell which keys are live.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_ring::{Key, NodeId, Owners, Partition};

use super::Progress;
use super::hints::{self, Heard, Holders};
use super::read::quorum::{self, Tally, Verdict};
use crate::backoff::Backoff;
use crate::budget::Purpose;
use crate::health::Wait;
use crate::local::Local;
use crate::membership::{Backing, probe, watch};
use crate::message::{Id, ReplicaRequest};
use crate::message::{KeysHeld, ListRequest, ListResponse, LiveKey};
use crate::readiness::Readiness;
use crate::timing::read::{ASK_AGAIN_AFTER, LONGEST_RESEND_PAUSE, RECHECK};
use crate::{List, Listed, ListedKey, Map, Place, Refusal, Reply, Ticket, Time, Traffic};

/// A group may look at twice its share of the page's limit, and this many rows more. So a group that happens to have
/// many keys seldom ends the page early.
const SPARE_ROWS: usize = 16;

/// One page, from its first question to its answer.
pub(super) struct Listing {
    pub ticket: Ticket,
    limit: usize,
    is_strict: bool,
    /// Where the page ends if no owner stops sooner.
    end: Place,
    began: Time,
    /// The same, on the clock that counts pauses.
    really_began: Time,
    pub wake: Time,
    groups: Vec<Group>,
}

/// The page's partitions that have the same owners.
struct Group {
    owners: Owners,
    request: ListRequest,
    asked: Vec<Asked>,
    holders: Holders,
    is_complete: bool,
    is_degraded: bool,
}

/// An owner or a holder that has been asked.
struct Asked {
    node: NodeId,
    tries: u32,
    sent: Time,
    /// When to ask it again.
    due: Time,
    is_awaited: bool,
    is_owner: bool,
    heard: Heard,
    /// Its best reply so far.
    held: Option<KeysHeld>,
}

impl Listing {
    pub fn new(local: &mut Local, id: Id, ticket: Ticket, list: List) -> Self {
        let List {
            space,
            from,
            until,
            limit,
            strict,
        } = list;
        let (first, limit) = (from.partition().0, limit.clamp(1, List::MAX_LIMIT));
        let until = until
            .0
            .min(first.saturating_add(List::MAX_PARTITIONS))
            .min(local.settings.layout.partitions);
        let (mut groups, mut by_digest) = (Vec::<Group>::new(), Map::<u32, usize>::default());
        let mut end = Place::start_of(Partition(until)).max(from);
        for partition in (first..until).map(Partition) {
            let owners = local.view.ring().owners(partition);
            let at = *by_digest.entry(owners.digest()).or_insert(groups.len());
            if at == groups.len() {
                watch(local, &owners);
                let request = ListRequest {
                    id,
                    owners: owners.digest(),
                    space,
                    from,
                    partitions: Vec::new(),
                    limit: 0,
                    is_to_holder: false,
                    round: 0,
                };
                groups.push(Group {
                    owners,
                    request,
                    asked: Vec::new(),
                    holders: Holders::default(),
                    is_complete: false,
                    is_degraded: false,
                });
            } else if groups[at].owners != owners {
                // Replies name their group by its digest, so a second group with the same one waits for the next page.
                end = Place::start_of(partition);
                break;
            }
            groups[at].request.partitions.push(partition);
        }
        for Group { request, .. } in &mut groups {
            let share = limit * request.partitions.len() / usize::from(until - first);
            request.limit = limit.min(2 * share + SPARE_ROWS) as u16;
        }
        Self {
            ticket,
            limit,
            is_strict: strict,
            end,
            began: local.now,
            really_began: local.real_now,
            wake: local.now,
            groups,
        }
    }

    pub fn answered(
        &mut self,
        local: &mut Local,
        from: NodeId,
        response: ListResponse,
    ) -> Progress {
        let is_its_group =
            |group: &&mut Group| group.request.owners == response.owners && !group.is_complete;
        let Some(group) = self.groups.iter_mut().find(is_its_group) else {
            return Progress::UnderWay;
        };
        group.take_reply(local, from, response, local.real_now - self.really_began);
        let outcome = group.advance(local, self.began, self.is_strict);
        self.conclude(local, outcome)
    }

    pub fn advance(&mut self, local: &mut Local) -> Progress {
        self.wake = local.now + RECHECK;
        let mut under_way = self.groups.iter_mut().filter(|group| !group.is_complete);
        let outcome =
            under_way.try_for_each(|group| group.advance(local, self.began, self.is_strict));
        self.conclude(local, outcome)
    }

    fn conclude(&mut self, local: &mut Local, outcome: Result<(), Refusal>) -> Progress {
        let reply = match outcome {
            Ok(()) if self.groups.iter().any(|group| !group.is_complete) => {
                return Progress::UnderWay;
            }
            Ok(()) => Reply::Listed(self.page(local)),
            Err(refusal) => Reply::Refused(refusal),
        };
        local.counters.listings += u64::from(outcome.is_ok());
        local.reply(self.ticket, reply);
        Progress::Done
    }

    fn page(&self, local: &Local) -> Listed {
        let answers = || self.groups.iter().flat_map(Group::answers);
        let mut next = answers()
            .filter_map(|held| held.rest)
            .fold(self.end, Place::min);
        let mut by_place = BTreeMap::<Place, Vec<ListedKey>>::new();
        for group in &self.groups {
            let mut copies = BTreeMap::<&Key, Vec<&LiveKey>>::new();
            for live in group.answers().flat_map(|held| &held.keys) {
                copies.entry(&live.key).or_default().push(live);
            }
            for (key, copies) in copies {
                let all_agree = group.holders.is_empty()
                    && copies.len() == group.answers().count()
                    && copies
                        .iter()
                        .all(|copy| copy.digest == copies[0].digest && copy.key_type.is_some());
                let listed = ListedKey {
                    key: key.clone(),
                    key_type: copies[0].key_type.filter(|_| all_agree),
                };
                by_place
                    .entry(Place::of(&local.settings.layout, key))
                    .or_default()
                    .push(listed);
            }
        }
        let mut keys = Vec::new();
        for (place, listed) in by_place {
            if place >= next || keys.len() >= self.limit {
                next = next.min(place);
                break;
            }
            keys.extend(listed);
        }
        Listed {
            keys,
            next,
            degraded: self.groups.iter().any(|group| group.is_degraded),
        }
    }
}

impl Asked {
    /// Whether there is nothing more to ask of it.
    fn is_done(&self) -> bool {
        self.has_voted() || (!self.is_owner && self.heard != Heard::NotYet)
    }

    fn question(&self, request: &ListRequest) -> ReplicaRequest {
        ReplicaRequest::List(ListRequest {
            is_to_holder: !self.is_owner,
            ..request.clone()
        })
    }

    fn has_voted(&self) -> bool {
        self.held
            .as_ref()
            .is_some_and(|held| held.readiness == Readiness::Quorum)
    }
}

impl Group {
    fn answers(&self) -> impl Iterator<Item = &KeysHeld> {
        self.asked.iter().filter_map(|asked| asked.held.as_ref())
    }

    fn take_reply(&mut self, local: &Local, from: NodeId, response: ListResponse, age: Duration) {
        let ListResponse {
            round,
            holders,
            custody,
            held,
            ..
        } = response;
        let is_current = |asked: &Asked| !asked.is_owner || round == self.request.round;
        let Some(asked) = self
            .asked
            .iter_mut()
            .find(|asked| asked.node == from && !asked.is_done() && is_current(asked))
        else {
            return;
        };
        (asked.is_awaited, asked.due) = (false, local.now + ASK_AGAIN_AFTER);
        // A reply that covers nothing would have the client ask for the same page for ever.
        let held = held.filter(|held| held.rest.is_none_or(|rest| rest > self.request.from));
        asked.held = held.or(asked.held.take());
        asked.heard = match asked.held {
            Some(_) => custody.map_or(Heard::InFull, Heard::of_holder),
            None => Heard::InPart,
        };
        self.holders.extend(local, holders);
        if custody.is_some_and(|custody| hints::may_have_let_go(custody, age)) {
            self.request.round = self.request.round.wrapping_add(1);
            self.asked.retain(|asked| !asked.is_owner);
        }
    }

    fn advance(&mut self, local: &mut Local, began: Time, is_strict: bool) -> Result<(), Refusal> {
        let heard = |node| {
            let asked = self.asked.iter().find(|asked| asked.node == node);
            asked.map_or(Heard::NotYet, |asked| asked.heard)
        };
        let needs = self.holders.needs(local, &self.owners, heard);
        let backing = local.backing(&self.owners, began);
        let mut tally = Tally {
            lacks_backing: backing != Backing::Enough,
            owners_are_most: local.panel.is_mostly(&self.owners),
            awaits_holders: needs.more_replies,
            wants_every_owner: needs.every_owner,
            r: local.settings.r,
            owners: self.owners.len(),
            is_strict,
            age: local.now - began,
            votes: self.asked.iter().filter(|asked| asked.has_voted()).count(),
            has_tokens: true,
            ..Tally::default()
        };
        let copies = (self.asked.iter()).filter(|asked| asked.is_owner && asked.held.is_some());
        tally.has_copy = copies.count() >= quorum::votes_needed(&tally).min(tally.owners).max(1);
        if quorum::is_complete(&tally) {
            // If a holder could not be heard, an owner that does not vote may have the other copy.
            (self.asked).retain(|asked| asked.is_done() || needs.every_owner);
            self.is_complete = true;
            return Ok(());
        }
        // Owners that follow the new ring will never vote under the old one. The client asks again.
        if local.view.ring().owners(self.request.partitions[0]) != self.owners {
            return Err(Refusal::Unavailable);
        }
        self.ask_owners(local, &tally);
        self.ask_holders(local);
        let may_answer = |asked: &&Asked| asked.is_awaited && local.may_yet_answer(asked.node);
        tally.expects_reply = self
            .asked
            .iter()
            .filter(may_answer)
            .any(|asked| !local.is_down(asked.node));
        let unheard = (self.asked.iter().filter(may_answer))
            .filter(|asked| asked.heard == Heard::NotYet && !local.is_down(asked.node));
        if let Some(sent) = unheard.map(|asked| asked.sent).max() {
            (tally.expects_first_reply, tally.age_at_question) = (true, sent - began);
        }
        tally.expects_reply |= quorum::awaits_backing(&tally, backing);
        tally.may_get_reply = self
            .asked
            .iter()
            .filter(may_answer)
            .any(|asked| asked.heard == Heard::NotYet);
        match quorum::verdict(&tally) {
            Verdict::Wait => self.ask_again(local, !tally.expects_reply),
            Verdict::Refused(refusal) => return Err(refusal),
            Verdict::Answer | Verdict::Degraded | Verdict::AnyCopy => {
                (self.is_complete, self.is_degraded) = (true, true)
            }
        }
        Ok(())
    }

    /// Asks more owners, nearest first, until enough have voted or can be expected to. To ask one in place of an owner
    /// that is merely late is a hedge, which the budget must pay for.
    fn ask_owners(&mut self, local: &mut Local, tally: &Tally) {
        loop {
            let awaited = || {
                self.asked.iter().filter(|it| {
                    it.is_owner
                        && it.is_awaited
                        && it.heard == Heard::NotYet
                        && !local.is_down(it.node)
                })
            };
            let on_time = awaited()
                .filter(|asked| asked.tries == 1 && local.now < asked.due)
                .count();
            let missing = quorum::owners_wanted(tally).saturating_sub(tally.votes);
            let unasked = self
                .owners
                .iter()
                .filter(|owner| self.asked.iter().all(|it| it.node != **owner));
            let best = unasked.min_by_key(|owner| (local.health(**owner), local.distance(**owner)));
            let Some(&node) = best.filter(|_| on_time < missing) else {
                return;
            };
            let is_hedge = awaited().count() >= missing;
            if is_hedge && !local.pay_for_retry(node) {
                return;
            }
            let traffic = if is_hedge {
                Traffic::Hedge
            } else {
                Traffic::Request
            };
            self.ask(local, node, traffic);
        }
    }

    fn ask_holders(&mut self, local: &mut Local) {
        let is_unasked = |node: &NodeId| {
            !self.owners.contains(node) && self.asked.iter().all(|asked| asked.node != *node)
        };
        for holder in Vec::from_iter(self.holders.in_reach(local).filter(is_unasked)) {
            watch(local, &[holder]);
            self.ask(local, holder, Traffic::Request);
        }
    }

    fn ask(&mut self, local: &mut Local, node: NodeId, traffic: Traffic) {
        let asked = Asked {
            node,
            tries: 1,
            sent: local.now,
            due: local.now + local.detector.timeout(node, Wait::Network),
            is_awaited: true,
            is_owner: self.owners.contains(&node),
            heard: Heard::NotYet,
            held: None,
        };
        local.ask(node, traffic, asked.question(&self.request));
        self.asked.push(asked);
    }

    /// Repeats questions whose replies are late, and with `even_answered` those whose replies were no votes.
    fn ask_again(&mut self, local: &mut Local, even_answered: bool) {
        for asked in &mut self.asked {
            if asked.is_done() || local.now < asked.due || !(asked.is_awaited || even_answered) {
                continue;
            }
            if local.is_down(asked.node) {
                probe(local, asked.node);
            }
            let is_paid = if asked.is_awaited {
                local.pay_for_resend(asked.node, self.request.id, Purpose::Retry)
            } else {
                local.pay_for_retry(asked.node)
            };
            if is_paid {
                let backoff = Backoff {
                    first: local.detector.timeout(asked.node, Wait::Network),
                    doublings: 4,
                };
                asked.due = local.now + backoff.pause(asked.tries).min(LONGEST_RESEND_PAUSE);
                (asked.tries, asked.is_awaited) = (asked.tries + 1, true);
                local.ask(asked.node, Traffic::Hedge, asked.question(&self.request));
            }
        }
    }
}
