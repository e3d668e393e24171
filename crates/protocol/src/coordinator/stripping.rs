//! A removal of a line's details asks its replicas what they have of that line.
//!
//! An add in another data center may have come after the removal's read, and before its write. Any two saved writes share a replica,
//! so either that reports the add, or it had the removal first. A reported unit gets a copy of the details before the removal is answered.

use cartwheel_causal::{Context, Field, Plan, Row, Stamp, Timestamp};

use crate::expiry;

/// No request names more. A clear of a longer cart goes by its read alone.
const MOST_FIELDS: usize = 2_000;

/// The lines whose details a write ends.
#[derive(Clone)]
pub(super) struct Stripped {
    /// Their own, and those of their details.
    pub fields: Vec<Field>,
    /// As its read showed them.
    lines: Row,
}

impl Stripped {
    pub fn of(plan: &Plan, context: &Context, cart: &Row) -> Option<Box<Self>> {
        let fields = plan.stripped_lines(context, cart);
        (1..=MOST_FIELDS).contains(&fields.len()).then_some(())?;
        let lines = cart.only_fields(fields.iter().map(|it| &it[..]));
        let lines = lines.merge(&cart.hidden_by_moves().unwrap_or_default());
        Some(Box::new(Self { fields, lines }))
    }

    /// What the write has yet to save. It joins whatever cart those units have.
    pub fn details_for(&self, report: &Row, made: Timestamp) -> Row {
        let stamp = Stamp {
            made,
            ..Stamp::default()
        };
        expiry::stamped(self.lines.details_for_latecomers(report), stamp, |_| true)
    }
}
