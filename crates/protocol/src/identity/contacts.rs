//! What this node and each peer have heard from each other.
//!
//! A node numbers the messages that it sends to each peer, and each message echoes the highest number that has
//! come the other way. The echo serves twice. One that is beyond what the node has sent proves that the node
//! has been reverted. Any other shows that the peer still accepted the node when that number was sent.
//!
//! A snapshot may be from before a restart, and the process in it really did send nothing more. So a node also
//! remembers a few **lives** of each peer. Once a later life has shown itself, an earlier one that speaks has been reverted.
//! A peer that knows only the later life cannot tell which came first. It says what it has heard, and the node assumes the worst.
//! So it does if the peer has restarted while this life ran, and has since heard another.

use std::collections::VecDeque;
use std::ops::Range;

use cartwheel_ring::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::timing::health::GIVE_UP_UNANSWERED;
use crate::timing::identity::{GAP_LIFE, VOUCH_LIFE};
use crate::{Map, Time};

/// Twice the most names that a cluster can list. Further peers exchange unnumbered messages.
const MAX_CONTACTS: usize = 1 << 17;
/// A late message from a peer's earlier life must not push out what is known of the present one.
const LIVES_REMEMBERED: usize = 4;
/// Beyond this many gaps the oldest two become one, so that no message is refused merely for being late.
const MAX_GAPS: usize = 256;
/// Of so many of a life's highest numbers, the tags are remembered.
const TAGS_REMEMBERED: usize = 8;

/// Names a process from its start, or from when it last doubted its own past. It is random.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Life(#[serde(with = "postcard::fixint::le")] u32);

/// The part of an [`Incarnation`] that says which of two is the later.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Rank {
    generation: u32,
    term: u32,
    revision: u32,
}

impl From<Incarnation> for Rank {
    fn from(
        Incarnation {
            generation,
            term,
            revision,
            ..
        }: Incarnation,
    ) -> Self {
        Self {
            generation,
            term,
            revision,
        }
    }
}

/// What every message says about its sender.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Envelope {
    rank: Rank,
    life: Life,
    /// From 1, for each receiver. Zero is no number.
    number: u64,
    /// Fresh for each message. A number that comes with two tags was not repeated by the network.
    tag: u8,
    echo: Option<Echo>,
}

impl Envelope {
    /// Whether the sender's name has passed to a later process, whose incarnation is `listed`.
    pub fn is_superseded_by(&self, listed: Incarnation) -> bool {
        self.rank < listed.into()
    }

    /// Whether the sender is a later process than the one that is `listed` under its name.
    pub fn supersedes(&self, listed: Incarnation) -> bool {
        self.rank > listed.into()
    }
}

/// The highest number that the sender has had from one life of the receiver.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Echo {
    life: Life,
    number: u64,
    /// The echo that came with that number: the highest of the sender's own that the receiver had had by then.
    had_heard: u64,
    /// The sender lists the receiver as a member, and has caught up since it started, so its list is not old.
    vouches: bool,
    /// The sender has heard another life follow this one.
    has_ended: bool,
    /// In its own present life, the sender has heard another life of the receiver.
    has_heard_another: bool,
}

/// What an envelope shows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Judgement {
    New,
    /// The number has come before. Either the network repeated the message, or the sender has been reverted.
    Repeated,
    /// The sender has had a message that this process has yet to send.
    ReceiverWasReverted,
    /// The sender has heard another life follow this one. Either this process has been reverted, or the other is a rival for its name.
    ReceiverWasOutlived,
    /// The sender's present life began after this process did, and has heard another process in its name. That came later,
    /// unless its message was very late.
    ReceiverMayBeOutlived,
}

/// One [`Contact`] for each peer that a message has gone to or come from.
pub(crate) struct Contacts {
    life: Life,
    /// When this life last woke from a long pause. Every time here is on the driver's clock.
    woke: Option<Time>,
    peers: Map<NodeId, Box<Contact>>,
}

/// Both directions of the traffic with one peer.
#[derive(Default)]
struct Contact {
    sent: Sent,
    /// The life that was heard from last comes first.
    heard: SmallVec<[Heard; 1]>,
}

/// What this life has sent to one peer.
#[derive(Default)]
struct Sent {
    highest: u64,
    /// Messages up to this number may have echoed a life of the peer that this node has since stopped remembering.
    before_forgetting: u64,
    /// A message whose echo is awaited.
    sample: Option<Sample>,
    /// When the latest message was sent that the peer has echoed, and whether the peer vouched for this node then.
    echoed: Option<Time>,
    is_vouched_for: bool,
}

/// A message's number, and when it was sent.
#[derive(Clone, Copy)]
struct Sample {
    number: u64,
    at: Time,
}

/// The numbers that have come from one life of a peer.
struct Heard {
    life: Life,
    rank: Rank,
    /// How many messages this node had sent to the peer when it first heard from this life.
    sent_before: u64,
    highest: u64,
    highest_came: Option<Time>,
    /// Lower numbers that may still come, in order.
    gaps: VecDeque<Gap>,
    /// The echo that came with the highest number.
    last_echo: Option<Echo>,
    /// Some of the latest numbers, each with its tag.
    tags: [(u64, u8); TAGS_REMEMBERED],
    /// It has been heard in this node's present life.
    is_of_this_life: bool,
    /// The life has been seen to forget what it had heard.
    is_reverted: bool,
    /// Another life has followed this one. Its late messages are good, but if it is running it has been reverted.
    has_ended: bool,
    last_heard: Time,
}

/// Numbers that were overtaken, and when.
struct Gap {
    numbers: Range<u64>,
    opened: Time,
}

impl Contacts {
    pub fn new(rng: &mut fastrand::Rng) -> Self {
        Self {
            life: Life(rng.u32(..)),
            woke: None,
            peers: Map::default(),
        }
    }

    /// Numbers start again, so that nothing said in a past that may have been lost is held against the node.
    pub fn begin_new_life(&mut self, rng: &mut fastrand::Rng) {
        self.life = Life(rng.u32(..));
        self.woke = None;
        for contact in self.peers.values_mut() {
            contact.sent = Sent::default();
            for heard in &mut contact.heard {
                (heard.sent_before, heard.is_of_this_life) = (0, false);
            }
        }
    }

    pub fn note_long_pause(&mut self, now: Time) {
        self.woke = Some(now);
    }

    /// Whether this life has had a long pause, and `peer` has echoed nothing that was sent after it.
    pub fn is_silent_since_long_pause(&self, peer: NodeId) -> bool {
        let echoed = self
            .peers
            .get(&peer)
            .and_then(|contact| contact.sent.echoed);
        echoed < self.woke
    }

    /// Whether proof of a revert from `peer` may be about the last long pause. Its messages from before that can still be on their way.
    pub fn may_speak_of_long_pause(&self, peer: NodeId, now: Time) -> bool {
        self.is_silent_since_long_pause(peer)
            || self
                .woke
                .is_some_and(|woke| now - woke < GIVE_UP_UNANSWERED)
    }

    /// Whether a life of `peer` other than the one that spoke last has been heard after `since`.
    pub fn has_heard_another_life(&self, peer: NodeId, since: Time) -> bool {
        self.lives_of(peer)
            .iter()
            .skip(1)
            .any(|heard| heard.last_heard > since)
    }

    /// Whether the envelope echoes a life of this node that is not the present one.
    pub fn is_for_another_life(&self, envelope: &Envelope) -> bool {
        envelope.echo.is_some_and(|echo| echo.life != self.life)
    }

    fn lives_of(&self, peer: NodeId) -> &[Heard] {
        self.peers.get(&peer).map_or(&[], |contact| &contact.heard)
    }

    /// For a receiver whose name is not known.
    pub fn bare_envelope(&self, me: Incarnation) -> Envelope {
        Envelope {
            rank: me.into(),
            life: self.life,
            number: 0,
            tag: 0,
            echo: None,
        }
    }

    /// An envelope that changes nothing in what the receiver has heard.
    pub fn unnumbered_envelope(&self, me: Incarnation, to: NodeId, vouches: bool) -> Envelope {
        let echo = self
            .peers
            .get(&to)
            .and_then(|contact| contact.echo(self.life, vouches));
        Envelope {
            echo,
            ..self.bare_envelope(me)
        }
    }

    pub fn next_envelope(
        &mut self,
        me: Incarnation,
        to: NodeId,
        vouches: bool,
        tag: u8,
        now: Time,
    ) -> Envelope {
        let bare = self.bare_envelope(me);
        let Some(contact) = self.contact(to) else {
            return bare;
        };
        contact.sent.highest += 1;
        let number = contact.sent.highest;
        contact
            .sent
            .sample
            .get_or_insert(Sample { number, at: now });
        Envelope {
            number,
            tag,
            echo: contact.echo(bare.life, vouches),
            ..bare
        }
    }

    /// Takes note of an envelope that has come.
    pub fn open(&mut self, from: NodeId, envelope: &Envelope, now: Time) -> Judgement {
        let life = self.life;
        let Some(contact) = self.contact(from) else {
            return Judgement::New;
        };
        let heard = contact.heard_from(envelope.life, life);
        let had_heard = heard.highest;
        let had_echoed = heard.has_echoed(life);
        let is_new = heard.take(envelope, now);
        if let Some(echo) = envelope.echo.filter(|echo| echo.life == life) {
            // A node that has been cut off since its revert may have used up the numbers, but has heard nothing.
            // That proves nothing if the node forgot on purpose, to make room for the peer's later lives.
            let should_remember = echo.number > contact.sent.before_forgetting;
            if echo.number > contact.sent.highest || (should_remember && echo.had_heard > had_heard)
            {
                return Judgement::ReceiverWasReverted;
            }
            if echo.has_ended {
                return Judgement::ReceiverWasOutlived;
            }
            let follows_one_that_echoed =
                || contact.heard[1..].iter().any(|it| it.has_echoed(life));
            if echo.has_heard_another && !had_echoed && follows_one_that_echoed() {
                return Judgement::ReceiverMayBeOutlived;
            }
            if let Some(sample) = contact
                .sent
                .sample
                .take_if(|sample| sample.number <= echo.number)
            {
                contact.sent.echoed = Some(sample.at);
                contact.sent.is_vouched_for = echo.vouches;
            }
            // The sender was running when the echoed message came, so any life that was heard before that has ended.
            for other in &mut contact.heard[1..] {
                other.has_ended |= other.sent_before < echo.number && other.rank <= envelope.rank;
            }
        }
        if is_new {
            Judgement::New
        } else {
            Judgement::Repeated
        }
    }

    /// Whether the envelope is this very process's, as when a node is among its own seeds.
    pub fn is_own(&self, envelope: &Envelope) -> bool {
        envelope.life == self.life
    }

    /// Whether `peer` still took this process for a member within the last [`VOUCH_LIFE`].
    pub fn is_vouched_for_by(&self, peer: NodeId, now: Time) -> bool {
        let sent = self.peers.get(&peer).map(|contact| &contact.sent);
        sent.is_some_and(|sent| {
            sent.is_vouched_for && sent.echoed.is_some_and(|at| now - at < VOUCH_LIFE)
        })
    }

    /// When the message came that is being echoed to `peer`.
    pub fn highest_came(&self, peer: NodeId) -> Option<Time> {
        self.lives_of(peer).first()?.highest_came
    }

    pub fn last_heard(&self, peer: NodeId) -> Time {
        self.lives_of(peer)
            .first()
            .map_or(Time::default(), |heard| heard.last_heard)
    }

    fn contact(&mut self, peer: NodeId) -> Option<&mut Contact> {
        if self.peers.len() < MAX_CONTACTS {
            Some(self.peers.entry(peer).or_default())
        } else {
            self.peers.get_mut(&peer).map(Box::as_mut)
        }
    }
}

impl Contact {
    fn echo(&self, own: Life, vouches: bool) -> Option<Echo> {
        let heard = self.heard.first()?;
        let number = if heard.is_reverted {
            u64::MAX
        } else {
            heard.highest
        };
        let had_heard = heard
            .last_echo
            .filter(|echo| echo.life == own && !heard.is_reverted)
            .map_or(0, |echo| echo.number);
        Some(Echo {
            life: heard.life,
            number,
            had_heard,
            vouches,
            has_ended: heard.has_ended,
            has_heard_another: self.heard[1..].iter().any(|other| other.is_of_this_life),
        })
    }

    fn heard_from(&mut self, life: Life, own: Life) -> &mut Heard {
        match self.heard.iter().position(|heard| heard.life == life) {
            Some(0) => {}
            Some(index) => self.heard[..=index].rotate_right(1),
            None => {
                if self.heard.len() == LIVES_REMEMBERED {
                    // The one that has echoed most is running. It would take the forgetting of its numbers for a revert.
                    let echoed =
                        |it: &Heard| it.last_echo.filter(|it| it.life == own).map(|it| it.number);
                    let (last, others) = self.heard.split_last().expect("there are several");
                    let is_running = others.iter().all(|it| echoed(it) < echoed(last));
                    self.heard.remove(others.len() - usize::from(is_running));
                    self.sent.before_forgetting = self.sent.highest;
                }
                self.heard.insert(0, Heard::new(life, self.sent.highest));
            }
        }
        &mut self.heard[0]
    }
}

impl Heard {
    fn new(life: Life, sent_before: u64) -> Self {
        Self {
            life,
            rank: Rank::default(),
            sent_before,
            highest: 0,
            highest_came: None,
            gaps: VecDeque::new(),
            last_echo: None,
            tags: [(0, 0); TAGS_REMEMBERED],
            is_of_this_life: true,
            is_reverted: false,
            has_ended: false,
            last_heard: Time::default(),
        }
    }

    fn has_echoed(&self, own: Life) -> bool {
        self.last_echo.is_some_and(|echo| echo.life == own)
    }

    /// Takes note of an envelope, and says whether it is new.
    fn take(&mut self, envelope: &Envelope, now: Time) -> bool {
        self.last_heard = now;
        self.is_of_this_life = true;
        self.rank = self.rank.max(envelope.rank);
        let (number, tag) = &mut self.tags[(envelope.number % TAGS_REMEMBERED as u64) as usize];
        // The sender may use up its lost numbers before it can be told, so this must be remembered.
        self.is_reverted |= *number == envelope.number && *tag != envelope.tag;
        if envelope.number > *number {
            (*number, *tag) = (envelope.number, envelope.tag);
        }
        if envelope.number > self.highest {
            // A reverted sender soon uses up the numbers of a short past. But its echo has gone back too.
            let echoes = std::mem::replace(&mut self.last_echo, envelope.echo).zip(envelope.echo);
            self.is_reverted |= echoes.is_some_and(|(earlier, later)| {
                later.life == earlier.life && later.number < earlier.number
            });
        }
        self.admit(envelope.number, now) && !self.is_reverted
    }

    /// Takes note of a number, and says whether it is new.
    fn admit(&mut self, number: u64, now: Time) -> bool {
        if number == 0 {
            return true;
        }
        while self
            .gaps
            .pop_front_if(|gap| now - gap.opened > GAP_LIFE)
            .is_some()
        {}
        if number > self.highest {
            self.insert_gap(
                self.gaps.len(),
                Gap {
                    numbers: self.highest + 1..number,
                    opened: now,
                },
            );
            (self.highest, self.highest_came) = (number, Some(now));
            return true;
        }
        let index = self.gaps.partition_point(|gap| gap.numbers.end <= number);
        let Some(gap) = self
            .gaps
            .get_mut(index)
            .filter(|gap| gap.numbers.contains(&number))
        else {
            return false;
        };
        let above = Gap {
            numbers: number + 1..gap.numbers.end,
            opened: gap.opened,
        };
        gap.numbers.end = number;
        if gap.numbers.is_empty() {
            self.gaps.remove(index);
            self.insert_gap(index, above);
        } else {
            self.insert_gap(index + 1, above);
        }
        true
    }

    fn insert_gap(&mut self, index: usize, gap: Gap) {
        if !gap.numbers.is_empty() {
            self.gaps.insert(index, gap);
        }
        if self.gaps.len() > MAX_GAPS
            && let Some(oldest) = self.gaps.pop_front()
        {
            self.gaps[0].numbers.start = oldest.numbers.start;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    fn heard() -> Heard {
        Heard::new(Life(1), 0)
    }

    #[test]
    fn numbers_may_come_in_any_order_but_only_once() {
        let mut heard = heard();
        let admitted =
            [1, 6, 3, 3, 1, 2, 5, 4, 6, 7, 0, 0].map(|n| heard.admit(n, Time::default()) as u8);
        assert_eq!(admitted, [1, 1, 1, 0, 0, 1, 1, 1, 0, 1, 1, 1]);
        assert!(heard.gaps.is_empty());
    }

    #[test]
    fn a_slow_message_is_admitted_behind_any_number_of_losses_but_not_for_ever() {
        let (mut heard, now) = (heard(), Time::default());
        assert!((2..10_000).all(|n| heard.admit(2 * n, now)));
        assert_eq!(heard.gaps.len(), MAX_GAPS);
        assert!(heard.admit(1, now + GAP_LIFE));
        assert!(!heard.admit(2, now + GAP_LIFE + millis(1)));
    }

    #[test]
    fn a_late_echo_vouches_only_for_when_its_message_was_sent() {
        let (mut rng, start, me) = (
            fastrand::Rng::with_seed(1),
            Time::default(),
            Incarnation::default(),
        );
        let [east, west] = ["east", "west"].map(NodeId::of);
        for (delay, is_vouched_for) in [(millis(10), true), (VOUCH_LIFE, false)] {
            let [mut at_east, mut at_west] = [(); 2].map(|()| Contacts::new(&mut rng));
            at_west.open(
                east,
                &at_east.next_envelope(me, west, true, 0, start),
                start,
            );
            at_east.open(
                west,
                &at_west.next_envelope(me, east, true, 0, start),
                start + delay,
            );
            assert_eq!(
                at_east.is_vouched_for_by(west, start + delay),
                is_vouched_for
            );
        }
    }
}
