//! The way to one peer: the channel, under the cap of their link.

use cartwheel_channel::{Channel, Fate, Position, Track};
use cartwheel_ring::NodeId;

use super::Turn;
use super::items::RepairItem;
use crate::Time;
use crate::item::Item;
use crate::message::Id;
use crate::pacing::links::on_channel;
use crate::steps::Steps;
use crate::store::LARGE_ROW_BYTES;

pub(super) struct Line {
    pub peer: NodeId,
    /// The first item of the session that all the peer's state is about.
    first_sent: Option<Position>,
    /// Since when the link's cap has held a request back, and the price of the last.
    held_back: Option<(Time, i64)>,
    /// See [`RepairItem::usual_list`].
    lists_sent: [Option<Steps>; 2],
    lists_heard: [Option<Steps>; 2],
}

impl Line {
    pub fn new(peer: NodeId) -> Self {
        Self {
            peer,
            first_sent: None,
            held_back: None,
            lists_sent: Default::default(),
            lists_heard: Default::default(),
        }
    }

    pub fn has_ended(&self, channel: &Channel) -> bool {
        (self.first_sent).is_some_and(|sent| channel.fate(sent) == Fate::Void)
    }

    pub fn largest_load(&self, turn: &Turn) -> usize {
        turn.links.largest_load(turn.view.dc_of(self.peer))
    }

    /// Sends a request, if the link has room for it and for a reply of the size that is `set_aside`. A peer that seems down gets
    /// none, so that nothing piles up for a rejoin.
    pub fn ask(
        &mut self,
        turn: &mut Turn,
        set_aside: i64,
        request: impl FnOnce(Id) -> RepairItem,
    ) -> Option<Id> {
        if (turn.is_away)(self.peer) {
            return None;
        }
        let id = Id(turn.entropy.u64(..));
        let mut request = request(id);
        let usual = request.usual_list().map(|(list, kind, is_ditto)| {
            *is_ditto = self.lists_sent[kind].as_ref() == Some(list);
            (
                kind,
                if *is_ditto {
                    std::mem::take(list)
                } else {
                    list.clone()
                },
            )
        });
        let (track, item) = encode(request);
        let since = self.held_back.map_or(turn.now, |(since, _)| since);
        let price = on_channel(item.len()) + set_aside;
        self.held_back = Some((since, price));
        (turn.links.admit(turn.view.dc_of(self.peer), since, price)).then(|| {
            self.held_back = None;
            if let Some((kind, list)) = usual {
                self.lists_sent[kind] = Some(list);
            }
            self.push(turn.channel, track, &item);
            id
        })
    }

    /// Whether a request that is dear to make is worth making. If not, it counts as held back.
    pub fn may_ask(&self, turn: &mut Turn) -> bool {
        let dc = turn.view.dc_of(self.peer);
        !(turn.is_away)(self.peer)
            && (self.held_back).is_none_or(|(since, price)| turn.links.has_room(dc, since, price))
    }

    /// Puts back what the peer has left out of an item. Says whether that is still known.
    pub fn complete(&mut self, item: &mut RepairItem) -> bool {
        let Some((list, kind, is_ditto)) = item.usual_list() else {
            return true;
        };
        match (&mut self.lists_heard[kind], *is_ditto) {
            (heard, false) => *heard = Some(list.clone()),
            (Some(heard), true) => list.clone_from(heard),
            (None, true) => return false,
        }
        true
    }

    /// The reply has come, and has been paid for.
    pub fn refund(&self, turn: &mut Turn, set_aside: i64) {
        turn.links.pay(turn.view.dc_of(self.peer), -set_aside);
    }

    /// Its receiver pays for it.
    pub fn reply(&mut self, channel: &mut Channel, reply: RepairItem) {
        let (track, item) = encode(reply);
        self.push(channel, track, &item);
    }

    fn push(&mut self, channel: &mut Channel, track: Track, item: &[u8]) {
        let sent = channel.send(self.peer, track, item);
        self.first_sent.get_or_insert(sent);
    }
}

fn encode(item: RepairItem) -> (Track, Vec<u8>) {
    let is_of_walk = matches!(item, RepairItem::Walk(..) | RepairItem::Walked(..));
    let item = Item::Repair(item).encode();
    let track = match is_of_walk {
        _ if item.len() > LARGE_ROW_BYTES => Track::Giant,
        true => Track::Sync,
        false => Track::Background,
    };
    (track, item)
}
