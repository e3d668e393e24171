//! The answers to `HINCRBY` that are no quantity: a refusal for text, and nil.

use crate::excuses::Excuses;
use crate::expiry::has_deadlines;
use crate::saves::saves;
use crate::story::Save;
use crate::{
    Anomaly, AnomalyKind, Change, History, Operation, Outcome, Request, Time, Verdict, Write,
};

/// A write that gave a field text.
struct Text<'h> {
    field: &'h str,
    start: Time,
    /// From when every owner has it, unless there is a fault.
    spread: Time,
    lost: Time,
}

/// A saved write that ends all that a field held, or all that the cart did. Its own read was made in a calm.
struct Removal<'h> {
    field: Option<&'h str>,
    operation: &'h Operation,
    saves: Vec<Save>,
}

/// An add may be refused for text only if its field may still hold some. It may get nil then too, or in a fault.
pub(crate) fn check_answers(
    operations: &[&Operation],
    history: &History,
    excuses: &Excuses,
    verdict: &mut Verdict,
) {
    let is_in_question = |(operation, _): &(&Operation, &Write)| match operation.outcome {
        Outcome::NotANumber => true,
        Outcome::Saved { .. } => operation.got_nil && !excuses.may_lack_owners(operation),
        _ => false,
    };
    let mut adds = writes(operations).filter(is_in_question).peekable();
    if adds.peek().is_none() {
        return;
    }
    let texts = texts(operations, history, excuses);
    let removals = removals(operations, history, excuses);
    for (add, write) in adds {
        let is_due = |save: &Save| {
            save.at <= add.start
                && save.strength >= history.setup.w
                && save.excused.is_none_or(|at| at > add.end)
        };
        let may_hold_text = |field: &str| {
            let removal = (removals.iter())
                .filter(|it| it.field.is_none_or(|it| it == field) && it.saves.iter().any(is_due))
                .map(|it| it.operation)
                .max_by_key(|it| it.start);
            let is_gone = |text: &Text| {
                removal.is_some_and(|it| text.spread <= it.start && it.end < text.lost)
            };
            (texts.iter()).any(|it| it.field == field && it.start < add.end && !is_gone(it))
        };
        // `CART.WRITE` is refused whole for any one of its adds. Only a lone add can get nil.
        let meets_text = |it: &Change| matches!(it, Change::Add(item, _) if may_hold_text(item));
        if write.changes.iter().any(meets_text) {
            continue;
        }
        if add.got_nil && races_with_a_removal(add, write, operations) {
            continue;
        }
        let detail = match add.outcome {
            Outcome::NotANumber => "its field was said to hold text, and had none",
            _ => "it was given no quantity, though its field had no text and there was no fault",
        };
        verdict.anomalies.push(Anomaly {
            kind: AnomalyKind::WronglyRefused,
            key: add.key.clone(),
            operation: Some(add.id),
            detail: detail.into(),
        });
    }
}

/// It may then get nil, which is a known issue.
fn races_with_a_removal(add: &Operation, write: &Write, operations: &[&Operation]) -> bool {
    let [Change::Add(item, _)] = &write.changes[..] else {
        return false;
    };
    writes(operations)
        .filter(|(it, _)| it.start < add.end && add.start < it.end)
        .flat_map(|(_, it)| &it.changes)
        .any(|it| matches!(it, Change::Clear) || matches!(it, Change::Remove(it) if it == item))
}

fn writes<'h>(operations: &[&'h Operation]) -> impl Iterator<Item = (&'h Operation, &'h Write)> {
    operations.iter().filter_map(|it| match &it.request {
        Request::Write(write) if it.outcome != Outcome::NotSent => Some((*it, write)),
        _ => None,
    })
}

fn texts<'h>(operations: &[&'h Operation], history: &History, excuses: &Excuses) -> Vec<Text<'h>> {
    let mut texts = Vec::new();
    for (operation, write) in writes(operations) {
        let &Operation { start, end, .. } = operation;
        for change in &write.changes {
            if let Change::Assign(field, value) = change
                && value.parse::<i64>().is_err()
            {
                texts.push(Text {
                    field,
                    start,
                    spread: match operation.outcome {
                        Outcome::Saved { .. } => end.saturating_add(history.setup.recovery),
                        _ => Time::MAX,
                    },
                    lost: (excuses.may_be_lost_at(start, end, write.w)).unwrap_or(Time::MAX),
                });
            }
        }
    }
    texts
}

/// None count in a cart with deadlines, where a renewal can bring back what was hidden.
fn removals<'h>(
    operations: &[&'h Operation],
    history: &History,
    excuses: &Excuses,
) -> Vec<Removal<'h>> {
    if has_deadlines(operations) {
        return Vec::new();
    }
    let removal = |(operation, write): (&'h Operation, &'h Write)| {
        let field = match &write.changes[..] {
            [Change::Remove(field) | Change::Assign(field, _)] => Some(&field[..]),
            [Change::Clear] => None,
            _ => return None,
        };
        (write.reads_first && excuses.is_calm(operation)).then(|| Removal {
            field,
            operation,
            saves: saves(operation, operation.start, history, excuses),
        })
    };
    writes(operations).filter_map(removal).collect()
}
