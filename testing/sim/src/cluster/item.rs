//! One message, as a story sees it. A packet may carry several.

use std::panic::Location;
use std::rc::Rc;

use cartwheel_protocol::{Kind, Meaning, Message, Traffic};
use cartwheel_ring::{Key, Layout};

use super::expectations::{Expectations, Sought};
use super::{Host, Packet};

/// Ask it what it means. Each question that a story asks, at each place in its source, must get a yes from some item
/// before the cluster is dropped, or the story fails. [`Item::perhaps`] lifts that.
#[derive(Clone)]
pub struct Item {
    pub from: Host,
    pub to: Host,
    pub traffic: Traffic,
    pub(super) message: Rc<Message>,
    pub(super) layout: Rc<Layout>,
    /// What it travels in, once it has been held.
    pub(super) packet: Option<Rc<Packet>>,
    /// The same for work that has come on the channel, with its number among all that has been held.
    pub(super) work: Option<(usize, Rc<cartwheel_protocol::Work>)>,
    pub(super) expectations: Option<Expectations>,
}

macro_rules! questions {
    ($($question:ident => $meaning:ident,)*) => {$(
        #[doc = concat!("See [`Meaning::", stringify!($meaning), "`].")]
        #[track_caller]
        pub fn $question(&self) -> bool {
            self.means(Meaning::$meaning)
        }
    )*};
}

impl Item {
    questions! {
        saves_at_home => SavesAtHome,
        reports_saved => ReportsSaved,
        carries_write => CarriesWrite,
        confirms_disk => ConfirmsDisk,
        declines => Declines,
        asks_for_read => AsksForRead,
        answers_read => AnswersRead,
        lists_keys => ListsKeys,
        asks_for_dots => AsksForDots,
        grants_dots => GrantsDots,
        returns_dots => ReturnsDots,
        asks_witness => AsksWitness,
        witnesses_step => WitnessesStep,
        announces_start => AnnouncesStart,
        carries_rows => CarriesRows,
        pushes_rows => PushesRows,
        pulls_rows => PullsRows,
        answers_pull => AnswersPull,
        hands_off => HandsOff,
        releases => Releases,
        shares_records => SharesRecords,
        announces_holder => AnnouncesHolder,
        grants_lease => GrantsLease,
        pings => Pings,
        answers_ping => AnswersPing,
        carries_news_of_members => CarriesNewsOfMembers,
        walks_tree => WalksTree,
        is_background => IsBackground,
        is_gossip => IsGossip,
    }

    /// Whether it is a read's or a write's, which its receiver is taking from the channel. It has come in a packet, which was an item too.
    pub fn is_work(&self) -> bool {
        self.message.is_work()
    }

    #[track_caller]
    pub fn means(&self, meaning: Meaning) -> bool {
        assert!(meaning.is_in_use(), "no kind of message means {meaning:?}");
        self.answer(
            Sought::Meaning(meaning),
            self.message.means(meaning, self.traffic),
        )
    }

    #[track_caller]
    pub fn carries_rows_of(&self, key: &Key) -> bool {
        let nameless = self.layout.nameless(key);
        let has_it = self.perhaps().carries_rows()
            && (self.message.keys_of_rows().iter()).any(|it| it == key || *it == nameless);
        self.answer(Sought::Other("rows of that key"), has_it)
    }

    /// Writes, other rows, and all the background work that could lead to some.
    #[track_caller]
    pub fn may_bring_rows(&self) -> bool {
        let it = self.perhaps();
        self.answer(
            Sought::Other("what may bring rows"),
            it.carries_write() || it.carries_rows() || it.is_background(),
        )
    }

    /// The same items as [`Item::may_bring_rows`], for a story that keeps a write from a node. The write itself must be
    /// among them.
    #[track_caller]
    pub fn may_bring_write(&self) -> bool {
        self.carries_write() || self.perhaps().may_bring_rows()
    }

    /// For a story that can only be told about this very message, and is to stop compiling when that goes.
    #[track_caller]
    pub fn is(&self, kind: Kind) -> bool {
        self.answer(Sought::Kind(kind), self.kind() == kind)
    }

    /// The same item, for a question that may never get a yes: a precaution, or a check that something is not sent.
    pub fn perhaps(&self) -> Self {
        Self {
            expectations: None,
            ..self.clone()
        }
    }

    /// How many keys it asks for, if it is a read's question.
    pub fn keys_asked(&self) -> usize {
        self.message.keys_asked()
    }

    /// How many rows or deltas it carries.
    pub fn rows(&self) -> usize {
        self.message.keys_of_rows().len()
    }

    /// Its encoded size.
    pub fn bytes(&self) -> usize {
        let mut bytes = Vec::new();
        self.message.encode(&mut bytes);
        bytes.len()
    }

    pub(crate) fn kind(&self) -> Kind {
        self.message.kind()
    }

    #[track_caller]
    fn answer(&self, sought: Sought, is_met: bool) -> bool {
        if let Some(expectations) = &self.expectations {
            expectations.note(Location::caller(), sought, is_met);
        }
        is_met
    }
}
