//! A row's runs by field, for work on many lines of a large row. Picking out each line by itself would walk the row once for each.

use crate::Row;
use crate::books::Books;
use crate::labels::Labels;
use crate::row::{DEAD, Run};

pub(crate) struct ByField<'a> {
    pub row: &'a Row,
    /// Those that are not dead, by their states.
    runs: Vec<Run>,
}

impl<'a> ByField<'a> {
    pub fn of(row: &'a Row) -> Self {
        let mut runs = Vec::from_iter(row.runs.iter().copied().filter(|it| it.state != DEAD));
        runs.sort_by_key(|run| run.state);
        Self { row, runs }
    }

    /// In the order of their dots.
    fn runs_in(&self, field: &[u8]) -> Vec<Run> {
        let states = self.row.labels.states_of(field);
        let [start, end] = [states.start, states.end]
            .map(|state| self.runs.partition_point(|run| run.state < state));
        let mut runs = self.runs[start..end].to_vec();
        runs.sort_unstable_by_key(|run| run.span.first());
        runs
    }

    /// What is live or superseded in a field, and nothing else of the row.
    pub fn part(&self, field: &[u8]) -> Row {
        let (states, mut runs) = (self.row.labels.states_of(field), self.runs_in(field));
        runs.iter_mut().for_each(|run| run.state -= states.start);
        let labels = states.filter_map(|state| self.row.labels.get(state));
        Row::joining(Labels::of_sorted(labels), runs)
    }

    /// As [`Row::books`].
    pub fn books(&self, field: &[u8]) -> Books<'a> {
        Books::of(self.row, self.runs_in(field))
    }
}
