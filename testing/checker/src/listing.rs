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
    /// Each field and value that a request has set, with whether that also set text. A lowering's value is `None`.
    with_text: HashSet<(&'h str, Option<String>, bool)>,
}

impl<'h> SetTimes<'h> {
    fn of(&self, field: &'h str, value: &str) -> Option<(Time, Time)> {
        let may_be_a_result = self.lowered.contains(field) && whole_number::<i64>(value).is_some();
        self.known
            .get(&(field, value.into()))
            .copied()
            .filter(|_| !may_be_a_result)
    }

    /// Whether a listed number may be from a request with text, or from one without.
    fn may_be(&self, field: &'h str, number: i64, with_text: bool) -> bool {
        match self.lowered.contains(field) {
            true => (self.with_text.iter()).any(|it| (it.0, it.2) == (field, with_text)),
            false => (self.with_text).contains(&(field, Some(number.to_string()), with_text)),
        }
    }

    /// Whether `shown` may be the largest of these concurrent numbers, once those that came with text have yielded to the latest of them.
    fn may_show(
        &self,
        field: &'h str,
        numbers: &[i64],
        shown: i64,
        clock_error: Option<Time>,
    ) -> bool {
        let is_surely_earlier = |one: i64, other: i64| {
            let [one, other] = [one, other].map(|it| self.of(field, &it.to_string()));
            (one.zip(other).zip(clock_error))
                .is_some_and(|((one, other), error)| one.1.saturating_add(error) < other.0)
        };
        let (may_yield, may_stand) = (
            |it| self.may_be(field, it, true),
            |it| self.may_be(field, it, false),
        );
        let numbers = || numbers.iter().copied();
        let may_be_the_latest = |latest: i64| {
            let has_yielded = |it: i64| may_yield(it) && !is_surely_earlier(latest, it);
            may_yield(latest)
                && (latest == shown || latest < shown && may_stand(shown))
                && numbers().all(|it| has_yielded(it) || it <= shown && may_stand(it))
        };
        numbers().any(|it| it == shown)
            && (numbers().all(|it| it <= shown && may_stand(it))
                || numbers().any(may_be_the_latest))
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
            let times = &*set_times.get_or_insert_with(|| times_of_sets(operations));
            let is_superseded = |shown: &str| {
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
            let is_right = match (&shown, numbers(concurrent)) {
                (None, _) => false,
                (Some(shown), Some(numbers)) => {
                    let is_shown = |number: i64| {
                        *shown == number.saturating_add_unsigned(concurrent.added).to_string()
                    };
                    match numbers
                        .iter()
                        .any(|it| times.may_be(&concurrent.field, *it, true))
                    {
                        true => numbers.iter().any(|it| {
                            is_shown(*it)
                                && times.may_show(&concurrent.field, &numbers, *it, clock_error)
                        }),
                        false => is_shown(numbers.into_iter().max().unwrap_or(0)),
                    }
                }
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
fn numbers(concurrent: &Concurrent) -> Option<Vec<i64>> {
    (concurrent.values.iter())
        .map(|value| whole_number(value))
        .collect()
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
        let with_text = (write.changes.iter()).any(
            |it| matches!(it, Change::Assign(_, value) if whole_number::<i64>(value).is_none()),
        );
        let is_sure = is_text_sure_to_stay(&write.changes);
        for change in &write.changes {
            let mut note = |field: &'h str, value: Option<String>| {
                times
                    .with_text
                    .extend([with_text, is_sure].map(|it| (field, value.clone(), it)));
            };
            let set = match change {
                Change::Set(field, quantity) => (field.as_str(), quantity.to_string()),
                Change::Assign(field, value) => (field.as_str(), value.clone()),
                Change::Lower(field, _) => {
                    note(field, None);
                    times.lowered.insert(field);
                    continue;
                }
                _ => continue,
            };
            note(set.0, Some(set.1.clone()));
            let (earliest, latest) = times.known.entry(set).or_insert((operation.start, end));
            (*earliest, *latest) = (operation.start.min(*earliest), end.max(*latest));
        }
    }
    times
}

/// Whether a request sets some text that none of its later changes touches.
fn is_text_sure_to_stay(changes: &[Change]) -> bool {
    let mut texts = HashSet::default();
    for change in changes {
        match change {
            Change::Assign(field, value) if whole_number::<i64>(value).is_none() => {
                _ = texts.insert(field)
            }
            Change::Assign(field, _)
            | Change::Set(field, _)
            | Change::Remove(field)
            | Change::Lower(field, _) => _ = texts.remove(field),
            Change::Add(..) => {}
            _ => texts.clear(),
        }
    }
    !texts.is_empty()
}
