//! From a shopper's changes to a delta.
//!
//! Changes are worked out against the shopper's context, never against a replica's row: a write
//! touches exactly the units that its author saw, wherever and however late it arrives. That takes two
//! steps, because new units need dots from an issuer: [`needs`] says how many, and [`apply`] uses them.
//!
//! An object put is the cart write "clear, then add one unit of the empty item".

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::row::{DEAD, Run};
use crate::{Item, Row, Span};

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize)]
pub enum Change {
    Add { item: Item, quantity: u32 },
    Set { item: Item, quantity: u32 },
    Remove { item: Item },
    Clear,
}

/// New units that a write asks an issuer for.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Need {
    pub item: Item,
    pub units: u32,
}

/// What the changes come to for one line.
#[derive(Default)]
struct Outcome {
    /// How many of the units that the context saw are left.
    kept: u64,
    added: u64,
    /// Whether the shopper named a quantity, and so vouches for the units kept.
    is_set: bool,
}

/// Works the changes out in order. Also says whether the lines they do not name are cleared.
fn outcomes<'a>(context: &Row, changes: &'a [Change]) -> (BTreeMap<&'a [u8], Outcome>, bool) {
    let (mut lines, mut cleared) = (BTreeMap::new(), false);
    for change in changes {
        let (Change::Add { item, .. } | Change::Set { item, .. } | Change::Remove { item }) = change else {
            lines.clear();
            cleared = true;
            continue;
        };
        let seen =
            || Outcome { kept: if cleared { 0 } else { context.quantity(item) }, ..Outcome::default() };
        let line = lines.entry(item.as_slice()).or_insert_with(seen);
        match *change {
            Change::Add { quantity, .. } => line.added += u64::from(quantity),
            Change::Set { quantity, .. } => {
                // Units added by this same request go first: nobody else can have seen them.
                line.kept = line.kept.min(quantity.into());
                line.added = u64::from(quantity) - line.kept;
                line.is_set = true;
            }
            Change::Remove { .. } | Change::Clear => *line = Outcome::default(),
        }
    }
    (lines, cleared)
}

/// The new units that `changes` call for. Callers bound quantities so that a line's sum fits.
pub fn needs(context: &Row, changes: &[Change]) -> Vec<Need> {
    let (lines, _) = outcomes(context, changes);
    let need = |(item, line): (&[u8], Outcome)| Need {
        item: Item::from_slice(item),
        units: line.added.try_into().unwrap_or(u32::MAX),
    };
    lines.into_iter().filter(|(_, line)| line.added > 0).map(need).collect()
}

impl Row {
    /// Shares out the dots that were leased for several writes at once: a row for each one's needs.
    pub fn deal<'a>(self, writes: impl Iterator<Item = &'a [Need]>) -> SmallVec<[Self; 1]> {
        let writes: SmallVec<[_; 1]> = writes.collect();
        if writes.len() == 1 {
            return smallvec![self];
        }
        // Each item's spans, with the lowest on top.
        let mut piles = vec![SmallVec::<[Span; 1]>::new(); self.items.len()];
        for run in self.runs.iter().rev().filter(|run| run.state != DEAD) {
            piles[run.state as usize].push(run.span);
        }
        let mut deal = |needs: &[Need]| {
            let mut hand = SmallVec::<[Self; 1]>::new();
            for Need { item, units } in needs {
                let Some(state) = self.items.state_of(item) else { continue };
                let (pile, mut wanted) = (&mut piles[state as usize], u64::from(*units));
                while wanted > 0
                    && let Some(span) = pile.pop()
                {
                    let cut = span.end.min(span.start + wanted);
                    hand.push(Self::live(item, Span { end: cut, ..span }));
                    pile.extend((cut < span.end).then_some(Span { start: cut, ..span }));
                    wanted -= cut - span.start;
                }
            }
            Self::merge_all(&mut hand)
        };
        writes.iter().map(|needs| deal(needs)).collect()
    }
}

/// The delta for `changes`, given a row of fresh dots that meets their [`needs`].
///
/// It carries the context's dead dots, which buries the ancestors of what it replaces, and the units
/// that a `set` keeps, so that it stands alone on a replica that missed their add.
pub fn apply(context: &Row, changes: &[Change], fresh: &Row) -> Row {
    if context.is_empty() {
        return fresh.clone();
    }
    let (mut lines, cleared) = outcomes(context, changes);
    let mut runs = Vec::with_capacity(context.runs.len() + 1);
    // Backwards, so that a line keeps its highest dots: two devices that lower it alike then kill the
    // same units, and a busy line stays one live run behind one dead one.
    for &Run { span, state } in context.runs.iter().rev() {
        let line = context.items.get(state).and_then(|item| lines.get_mut(item));
        let Some(line) = line else {
            if state == DEAD || cleared {
                runs.push(Run { span, state: DEAD });
            }
            continue;
        };
        let kept = line.kept.min(span.units());
        line.kept -= kept;
        let cut = span.end - kept;
        if kept > 0 && line.is_set {
            runs.push(Run { span: Span { start: cut, ..span }, state });
        }
        if cut > span.start {
            runs.push(Run { span: Span { end: cut, ..span }, state: DEAD });
        }
    }
    runs.reverse();
    Row::tidy(context.items.clone(), runs).merge(fresh)
}
