//! Gives stamps to the carts of disk formats 4 and 5, so that each deadline takes what it took then.
//!
//! Those formats kept the same facts apart from the dots. A **sighting** put lines under a deadline, a **pin** kept one that had
//! passed, dead dots in a lane of their own said when the cart was **emptied**, and each owner had a **note** of what its copy held
//! as a deadline passed. This is their reader. It must not change, and nothing else reads them.

use cartwheel_causal::{Lane, Row, STRING_FIELD, Span, Stamp, Timestamp, makes_a_key};
use serde::Deserialize;

use super::Deadline;
use super::records::{LAPSE, Lapse, PIN, Record, SIGHTING, is_expiry_field};
use super::spell::{Spell, spells_of};
use super::stamping::BEFORE_STAMPS;
use super::timeline::{common, meets, union};

/// The birth of a line that no old deadline is to take.
const UNDER_NONE: Timestamp = Timestamp(BEFORE_STAMPS.0 + 1);

/// The delta that converts a stored copy. It is empty for most, whose deadlines name all their lines. `noted_by` gives the dots
/// that the copy held when a time passed, or all of them if it has not changed since.
pub fn conversion(copy: &Row, noted_by: &mut dyn FnMut(Timestamp) -> Row) -> Row {
    let row = &*copy.hiding_moves();
    let mut spells = spells_of(row);
    spells.retain(|spell| spell.lifetimes().all(|it| it.is_before_stamps));
    let (old, named) = (Old::of(row), union(spells.iter().map(Spell::covered)));
    let records = copy.only_fields([SIGHTING, PIN].into_iter());
    let records = records.seen().without(&records.dead());
    let unstamped = row
        .live_stamps()
        .filter(|it| !is_expiry_field(it.0) && it.2.is_none());
    let unstamped = Row::killing(unstamped.map(|(_, span, _)| span)).without(&named);
    if spells.is_empty() || unstamped.is_empty() {
        return records;
    }

    let mut parts = vec![records];
    let mut stamp = |dots: &Row, made, born| {
        // An emptying that turned up late could undo a lapse, as only an amendment can now.
        let undone = Lapse::all_in(row).filter(|(_, it)| it.time < made);
        let (lines, undone) = (
            common(row, &common(&unstamped, dots)),
            union(undone.map(|(_, it)| it.hidden)),
        );
        for (lines, is_amended) in [
            (lines.without(&undone), false),
            (common(&lines, &undone), true),
        ] {
            let born = Some(born);
            parts.push(lines.stamping(|_, _, _| {
                Some(Stamp {
                    name: None,
                    made,
                    born,
                    is_amended,
                })
            }));
        }
    };
    let (mut hidden, mut made, mut born) = (Row::default(), Timestamp(0), UNDER_NONE);
    for (place, spell) in spells.iter().enumerate() {
        born = UNDER_NONE;
        if old.counts(spell, &hidden) {
            if old.is_shown(spell, &hidden) {
                born = BEFORE_STAMPS;
            }
            let renewed = union(spells[place + 1..].iter().map(Spell::covered));
            let taken = old
                .taken_by(spell, &hidden, noted_by)
                .without(&hidden.merge(&renewed));
            stamp(&taken, made, BEFORE_STAMPS);
            hidden = hidden.merge(&taken);
        }
        made = (spell.sure_end().time()).map_or(made, |end| Timestamp(end.0.saturating_add(1)));
    }
    // Of two owners' stamps a merge keeps the later, so a line stays unless each owner that has it took it to be in time.
    stamp(&unstamped.without(&hidden), made, born);
    Row::merge_all(&mut parts)
}

struct Old<'a> {
    row: &'a Row,
    sightings: Vec<Sighting>,
    pinned: Row,
}

#[derive(Deserialize)]
struct Sighting {
    by: Option<Timestamp>,
    covered: Row,
    under: Under,
}

/// The deadlines that a sighting puts its dots under.
#[derive(PartialEq, Deserialize)]
enum Under {
    Any,
    /// Those of the strings that it replaced.
    ThoseOf(Row),
    /// Although the cart had been emptied at this time.
    AnyDespite(Timestamp),
    /// It only says when they were added.
    None,
}

fn sighting(value: &[u8]) -> Option<Sighting> {
    match value.split_first()? {
        (b'S', value) => postcard::from_bytes(value).ok(),
        (b's', value) => {
            let ((by, covered), under) = (postcard::from_bytes(value).ok()?, Under::Any);
            Some(Sighting { by, covered, under })
        }
        _ => None,
    }
}

impl<'a> Old<'a> {
    fn of(row: &'a Row) -> Self {
        let values = |field| row.assignments(field).map(|(_, it)| it.value);
        let pin = |value: &[u8]| postcard::from_bytes::<Row>(value.strip_prefix(b"p")?).ok();
        Self {
            row,
            sightings: values(SIGHTING).filter_map(sighting).collect(),
            pinned: union(values(PIN).filter_map(pin)),
        }
    }

    /// Whether the cart has, or is about to receive, something that was seen under the spell.
    fn counts(&self, spell: &Spell, hidden: &Row) -> bool {
        let seen = self.seen_under(spell, hidden);
        let mut last = spell
            .lifetimes
            .iter()
            .filter(|(_, it)| it.until == spell.until);
        !seen.without(self.row).is_empty()
            || !common(&seen, &self.in_shown(hidden, makes_a_key)).is_empty()
            || last.any(|(dots, _)| meets(&self.pinned, *dots))
    }

    /// Whether a read showed the deadline of a spell that counts.
    fn is_shown(&self, spell: &Spell, hidden: &Row) -> bool {
        let strings = self.row.assignments(STRING_FIELD);
        let latest = strings
            .filter(|(dots, _)| !meets(hidden, *dots))
            .max_by_key(|it| it.1);
        let lines = self.in_shown(hidden, |field| !is_expiry_field(field));
        latest.is_none_or(|(dots, _)| {
            takes_any_string(spell) || meets(&self.seen_under(spell, hidden), dots)
        }) && (self.left_by_emptying(spell, hidden)).is_none_or(|it| lines.without(&it).is_empty())
    }

    fn in_shown(&self, hidden: &Row, is_wanted: fn(&[u8]) -> bool) -> Row {
        let shown = self.row.without(hidden);
        let lines = shown.only_fields(shown.lines().map(|it| it.field).filter(|it| is_wanted(it)));
        lines.seen().without(&lines.dead())
    }

    fn seen_under(&self, spell: &Spell, hidden: &Row) -> Row {
        dots_of(self.sightings_under(spell, hidden)).merge(&spell.covered())
    }

    fn sightings_under(&self, spell: &Spell, hidden: &Row) -> impl Iterator<Item = &Sighting> {
        let covered = spell.covered();
        let known = covered.merge(hidden);
        let holds = move |sighting: &Sighting, with_heirs: bool| match &sighting.under {
            Under::Any | Under::AnyDespite(_) => !covered.is_empty(),
            Under::ThoseOf(strings) => with_heirs && !common(strings, &covered).is_empty(),
            Under::None => false,
        };
        let seen = dots_of(self.sightings.iter().filter(|it| holds(it, true))).merge(&known);
        let with_heirs = (self.row.assignments(STRING_FIELD)).all(|(dots, _)| meets(&seen, dots));
        self.sightings
            .iter()
            .filter(move |it| holds(it, with_heirs))
    }

    /// When the cart was first emptied after `time`. The dot with counter *n* stands for the millisecond *n* + 1.
    fn emptied_after(&self, Timestamp(time): Timestamp) -> Option<Timestamp> {
        let runs = self.row.spans().take_while(|span| span.lane == Lane(0));
        let first_after = |run: Span| match run.start == Span::LIMIT / 2 {
            true => Some(run.units()).filter(|it| *it > time),
            false => (run.end > time).then(|| run.start.max(time) + 1),
        };
        runs.filter_map(first_after).min().map(Timestamp)
    }

    /// All that a spell may take, if a writer who could not see it emptied the cart during it.
    fn left_by_emptying(&self, spell: &Spell, hidden: &Row) -> Option<Row> {
        let recorded = self.row.assignments(LAPSE).filter_map(|(_, it)| {
            let lapse = postcard::from_bytes::<(Timestamp, Row, _)>(it.value.strip_prefix(b"L")?);
            lapse.ok()?.2
        });
        let overtakes = |emptied: &Timestamp| {
            let is_earlier =
                |given: Option<_>| given.is_some_and(|given: Timestamp| given < *emptied);
            Deadline::At(*emptied) <= spell.until
                && spell.lifetimes().any(|it| is_earlier(it.given))
                && spell
                    .lifetimes()
                    .all(|it| is_earlier(it.given) || it.covered.is_empty())
        };
        let emptied = spell.given().filter_map(|given| self.emptied_after(given));
        let emptied = recorded.chain(emptied).filter(overtakes).min()?;
        let is_left = |it: &&Sighting| {
            let knew = matches!(it.under, Under::AnyDespite(known) if known >= emptied);
            (it.by).is_some_and(|by| (by < emptied || knew) && spell.surely_lasts_until(by))
        };
        Some(dots_of(self.sightings_under(spell, hidden).filter(is_left)).merge(&spell.covered()))
    }

    fn taken_by(
        &self,
        spell: &Spell,
        hidden: &Row,
        noted_by: &mut dyn FnMut(Timestamp) -> Row,
    ) -> Row {
        if let Some(left) = self.left_by_emptying(spell, hidden) {
            return left;
        }
        let is_in_time = |it: &&Sighting| it.by.is_some_and(|by| spell.surely_lasts_until(by));
        let end = spell
            .until
            .time()
            .filter(|end| spell.surely_lasts_until(*end));
        let dated = self.sightings.iter().filter(|it| it.under == Under::None);
        let mut noted =
            dots_of(dated.filter(is_in_time)).merge(&end.map(noted_by).unwrap_or_default());
        if !takes_any_string(spell) {
            let strings = Row::killing(self.row.assignments(STRING_FIELD).map(|(dots, _)| dots));
            noted = noted.without(&strings.without(&self.seen_under(spell, hidden)));
        }
        let sighted = dots_of(self.sightings_under(spell, hidden).filter(is_in_time));
        let lapses = Lapse::all_in(self.row).filter(|(_, it)| Deadline::At(it.time) <= spell.until);
        union(
            lapses
                .map(|(_, it)| it.hidden)
                .chain([sighted, noted, spell.covered()]),
        )
    }
}

fn takes_any_string(spell: &Spell) -> bool {
    spell.lifetimes().any(|it| it.is_before_sightings)
}

fn dots_of<'a>(sightings: impl Iterator<Item = &'a Sighting>) -> Row {
    union(sightings.map(|it| it.covered.clone()))
}
