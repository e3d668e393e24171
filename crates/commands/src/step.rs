//! What each of Redis's commands asks for, once its arguments have been checked.

use bytes::Bytes;
use cartwheel_causal::{Field, KeyType};
use serde::{Deserialize, Serialize};

use crate::{Conditions, Edit, Image, Pattern, Scale, Script, View, When, fields};

/// One command on one key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Step {
    Show(View),
    /// `HSCAN` or its kin with a pattern. It is slow, so it is matched a little at a time, and then shown.
    Match {
        of: KeyType,
        pattern: Pattern,
        with_values: bool,
    },
    /// Its arguments are wrong in a way that Redis reports only when it runs the command.
    Fail(String),
    /// A positive `HINCRBY`.
    Add {
        field: Field,
        quantity: u32,
    },
    /// Any other `HINCRBY`.
    Lower {
        field: Field,
        by: u32,
    },
    /// `HSET`, or `HMSET`, which answers OK instead of a count.
    Set {
        pairs: Vec<(Field, Bytes)>,
        says_ok: bool,
    },
    SetIfAbsent {
        field: Field,
        value: Bytes,
    },
    Remove(Vec<Field>),
    Delete,
    Script(Box<Script>),
    /// The half of `RENAME` that fills the new key. It says whether it did.
    Become {
        image: Image,
        only_if_absent: bool,
    },
    SetString(SetString),
    /// `GETDEL`.
    TakeString,
    /// `GETEX`. Redis reports a wrong time only if the key holds a string.
    TouchString(Result<NewDeadline, String>),
    Expire {
        when: When,
        conditions: Conditions,
    },
    Persist,
    ShowDeadline(Scale),
    /// `SETNX`, with a [stored string](fields::stored_string).
    SetStringIfAbsent(Bytes),
    Edit(Edit),
}

/// The deadline that a string command leaves its key with.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum NewDeadline {
    None,
    Unchanged,
    Is(When),
}

/// `SET`, with its options.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SetString {
    /// From [`stored_string`](crate::fields::stored_string).
    pub stored: Bytes,
    /// False for `NX`, and true for `XX`.
    pub only_if_exists: Option<bool>,
    pub shows_old_value: bool,
    pub deadline: NewDeadline,
}

impl Step {
    /// The most fields that it names to be changed.
    pub fn changes(&self) -> usize {
        match self {
            Self::Show(_) | Self::Match { .. } | Self::Fail(_) | Self::ShowDeadline(_) => 0,
            Self::Set { pairs, .. } => pairs.len(),
            Self::Remove(items) => items.len(),
            Self::Edit(edit) => edit.changes(),
            _ => 1,
        }
    }

    /// Whether it means something without a read, and so must not be refused for want of one.
    pub fn is_blind(&self) -> bool {
        matches!(
            self,
            Self::Fail(_)
                | Self::Add { .. }
                | Self::Set { .. }
                | Self::SetString(SetString {
                    only_if_exists: None,
                    shows_old_value: false,
                    ..
                })
        ) || self.is_edit_that(Edit::is_blind)
    }

    /// Whether it is `ZINCRBY`, or `INCR` or its kin.
    pub fn counts(&self) -> bool {
        self.is_edit_that(Edit::counts)
    }

    /// Whether it, or what its client has put after it, may go ahead only because the key exists.
    pub(crate) fn rests_on_the_key(&self) -> bool {
        self.shows_contents()
            || self.is_edit_that(|it| !it.is_blind())
            || (matches!(self, Self::Expire { .. }) && !self.is_plain_expire())
    }

    fn is_edit_that(&self, is: fn(&Edit) -> bool) -> bool {
        matches!(self, Self::Edit(edit) if is(edit))
    }

    /// Whether it only takes out what was read, and says no more than how much that was.
    pub fn is_removal(&self) -> bool {
        matches!(self, Self::Remove(_) | Self::Delete) || self.is_edit_that(Edit::is_removal)
    }

    /// Whether its reply is what the key holds, and not just an account of what it changed.
    pub fn shows_contents(&self) -> bool {
        matches!(
            self,
            Self::Show(_)
                | Self::Match { .. }
                | Self::ShowDeadline(_)
                | Self::Script(_)
                | Self::TakeString
                | Self::TouchString(_)
                | Self::SetString(SetString {
                    shows_old_value: true,
                    ..
                })
        ) || self.is_edit_that(Edit::shows_contents)
    }

    /// Whether it is `NX` or `XX`, on a key or a field.
    pub fn is_conditional(&self) -> bool {
        matches!(
            self,
            Self::SetIfAbsent { .. }
                | Self::SetStringIfAbsent(_)
                | Self::SetString(SetString {
                    only_if_exists: Some(_),
                    ..
                })
                | Self::Become {
                    only_if_absent: true,
                    ..
                }
        )
    }

    /// Whether it does the same to any key that exists. After a blind write, it is then blind too.
    pub fn is_plain_expire(&self) -> bool {
        matches!(self, Self::Expire { conditions, .. } if *conditions == Conditions::default())
    }

    /// Whether it is such an `EXPIRE`, and surely leaves the key alive.
    pub fn is_renewal(&self) -> bool {
        self.is_plain_expire()
            && matches!(
                self,
                Self::Expire {
                    when: When::In(1..),
                    ..
                }
            )
    }

    /// The size of its names and values.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Show(View::Has(field) | View::One(field) | View::ValueLength(field))
            | Self::Add { field, .. }
            | Self::Lower { field, .. } => field.len(),
            Self::Show(View::Some(fields)) | Self::Remove(fields) => fields::bytes_of(fields),
            Self::Show(View::List(view)) => view.bytes(),
            Self::Show(View::Set(view)) => view.bytes(),
            Self::Show(View::Sorted(view)) => view.bytes(),
            Self::Edit(edit) => edit.bytes(),
            Self::SetStringIfAbsent(stored) => stored.len(),
            Self::Set { pairs, .. } => pairs.iter().map(|it| it.0.len() + it.1.len()).sum(),
            Self::SetIfAbsent { field, value } => field.len() + value.len(),
            Self::SetString(set) => set.stored.len(),
            Self::Fail(error) | Self::TouchString(Err(error)) => error.len(),
            Self::Match { .. } => Pattern::MAX_BYTES,
            _ => 0,
        }
    }

    /// A write does, because what it saves must expire with the key if it was made in time, and not otherwise.
    pub fn needs_the_time(&self) -> bool {
        matches!(self, Self::ShowDeadline(_)) || self.changes() > 0
    }

    pub fn as_add(&self) -> Option<(&Field, u32)> {
        match self {
            Self::Add { field, quantity } => Some((field, *quantity)),
            _ => None,
        }
    }
}
