//! A native read lists the values that a field hides. What the field shows must follow from those.

use std::str::FromStr;

use foldhash::{HashMap, HashSet};

use crate::{
    Anomaly, AnomalyKind, Change, Concurrent, Contents, Listing, Operation, Outcome, Request, Time,
    Verdict,
};

/// The value, if it is a whole number in its one decimal form.
pub(crate) fn whole_number<N: FromStr + ToString>(value: &str) -> Option<N> {
    value
        .parse()
        .ok()
        .filter(|number: &N| number.to_string() == value)
}

/// When the values of fields were set.
#[derive(Default)]
struct SetTimes<'h> {
    /// For each field and value, the earliest and the latest moment at which a write may have set it.
    known: HashMap<(&'h str, String), (Time, Time)>,
    /// A lowering may have set any number in these fields.
    lowered: HashSet<&'h str>,
}

impl<'h> SetTimes<'h> {
    fn of(&self, field: &'h str, value: &str) -> Option<(Time, Time)> {
        let may_be_a_result = self.lowered.contains(field) && whole_number::<i64>(value).is_some();
        self.known
            .get(&(field, value.into()))
            .copied()
            .filter(|_| !may_be_a_result)
    }
}

/// Checks each listing among one key's operations. Which value is the latest is checked only if it is known
/// how far the clocks may differ.
pub(crate) fn check_listings(
    operations: &[&Operation],
    clock_error: Option<Time>,
    verdict: &mut Verdict,
) {
    let mut set_times = None;
    for operation in operations {
        let Outcome::Shown {
            contents,
            listing: Some(listing),
            ..
        } = &operation.outcome
        else {
            continue;
        };
        for concurrent in &listing.concurrent {
            let shown = shown(&concurrent.field, contents, listing);
            let mut is_superseded = |shown: &str| {
                let times = set_times.get_or_insert_with(|| times_of_sets(operations));
                let of = |value: &str| times.of(&concurrent.field, value);
                let latest = of(shown)
                    .zip(clock_error)
                    .map_or(Time::MAX, |(it, error)| it.1.saturating_add(error));
                concurrent
                    .values
                    .iter()
                    .filter_map(|value| of(value))
                    .any(|(earliest, _)| earliest > latest)
            };
            let is_right = match (&shown, quantity(concurrent)) {
                (None, _) => false,
                (Some(shown), Some(quantity)) => *shown == quantity.to_string(),
                (Some(shown), None) => concurrent.values.contains(shown) && !is_superseded(shown),
            };
            if !is_right {
                verdict.anomalies.push(Anomaly {
                    kind: AnomalyKind::WrongValueShown,
                    key: operation.key.clone(),
                    operation: Some(operation.id),
                    detail: format!("the read shows {shown:?} for {concurrent:?}"),
                });
            }
        }
    }
}

fn shown(field: &str, contents: &Contents, listing: &Listing) -> Option<String> {
    let quantity = contents
        .iter()
        .find(|(item, _)| item == field)
        .map(|(_, quantity)| quantity.to_string());
    quantity.or_else(|| {
        listing
            .values
            .iter()
            .find(|(other, _)| other == field)
            .map(|(_, value)| value.clone())
    })
}

/// None if any value is no whole number.
fn quantity(concurrent: &Concurrent) -> Option<i64> {
    let numbers: Option<Vec<i64>> = concurrent
        .values
        .iter()
        .map(|value| whole_number(value))
        .collect();
    Some(
        numbers?
            .into_iter()
            .max()
            .unwrap_or(0)
            .saturating_add_unsigned(concurrent.added),
    )
}

fn times_of_sets<'h>(operations: &[&'h Operation]) -> SetTimes<'h> {
    let mut times = SetTimes::default();
    for operation in operations {
        let Request::Write(write) = &operation.request else {
            continue;
        };
        let end = if matches!(operation.outcome, Outcome::Saved { .. }) {
            operation.end
        } else {
            Time::MAX
        };
        for change in &write.changes {
            let set = match change {
                Change::Set(field, quantity) => (field.as_str(), quantity.to_string()),
                Change::Assign(field, value) => (field.as_str(), value.clone()),
                Change::Lower(field, _) => {
                    times.lowered.insert(field);
                    continue;
                }
                _ => continue,
            };
            let (earliest, latest) = times.known.entry(set).or_insert((operation.start, end));
            (*earliest, *latest) = (operation.start.min(*earliest), end.max(*latest));
        }
    }
    times
}
