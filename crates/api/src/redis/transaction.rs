//! Queueing the commands between `MULTI` and `EXEC`, which must be on one key.
//!
//! They are worked out against one read and become one write with that read's context, so they appear together
//! or not at all. That is all that is promised: other clients' writes merge with it and are not kept out.

use cartwheel_commands::{Reply, Step};
use cartwheel_ring::Key;

use super::commands::{Command, Work};
use super::syntax;
use crate::auth::Role;
use crate::check::{MAX_CHANGES, MAX_REQUEST_BYTES, Wrong};

/// The commands since `MULTI`.
#[derive(Default)]
pub struct Transaction {
    /// None until a command with right arguments has named one.
    key: Option<Key>,
    steps: Vec<Step>,
    changes: usize,
    bytes: usize,
    /// A command was refused, so none will be applied.
    is_doomed: bool,
}

impl Transaction {
    pub fn doomed() -> Self {
        Self {
            is_doomed: true,
            ..Self::default()
        }
    }

    /// The memory that the commands take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `bytes` is the memory that this command takes.
    pub fn queue(&mut self, command: Command, bytes: usize) -> Result<(), Wrong> {
        let Some((key, step)) = step_of(command) else {
            return syntax(
                "a transaction may have only Redis's commands on one key, and all on the same",
            );
        };
        if !self.is_doomed && *self.key.get_or_insert_with(|| key.clone()) != key {
            return syntax(
                "a transaction may name only one key; in redis-py, use pipeline(transaction=False)",
            );
        }
        self.queue_step(step, bytes)
    }

    pub fn queue_step(&mut self, step: Step, bytes: usize) -> Result<(), Wrong> {
        if self.is_doomed {
            return Ok(());
        }
        self.changes += step.changes().max(1);
        self.bytes += bytes;
        if self.changes > MAX_CHANGES || self.bytes > MAX_REQUEST_BYTES {
            return syntax(format!(
                "a transaction may have at most {MAX_CHANGES} commands or changes, and about {} bytes",
                MAX_REQUEST_BYTES / 2
            ));
        }
        self.steps.push(step);
        Ok(())
    }

    /// Gives the work to do, or else writes the reply. `role` is the client's now, which it may not have
    /// been when it queued the commands.
    pub fn commit(self, role: Option<Role>, reply: &mut Reply) -> Option<Work> {
        let writes = self.steps.iter().any(|step| step.changes() > 0);
        if self.is_doomed || (writes && role < Some(Role::Write)) {
            reply.error(
                "EXECABORT",
                "Transaction discarded because of previous errors.",
            );
            return None;
        }
        let Some(key) = self.key else {
            reply.array(self.steps.len());
            for step in &self.steps {
                let Step::Fail(error) = step else {
                    unreachable!("any other step names a key")
                };
                reply.error("ERR", error);
            }
            return None;
        };
        let command = cartwheel_commands::Command::transaction(self.steps);
        Some(Work::Keyed(key, command))
    }
}

fn step_of(command: Command) -> Option<(Key, Step)> {
    match command {
        Command::Node(Work::Keyed(key, mut command)) => Some((key, command.steps.pop()?)),
        Command::Node(Work::Show(key, view, _)) => Some((key, Step::Show(view))),
        _ => None,
    }
}
