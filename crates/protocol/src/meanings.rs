//! What each message means, in words that outlast it.
//!
//! The simulator's stories pick traffic by these meanings. When a message is replaced, give its meanings to its
//! successor here, and the stories go on to test the successor. The node itself never asks.

use cartwheel_channel::Packet;
use cartwheel_ring::Key;

use crate::item::Item;
use crate::message::{Body, ReplicaRequest};
use crate::repair::{Answer, Finding, Query, RepairItem, Sought};
use crate::serve;
use crate::{Kind, Message, Traffic};

/// Something that a message does. It may do several of these, or none.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Meaning {
    /// Takes a client's write from its entry to its home.
    SavesAtHome,
    /// Tells the entry that it is saved.
    ReportsSaved,
    /// Takes it from its home to a node that is to store it.
    CarriesWrite,
    /// Says that a write is on the sender's disk.
    ConfirmsDisk,
    /// Says that the sender will not do what it was asked to.
    Declines,
    /// Asks what a replica holds of a key.
    AsksForRead,
    AnswersRead,
    /// Asks for a range of keys, or answers with one.
    ListsKeys,

    AsksForDots,
    GrantsDots,
    /// Says that dots were not used, and never will be.
    ReturnsDots,
    /// Asks a witness to acknowledge a step, before dots leave their issuer.
    AsksWitness,
    WitnessesStep,
    /// Says that the sender has started.
    AnnouncesStart,

    /// Has rows for the receiver to keep: a write, or a copy that repair makes. A read's rounds do not count.
    CarriesRows,
    /// Carries rows at once and unasked: a write, or the repair that follows a read.
    PushesRows,
    /// Asks for digests from below the root of a Merkle tree.
    WalksTree,
    /// Asks for rows that the sender lacks.
    PullsRows,
    /// Brings the rows that were pulled.
    AnswersPull,
    /// A step by which a node that is no owner moves its rows to the owners.
    HandsOff,
    /// Says which of the receiver's rows the sender has on disk.
    Releases,
    /// Takes the receipts or the row that a read has found to a replica that lacks them.
    SharesRecords,
    /// Says that some node holds a write which the owners may lack.
    AnnouncesHolder,
    GrantsLease,

    /// Asks whether a peer is there.
    Pings,
    AnswersPing,
    /// Has entries of the member list.
    CarriesNewsOfMembers,

    /// Any part of the paced movement of data: catching up, repair and handoff.
    IsBackground,
    /// Any of the small talk by which nodes keep track of each other.
    IsGossip,
}

impl Kind {
    /// Those that it can have. There is no wildcard, so that a new kind does not compile until it has been thought about.
    pub fn meanings(self) -> &'static [Meaning] {
        use Meaning::*;
        match self {
            Self::Save => &[SavesAtHome],
            Self::Done => &[ReportsSaved],
            Self::Store => &[CarriesWrite, PushesRows, CarriesRows],
            Self::Stored => &[ConfirmsDisk],
            Self::Unable => &[Declines],
            Self::Ask => &[AsksForRead],
            Self::Answer => &[AnswersRead],
            Self::List | Self::Listed => &[ListsKeys],
            Self::Number => &[AsksForDots],
            Self::Dots => &[GrantsDots],
            Self::Decline => &[ReturnsDots],
            Self::Channel => &[
                AsksWitness,
                WitnessesStep,
                AnnouncesStart,
                AnnouncesHolder,
                HandsOff,
                Releases,
                WalksTree,
                PullsRows,
                AnswersPull,
                CarriesRows,
            ],
            Self::Mend => &[PushesRows, CarriesRows],
            Self::Share => &[SharesRecords],

            Self::GrantLease => &[GrantsLease],
            Self::Ping => &[Pings],
            Self::Pong => &[AnswersPing],
            Self::Records => &[CarriesNewsOfMembers],
            Self::Buckets
            | Self::Question
            | Self::Testimony
            | Self::Ready
            | Self::PortsClosed
            | Self::Check
            | Self::Checked
            | Self::Refused
            | Self::AskForLease
            | Self::CheckWrites
            | Self::HasWrites
            | Self::AskTime
            | Self::Time
            | Self::Pass
            | Self::Crowded
            | Self::Proxy
            | Self::Relayed
            | Self::Quorums
            | Self::HandOver
            | Self::HandedOver
            | Self::Again
            | Self::Sift
            | Self::Sifted
            | Self::Roll
            | Self::Present
            | Self::Free
            | Self::Freed
            | Self::Fence
            | Self::Fenced
            | Self::Sync
            | Self::Synced
            | Self::Merged
            | Self::Announced
            | Self::Alarm
            | Self::Unfollow
            | Self::Restless
            | Self::Backfill
            | Self::Reverted
            | Self::AskForReceipts
            | Self::Receipts
            | Self::Shared
            | Self::Glance
            | Self::Borrow
            | Self::Lend
            | Self::Relieve
            | Self::Relieved
            | Self::Compare
            | Self::Compared => &[],
        }
    }
}

impl Meaning {
    /// The traffic that has this meaning, whatever its messages are.
    fn traffic(self) -> Option<Traffic> {
        match self {
            Self::IsBackground => Some(Traffic::Background),
            Self::IsGossip => Some(Traffic::Gossip),
            _ => None,
        }
    }

    /// Whether any message can have it.
    pub fn is_in_use(self) -> bool {
        self.traffic().is_some() || Kind::ALL.iter().any(|kind| kind.meanings().contains(&self))
    }
}

/// A packet of the channel means what any of its items does, apart from those that are [work](crate::Work). Any but a handshake may acknowledge a step.
fn packet_means(packet: &Packet, meaning: Meaning) -> bool {
    let meanings = |item| match item {
        Item::Started => &[Meaning::AnnouncesStart][..],
        Item::Repair(RepairItem::Want(..)) => &[Meaning::PullsRows],
        Item::Repair(RepairItem::Notice(_, it))
            if it
                .moving
                .partitions()
                .chain(it.hinted.partitions())
                .next()
                .is_some() =>
        {
            &[Meaning::HandsOff]
        }
        Item::Repair(RepairItem::Rows(_, rows)) if rows.has_hints => &[
            Meaning::HandsOff,
            Meaning::AnswersPull,
            Meaning::CarriesRows,
        ],
        Item::Repair(RepairItem::Walk(_, Query { sought, .. })) => match sought {
            Sought::Describe(_) => &[Meaning::WalksTree],
            Sought::Fetch(_) | Sought::Crate { .. } => &[Meaning::PullsRows],
        },
        Item::Repair(RepairItem::Walked(
            _,
            Answer {
                finding: Finding::Fetched(_) | Finding::Crate(_),
                ..
            },
        )) => &[Meaning::AnswersPull, Meaning::CarriesRows],
        Item::Repair(RepairItem::Release(..)) => &[Meaning::Releases],
        Item::Repair(RepairItem::Rows(_, rows)) if !rows.parcels.is_empty() => {
            &[Meaning::AnswersPull, Meaning::CarriesRows]
        }
        Item::State(state) if !state.holdings.is_empty() => &[Meaning::AnnouncesHolder],
        Item::Outline(outline) if outline.has_holdings() => &[Meaning::AnnouncesHolder],
        Item::Repair(_)
        | Item::State(_)
        | Item::Partitions(..)
        | Item::Outline(_)
        | Item::Company(_)
        | Item::Serve(_)
        | Item::Sync(_)
        | Item::Piece(_)
        | Item::Lease(_) => &[],
    };
    match meaning {
        Meaning::AsksWitness => packet.has_step(),
        Meaning::WitnessesStep => !packet.is_handshake(),
        _ => {
            (packet.items().filter_map(Item::decode)).any(|item| meanings(item).contains(&meaning))
        }
    }
}

impl Message {
    /// Whether it has a meaning, when it is sent as this `traffic`.
    pub fn means(&self, meaning: Meaning, traffic: Traffic) -> bool {
        meaning.traffic() == Some(traffic)
            || match &self.body {
                Body::Channel(packet) => packet_means(packet, meaning),
                _ => self.kind().meanings().contains(&meaning),
            }
    }

    /// Whether it is [work](crate::Work), which travels inside other messages.
    pub fn is_work(&self) -> bool {
        match &self.body {
            Body::Background(message) => message.is_on_channel(),
            body => matches!(body, Body::Serve(_)),
        }
    }

    fn shipment(&self) -> Option<serve::Shipment> {
        let Body::Serve(serve::Item::Request(_, serve::Request::Replica(request))) = &self.body
        else {
            return None;
        };
        match request {
            serve::ToReplica::Ship(shipment) => Some(shipment.clone()),
            serve::ToReplica::Store(store) => Some(serve::Store::clone(store).into()),
            _ => None,
        }
    }

    /// The keys of the short writes that this takes to a node, which must then announce that it holds them.
    pub fn keys_of_short_writes(&self) -> Vec<Key> {
        let is_short = |it: serve::Shipment| it.terms.keeping != serve::Keeping::Plain;
        match self.shipment().is_some_and(is_short) {
            true => self.keys_of_rows(),
            false => Vec::new(),
        }
    }

    /// The keys of the rows in a message that [carries rows](Meaning::CarriesRows). A deleted one may be nameless.
    pub fn keys_of_rows(&self) -> Vec<Key> {
        let pulled: Vec<_>;
        let parcels = match &self.body {
            Body::Channel(packet) => {
                let parcels = |item| match item {
                    Item::Repair(RepairItem::Rows(_, rows)) => rows.parcels,
                    Item::Repair(RepairItem::Walked(
                        _,
                        Answer {
                            finding: Finding::Fetched(loaded),
                            ..
                        },
                    )) => loaded.parcels,
                    _ => Vec::new(),
                };
                pulled = packet
                    .items()
                    .filter_map(Item::decode)
                    .flat_map(parcels)
                    .collect();
                &pulled[..]
            }
            _ if let Some(shipment) = self.shipment() => {
                pulled = Vec::from_iter(shipment.loads.iter().map(|it| it.delta.parcel.clone()));
                &pulled[..]
            }
            Body::Request(ReplicaRequest::Mend(parcel)) => std::slice::from_ref(parcel),
            _ => {
                let kind = self.kind();
                assert!(
                    !kind.meanings().contains(&Meaning::CarriesRows),
                    "list the keys of {kind:?} here"
                );
                &[]
            }
        };
        parcels.iter().map(|parcel| parcel.key.clone()).collect()
    }
}
