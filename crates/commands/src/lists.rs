//! Lists. An element is a value in a field of its own, which is named for its [position](crate::positions).

use bytes::Bytes;
use cartwheel_causal::{ELEMENTS, Field, elements_equal_to};
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::edit::ranks;
use crate::fields::{stored_string, string_in};
use crate::numbers::NOT_AN_INTEGER;
use crate::{Contents, End, Pop, Reply, positions};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ListView {
    Length,
    /// `None` if the index is no integer, which Redis reports only if the key exists.
    At(Option<i64>),
    /// The first index and the last.
    Range(i64, i64),
    /// `LPOS`.
    Find(Box<Find>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Find {
    pub element: Bytes,
    pub from: End,
    /// How many matches to pass over.
    pub skip: usize,
    /// How many to give, in an array.
    pub take: Option<usize>,
    /// How many elements to look at.
    pub within: usize,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ListEdit {
    Push {
        end: End,
        elements: Vec<Bytes>,
        only_if_exists: bool,
    },
    Pop(End, Pop),
    /// `LMOVE` within one list.
    Rotate {
        from: End,
        to: End,
    },
    /// The index is as for [`ListView::At`].
    Set {
        index: Option<i64>,
        element: Bytes,
    },
    Insert {
        side: End,
        pivot: Box<[u8]>,
        element: Bytes,
    },
    /// From the right if the count is negative, and all if it is 0.
    Remove {
        count: i64,
        element: Bytes,
    },
    /// The first index and the last that stay.
    Trim(i64, i64),
}

/// From left to right.
pub fn elements(key: &impl Contents) -> Vec<&[u8]> {
    placed_elements(key).into_iter().map(|it| it.1).collect()
}

/// Each position, and its element.
pub(crate) fn placed_elements(key: &impl Contents) -> Vec<(&[u8], &[u8])> {
    let lines = key.lines_under(&[ELEMENTS]);
    Vec::from_iter(lines.map(|(position, value)| (position, string_in(value).unwrap_or_default())))
}

fn length(key: &impl Contents) -> usize {
    key.fields_under(&[ELEMENTS]).count()
}

fn position_at(key: &impl Contents, index: i64) -> Option<&[u8]> {
    key.fields_under(&[ELEMENTS])
        .nth(ranks(index, index, length(key)).next()?)
}

impl ListView {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Find(find) => find.element.len(),
            _ => 0,
        }
    }

    pub(crate) fn show(&self, key: &impl Contents, reply: &mut Reply) {
        match self {
            Self::Length => _ = reply.integer(length(key)),
            Self::At(None) if key.exists() => _ = reply.error("ERR", NOT_AN_INTEGER),
            Self::At(index) => {
                let value = index.and_then(|index| key.value(position_at(key, index)?));
                reply.optional(value.and_then(string_in));
            }
            Self::Range(first, last) => {
                let all = elements(key);
                let part = &all[ranks(*first, *last, all.len())];
                reply.array(part.len()).bulks(part);
            }
            Self::Find(find) => {
                let all = find
                    .from
                    .first(elements(key).into_iter().enumerate().collect());
                let matches = all
                    .iter()
                    .take(find.within)
                    .filter(|it| it.1 == find.element);
                let mut indexes = matches.skip(find.skip).map(|it| it.0);
                if let Some(count) = find.take {
                    let indexes = Vec::from_iter(indexes.take(count));
                    reply.array(indexes.len());
                    indexes
                        .into_iter()
                        .for_each(|index| _ = reply.integer(index));
                } else if let Some(index) = indexes.next() {
                    reply.integer(index);
                } else {
                    reply.value(None);
                }
            }
        }
    }
}

impl ListEdit {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Push { elements, .. } => elements.iter().map(Bytes::len).sum(),
            Self::Set { element, .. } | Self::Remove { element, .. } => element.len(),
            Self::Insert { pivot, element, .. } => pivot.len() + element.len(),
            Self::Pop(..) | Self::Rotate { .. } | Self::Trim(..) => 0,
        }
    }

    pub(crate) fn apply(&self, key: &mut Draft, reply: &mut Reply) -> Result<(), &'static str> {
        match self {
            Self::Push {
                only_if_exists: true,
                ..
            }
            | Self::Insert { .. }
                if !key.exists() =>
            {
                _ = reply.integer(0)
            }
            Self::Push { end, elements, .. } => _ = reply.integer(push(key, *end, elements)),
            Self::Pop(end, pop) => {
                let mut taken = end.first(placed_elements(key));
                taken.truncate(pop.count());
                let mut elements = taken.iter().map(|it| it.1);
                match pop {
                    Pop::One => reply.optional(elements.next()),
                    _ if !key.exists() => reply.no_array(),
                    Pop::UpTo(_) => reply.array(taken.len()).bulks(elements),
                    Pop::Naming(name, _) => {
                        reply.array(2).bulk(name).array(taken.len()).bulks(elements)
                    }
                };
                key.remove_all(taken.iter().map(|it| it.0.into()).collect());
                key.repeat_removals();
            }
            Self::Rotate { from, to } => {
                let taken = from
                    .first(placed_elements(key))
                    .first()
                    .map(|it| (Field::from(it.0), Bytes::copy_from_slice(it.1)));
                reply.optional(taken.as_ref().map(|it| &it.1));
                if let Some((position, element)) = taken {
                    // In this order the list is never empty, and so keeps its deadline.
                    push(key, *to, &[element]);
                    key.remove_all(vec![position]);
                }
            }
            Self::Set { .. } if !key.exists() => return Err("no such key"),
            Self::Set { index, element } => {
                let position = position_at(key, index.ok_or(NOT_AN_INTEGER)?);
                let position = Field::from(position.ok_or("index out of range")?);
                key.assign(&position, &stored_string(element));
                reply.status("OK");
            }
            Self::Insert {
                side,
                pivot,
                element,
            } => {
                match insert(key, *side, pivot, element) {
                    Some(length) => reply.integer(length),
                    None => reply.integer(-1),
                };
            }
            Self::Remove { count, element } => {
                let (from, most) = match *count {
                    0 => (End::Left, usize::MAX),
                    1.. => (End::Left, *count as usize),
                    _ => (End::Right, count.unsigned_abs() as usize),
                };
                let equal = from
                    .first(placed_elements(key))
                    .into_iter()
                    .filter(|it| it.1 == *element);
                let mut fields = Vec::from_iter(equal.take(most).map(|it| it.0.into()));
                fields.push(elements_equal_to(&stored_string(element)));
                reply.integer(key.remove_all(fields));
            }
            Self::Trim(first, last) => {
                let mut positions = Vec::from_iter(key.fields_under(&[ELEMENTS]));
                positions.drain(ranks(*first, *last, positions.len()));
                key.remove_all(positions.into_iter().map(Field::from_slice).collect());
                key.repeat_removals();
                reply.status("OK");
            }
        }
        Ok(())
    }
}

/// Gives the list's new length.
fn push(key: &mut Draft, end: End, elements: &[Bytes]) -> usize {
    let (mut length, mut outermost) = (0, None);
    for position in key.fields_under(&[ELEMENTS]) {
        length += 1;
        if length == 1 || end == End::Right {
            outermost = Some(position);
        }
    }
    let mut outermost = outermost.map(Field::from_slice);
    for element in elements {
        let position = positions::beyond(
            end,
            outermost.as_deref(),
            key.millis(),
            key.random().u64(..),
        );
        key.assign(&position, &stored_string(element));
        outermost = Some(position);
    }
    length + elements.len()
}

/// Gives the list's new length, or `None` if it lacks the pivot.
fn insert(key: &mut Draft, side: End, pivot: &[u8], element: &Bytes) -> Option<usize> {
    let (tag, all) = (key.random().u64(..), placed_elements(key));
    let (index, length) = (
        all.iter().position(|it| it.1 == pivot)? + usize::from(side == End::Right),
        all.len(),
    );
    if index == 0 || index == length {
        return Some(push(key, side, std::slice::from_ref(element)));
    }
    let position = positions::between(all[index - 1].0, all[index].0, tag);
    key.assign(&position, &stored_string(element));
    Some(length + 1)
}
