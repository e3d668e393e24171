//! Keeping a line's details from piling up.
//!
//! An add needs no context, so the details that come with it replace none. The replicas that confirm such an add
//! therefore report the line's details. If there are many versions, a second write removes the oldest.
//!
//! The add itself cannot do that, because every attempt at a write must be the same delta. Several versions are spared and
//! not one, because the latest may be the twin of an old one, and removing a write removes its twins.

use cartwheel_causal::{Change, Context, Row};
use cartwheel_protocol::{Edit, Saved, Write};
use cartwheel_ring::Key;

use crate::fields;

/// A line that has more versions of its details than this is left with [`SPARED_VERSIONS`].
const MAX_VERSIONS: usize = 8;
const SPARED_VERSIONS: usize = 4;

/// Whether a write stores details.
#[inline]
pub fn are_in(write: &Write) -> bool {
    let assigns_details = |change: &Change| matches!(change, Change::Set { field, .. } if fields::item_detailed_by(field).is_some());
    matches!(&write.edit, Edit::Cart(changes) if changes.iter().any(assigns_details))
}

/// The write that removes old details, if the report on a saved write shows too many. It spares that write's own.
pub fn trimming(key: Key, saved: &Saved) -> Option<Write> {
    let known = saved.known.as_deref()?;
    let piles = known
        .lines()
        .filter(|line| fields::item_detailed_by(line.field).is_some());
    let old = piles.flat_map(|line| {
        let versions = known.assignments_by_age(line.field);
        let excess = if versions.len() > MAX_VERSIONS {
            versions.len() - SPARED_VERSIONS
        } else {
            0
        };
        versions.into_iter().take(excess)
    });
    let old = Row::killing(old).without(&Row::killing(saved.token.live_spans()));
    // A write repeats the deaths in its context, so it needs no change of its own.
    (!old.is_empty()).then(|| Write {
        context: Some(Context::of(&old)),
        ..Write::of(key, Edit::Cart(vec![Change::Clear]))
    })
}
