//! A cart's deadline, as it is stored in the cart.
//!
//! The value of the assignment has the deadline, and the dots that it *covers*: those that its writer saw or made. They
//! were in the cart before the deadline whatever any clock says, so they expire even if no owner has a note of them.

use std::time::Duration;

use cartwheel_causal::{Allocation, Change, Context, Plan, Row, Timestamp};
use serde::{Deserialize, Serialize};

use super::Clocks;

/// The field that holds a cart's deadline. No client can name it, since it is not UTF-8.
pub const DEADLINE: &[u8] = b"\xffd";
/// An expiry supersedes its deadline in this field, so that a read can tell it from any other delete. These two fields
/// sort after all others.
pub(super) const EXPIRED: &[u8] = b"\xffe";
/// Stored in front of a value, which can then never pass for a quantity.
const TAG: u8 = b'd';

/// When a cart expires. Of concurrent deadlines the greatest counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Deadline {
    /// Once this millisecond is over.
    At(Timestamp),
    /// So long after a moment that is not yet known, because the writer could consult no clock but its own. The first
    /// sweep that reaches two clocks turns it into a time.
    After(Duration),
    Never,
}

/// One assignment to [`DEADLINE`].
#[derive(Serialize, Deserialize)]
struct Stored {
    deadline: Deadline,
    /// All as dead, which is their shortest form.
    covered: Row,
}

impl Stored {
    fn encode(&self) -> Change {
        let value =
            postcard::to_extend(self, vec![TAG]).expect("a deadline can be written to memory");
        Change::Set {
            field: DEADLINE.into(),
            value: value.into(),
        }
    }

    fn decode(value: &[u8]) -> Option<Self> {
        postcard::from_bytes(value.strip_prefix(&[TAG])?).ok()
    }

    fn all_in(row: &Row) -> impl Iterator<Item = Self> {
        let line = is_involved(row).then(|| row.line(DEADLINE)).flatten();
        line.into_iter()
            .flat_map(|line| line.assignments)
            .filter_map(|assignment| Self::decode(assignment.value))
    }
}

impl Deadline {
    /// The deadline that counts, if the cart has any.
    #[inline]
    pub fn of(row: &Row) -> Option<Self> {
        if is_involved(row) {
            Self::all_in(row).max()
        } else {
            None
        }
    }

    /// The deadline that is `lifetime` after the read which gave these clocks.
    pub fn after(lifetime: Duration, clocks: Option<Clocks>) -> Self {
        let millis = lifetime.as_millis().try_into().unwrap_or(u64::MAX);
        clocks.map_or(Self::After(lifetime), |clocks| {
            Self::At(Timestamp(clocks.latest.0.saturating_add(millis)))
        })
    }

    /// The change that gives a cart this deadline, in place of those that its context saw.
    pub fn assigning(self) -> Change {
        Stored {
            deadline: self,
            covered: Row::default(),
        }
        .encode()
    }

    pub(super) fn all_in(row: &Row) -> impl Iterator<Item = Self> {
        Stored::all_in(row).map(|stored| stored.deadline)
    }

    /// The time after which a sweep has something to do.
    pub fn falls_due(self) -> Option<Timestamp> {
        match self {
            Self::At(time) => Some(time),
            Self::After(_) => Some(Timestamp(0)),
            Self::Never => None,
        }
    }
}

/// Whether a row has, or has had, a deadline. This is all that other rows pay for expiry.
#[inline]
pub(crate) fn is_involved(row: &Row) -> bool {
    matches!(row.last_field(), Some(DEADLINE | EXPIRED))
}

/// Whether a row shows that an expiry has ended some of its dots.
pub(crate) fn has_expired(row: &Row) -> bool {
    row.last_field() == Some(EXPIRED)
}

#[inline]
pub(crate) fn falls_due(row: &Row) -> Option<Timestamp> {
    Deadline::of(row)?.falls_due()
}

/// The dots that a row's deadlines cover.
pub(super) fn covered(row: &Row) -> Row {
    Stored::all_in(row).fold(Row::default(), |all, stored| {
        all.merge(&stored.covered.dead())
    })
}

/// If a write assigns a deadline, makes that cover whatever the writer will know to be live.
pub(crate) fn cover(plan: &mut Plan, context: Option<&Context>, allocation: &Allocation) {
    let Some(Stored { deadline, .. }) = plan
        .assigned(DEADLINE)
        .and_then(|value| Stored::decode(value))
    else {
        return;
    };
    if deadline != Deadline::Never {
        let known = context
            .map(Context::dots)
            .unwrap_or_default()
            .merge(&plan.delta(context, allocation).nameless());
        plan.push(
            Stored {
                deadline,
                covered: Row::killing(known.live_spans()),
            }
            .encode(),
        );
    }
}

/// Makes a write that removes every line that its context saw remove the deadline too. It must need no dots.
pub(crate) fn drop_if_emptied(plan: &mut Plan, context: &Context) {
    if plan.clears() || !context.has_field(DEADLINE) {
        return;
    }
    let removed = plan
        .removed_fields()
        .filter(|field| context.has_field(field))
        .count();
    if removed + 1 + usize::from(context.has_field(EXPIRED)) >= context.field_count() {
        plan.push(Change::Remove {
            field: DEADLINE.into(),
        });
    }
}
