//! What the writes to sets, sorted sets, lists and counters have in common.

use std::ops::Range;

use cartwheel_causal::KeyType;
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::{Contents, ListEdit, Reply, ScoreConditions, SetEdit, SortedEdit, StringEdit};

/// A write to a key of one type, other than a hash.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Edit {
    String(StringEdit),
    List(ListEdit),
    Set(SetEdit),
    Sorted(SortedEdit),
}

/// Where a list or a sorted set is taken from. A sorted set has its lowest score on the left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    Left,
    Right,
}

/// How many a pop takes, and the shape of its reply.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Pop {
    One,
    UpTo(usize),
    /// `LMPOP` and `ZMPOP`, which also answer with the key.
    Naming(Vec<u8>, usize),
}

impl Pop {
    pub(crate) fn count(&self) -> usize {
        match self {
            Self::One => 1,
            Self::UpTo(count) | Self::Naming(_, count) => *count,
        }
    }
}

impl End {
    /// The same things, beginning at this end.
    pub(crate) fn first<T>(self, mut all: Vec<T>) -> Vec<T> {
        if self == Self::Right {
            all.reverse();
        }
        all
    }
}

/// The places from `first` to `last`, which count from the end if they are negative.
pub(crate) fn ranks(first: i64, last: i64, length: usize) -> Range<usize> {
    let place = |rank: i64| if rank < 0 { rank + length as i64 } else { rank };
    let within = |place: i64| place.clamp(0, length as i64) as usize;
    let start = within(place(first));
    start..within(place(last).saturating_add(1)).max(start)
}

impl Edit {
    /// How many members or elements it names, and at least one.
    pub(crate) fn changes(&self) -> usize {
        match self {
            Self::Set(SetEdit::Add(members) | SetEdit::Remove(members))
            | Self::Sorted(SortedEdit::Remove(members)) => members.len(),
            Self::Sorted(SortedEdit::Add { members, .. }) => members.len(),
            Self::List(ListEdit::Push { elements, .. }) => elements.len(),
            _ => 1,
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::String(edit) => edit.bytes(),
            Self::List(edit) => edit.bytes(),
            Self::Set(edit) => edit.bytes(),
            Self::Sorted(edit) => edit.bytes(),
        }
    }

    pub(crate) fn is_blind(&self) -> bool {
        match self {
            Self::String(StringEdit::Count(_) | StringEdit::CountFraction(_))
            | Self::Set(SetEdit::Add(_)) => true,
            Self::List(ListEdit::Push { only_if_exists, .. }) => !only_if_exists,
            Self::Sorted(
                SortedEdit::Add { conditions, .. } | SortedEdit::Increment { conditions, .. },
            ) => *conditions == ScoreConditions::default(),
            _ => false,
        }
    }

    /// Whether its reply is a total.
    pub(crate) fn counts(&self) -> bool {
        matches!(
            self,
            Self::String(StringEdit::Count(_) | StringEdit::CountFraction(_))
                | Self::Sorted(SortedEdit::Increment { .. })
        )
    }

    /// A trim is none: what an old disk has too many of would make it take others.
    pub(crate) fn is_removal(&self) -> bool {
        matches!(
            self,
            Self::Set(SetEdit::Remove(_))
                | Self::Sorted(SortedEdit::Remove(_))
                | Self::List(ListEdit::Remove { count: 0, .. })
        )
    }

    pub(crate) fn shows_contents(&self) -> bool {
        matches!(
            self,
            Self::Set(SetEdit::Pop(_))
                | Self::Sorted(SortedEdit::Pop(..))
                | Self::List(ListEdit::Pop(..) | ListEdit::Rotate { .. })
        )
    }

    pub(crate) fn apply(&self, key: &mut Draft, reply: &mut Reply) {
        let outcome = match self {
            Self::String(edit) if !key.refuses(KeyType::String) => edit.apply(key, reply),
            Self::List(edit) if !key.refuses(KeyType::List) => edit.apply(key, reply),
            Self::Set(edit) if !key.refuses(KeyType::Set) => return edit.apply(key, reply),
            Self::Sorted(edit) if !key.refuses(KeyType::SortedSet) => edit.apply(key, reply),
            _ => {
                reply.wrong_type();
                return;
            }
        };
        if let Err(error) = outcome {
            reply.error("ERR", error);
        }
    }
}
