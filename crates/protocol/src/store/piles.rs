//! Telling apart two puts with one dot, in an object that has too many versions for its row to keep a hash of each.

use cartwheel_causal::{Dot, Row};
use cartwheel_ring::{Domain, Layout};

use super::{Parcel, Store, StoreUnavailable, layout, read_all};

/// What a row keeps of a version's value.
pub(crate) fn hash_of_value(layout: &Layout, value: &[u8]) -> u32 {
    layout.hasher.hash64(Domain::Value, [value]) as u32
}

impl Store {
    /// Both rows, with a hash for each version that must move, even if it had lost it. So every replica moves a value to the
    /// same new dot. It is `None` if there is no such version, as nearly always.
    ///
    /// `had_collision` says whether the rows show a collision by themselves.
    pub(super) fn with_hashes_of_rivals(
        &mut self,
        parcel: &Parcel,
        old: &Row,
        incoming: &Row,
        had_collision: bool,
    ) -> Result<Option<(Row, Row)>, StoreUnavailable> {
        let moving = |row: &Row, other| match had_collision {
            true => Vec::from_iter(row.versions_moved_by(other).into_iter().map(|it| it.0)),
            false => Vec::new(),
        };
        let (own_moving, theirs_moving) = (moving(old, incoming), moving(incoming, old));
        let dots = parcel.values.iter().map(|(dot, _)| *dot);
        let mut doubtful = Vec::from_iter(dots.filter(|dot| old.cannot_compare(incoming, *dot)));
        if doubtful.is_empty() && !had_collision {
            return Ok(None);
        }
        doubtful.extend(&own_moving);

        let key = self.nameless(&parcel.key);
        let own_values = read_all(doubtful.iter().map(|dot| {
            let value = self.staging.get(&layout::value(&self.layout, &key, *dot))?;
            value.ok_or_else(|| self.staging.damaged("a live version has no value"))
        }))?;
        let their_value = |dot: Dot| {
            let place = parcel.values.binary_search_by_key(&dot, |(dot, _)| *dot);
            place.ok().map(|place| &parcel.values[place].1)
        };
        let hashed = |dot, value: &[u8]| (dot, hash_of_value(&self.layout, value));
        let mut own = Vec::new();
        let mut theirs = Vec::from_iter(
            (theirs_moving.iter()).filter_map(|dot| Some(hashed(*dot, their_value(*dot)?))),
        );
        for (dot, value) in doubtful.into_iter().zip(own_values) {
            let rival = their_value(dot).filter(|theirs| **theirs != value);
            theirs.extend(rival.map(|rival| hashed(dot, rival)));
            if rival.is_some() || own_moving.binary_search(&dot).is_ok() {
                own.push(hashed(dot, &value));
            }
        }
        let has_rivals = !own.is_empty() || !theirs.is_empty();
        Ok(has_rivals.then(|| (old.with_hashes(&own), incoming.with_hashes(&theirs))))
    }
}
