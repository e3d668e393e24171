//! A former keeper's part in [handing turns over](crate::serve::keepers).

use cartwheel_ring::{NodeId, Partition};

use super::{Saving, Turns};
use crate::message::Id;
use crate::serve::{HandedOver, Item, Turn};
use crate::{Map, Time};

/// The entries that wait. Each has one question for a partition, which lasts no longer than the writes that are being saved.
#[derive(Default)]
pub(in crate::serve) struct Handing(Map<(NodeId, Partition), Question>);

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
        if exists && !turns.are_given_here(turn, partition) {
            let new = || Question {
                changed,
                unsaved: None,
            };
            let question = self.0.entry((entry, partition)).or_insert_with(new);
            if question.changed != changed {
                *question = new();
            }
        }
    }

    /// Every write that has been let through must have come to `saving`.
    pub fn end_turn(&mut self, turn: &mut Turn, saving: &Saving) {
        self.0.retain(|&(entry, partition), question| {
            let unsaved =
                (question.unsaved).get_or_insert_with(|| saving.writes_to(partition).collect());
            unsaved.retain(|it| saving.is_unsaved(*it));
            if unsaved.is_empty() {
                let word = HandedOver {
                    partition,
                    changed: question.changed,
                    keeper: turn.keeper_of(partition),
                    former: turn.peers.keepers.former(partition).into(),
                };
                turn.peers.send(entry, Item::HandedOver(word));
            }
            !unsaved.is_empty()
        });
    }
}
