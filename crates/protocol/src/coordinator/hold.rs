//! Taking a key's turn before there is an edit for it, so that a command can hold several keys at once.
//!
//! It is an edit that needs no dots and claims to have read no copy. So the home sends its own, and holds the key.

use cartwheel_ring::{Key, NodeId};

use super::readers::Readers;
use super::{Desk, InTurn, Progress};
use crate::local::Local;
use crate::message::Id;
use crate::serve::{self, Claim, Duty, Errand, Number, Tag};
use crate::timing::serve::OWNERS_PATIENCE;
use crate::{Refusal, Reply, Saved, Ticket, Time};

pub(super) struct Holding {
    ticket: Ticket,
    key: Key,
    turn: InTurn,
    errand: Errand,
    keeper: Option<NodeId>,
    until: Time,
}

impl Holding {
    pub fn new(local: &mut Local, id: Id, ticket: Ticket, key: Key, turn: InTurn) -> Self {
        let mut errand = Errand::new(
            id,
            local.now,
            local.partition_of(&key),
            local.settings.w,
            None,
        );
        errand.takes_turn = true;
        Self {
            keeper: errand.keeper(&local.turn(), key.as_bytes().len(), Duty::Numbering),
            until: local.now + OWNERS_PATIENCE,
            ticket,
            key,
            turn,
            errand,
        }
    }

    pub fn advance(&mut self, local: &mut Local, desk: &mut Desk) -> Progress {
        if self.keeper.is_none() {
            return self.end_with_no_turn(local);
        } else if local.now >= self.until {
            return self.end(local, Reply::Refused(Refusal::Unavailable));
        }
        let w = local.settings.w;
        let ask = || Number {
            claim: Some(Claim {
                job: Id(self.turn.job),
                times_overtaken: self.turn.times_overtaken,
                copies: Default::default(),
            }),
            key: self.key.clone(),
            writes: Default::default(),
            options: Default::default(),
            w,
        };
        let bytes = self.key.as_bytes().len();
        (self.errand).number(&mut local.turn(), &mut desk.wake, self.keeper, bytes, ask);
        desk.wake.by(self.until);
        Progress::UnderWay
    }

    pub fn hear(
        &mut self,
        local: &mut Local,
        desk: &mut Desk,
        home: NodeId,
        tag: Tag,
        reply: serve::Reply,
    ) -> Progress {
        let mut untaken = Vec::new();
        match reply {
            serve::Reply::Again(page)
                if (self.errand).start_over(&mut local.peers, (home, tag), &mut untaken) =>
            {
                let basis = &self.turn.basis;
                Readers::again(local, desk, self.ticket, basis, (home, page), untaken);
                Progress::Done
            }
            _ => self.end_with_no_turn(local),
        }
    }

    fn end_with_no_turn(&mut self, local: &mut Local) -> Progress {
        local.counters.turns_lost += 1;
        self.end(local, Reply::Saved(Saved::default().into()))
    }

    fn end(&mut self, local: &mut Local, reply: Reply) -> Progress {
        self.errand.end(&mut local.peers, None, false);
        local.reply(self.ticket, reply);
        Progress::Done
    }
}
