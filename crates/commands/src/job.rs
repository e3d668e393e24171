//! One connection's waiting commands for one key. They share one read and one write, and so wait for a fault once.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_causal::{Change, Field};
use cartwheel_expiry::{DEADLINE, Evidence};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Command, Footing, Step, When};

/// The most changes that one write may have. Their quantities then add up within 32 bits.
pub const MAX_CHANGES: usize = 1000;
/// A job takes no further command that would bring its names and values to more than this.
pub(crate) const MOST_BYTES: usize = 64 << 10;

/// Commands in the order of their replies. There is at least one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Job {
    commands: SmallVec<[Command; 1]>,
    /// A step that changes nothing counts as one.
    changes: usize,
    bytes: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It only shows.
    Read,
    /// It writes only positive `HINCRBY`s, and plain `EXPIRE`s after one. No row changes which lines it makes.
    Add,
    Edit,
}

/// The part of a key in which a job must take turns with other jobs that write.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Fields {
    All,
    Only(BTreeSet<Field>),
}

impl Fields {
    pub fn overlap(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::All, Self::All) => true,
            (Self::All, Self::Only(some)) | (Self::Only(some), Self::All) => !some.is_empty(),
            (Self::Only(some), Self::Only(others)) => !some.is_disjoint(others),
        }
    }
}

impl Job {
    pub fn of(command: Command) -> Self {
        let (changes, bytes) = weight(&command);
        Self {
            commands: [command].into(),
            changes,
            bytes,
        }
    }

    pub fn has_room_for(&self, command: &Command) -> bool {
        let (changes, bytes) = weight(command);
        self.changes + changes <= MAX_CHANGES && self.bytes + bytes <= MOST_BYTES
    }

    /// There must be [room](Self::has_room_for) for it.
    pub fn push(&mut self, command: Command) {
        debug_assert!(self.has_room_for(&command));
        let (changes, bytes) = weight(&command);
        (self.changes, self.bytes) = (self.changes + changes, self.bytes + bytes);
        self.commands.push(command);
    }

    /// The job of a part of another's commands. `None` if there are none.
    pub fn of_part(commands: impl IntoIterator<Item = Command>) -> Option<Self> {
        let mut commands = commands.into_iter();
        let mut job = Self::of(commands.next()?);
        commands.for_each(|command| job.push(command));
        Some(job)
    }

    pub fn commands(&self) -> &[Command] {
        &self.commands
    }

    pub fn into_commands(self) -> impl Iterator<Item = Command> {
        self.commands.into_iter()
    }

    pub fn has_a_script(&self) -> bool {
        self.commands.iter().any(Command::has_a_script)
    }

    /// The size of its names and values.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn steps(&self) -> impl Iterator<Item = &Step> {
        self.commands.iter().flat_map(|command| &command.steps)
    }

    pub fn kind(&self) -> Kind {
        let mut writes = self.steps().filter(|step| step.changes() > 0);
        match writes.next().map(Step::as_add) {
            None => Kind::Read,
            Some(Some(_)) if writes.all(|it| it.as_add().is_some() || it.is_renewal()) => Kind::Add,
            Some(_) => Kind::Edit,
        }
    }

    /// What an edit holds until it is saved, and what an add must find free. An edit that shows the key, or may empty it,
    /// holds all of it. A read has none.
    pub fn fields(&self) -> Fields {
        let (mut fields, is_edit) = (BTreeSet::new(), self.kind() == Kind::Edit);
        for step in self.steps() {
            match step {
                Step::Add { field, .. }
                | Step::Lower { field, .. }
                | Step::SetIfAbsent { field, .. } => _ = fields.insert(field.clone()),
                Step::Set { pairs, .. } => fields.extend(pairs.iter().map(|it| it.0.clone())),
                Step::Expire {
                    when: When::In(1..),
                    ..
                }
                | Step::Persist => _ = fields.insert(DEADLINE.into()),
                Step::Fail(_) => {}
                _ if is_edit => return Fields::All,
                _ => {}
            }
        }
        Fields::Only(fields)
    }

    /// What its read must collect, beside the row.
    pub fn evidence(&self) -> Evidence {
        match self.steps().any(Step::needs_the_time) {
            true => Evidence::Clocks,
            false => Evidence::None,
        }
    }

    /// With a worse read than this, none of its commands runs.
    pub fn least_footing(&self) -> Footing {
        (self.commands.iter().map(Command::needs)).fold(Footing::Quorum, Ord::min)
    }

    /// What it writes, if that needs no read: its positive `HINCRBY`s, and the lifetime of its last plain `EXPIRE`. One that comes
    /// before the first add would have to say whether the key was there.
    pub fn as_adds(&self) -> Option<(Vec<Change>, Option<Duration>)> {
        let (mut adds, mut lifetime) = (Vec::new(), None);
        for step in self.steps() {
            match (step.as_add(), step) {
                (Some((field, quantity)), _) if lifetime.is_none() || !adds.is_empty() => {
                    let field = field.clone();
                    adds.push(Change::Add { field, quantity });
                }
                (
                    _,
                    Step::Expire {
                        when: When::In(millis),
                        ..
                    },
                ) if step.is_renewal() => {
                    lifetime = Some(Duration::from_millis(millis.unsigned_abs()));
                }
                _ => return None,
            }
        }
        Some((adds, lifetime))
    }
}

/// A script counts as one change, until it is [run](crate::Run).
pub(crate) fn weight(command: &Command) -> (usize, usize) {
    let bytes = |step: &Step| match step {
        Step::Script(it) => it.keys.iter().chain(&it.args).map(|it| it.len()).sum(),
        step => step.bytes(),
    };
    let changes = command.steps.iter().map(|step| step.changes().max(1));
    (changes.sum(), command.steps.iter().map(bytes).sum())
}
