//! Listing keys: one page, from a read quorum of every partition on it.
//!
//! The page's partitions are grouped by their owners, and all groups are asked at once. So a wide range with few keys
//! takes one round trip. Each group follows the rules of a read, except that even a degraded answer needs R owners that
//! are fit to answer. The page ends at the first place that one of them has not covered.
//!
//! A key is live in a merge only if it is live in one of the copies, so replicas send nothing about deleted keys.
//! The holders of degraded writes are asked too. One of them may have a removal, so only a read can
//! then tell which keys are live.

use std::collections::BTreeMap;

use cartwheel_ring::{Key, NodeId, Owners, Partition};

use super::read::quorum::{self, Support, Tally, Verdict};
use crate::membership::Backing;
use crate::message::{Id, KeysHeld, ListRequest, LiveKey};
use crate::readiness::Readiness;
use crate::serve::{self, Peers, Poll, ToReplica, Turn, Wake};
use crate::timing::serve::ASK_AGAIN_AFTER;
use crate::{List, Listed, ListedKey, Map, Place, Refusal, Time};

/// A group may look at twice its share of the page's limit, and this many rows more. So a group that happens to have
/// many keys seldom ends the page early.
const SPARE_ROWS: usize = 16;

/// One page, from its first question to its answer.
pub(crate) struct Listing {
    limit: usize,
    is_strict: bool,
    /// Where the page ends if no owner stops sooner.
    end: Place,
    began: Time,
    groups: Vec<Group>,
}

/// The page's partitions that have the same owners.
struct Group {
    poll: Poll,
    /// Who was known to have been removed or replaced as it began, and which processes were its owners then.
    ousted: u32,
    mark: u64,
    request: ListRequest,
    /// Each node's latest.
    answers: BTreeMap<NodeId, KeysHeld>,
    /// It goes on beyond its quorum for as long as another owner is likely to answer.
    wants_every_owner: bool,
    next_round: Time,
    has_news: bool,
    is_complete: bool,
    is_degraded: bool,
}

impl Listing {
    pub fn new(turn: &mut Turn, id: Id, list: List) -> Self {
        let List {
            space,
            from,
            until,
            limit,
            strict,
            of_every_owner,
        } = list;
        let (first, limit) = (from.partition().0, limit.clamp(1, List::MAX_LIMIT));
        let until = until
            .0
            .min(first.saturating_add(List::MAX_PARTITIONS))
            .min(turn.settings.layout.partitions);
        let (mut groups, mut by_digest) = (
            Vec::<(Owners, Vec<Partition>)>::new(),
            Map::<u32, usize>::default(),
        );
        let mut end = Place::start_of(Partition(until)).max(from);
        for partition in (first..until).map(Partition) {
            let owners = turn.view.ring().owners(partition);
            let at = *by_digest.entry(owners.digest()).or_insert(groups.len());
            if at == groups.len() {
                groups.push((owners, Vec::new()));
            } else if groups[at].0 != owners {
                // Replies name their group by its digest, so a second group with the same one waits for the next page.
                end = Place::start_of(partition);
                break;
            }
            groups[at].1.push(partition);
        }
        let group = |(owners, partitions): (Owners, Vec<Partition>)| {
            let share = limit * partitions.len() / usize::from(until - first);
            let limit = limit.min(2 * share + SPARE_ROWS) as u16;
            let request = ListRequest {
                owners: owners.digest(),
                space,
                from,
                partitions,
                limit,
                is_to_holder: false,
            };
            Group {
                ousted: turn.view.ousted(),
                mark: turn.view.mark_of(&owners),
                wants_every_owner: of_every_owner,
                poll: Poll::new(turn, id, owners, &request.partitions),
                request,
                answers: BTreeMap::new(),
                next_round: turn.now,
                has_news: false,
                is_complete: false,
                is_degraded: false,
            }
        };
        let groups = groups.into_iter().map(group).collect();
        Self {
            limit,
            is_strict: strict,
            end,
            began: turn.now,
            groups,
        }
    }

    pub fn hear(&mut self, now: Time, from: NodeId, round: u16, reply: serve::Reply) {
        let mut under_way = self
            .groups
            .iter_mut()
            .filter(|it| !it.is_complete && it.poll.has_turned_to(from));
        let serve::Reply::Listed(vote, response) = reply else {
            for group in under_way {
                group.poll.hear(from, round, None);
                group.has_news = true;
            }
            return;
        };
        let Some(group) = under_way.find(|it| it.request.owners == response.owners) else {
            return;
        };
        // A reply that covers nothing would have the client ask for the same page for ever.
        let held = response
            .held
            .filter(|held| held.rest.is_none_or(|rest| rest > group.request.from));
        // An owner that is moving in lists nothing unless it is a holder, but its caretaker counts only with its word.
        let has_answered =
            held.is_some() || vote.readiness == Readiness::WriteOnly && !group.poll.is_holder(from);
        let readiness = group.poll.hear(from, round, has_answered.then_some(&vote));
        // One that has lost its disk since it voted must not take back the keys that it voted with.
        if readiness == group.poll.readiness(from) {
            group.answers.extend(held.map(|held| (from, held)));
        }
        (group.next_round, group.has_news) = (now + ASK_AGAIN_AFTER, true);
    }

    /// The groups to advance: those that have just heard something, or if none has, all that are under way. With each, its owners and when it began.
    pub fn take_due(&mut self) -> Vec<(usize, Owners, Time)> {
        let are_all_due = !self.groups.iter().any(|it| it.has_news);
        let groups = self.groups.iter_mut().enumerate();
        Vec::from_iter(groups.filter_map(|(place, it)| {
            let is_due = (std::mem::take(&mut it.has_news) || are_all_due) && !it.is_complete;
            is_due.then(|| (place, it.poll.owners.clone(), self.began))
        }))
    }

    pub fn advance(
        &mut self,
        turn: &mut Turn,
        group: usize,
        support: Support,
        wake: &mut Wake,
    ) -> Result<(), Refusal> {
        self.groups[group].advance(turn, support, wake, self.began, self.is_strict)
    }

    /// The page, once every group is complete.
    pub fn outcome(&self, turn: &Turn) -> Option<Listed> {
        (self.groups.iter().all(|it| it.is_complete)).then(|| self.page(turn))
    }

    /// To be called when the listing ends.
    pub fn end(&self, peers: &mut Peers) {
        self.groups.iter().for_each(|it| it.poll.end(peers));
    }

    fn page(&self, turn: &Turn) -> Listed {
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
                let all_agree = !group.poll.has_holders()
                    && copies.len() == group.answers().count()
                    && copies
                        .iter()
                        .all(|copy| copy.digest == copies[0].digest && copy.key_type.is_some());
                let listed = ListedKey {
                    key: key.clone(),
                    key_type: copies[0].key_type.filter(|_| all_agree),
                };
                by_place
                    .entry(Place::of(&turn.settings.layout, key))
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

impl Group {
    fn answers(&self) -> impl Iterator<Item = &KeysHeld> {
        self.answers.values()
    }

    fn advance(
        &mut self,
        turn: &mut Turn,
        Support {
            backing,
            owners_are_most,
        }: Support,
        wake: &mut Wake,
        began: Time,
        is_strict: bool,
    ) -> Result<(), Refusal> {
        let poll = &mut self.poll;
        // Its votes may be those of the ousted, and the rest of the cluster would now back them.
        if self.ousted != turn.view.ousted()
            && (self.mark != turn.view.mark_of(&poll.owners) || poll.has_heard_a_caretaker())
        {
            return Err(Refusal::Unavailable);
        }
        poll.follow_word(turn);
        poll.follow_holders(turn);
        let mut tally = Tally {
            lacks_backing: backing != Backing::Enough,
            owners_are_most,
            awaits_holders: poll.awaits_holders(turn.peers),
            r: (poll.quorum(None)).max(usize::from(self.wants_every_owner) * poll.owners.len()),
            has_sole_owners_vote: poll.has_sole_owners_vote(turn),
            owners: poll.owners.len(),
            is_strict,
            age: turn.now - began,
            votes: poll.votes(turn),
            is_covered: poll.is_covered(turn),
            has_tokens: true,
            ..Tally::default()
        };
        let copies = poll
            .owners
            .iter()
            .filter(|it| poll.readiness(**it) > Readiness::WriteOnly);
        // A caretaker and its successor have one seat.
        tally.has_copy = copies.count().max(tally.votes)
            >= quorum::votes_needed(&tally).min(tally.owners).max(1);
        if quorum::is_complete(&tally) {
            let caretakers = Vec::from_iter(poll.caretakers(turn));
            // If there are holders, an owner that does not vote may have the only copy in reach.
            (self.answers).retain(|node, _| {
                poll.has_holders()
                    || poll.readiness(*node) == Readiness::Quorum
                    || caretakers.contains(node)
            });
            self.is_complete = true;
            return Ok(());
        }
        // Owners that follow the new ring will never vote under the old one. The client asks again.
        if turn.view.ring().owners(self.request.partitions[0]) != poll.owners {
            return Err(Refusal::Unavailable);
        }
        if poll.is_idle() && turn.now >= self.next_round {
            self.next_round = turn.now + ASK_AGAIN_AFTER;
            poll.repeat(false);
        }
        let question = |is_to_holder| {
            ToReplica::List(ListRequest {
                is_to_holder,
                ..self.request.clone()
            })
        };
        tally.outlook = poll.ask(turn, quorum::owners_wanted(&tally), question);
        if !tally.outlook.expects_first_reply
            && !quorum::has_votes(&tally)
            && poll.add_caretakers(turn, true)
        {
            tally.outlook = poll.ask(turn, quorum::owners_wanted(&tally), question);
        }
        if self.wants_every_owner && !tally.outlook.expects_first_reply {
            self.wants_every_owner = false;
            wake.by(turn.now);
            return Ok(());
        }
        tally.awaits_backing = quorum::awaits_backing(&tally, backing);
        match quorum::verdict(&tally) {
            Verdict::Wait | Verdict::Split => wake.by(turn.now + ASK_AGAIN_AFTER),
            Verdict::Refused(refusal) => return Err(refusal),
            Verdict::Answer | Verdict::Degraded | Verdict::AnyCopy => {
                (self.is_complete, self.is_degraded) = (true, true)
            }
        }
        Ok(())
    }
}
