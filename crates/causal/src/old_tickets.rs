//! The tickets of disk format 4, which are bare: what they saw is in accounts (`account.rs`).
//!
//! No row is rewritten for an upgrade, so such a line is read by the rules that it was written under, and shows what it showed.
//! Its tickets stay bare until the line is set or removed. A view would fix which of them are excused, and that depends on
//! removals which the writer's copy may lack.

use std::collections::BTreeMap;

use crate::account::{Entry, Joined};
use crate::books::{Books, Group};
use crate::dots::Dots;
use crate::excuses::Fates;
use crate::labels::Label;
use crate::row::Stage;
use crate::{Row, Span};

/// What the accounts of one line say.
#[derive(Default)]
pub(crate) struct Accounts {
    /// The live tickets that are bare. Of twins only the first is here.
    pub tickets: Dots,
    entries: Vec<Entry>,
    pub spent: Dots,
}

impl Accounts {
    pub fn of(row: &Row, labels: &[Label], bare: Dots) -> Self {
        let (mut entries, mut spent) = (Vec::new(), Vec::new());
        for label in labels {
            entries.extend(row.entries_of_account(*label));
            spent.extend(label.account().spent.spans());
        }
        for entry in &mut entries {
            entry.tickets = row.first_twins(std::mem::take(&mut entry.tickets));
            entry.seen = row.first_twins(std::mem::take(&mut entry.seen));
            if let Some(Joined { assignments, .. }) = &mut entry.joined {
                *assignments = row.with_twins(assignments);
            }
        }
        Self {
            tickets: row.first_twins(bare),
            entries: tidy(&row.dots_from(Stage::Superseded), entries),
            spent: row.with_twins(&spent.into_iter().collect()),
        }
    }

    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.entries.iter().map(|entry| Group {
            tickets: entry.tickets.and(&self.tickets),
            seen: entry.seen.clone(),
            ..Group::default()
        })
    }
}

impl Books<'_> {
    /// The bare tickets that take nothing if this assignment is counted (`excuses.rs`). Later lowerings have no say in that, so each counts for just its amount.
    pub fn excused_beside(&self, counted: &Dots) -> Dots {
        let Accounts {
            tickets,
            entries,
            spent,
        } = &self.accounts;
        let mut joined = entries.iter().filter(|it| it.joined.is_some()).peekable();
        if tickets.is_empty() || joined.peek().is_none() {
            return Dots::default();
        }
        let missed = |it: &Entry, dots: &Dots| !dots.without(&it.seen).is_empty();
        let was_set = joined.any(|it| self.assignments.iter().any(|(dots, _)| missed(it, dots)));
        let [ended, dead] = [Stage::Superseded, Stage::Dead].map(|it| self.row.dots_from(it));
        let fates = Fates {
            // Lowerings superseded units too, but only with the tickets that took them. That excuses no other ticket.
            gone: if was_set {
                ended.without(spent).or(&dead)
            } else {
                dead
            },
            ended,
            tickets,
            units: &self.units,
            assignments: &self.assignments,
        };
        fates.excuses(entries, counted)
    }
}

impl Row {
    /// What an account says, with the new dots of whatever has moved.
    pub(crate) fn entries_of_account(&self, label: Label) -> Vec<Entry> {
        let mut entries = label.account().entries;
        for Entry {
            tickets,
            seen,
            joined,
        } in &mut entries
        {
            let assignments = joined.iter_mut().map(|it| &mut it.assignments);
            (assignments.chain([tickets, seen])).for_each(|it| self.follow_moves(label.field, it));
        }
        entries
    }
}

/// Puts the entries first that saw least of what has not `ended`, and joins those that saw the same, unless only one is marked as joined.
/// Concurrent accounts list the same earlier tickets, and each is left only in the first entry that has it.
fn tidy(ended: &Dots, entries: impl IntoIterator<Item = Entry>) -> Vec<Entry> {
    let mut by_sight = BTreeMap::<_, (Vec<Span>, Option<Joined>)>::new();
    for Entry {
        tickets,
        seen,
        joined,
    } in entries
    {
        let count = seen.without(ended).count();
        let same = by_sight.entry((count, seen, joined.is_some())).or_default();
        same.0.extend(tickets.spans());
        same.1 = same.1.take().max(joined);
    }
    let mut listed = Dots::default();
    let entry = |((_, seen, _), (tickets, joined))| {
        let tickets = Dots::from_iter(tickets).without(&listed);
        listed = listed.or(&tickets);
        (!tickets.is_empty()).then_some(Entry {
            tickets,
            seen,
            joined,
        })
    };
    by_sight.into_iter().filter_map(entry).collect()
}
