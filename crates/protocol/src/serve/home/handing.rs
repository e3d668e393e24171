//! A former keeper's part in [handing turns over](crate::serve::keepers).

use cartwheel_ring::{NodeId, Partition};

use super::{Saving, Turns};
use crate::message::Id;
use crate::serve::keepers::is_hopeful;
use crate::serve::{HandedOver, Item, Turn};
use crate::timing::serve::{ASK_AGAIN_AFTER, SUCCESSION_LIFE};
use crate::{Map, Time};

#[derive(Default)]
pub(in crate::serve) struct Handing {
    /// The entries that wait. Each has one question for a partition, which lasts no longer than the writes that are unanswered.
    questions: Map<(NodeId, Partition), Question>,
    /// The entries whose adds have lately come here for their turns, by their data center.
    adders: Map<(usize, Partition), Map<NodeId, Adder>>,
}

#[derive(Default)]
struct Adder {
    last_add: Time,
    next_question: Time,
}

struct Question {
    changed: Time,
    /// The writes that were unsaved at the end of the turn in which it came.
    unsaved: Option<Vec<Id>>,
}

impl Handing {
    /// A node that is still the keeper says nothing, and is asked again.
    pub fn ask(
        &mut self,
        turn: &mut Turn,
        turns: &mut Turns,
        entry: NodeId,
        partition: Partition,
        changed: Time,
    ) {
        let exists = partition.index() < turn.settings.layout.all_partitions().count();
        if exists && !turns.are_given_here(turn, entry, partition) {
            let new = || Question {
                changed,
                unsaved: None,
            };
            let question = self.questions.entry((entry, partition)).or_insert_with(new);
            if question.changed != changed {
                *question = new();
            }
        }
    }

    pub fn note_add(&mut self, turn: &Turn, entry: NodeId, partition: Partition) {
        let adders = self.adders.entry((turn.dc_of_entry(entry), partition));
        adders.or_default().entry(entry).or_default().last_add = turn.now;
    }

    /// An entry has answered all its adds, of which the last came then.
    pub fn excuse(&mut self, turn: &Turn, entry: NodeId, partition: Partition, last_add: Time) {
        if let Some(adders) = self.adders.get_mut(&(turn.dc_of_entry(entry), partition))
            && adders.get(&entry).is_some_and(|it| it.last_add == last_add)
        {
            adders.remove(&entry);
        }
    }

    pub fn forget(&mut self, now: Time) {
        self.adders.retain(|_, adders| {
            adders.retain(|_, it| now - it.last_add < SUCCESSION_LIFE);
            !adders.is_empty()
        });
    }

    /// Every write that has been let through must have come to `saving`.
    pub fn end_turn(&mut self, turn: &mut Turn, saving: &mut Saving) {
        self.questions.retain(|&(entry, partition), question| {
            let unsaved =
                (question.unsaved).get_or_insert_with(|| saving.writes_to(partition).collect());
            unsaved.retain(|it| saving.is_unsaved(*it));
            let dc = turn.dc_of_entry(entry);
            let is_done = unsaved.is_empty()
                && (self.adders.get_mut(&(dc, partition)))
                    .is_none_or(|it| have_all_answered(turn, saving, partition, it));
            if is_done {
                let word = HandedOver {
                    partition,
                    changed: question.changed,
                    keeper: turn.keeper_for(dc, partition),
                    former: match dc == turn.dc {
                        true => turn.peers.keepers.former(partition).into(),
                        false => Vec::new(),
                    },
                };
                turn.peers.send(entry, Item::HandedOver(word));
            }
            !is_done && !turn.is_keeper_for(dc, partition)
        });
    }
}

/// Asks those that have not, if that is due. One that is down or late is passed over, and counts its adds as out of turn.
fn have_all_answered(
    turn: &mut Turn,
    saving: &mut Saving,
    partition: Partition,
    adders: &mut Map<NodeId, Adder>,
) -> bool {
    let mut is_waiting = false;
    for (&entry, adder) in adders.iter_mut() {
        if !(turn.view.is_present(entry) && is_hopeful(turn.peers, entry)) {
            continue;
        }
        is_waiting = true;
        if turn.now >= adder.next_question {
            adder.next_question = turn.now + ASK_AGAIN_AFTER;
            (turn.peers).send(entry, Item::AreAddsAnswered(partition, adder.last_add));
            turn.peers.probe(entry);
        }
    }
    // Until now, the others' adds needed their sifts.
    if !is_waiting && !std::mem::take(adders).is_empty() {
        saving.stop_sifting(turn, partition);
    }
    !is_waiting
}
