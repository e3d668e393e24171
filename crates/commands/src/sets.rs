//! Sets. A member is a field with an empty value.

use bytes::Bytes;
use cartwheel_causal::{Field, MEMBERS};
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::{Contents, Pop, Reply, fields};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SetView {
    Members,
    Length,
    Has(Field),
    HasEach(Vec<Field>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SetEdit {
    Add(Vec<Field>),
    Remove(Vec<Field>),
    Pop(Pop),
}

/// In the order of their bytes, or as on Redis of their values if all are whole numbers.
pub fn members(key: &impl Contents) -> Vec<&[u8]> {
    let mut members = Vec::from_iter(key.fields_under(&[MEMBERS]).map(|field| &field[1..]));
    let number = |member: &&[u8]| cartwheel_causal::whole_number(member);
    if members.iter().all(|it| number(it).is_some()) {
        members.sort_by_cached_key(number);
    }
    members
}

impl SetView {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Members | Self::Length => 0,
            Self::Has(member) => member.len(),
            Self::HasEach(members) => fields::bytes_of(members),
        }
    }

    pub(crate) fn show(&self, key: &impl Contents, reply: &mut Reply) {
        match self {
            Self::Members => {
                let members = members(key);
                reply.set(members.len()).bulks(members);
            }
            Self::Length => _ = reply.integer(key.fields_under(&[MEMBERS]).count()),
            Self::Has(member) => _ = reply.flag(key.has(member)),
            Self::HasEach(members) => {
                reply.array(members.len());
                members.iter().for_each(|it| _ = reply.flag(key.has(it)));
            }
        }
    }
}

impl SetEdit {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Add(members) | Self::Remove(members) => fields::bytes_of(members),
            Self::Pop(_) => 0,
        }
    }

    pub(crate) fn apply(&self, key: &mut Draft, reply: &mut Reply) {
        match self {
            Self::Add(members) => {
                let mut new = 0;
                for member in members {
                    new += usize::from(!key.has(member));
                    // Even if it is there: a removal that is out of sight must not take this add.
                    key.assign(member, &Bytes::new());
                }
                reply.integer(new);
            }
            Self::Remove(members) => _ = reply.integer(key.remove_all(members.clone())),
            Self::Pop(pop) => {
                let (mut random, all) =
                    (key.random(), Vec::from_iter(key.fields_under(&[MEMBERS])));
                let count = pop.count().min(all.len());
                let chosen = random.choose_multiple(all, count);
                let mut names = chosen.iter().map(|field| &field[1..]);
                match pop {
                    Pop::One => reply.optional(names.next()),
                    _ => reply.set(count).bulks(names),
                };
                key.remove_all(chosen.into_iter().map(Field::from_slice).collect());
                key.repeat_removals();
            }
        }
    }
}
