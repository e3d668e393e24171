//! A [`State`] as it travels since level 13: each list of partitions once, and then an **outline** that names them.
//!
//! Nearly all of a state's bytes are those lists, and a new version seldom has more than one that is new. A holder of many
//! episodes would otherwise send them all again to every member, by stream, for each further one.

use cartwheel_channel::Channel;
use cartwheel_ring::NodeId;
use serde::{Deserialize, Serialize};

use super::{Company, Holding, Scope, State};
use crate::Map;
use crate::item::Item;
use crate::steps::Steps;

/// Far more than a state has, with those that a broken session may have left.
const MOST_LISTS: usize = 256;

/// Names one list of partitions, of all that a process has sent.
pub(crate) type Label = u64;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Outline {
    /// Its lists are empty.
    state: State,
    /// Those of its holdings, and then of its scope.
    labels: Vec<Label>,
    /// That of a holder whose disk has failed.
    company: Option<Company>,
}

impl Outline {
    pub fn has_holdings(&self) -> bool {
        !self.state.holdings.is_empty()
    }
}

fn lists(state: &mut State) -> impl Iterator<Item = &mut Steps> {
    let held = (state.holdings.iter_mut()).map(|Holding { partitions, .. }| partitions);
    held.chain((state.scope.iter_mut()).map(|Scope { partitions, .. }| partitions))
}

/// The lists of this node's last state.
#[derive(Default)]
pub(super) struct OwnLists {
    labelled: Vec<(Label, Steps)>,
    last_label: Label,
}

impl OwnLists {
    /// The [parts](Channel::set_state) of a state. That of a list is the same for as long as states have the list.
    pub fn parts_of(&mut self, mut state: State, company: Option<Company>) -> Vec<Item> {
        let (earlier, mut labels) = (std::mem::take(&mut self.labelled), Vec::new());
        for list in lists(&mut state).map(std::mem::take) {
            let label_in = |known: &[(Label, Steps)]| Some(known.iter().find(|it| it.1 == list)?.0);
            if let Some(label) = label_in(&self.labelled) {
                labels.push(label);
                continue;
            }
            let label = label_in(&earlier).unwrap_or(self.last_label + 1);
            self.last_label = self.last_label.max(label);
            labels.push(label);
            self.labelled.push((label, list));
        }
        let lists = self.labelled.iter().cloned();
        let outline = Outline {
            state,
            labels,
            company,
        };
        (lists.map(|(label, list)| Item::Partitions(label, list)))
            .chain([Item::Outline(outline)])
            .collect()
    }
}

/// The lists of each peer's last outline, and any that have come since.
#[derive(Default)]
pub(crate) struct PeersLists {
    by_peer: Map<NodeId, Vec<(Label, Steps)>>,
    /// How many peers were left when those without a session were last forgotten.
    tidied_at: usize,
}

impl PeersLists {
    pub fn add(&mut self, channel: &Channel, from: NodeId, label: Label, list: Steps) {
        if self.by_peer.len() > 2 * self.tidied_at {
            self.by_peer.retain(|it, _| channel.session(*it).is_some());
            self.tidied_at = self.by_peer.len();
        }
        let known = self.by_peer.entry(from).or_default();
        known.retain(|it| it.0 != label);
        if known.len() == MOST_LISTS {
            known.remove(0);
        }
        known.push((label, list));
    }

    /// `None` if some list has not come. The session must then end, so that the peer sends them all.
    pub fn fill(&mut self, from: NodeId, outline: Outline) -> Option<(State, Company)> {
        let Outline {
            mut state,
            labels,
            company,
        } = outline;
        let known = self.by_peer.get_mut(&from).map_or(&[][..], |known| {
            known.retain(|it| labels.contains(&it.0));
            known
        });
        let mut labels = labels.iter();
        for list in lists(&mut state) {
            let label = labels.next()?;
            list.clone_from(&known.iter().find(|it| it.0 == *label)?.1);
        }
        Some((state, company.unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_ring::Partition;

    use super::*;
    use crate::message::Id;

    fn state(held: &[u16]) -> State {
        let holding = |it: &u16| Holding {
            partitions: Steps::to(&[Partition(*it)]),
            backer: None,
        };
        State {
            run: Id(1),
            has_disk: true,
            is_full: false,
            version: 1,
            holdings: held.iter().map(holding).collect(),
            scope: Some(Scope {
                name: Id(2),
                partitions: Steps::to(&[Partition(1)]),
            }),
        }
    }

    #[test]
    fn a_state_comes_back_from_its_new_parts_and_never_without_a_list() {
        let (mut own, mut theirs, mut sent) =
            (OwnLists::default(), PeersLists::default(), Vec::new());
        let peer = NodeId(7);
        for (held, new_lists) in [
            (&[][..], 1),
            (&[1, 2, 2], 1),
            (&[3, 2], 1),
            (&[3], 0),
            (&[2, 3], 1),
        ] {
            let mut parts = own.parts_of(state(held), None);
            let Some(Item::Outline(outline)) = parts.pop() else {
                panic!("the outline comes last")
            };
            let earlier =
                std::mem::replace(&mut sent, Vec::from_iter(parts.iter().map(Item::encode)));
            parts.retain(|it| !earlier.contains(&it.encode()));
            assert_eq!(parts.len(), new_lists);
            for part in parts {
                let Item::Partitions(label, list) = part else {
                    panic!("the rest are lists")
                };
                theirs.tidied_at = 1;
                theirs.add(&Channel::default(), peer, label, list);
            }
            assert!(PeersLists::default().fill(peer, outline.clone()).is_none());
            let (filled, _) = theirs.fill(peer, outline).unwrap();
            assert_eq!(
                Item::State(filled).encode(),
                Item::State(state(held)).encode()
            );
        }
    }
}
