//! What a client has seen of a key, which is exactly what its next write may replace.
//!
//! A context is a row without its values: it knows which dots are dead, and in which field each other one
//! is. Its dots can never get back into a row as live, where they would have no value.
//!
//! A write repeats the ended dots of its context in the fields that it replaces, so that the older versions of what it
//! replaces cannot come back. It repeats no others. Suppose that one client's "remove the mug, add a pen", or its `set` of the
//! mugs, has reached a single replica, where a second client reads it and then edits the hats. If that edit repeated the end of
//! the old mugs, other replicas would get half of the first request, and for good if that was never saved.
//!
//! A superseded dot knows its field. A dead one does not, so it is repeated as a burial (`burials.rs`). A clear replaces every
//! field, and an add or a lowering replaces none.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::Bytes;
use smallvec::SmallVec;

use crate::burials::Burials;
use crate::collisions::COLLIDED;
use crate::emptied::is_line;
use crate::labels::{Label, Labels};
use crate::moves::among;
use crate::row::{DEAD, Run, State};
use crate::scratch::with_table;
use crate::takings::Caveats;
use crate::{Field, Lane, Malformed, Row, Span, TAKINGS_FIELD, Timestamp};

/// A field of this length or more is known by a hash of this length, so that a cart's context does not
/// repeat its long names, and no shorter name can pass for a hash.
const HASHED_FIELD_BYTES: usize = 24;

/// The dots that a client has seen of one key.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Context {
    pub(crate) row: Row,
    /// When the first of the cart's deadlines was to pass. A clear that comes later must leave them.
    pub deadline: Option<Timestamp>,
    /// The receipts of writes that may be on too few disks, in the protocol's own encoding. Mostly empty.
    pub records: Bytes,
    pub(crate) caveats: Caveats,
}

impl Context {
    /// The context of a client who has read `row`.
    pub fn of(row: &Row) -> Self {
        let in_part = row.for_context();
        let row = in_part.as_ref().unwrap_or(row);
        // Lines that a merge has moved are no longer this cart's clients' to end (`moves.rs`).
        let unmoved = row.hidden_by_moves().map(|moved| row.without(&moved));
        let mut context = Self::of_all(unmoved.as_ref().unwrap_or(row));
        if !row.burials.is_empty() {
            context.row = context.row.with_burials(row.burials.without_causes());
        }
        // A checkout's retry needs its record, whatever is cleared meanwhile.
        match row.last_field() >= Some(TAKINGS_FIELD) {
            true => context.without_fields([TAKINGS_FIELD]),
            false => context,
        }
    }

    fn of_all(row: &Row) -> Self {
        with_table(row.labels.len(), DEAD, |renumbered| {
            Self::by_field(row, renumbered)
        })
    }

    fn by_field(row: &Row, renumbered: &mut [State]) -> Self {
        let fields = row.labels.fields(0..row.labels.len());
        // Dots that were issued twice are in no line. They count as dead, like the older versions that they are.
        let fields = fields.filter(|(field, _)| *field != COLLIDED);
        let mut names = SmallVec::<[_; 16]>::new();
        let mut has_hashes = false;
        for (field, states) in fields {
            has_hashes |= field.len() >= HASHED_FIELD_BYTES;
            names.push((short_name(field), states));
        }
        // The row's fields are in order, but their hashes are not.
        if has_hashes {
            names.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
        }
        for (new_state, (_, states)) in (0..).zip(&names) {
            renumbered[states.clone()].fill(new_state);
        }
        let mut runs = Vec::with_capacity(row.runs.len().min(4 * names.len() + 12));
        let mut all = row.runs.iter().filter_map(|&Run { span, state }| {
            let state = renumbered.get(state as usize).copied().unwrap_or(DEAD);
            let is_trace = state == DEAD
                && (span.lane.holds_traces()
                    || (Lane::LAST_PLACE..=Lane::NOTED_ENDS).contains(&span.lane));
            (!is_trace).then_some(Run { span, state })
        });
        // A busy line's runs mostly join.
        if let Some(mut open) = all.next() {
            for run in all {
                match (open.state, open.span.bound()) == (run.state, run.span.first()) {
                    true => open.span.end = run.span.end,
                    false => runs.push(std::mem::replace(&mut open, run)),
                }
            }
            runs.push(open);
        }
        let row = Row {
            labels: Labels::of_fields(names.iter().map(|(name, _)| &name[..])),
            runs,
            ..Row::default()
        };
        Self {
            row,
            ..Self::default()
        }
    }

    /// The context of the same client, once it knows of `news` too.
    #[must_use]
    pub fn updated(&self, news: &Row) -> Self {
        let mut updated = self.clone();
        updated.update(news);
        updated
    }

    /// The same, in place.
    pub fn update(&mut self, news: &Row) {
        self.caveats = self.caveats_after(news);
        self.row.merge_in(&Self::of(news).row);
    }

    pub fn has_seen_any(&self, span: Span) -> bool {
        self.row.has_seen_any(span)
    }

    /// As [`Row::warm`].
    #[inline]
    pub fn warm(&self) {
        self.row.warm();
    }

    /// Every dot that was seen, live or dead.
    pub fn dots(&self) -> Row {
        self.row.nameless()
    }

    /// The dots that were seen in these fields, as dead.
    pub fn dots_in<'a>(&self, fields: impl IntoIterator<Item = &'a [u8]>) -> Row {
        let states = self.states_of(fields);
        self.row
            .as_dead(|state| states.binary_search(&state).is_ok())
    }

    /// The same for all other fields, with the dots that were seen dead.
    pub fn dots_but_in<'a>(&self, fields: impl IntoIterator<Item = &'a [u8]>) -> Row {
        let states = self.states_of(fields);
        self.row
            .as_dead(|state| states.binary_search(&state).is_err())
    }

    fn states_of<'a>(&self, fields: impl IntoIterator<Item = &'a [u8]>) -> SmallVec<[State; 8]> {
        let state_of = |field| self.row.labels.state_of(Label::units(&short_name(field)));
        let mut states = SmallVec::from_iter(fields.into_iter().filter_map(state_of));
        states.sort_unstable();
        states
    }

    /// Its [names](short_name) for the fields in which it saw any of these dots.
    pub(crate) fn fields_among(&self, dots: &Row) -> BTreeSet<Field> {
        let part = among(&self.row, dots);
        BTreeSet::from_iter(part.labels.iter().map(|it| Field::from_slice(it.field)))
    }

    /// The part of a row that was not seen.
    pub(crate) fn lacking(&self, row: &Row) -> Row {
        row.without(&self.row)
    }

    /// The dots that were seen dead. A clear repeats their ends.
    pub fn dead(&self) -> Row {
        self.row.dead()
    }

    /// Whether anything that was seen in a field is live or superseded.
    pub fn has_field(&self, field: &[u8]) -> bool {
        self.row
            .labels
            .state_of(Label::units(&short_name(field)))
            .is_some()
    }

    /// The fields that begin with `prefix`, of those that are short enough to be known by name.
    pub fn short_fields_under(&self, prefix: &[u8]) -> impl Iterator<Item = &[u8]> + use<'_> {
        let labels = &self.row.labels;
        let fields = labels
            .states_under(prefix)
            .filter_map(|it| Some(labels.get(it)?.field));
        fields.filter(|field| !Self::may_be_hash(field))
    }

    /// Its names for the fields that may begin with this byte. The hash of a long name does not tell.
    pub(crate) fn possible_fields_under(&self, first: u8) -> impl Iterator<Item = &[u8]> {
        let names = self.row.labels.iter().map(|label| label.field);
        names.filter(move |name| name.first() == Some(&first) || Self::may_be_hash(name))
    }

    /// Whether a context may know some longer field, which could be an item, by this name.
    pub(crate) fn may_be_hash(name: &[u8]) -> bool {
        name.len() == HASHED_FIELD_BYTES
    }

    /// Whether there are some of these fields, and no line was seen in any other.
    pub(crate) fn has_no_line_but<'a>(&self, fields: impl Iterator<Item = &'a [u8]>) -> bool {
        let mut fields = fields.peekable();
        fields.peek().is_some() && {
            let states = self.states_of(fields);
            let mut seen = (0..).zip(self.row.labels.iter());
            seen.all(|(state, it)| !is_line(it.field) || states.binary_search(&state).is_ok())
        }
    }

    /// [`Row::emptying`], for a write with this `ending`.
    pub(crate) fn emptying(&self, ending: &Row) -> Row {
        among(&self.row, ending).emptying()
    }

    /// As [`Row::last_field`], except that a long name is known by its hash.
    pub fn last_field(&self) -> Option<&[u8]> {
        self.row.last_field()
    }

    /// The context of a client who has seen nothing in these fields.
    #[must_use]
    pub fn without_fields<'a>(&self, fields: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let states = self.states_of(fields);
        if states.is_empty() {
            return self.clone();
        }
        let is_kept = |run: &Run| states.binary_search(&run.state).is_err();
        Self {
            row: Row {
                burials: self.row.burials.clone(),
                ..self.row.rewrite(|run| Some(run).filter(is_kept))
            },
            deadline: self.deadline,
            records: self.records.clone(),
            caveats: self.caveats.clone(),
        }
    }

    /// The context of a client who has not seen these dots.
    #[must_use]
    pub fn without(&self, dots: &Row) -> Self {
        Self {
            row: Row {
                burials: self.row.burials.clone(),
                ..self.row.without(dots)
            },
            deadline: self.deadline,
            records: self.records.clone(),
            caveats: self.caveats.clone(),
        }
    }

    pub fn run_count(&self) -> usize {
        self.row.run_count()
    }

    /// Its dots alone.
    pub fn encode(&self) -> Vec<u8> {
        self.row.encode()
    }

    /// Appends what [`Self::encode`] gives.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        self.row.encode_into(out);
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        Row::decode(bytes).map(|row| Self {
            row,
            ..Self::default()
        })
    }

    /// The row that ends whichever of the dots that were seen dead are in these fields.
    pub fn burying<'a>(&self, fields: impl Iterator<Item = &'a [u8]> + Clone) -> Row {
        let dead = self.row.runs.iter().filter(|run| run.state == DEAD);
        let own = Burials::new(fields.clone(), || dead.map(|run| run.span).collect());
        Row {
            burials: own.merge(&self.row.burials.only_in(fields)).into(),
            ..Row::default()
        }
    }

    /// The row that ends the dots which a write replaces. `fates` are in the order of their fields, and `clears`
    /// says whether all other fields are removed.
    pub(crate) fn ending<'a>(
        &self,
        fates: impl Iterator<Item = (&'a [u8], Fate)> + Clone,
        clears: bool,
    ) -> Row {
        let mut new_states =
            SmallVec::<[_; 16]>::from_elem(clears.then_some(DEAD), self.row.labels.len());
        let mut labels = SmallVec::<[Label; 1]>::new();
        let replaced = fates.clone().map(|(field, _)| field);
        for (field, fate) in fates {
            let Some(state) = self.row.labels.state_of(Label::units(&short_name(field))) else {
                continue;
            };
            new_states[state as usize] = Some(match fate {
                Fate::Removed => DEAD,
                Fate::Assigned => {
                    labels.push(Label::superseded(field));
                    labels.len() as State - 1
                }
            });
        }
        let new_state = |run: &Run| {
            new_states
                .get(run.state as usize)
                .copied()
                .unwrap_or(clears.then_some(DEAD))
        };
        let runs = self.row.runs.iter().filter_map(|run| {
            Some(Run {
                state: new_state(run)?,
                ..*run
            })
        });
        let burials = if clears {
            (*self.row.burials).clone()
        } else {
            self.burying(replaced).burials.take()
        };
        Row::tidy(Labels::of_sorted(labels.iter().copied()), runs.collect()).with_burials(burials)
    }
}

/// What a write does to a field that it replaces.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Fate {
    Removed,
    Assigned,
}

/// A field's name if that is short, and otherwise its hash.
#[inline]
pub(crate) fn short_name(field: &[u8]) -> Cow<'_, [u8]> {
    match field.len() {
        ..HASHED_FIELD_BYTES => field.into(),
        _ => blake3::hash(field).as_bytes()[..HASHED_FIELD_BYTES]
            .to_vec()
            .into(),
    }
}
