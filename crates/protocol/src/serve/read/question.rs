//! What a [ballot](super::ballot) says to a replica, and hears back.

use cartwheel_causal::{Dot, Row};
use cartwheel_ring::Key;
use serde::{Deserialize, Serialize};

use super::patching::Patch;
use super::receipts::Tips;
use crate::Message;
use crate::expiry::{Evidence, Witness};
use crate::message::Body;
use crate::pairs::Covering;
use crate::readiness::Readiness;
use crate::serve::items::{Copies, Tenure};
use crate::serve::{Ask, Item, Reply, Request, ToReplica, Vote};
use crate::store::{Digest, Page};

/// Asks what a replica has of some keys, which have the same owners.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Question {
    pub keys: Vec<Asked>,
    /// Where an object's page begins, and the versions that it passes over.
    pub start: Option<Box<(Dot, Row)>>,
    pub copies: Copies,
    pub evidence: Evidence,
    /// If not, the replica is also to forget what it has sent of these keys.
    pub takes_patches: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Asked {
    /// A cart's may be nameless.
    pub key: Key,
    /// The hash of a row that the asker has, and need not be sent.
    pub have: Option<Digest>,
    /// Of the receipts in that row.
    pub tips: Option<Tips>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Answers {
    /// The least of its votes in those partitions, and whether they differ.
    pub vote: Vote,
    pub is_mixed: bool,
    /// Each with the place of its key. There is none for a row that the asker has, nor any if the replica is unfit.
    pub pages: Vec<(u8, Page)>,
    /// Only on the way: see [`super::patching`].
    pub patches: Vec<Patch>,
    /// The places of rows that are too large to go with others.
    pub left_out: Vec<u8>,
    pub witness: Option<Box<Witness>>,
}

impl ToReplica {
    /// The keys that it asks for, if it is a read's question.
    pub fn keys_asked(&self) -> impl Iterator<Item = &Key> {
        let (one, many) = match self {
            Self::Ask(ask) => (Some(&ask.key), &[][..]),
            Self::Question(question) => (None, &question.keys[..]),
            _ => (None, &[][..]),
        };
        one.into_iter().chain(many.iter().map(|it| &it.key))
    }
}

impl Message {
    /// How many keys it asks a replica for, if it is a read's question.
    pub fn keys_asked(&self) -> usize {
        match &self.body {
            Body::Serve(Item::Request(_, Request::Replica(it))) => it.keys_asked().count(),
            _ => 0,
        }
    }
}

impl Vote {
    /// One that claims no more than either.
    pub fn least(&self, other: &Self) -> Self {
        let at_most = match self.owners == other.owners {
            true => Readiness::Quorum,
            false => Readiness::DegradedOnly,
        };
        Self {
            readiness: self.readiness.min(other.readiness).min(at_most),
            leased_votes: self.leased_votes.min(other.leased_votes),
            covering: match self.covering == other.covering {
                true => self.covering,
                false => Covering::Doubted,
            },
            tenure: match self.tenure == other.tenure && self.owners == other.owners {
                true => self.tenure,
                false => Tenure::None,
            },
            ..*self
        }
    }
}

/// To and from the forms of level 12, in which a ballot has one key.
impl Question {
    pub fn into_ask(mut self) -> Ask {
        let Asked { key, have, tips } = self.keys.remove(0);
        let (page, unwanted) = self.start.map_or((Dot::FIRST, Row::default()), |it| *it);
        Ask {
            key,
            page,
            unwanted,
            have,
            tips,
            copies: self.copies,
            evidence: self.evidence,
        }
    }
}

impl From<&Ask> for Question {
    fn from(ask: &Ask) -> Self {
        let (key, have, tips) = (ask.key.clone(), ask.have, ask.tips.clone());
        Self {
            keys: vec![Asked { key, have, tips }],
            start: Some(Box::new((ask.page, ask.unwanted.clone()))),
            copies: ask.copies.clone(),
            evidence: ask.evidence,
            takes_patches: false,
        }
    }
}

impl Answers {
    pub fn into_answer(mut self) -> Reply {
        Reply::Answer {
            vote: self.vote,
            page: self.pages.pop().map(|(_, page)| page),
            witness: self.witness,
        }
    }

    pub fn of(reply: Reply) -> Option<Self> {
        match reply {
            Reply::Answers(answers) => Some(answers),
            Reply::Answer {
                vote,
                page,
                witness,
            } => Some(Self {
                vote,
                is_mixed: false,
                pages: Vec::from_iter(page.map(|it| (0, it))),
                patches: Vec::new(),
                left_out: Vec::new(),
                witness,
            }),
            _ => None,
        }
    }
}
