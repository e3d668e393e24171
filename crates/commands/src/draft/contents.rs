//! A draft's fields, as the commands of every type read and change them.

use std::ops::Bound;

use bytes::Bytes;
use cartwheel_causal::{
    Change, ELEMENTS, Field, KeyType, Line, MEMBERS, SCORED_MEMBERS, STRING_INCREMENTS, Timestamp,
    Value,
};
use fastrand::Rng;
use itertools::{EitherOrBoth, Itertools};

use super::Draft;
use crate::{Contents, Footing, NewDeadline, Protocol, Reply, SetString, fields};

impl Draft<'_> {
    /// The time, in milliseconds since 1970.
    pub(crate) fn millis(&self) -> i64 {
        self.now.millis()
    }

    pub(crate) fn random(&mut self) -> Rng {
        self.seed = self.seed.wrapping_add(1);
        Rng::with_seed(self.seed)
    }

    /// Whether the read is good enough to tell what an increment has led to.
    pub(crate) fn knows_totals(&self) -> bool {
        self.footing >= Footing::Voter
    }

    /// A line as it was before any of the commands.
    pub(crate) fn line_as_read(&self, field: &[u8]) -> Option<Line<'_>> {
        self.read.line(field)
    }

    pub(crate) fn has_assigned(&self, field: &[u8]) -> bool {
        self.plan.assigned(field).is_some()
    }

    /// Call after assigning the field.
    pub(crate) fn rank(&mut self, field: &Field, time: Timestamp) {
        let field = field.clone();
        self.record(Change::Rank { field, time });
    }

    /// Says how many of the fields were there.
    pub(crate) fn remove_all(&mut self, mut fields: Vec<Field>) -> usize {
        // A plan takes thousands quickly only in this order.
        fields.sort_unstable();
        let mut count = 0;
        for field in fields {
            if self.has(&field) {
                count += 1;
                self.put(&field, None);
            }
            self.record(Change::Remove { field });
        }
        count
    }

    /// For a trim or a pop, which cannot name what an earlier one has taken and may not have saved. After a degraded read that
    /// could spread half of another client's request.
    pub(crate) fn repeat_removals(&mut self) {
        if self.footing == Footing::Quorum && !self.read.dead().is_empty() {
            let field = cartwheel_causal::EVERY_MEMBER.into();
            self.record(Change::Remove { field });
        }
    }

    /// A field that shows no number goes on showing what it does.
    pub(crate) fn add_units(&mut self, field: Field, quantity: u32) {
        let shown = match (self.number(&field), self.value(&field)) {
            (Err(_), Some(Value::Bytes(value))) => Bytes::copy_from_slice(value),
            (units, _) => (units.unwrap_or(0).saturating_add(quantity.into()))
                .to_string()
                .into(),
        };
        self.put(&field, Some(shown));
        self.record(Change::Add { field, quantity });
    }

    /// Sets the string to one that was made from it.
    pub(crate) fn rewrite_string(&mut self, string: &[u8]) {
        // A thousand short commands would otherwise leave a thousand copies of a long string.
        for change in &mut self.changes {
            if let Change::Set { field, value } = change
                && **field == *fields::STRING
            {
                *value = Bytes::new();
            }
        }
        let stored = fields::stored_string(string);
        // Unlike `SET`, it leaves the other types that concurrent writes have given the key.
        if (KeyType::ALL.into_iter()).any(|it| it != KeyType::String && self.holds(it)) {
            self.needs_the_key = true;
            self.remove_increments(fields::STRING);
            self.assign(&fields::STRING.into(), &stored);
        } else {
            self.set_quietly(stored, self.exists(), NewDeadline::Unchanged);
        }
    }

    /// `SET` with `XX` or `NX`, and no reply.
    pub(super) fn set_quietly(&mut self, stored: Bytes, if_exists: bool, deadline: NewDeadline) {
        let set = SetString {
            stored,
            only_if_exists: Some(if_exists),
            shows_old_value: false,
            deadline,
        };
        _ = self.set_string(&set, &mut Reply::new(Protocol::Resp2));
    }

    /// Lays the commands' changes under `prefix` over fields that were read. `written` makes a value of theirs into a `T`.
    fn overlaid<'a, T>(
        &'a self,
        prefix: &[u8],
        read: impl Iterator<Item = (&'a [u8], T)>,
        written: fn(&'a [u8]) -> T,
    ) -> impl Iterator<Item = (&'a [u8], T)> {
        let changed = self
            .overlay
            .range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        let changed = changed.take_while(move |(field, _)| field.starts_with(prefix));
        read.merge_join_by(changed, |read, changed| read.0.cmp(changed.0))
            .filter_map(move |field| match field {
                EitherOrBoth::Left(read) => Some(read),
                EitherOrBoth::Right((field, value)) | EitherOrBoth::Both(_, (field, value)) => {
                    Some((&field[..], written(value.as_ref()?)))
                }
            })
    }
}

impl Contents for Draft<'_> {
    fn value(&self, field: &[u8]) -> Option<Value<'_>> {
        match self.overlay.get(field) {
            Some(value) => value.as_deref().map(Value::Bytes),
            None => self.row().filter(|row| row.has(field))?.value(field),
        }
    }

    fn has(&self, field: &[u8]) -> bool {
        match self.overlay.get(field) {
            Some(value) => value.is_some(),
            None => self.row().is_some_and(|row| row.has(field)),
        }
    }

    fn lines(&self) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        self.lines_under(&[])
            .take_while(|(field, _)| fields::is_item(field))
    }

    fn lines_under(&self, prefix: &[u8]) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        let read = self
            .row()
            .into_iter()
            .flat_map(move |row| Contents::lines_under(row, prefix));
        self.overlaid(prefix, read, Value::Bytes)
    }

    fn fields_under(&self, prefix: &[u8]) -> impl Iterator<Item = &[u8]> {
        let read = self
            .row()
            .into_iter()
            .flat_map(move |row| row.fields_under(prefix));
        self.overlaid(prefix, read.map(|field| (field, ())), |_| ())
            .map(|(field, ())| field)
    }

    fn holds(&self, key_type: KeyType) -> bool {
        let has_any = |first| self.fields_under(&[first]).next().is_some();
        match key_type {
            KeyType::Hash => self.line_count > 0,
            KeyType::String => self.has(fields::STRING) || has_any(STRING_INCREMENTS),
            KeyType::List => has_any(ELEMENTS),
            KeyType::Set => has_any(MEMBERS),
            KeyType::SortedSet => has_any(SCORED_MEMBERS),
        }
    }

    fn line_count(&self) -> usize {
        self.line_count
    }
}
