//! `MULTI` … `EXEC`. Commands are applied all together or not at all, and so far only none can be.

use super::commands::{Command, Work};
use super::reply::Reply;
use super::syntax;
use crate::auth::Role;
use crate::check::Wrong;

/// The commands since `MULTI`.
#[derive(Default)]
pub struct Transaction {
    /// A command was refused, so none will be applied.
    is_doomed: bool,
}

impl Transaction {
    pub fn doomed() -> Self {
        Self { is_doomed: true }
    }

    pub fn bytes(&self) -> usize {
        0
    }

    pub fn queue(&mut self, _: Command, _: usize) -> Result<(), Wrong> {
        syntax("this cannot be part of a transaction, but the changes of one CART.WRITE apply together")
    }

    /// Gives the work to do, or else writes the reply.
    pub fn commit(self, _: Option<Role>, reply: &mut Reply) -> Option<Work> {
        match self.is_doomed {
            true => reply.error("EXECABORT", "Transaction discarded because of previous errors."),
            false => reply.array(0),
        };
        None
    }
}
