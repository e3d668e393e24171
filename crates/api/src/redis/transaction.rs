//! Queueing the commands between `MULTI` and `EXEC`, whose keys must be in one slot.
//!
//! Those on one key are worked out against one read and become one write with that read's context, so they appear together
//! or not at all. [`spanning`](super::spanning) runs a transaction that has several keys, or watches any.

use cartwheel_commands::{Reply, Step, View};
use cartwheel_ring::Key;

use super::commands::{Command, Work};
use super::freshness::Freshness;
use super::keys::Counting;
use super::spanning::{Exec, MAX_KEYS, Spanning};
use super::syntax;
use super::watch::Watched;
use crate::auth::Role;
use crate::check::{MAX_CHANGES, MAX_REQUEST_BYTES, Wrong};

/// The commands since `MULTI`.
#[derive(Default)]
pub struct Transaction {
    keys: Vec<Key>,
    /// Each with the place of its key, and whether it begins a command. One that only fails goes with the first key.
    steps: Vec<(Step, usize, bool)>,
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
        let Some(steps) = steps_of(command) else {
            return syntax(
                "a transaction may have only Redis's commands on one key, DEL and EXISTS",
            );
        };
        for ((key, step), number) in steps.into_iter().zip(0..) {
            let place = if self.is_doomed {
                0
            } else {
                self.place_of(key)?
            };
            self.push(
                (step, place, number == 0),
                if number == 0 { bytes } else { 0 },
            )?;
        }
        Ok(())
    }

    /// Queues a command whose arguments are wrong.
    pub fn queue_error(&mut self, error: String, bytes: usize) -> Result<(), Wrong> {
        self.push((Step::Fail(error), 0, true), bytes)
    }

    fn place_of(&mut self, key: Key) -> Result<usize, Wrong> {
        if let Some(place) = self.keys.iter().position(|it| *it == key) {
            return Ok(place);
        }
        if self.keys.len() == MAX_KEYS || self.keys.iter().any(|it| it.slot() != key.slot()) {
            return syntax(format!(
                "a transaction may name up to {MAX_KEYS} keys, which must share a hash tag, as {{ada}}:cart and {{ada}}:wishes do; \
                 in redis-py, use pipeline(transaction=False)"
            ));
        }
        self.keys.push(key);
        Ok(self.keys.len() - 1)
    }

    fn push(&mut self, step: (Step, usize, bool), bytes: usize) -> Result<(), Wrong> {
        if self.is_doomed {
            return Ok(());
        }
        self.changes += step.0.changes().max(1);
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
    pub fn commit(
        mut self,
        role: Option<Role>,
        watched: Vec<Watched>,
        reply: &mut Reply,
    ) -> Option<Work> {
        let writes = self.steps.iter().any(|(step, ..)| step.changes() > 0);
        if self.is_doomed || (writes && role < Some(Role::Write)) {
            reply.error(
                "EXECABORT",
                "Transaction discarded because of previous errors.",
            );
            return None;
        }
        let has_sums = self.steps.iter().any(|(.., is_first)| !is_first);
        if self.keys.len() > 1 || has_sums || !watched.is_empty() {
            let exec = Spanning::Exec(self.split(watched));
            return Some(Work::Spanning(exec, Freshness::default()));
        }
        let Some(key) = self.keys.pop() else {
            reply.array(self.steps.len());
            for (step, ..) in &self.steps {
                let Step::Fail(error) = step else {
                    unreachable!("any other step names a key")
                };
                reply.error("ERR", error);
            }
            return None;
        };
        let steps = self.steps.into_iter().map(|(step, ..)| step).collect();
        Some(Work::Keyed(
            key,
            cartwheel_commands::Command::transaction(steps),
        ))
    }

    fn split(mut self, watched: Vec<Watched>) -> Exec {
        if self.keys.is_empty() {
            self.keys.push(watched[0].key.clone());
        }
        let mut parts = Vec::from_iter(self.keys.into_iter().map(|key| (key, Vec::new())));
        let mut commands = Vec::<Vec<_>>::new();
        for (step, place, is_first) in self.steps {
            parts[place].1.push(step);
            match commands.last_mut().filter(|_| !is_first) {
                Some(command) => command.push(place),
                None => commands.push(vec![place]),
            }
        }
        Exec {
            parts,
            commands,
            watched,
        }
    }
}

fn steps_of(command: Command) -> Option<Vec<(Key, Step)>> {
    match command {
        Command::Node(Work::Keyed(key, mut command)) => Some(vec![(key, command.steps.pop()?)]),
        Command::Node(Work::Show(key, view, _)) => Some(vec![(key, Step::Show(view))]),
        Command::Node(Work::Count { counting, keys }) => {
            let step = match counting {
                Counting::Exists(_) => Step::Show(View::Exists),
                Counting::Delete => Step::Delete,
            };
            Some(keys.into_iter().map(|key| (key, step.clone())).collect())
        }
        _ => None,
    }
}
