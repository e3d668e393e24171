//! Carts that have deadlines.
//!
//! An expiry is a removal that no client sent, so these carts have no story. Instead, each item that one write adds is
//! followed through the reads. If a read lacks one that it must reflect, some removal or some deadline has to explain
//! that. If a read shows one, it must have the quantity that was added, and no removal that the read must reflect may have
//! seen it. Time is cubic in the operations on one cart, so a workload should spread them over many.

use foldhash::HashMap;

use crate::excuses::Excuses;
use crate::*;

pub(crate) fn has_deadlines(operations: &[&Operation]) -> bool {
    operations
        .iter()
        .any(|operation| lifetime_of(operation).is_some())
}

/// One cart's history.
struct Cart<'h> {
    history: &'h History,
    excuses: &'h Excuses<'h>,
    by_id: HashMap<OperationId, &'h Operation>,
    /// The writes that may have been stored.
    writes: Vec<&'h Operation>,
    deadlines: Vec<Deadline<'h>>,
    emptyings: Vec<Emptying<'h>>,
}

/// A moment at which saved removals had ended every line that any write can have made.
struct Emptying<'h> {
    /// The one that was answered at that moment.
    last: &'h Operation,
    removals: Vec<&'h Operation>,
}

/// A write that sets a deadline, and when that may pass. Both are `Time::MAX` for never.
struct Deadline<'h> {
    write: &'h Operation,
    earliest: Time,
    latest: Time,
}

/// What a read, or an owner's final copy, shows.
struct View<'h> {
    read: Option<OperationId>,
    start: Time,
    end: Time,
    /// How many owners it heard. It is 0 if it was degraded, and all of them for a final copy.
    r: u8,
    contents: &'h Contents,
}

impl View<'_> {
    fn shows(&self, item: &str) -> bool {
        self.contents.iter().any(|(name, _)| name == item)
    }
}

pub(crate) fn check_cart(
    key: &Key,
    operations: &[&Operation],
    copies: &[&FinalCopy],
    history: &History,
    excuses: &Excuses,
    verdict: &mut Verdict,
) {
    let cart = Cart::new(operations, history, excuses);
    let mut report = |kind, operation, detail: String| {
        verdict.anomalies.push(Anomaly {
            kind,
            key: key.clone(),
            operation,
            detail,
        });
    };
    for Deadline { write, latest, .. } in &cart.deadlines {
        if lifetime_of(write).flatten().is_some() && *latest < cart.asked_for(write) {
            report(
                AnomalyKind::ExpiredEarly,
                Some(write.id),
                "its deadline is sooner than it asked for".into(),
            );
        }
    }
    if copies
        .iter()
        .any(|copy| copy.contents != copies[0].contents)
    {
        report(
            AnomalyKind::Diverged,
            None,
            "the owners' copies differ".into(),
        );
    }

    let final_view = |contents| View {
        read: None,
        start: Time::MAX - 1,
        end: Time::MAX - 1,
        r: history.setup.n,
        contents,
    };
    let mut views: Vec<View> = operations
        .iter()
        .filter_map(|operation| view_of(operation))
        .collect();
    views.extend(copies.first().map(|copy| final_view(&copy.contents)));
    views.sort_by_key(|view| view.end);

    for view in &views {
        for (item, quantity) in view.contents {
            if let Err(kind) = cart.check_quantity(item, *quantity, view) {
                report(kind, view.read, format!("{quantity} of {item} are shown"));
            }
        }
    }

    for (item, add) in cart.items_added_once() {
        let mut shown_expired: Option<&View> = None;
        for view in &views {
            let is_majority = view.r > history.setup.n / 2;
            if view.shows(item) {
                // The expiry was on a majority of the owners by the time that a read showed it.
                let may_be_lost = |earlier: &View| {
                    excuses
                        .may_be_lost_at(add.start, earlier.end, history.setup.n / 2 + 1)
                        .is_some_and(|loss| loss <= view.end)
                };
                if let Some(earlier) = shown_expired.filter(|earlier| earlier.end <= view.start)
                    && is_majority
                    && !may_be_lost(earlier)
                    && !cart.may_be_undone(earlier, view)
                {
                    let detail = format!(
                        "{item} is back, though read {:?} showed it expired",
                        earlier.read
                    );
                    report(AnomalyKind::Revived, view.read, detail);
                } else if let Some(removal) = cart.removal_missed(item, view) {
                    let detail = format!("{item} is back, though write {removal} removed it");
                    report(AnomalyKind::Revived, view.read, detail);
                } else if let Some(deadline) = cart
                    .deadline_outlived(item, add, view)
                    .filter(|_| is_majority)
                {
                    report(
                        AnomalyKind::OutlivedDeadline,
                        view.read,
                        format!("{item} outlived write {deadline}"),
                    );
                }
            } else if cart.must_reflect(view, add) && !cart.may_be_removed(item, add, view) {
                match cart.explain_expiry(item, add, view) {
                    Ok(()) if view.r > 0 && shown_expired.is_none() => {
                        verdict.coverage.expired_items += 1;
                        shown_expired = Some(view);
                    }
                    Ok(()) => {}
                    Err(kind) => report(
                        kind,
                        view.read,
                        format!("{item}, from write {}, is gone", add.id),
                    ),
                }
            }
        }
    }
}

impl<'h> Cart<'h> {
    fn new(operations: &[&'h Operation], history: &'h History, excuses: &'h Excuses<'h>) -> Self {
        let may_be_stored = |operation: &&Operation| {
            matches!(operation.request, Request::Write(_))
                && matches!(
                    operation.outcome,
                    Outcome::Saved { .. } | Outcome::Refused | Outcome::Unanswered
                )
        };
        let by_id = operations
            .iter()
            .map(|operation| (operation.id, *operation))
            .collect();
        let writes = operations.iter().copied().filter(may_be_stored).collect();
        let mut cart = Self {
            history,
            excuses,
            by_id,
            writes,
            deadlines: Vec::new(),
            emptyings: Vec::new(),
        };
        let deadline = |write: &&'h Operation| {
            let (earliest, latest) = match (lifetime_of(write)?, write.reported) {
                (None, _) => (Time::MAX, Time::MAX),
                (Some(_), Some(given)) => (given, given),
                (Some(_), None) => (cart.asked_for(write), Time::MAX),
            };
            Some(Deadline {
                write,
                earliest,
                latest,
            })
        };
        cart.deadlines = cart.writes.iter().filter_map(deadline).collect();
        cart.emptyings = cart.find_emptyings();
        cart
    }

    fn find_emptyings(&self) -> Vec<Emptying<'h>> {
        let added_once = self.items_added_once();
        let first_removal = |item: &str, write: &Operation| {
            // A retry may make a copy that the removal did not see, so any item with several writes counts as never removed.
            added_once
                .iter()
                .find(|(name, add)| *name == item && add.id == write.id)?;
            let ends_it = |it: &&Operation| self.survives(it) && self.has_removed(it, item);
            self.writes
                .iter()
                .copied()
                .filter(ends_it)
                .min_by_key(|it| it.end)
        };
        let lines = Vec::from_iter(self.writes.iter().flat_map(|write| {
            let items = changes_of(write).iter().filter_map(item_made_by);
            items.map(|item| (write.start, first_removal(item, write)))
        }));
        let emptying = |last: &'h Operation| {
            let earlier = lines.iter().filter(|(start, _)| *start < last.end);
            let removals = earlier.map(|(_, removal)| removal.filter(|it| it.end <= last.end));
            Some(Emptying {
                last,
                removals: removals.collect::<Option<_>>()?,
            })
        };
        lines
            .iter()
            .filter_map(|(_, removal)| emptying((*removal)?))
            .collect()
    }

    /// Whether the cart was emptied between a deadline and an add, by removals that every read which could find it passed must reflect.
    fn is_dropped_before(&self, deadline: &Deadline, add: &Operation, view: &View) -> bool {
        let Setup { n, clock_error, .. } = self.history.setup;
        let passes = deadline.earliest.saturating_sub(clock_error.unwrap_or(0));
        // What a read has shown as expired stays so, and a write may read too.
        let later = self.by_id.values().filter(|it| it.end >= passes);
        let first_look = later
            .map(|it| it.start.max(passes))
            .fold(view.start, Time::min);
        let is_known = |removal: &&Operation| {
            let has_spread = |it: &Settled| removal.end <= it.from && it.by <= first_look;
            self.binds(removal, n / 2 + 1, view.end)
                || (matches!(removal.outcome, Outcome::Saved { degraded: true })
                    && self.history.settled.iter().any(has_spread))
        };
        matches!(deadline.write.outcome, Outcome::Saved { .. })
            && self.emptyings.iter().any(|Emptying { last, removals }| {
                deadline.write.end <= last.start
                    && last.end <= add.start
                    && last.end < passes
                    && removals.iter().all(is_known)
            })
    }

    /// Whether a write removes the item, with a context that showed it.
    fn has_removed(&self, write: &Operation, item: &str) -> bool {
        changes_of(write).iter().any(|change| removes(change, item))
            && self
                .context_of(write)
                .and_then(view_of)
                .is_some_and(|context| context.shows(item))
    }

    /// The earliest deadline that the write's client can have meant.
    fn asked_for(&self, write: &Operation) -> Time {
        let lifetime = lifetime_of(write).flatten().unwrap_or(Time::MAX);
        self.context_of(write)
            .unwrap_or(write)
            .start
            .saturating_add(lifetime)
    }

    fn items_added_once(&self) -> Vec<(&'h str, &'h Operation)> {
        let mut writers = std::collections::BTreeMap::<&str, Vec<&Operation>>::new();
        for write in &self.writes {
            for item in changes_of(write).iter().filter_map(item_made_by) {
                writers.entry(item).or_default().push(write);
            }
        }
        let is_only_added = |item: &str, write: &Operation| {
            let mut from_the_add = changes_of(write)
                .iter()
                .skip_while(|it| !matches!(it, Change::Add(name, _) if name == item));
            from_the_add.next().is_some() && !from_the_add.any(|change| removes(change, item))
        };
        let once = writers
            .into_iter()
            .filter(|(item, writes)| writes.len() == 1 && is_only_added(item, writes[0]));
        once.map(|(item, writes)| (item, writes[0])).collect()
    }

    fn context_of(&self, write: &Operation) -> Option<&'h Operation> {
        let Request::Write(Write { context, .. }) = &write.request else {
            return None;
        };
        self.by_id.get(context.as_ref()?).copied()
    }

    /// Whether a write was saved so that a read of `r` owners, which ends by `end`, cannot miss it.
    fn binds(&self, write: &Operation, r: u8, end: Time) -> bool {
        let (Request::Write(Write { w, .. }), Outcome::Saved { degraded: false }) =
            (&write.request, &write.outcome)
        else {
            return false;
        };
        w + r > self.history.setup.n
            && self
                .excuses
                .may_be_lost_at(write.start, write.end, *w)
                .is_none_or(|lost| lost > end)
    }

    /// Whether a write was saved, degraded or not, and one of its disks is left.
    fn survives(&self, write: &Operation) -> bool {
        let (Request::Write(Write { w, .. }), Outcome::Saved { .. }) =
            (&write.request, &write.outcome)
        else {
            return false;
        };
        self.excuses
            .may_be_lost_at(write.start, write.end, *w)
            .is_none()
    }

    fn must_reflect(&self, view: &View, write: &Operation) -> bool {
        write.end <= view.start && self.binds(write, view.r, view.end)
    }

    /// Whether `later`'s context may hold what `earlier` wrote.
    fn may_have_seen(&self, later: &Operation, earlier: &Operation) -> bool {
        let reads_first = matches!(
            later.request,
            Request::Write(Write {
                reads_first: true,
                ..
            })
        );
        later.id != earlier.id
            && (reads_first
                || self
                    .context_of(later)
                    .is_some_and(|context| context.end >= earlier.start))
    }

    fn has_seen(&self, later: &Operation, earlier: &Operation) -> bool {
        self.context_of(later)
            .and_then(view_of)
            .is_some_and(|context| self.must_reflect(&context, earlier))
    }

    /// Whether a write may have turned up between two views that moved or dropped a deadline. Its own read cannot have
    /// been one that had to show the expiry. Nor can it be a removal that was sent after the first view and [saw the cart
    /// anew](Self::has_looked).
    fn may_be_undone(&self, expired: &View, later: &View) -> bool {
        self.writes.iter().any(|write| {
            let knew = |context: View| {
                context.r > self.history.setup.n / 2 && context.start >= expired.end
            };
            write.start <= later.end
                && changes_of(write).iter().any(may_end_deadline)
                && !self.must_reflect(expired, write)
                && !self.context_of(write).and_then(view_of).is_some_and(knew)
                && !(write.start >= expired.end && self.has_looked(write))
        })
    }

    /// Whether a removal must have reached a majority promptly: it was soon saved on a quorum, and no fault was under way or just over.
    fn has_looked(&self, write: &Operation) -> bool {
        const LOOKS_FOR: Time = 650_000_000;
        let is_near = |fault: &Fault| {
            !matches!(fault.kind, FaultKind::WrongClock(_))
                && fault.start <= write.end
                && fault.end.saturating_add(self.history.setup.recovery) >= write.start
        };
        lifetime_of(write).is_none()
            && matches!(write.outcome, Outcome::Saved { degraded: false })
            && write.end - write.start < LOOKS_FOR
            && !self.history.faults.iter().any(is_near)
    }

    /// A removal passes on what its context knew to be gone, unless a majority knew that already. It also ends what an
    /// expiry had hidden from its context.
    fn may_be_removed(&self, item: &str, add: &Operation, view: &View) -> bool {
        self.writes.iter().any(|write| {
            let context = self.context_of(write).and_then(view_of);
            write.start <= view.end
                && changes_of(write).iter().any(|change| removes(change, item))
                && self.may_have_seen(write, add)
                && context.is_none_or(|context| {
                    context.shows(item)
                        || context.r <= self.history.setup.n / 2
                        || self.explain_expiry(item, add, &context).is_ok()
                })
        })
    }

    /// A write that the view must reflect, and that removed the item with a context that showed it.
    fn removal_missed(&self, item: &str, view: &View) -> Option<OperationId> {
        let removal = self
            .writes
            .iter()
            .find(|write| self.has_removed(write, item) && self.must_reflect(view, write));
        removal.map(|write| write.id)
    }

    /// An item that has only been added shows no more than its adds come to. A single add is shown whole, since
    /// removals and expiries take all of it or none.
    fn check_quantity(&self, item: &str, shown: u64, view: &View) -> Result<(), AnomalyKind> {
        let begun = self.writes.iter().filter(|write| write.start <= view.end);
        let mut adds = Vec::new();
        for change in begun.flat_map(|write| changes_of(write)) {
            match change {
                Change::Add(name, quantity) if name == item => adds.push(*quantity),
                Change::Set(name, _) | Change::Assign(name, _) | Change::Lower(name, _)
                    if name == item =>
                {
                    return Ok(());
                }
                _ => {}
            }
        }
        match adds[..] {
            [] => Err(AnomalyKind::NeverWritten),
            _ if shown > adds.iter().copied().fold(0, u64::saturating_add) => {
                Err(AnomalyKind::CountedTwice)
            }
            [added] if shown < added => Err(AnomalyKind::Miscounted),
            _ => Ok(()),
        }
    }

    /// Fails unless some deadline can have taken the item by the end of the view.
    fn explain_expiry(&self, item: &str, add: &Operation, view: &View) -> Result<(), AnomalyKind> {
        let error = self.history.setup.clock_error.unwrap_or(0);
        let may_have_passed = |deadline: &&Deadline| {
            deadline.write.start <= view.end
                && deadline.earliest.saturating_sub(error) <= view.end
                && !self.is_moved_in_time(deadline, add, view)
                && !self.is_dropped_before(deadline, add, view)
        };
        let may_take = |Deadline { write, latest, .. }: &Deadline| {
            let was_shown = self
                .context_of(write)
                .and_then(view_of)
                .is_none_or(|context| context.shows(item));
            add.start <= latest.saturating_add(error)
                || write.id == add.id
                || (was_shown && self.may_have_seen(write, add))
        };
        let mut passed = self.deadlines.iter().filter(may_have_passed).peekable();
        match passed.peek() {
            None => Err(AnomalyKind::ExpiredEarly),
            Some(_) => passed
                .any(may_take)
                .then_some(())
                .ok_or(AnomalyKind::ExpiredLateWrite),
        }
    }

    /// Whether a write that was saved before the deadline replaced it, or set a later one that nothing can have replaced.
    /// In the final copies that holds wherever the write was saved.
    fn is_moved_in_time(&self, deadline: &Deadline, add: &Operation, view: &View) -> bool {
        let error = self.history.setup.clock_error.unwrap_or(0);
        let majority = self.history.setup.n / 2 + 1;
        let is_in_time = |write: &Operation| {
            write.end.saturating_add(error) < deadline.earliest
                && (self.binds(write, majority, view.end)
                    || (view.read.is_none() && self.survives(write)))
        };
        // A clear drops no deadline of a line that stays.
        let leaves_no_line = |clear: &Operation| {
            let earlier = self
                .writes
                .iter()
                .filter(|it| it.start < clear.end && it.id != clear.id);
            let mut makers =
                earlier.filter(|it| changes_of(it).iter().any(|it| item_made_by(it).is_some()));
            let added_once = self.items_added_once();
            let is_gone = |item: &str| {
                let came_first =
                    |it: &Operation| it.end <= clear.start && self.binds(it, majority, view.end);
                let mut removals = self.writes.iter().filter(|it| self.has_removed(it, item));
                added_once.iter().any(|it| it.0 == item)
                    && removals.any(|it| it.id == clear.id || came_first(it))
            };
            makers.all(|it| {
                self.has_seen(clear, it)
                    || changes_of(it).iter().filter_map(item_made_by).all(is_gone)
            })
        };
        let replaces = |write: &&Operation| {
            changes_of(write).iter().any(|change| match change {
                Change::Clear => leaves_no_line(write),
                _ => matches!(change, Change::Expire(_)),
            }) && is_in_time(write)
                && self.has_seen(write, deadline.write)
        };
        // While the item is there, the cart is not empty, and so no read drops the later deadline.
        let outlasts = |later: &Deadline| {
            (later.earliest == Time::MAX || later.earliest.saturating_sub(error) > view.end)
                && is_in_time(later.write)
                && add.end <= later.write.start
                && !self.may_be_replaced(later.write, view)
        };
        self.writes.iter().any(replaces) || self.deadlines.iter().any(outlasts)
    }

    fn may_be_replaced(&self, deadline: &Operation, view: &View) -> bool {
        self.writes.iter().any(|write| {
            write.start <= view.end
                && changes_of(write).iter().any(may_end_deadline)
                && self.may_have_seen(write, deadline)
        })
    }

    /// Whether a degraded write may have ended an earlier deadline, beyond a cut between their nodes that lasted until this one was saved. This one is
    /// then void.
    fn may_have_missed_a_drop(&self, deadline: &Operation) -> bool {
        let is_out_of_reach = |write: &Operation| {
            self.history.faults.iter().any(|it| {
                matches!(&it.kind, FaultKind::Cut { from, to }
                    if from.contains(&write.coordinator) && to.contains(&deadline.coordinator))
                    && it.start <= write.end
                    && it.end >= deadline.end
            })
        };
        self.writes.iter().any(|write| {
            matches!(write.outcome, Outcome::Saved { degraded: true })
                && write.start <= deadline.end
                && changes_of(write).iter().any(may_end_deadline)
                && (self.deadlines.iter()).any(|it| self.may_have_seen(write, it.write))
                && is_out_of_reach(write)
        })
    }

    /// A write whose client knew of the item, and whose deadline must have taken it before the read began.
    fn deadline_outlived(&self, item: &str, add: &Operation, view: &View) -> Option<OperationId> {
        let error = self.history.setup.clock_error?;
        let is_wrong_clock = |fault: &Fault| {
            matches!(fault.kind, FaultKind::WrongClock(_))
                && fault.start <= view.end
                && fault.end >= view.start
        };
        let is_past = |deadline: &Deadline| deadline.latest.saturating_add(error) < view.start;
        if view.read.is_none()
            || self.history.faults.iter().any(is_wrong_clock)
            || !self
                .deadlines
                .iter()
                .filter(|deadline| deadline.write.start <= view.end)
                .all(is_past)
        {
            return None;
        }
        let mut writes = self.deadlines.iter().map(|deadline| deadline.write);
        let knew_item = |write: &Operation| {
            write.id == add.id
                || self
                    .context_of(write)
                    .and_then(view_of)
                    .is_some_and(|context| context.shows(item))
        };
        let found = writes.find(|write| {
            knew_item(write)
                && self.must_reflect(view, write)
                && !self.may_be_replaced(write, view)
                && !self.may_have_missed_a_drop(write)
        });
        found.map(|write| write.id)
    }
}

fn changes_of(operation: &Operation) -> &[Change] {
    match &operation.request {
        Request::Write(write) => &write.changes,
        Request::Read(_) => &[],
    }
}

/// `None` unless the operation sets a deadline, and `Some(None)` if that is never. It must be the last of the changes.
fn lifetime_of(operation: &Operation) -> Option<Option<Time>> {
    changes_of(operation)
        .iter()
        .fold(None, |lifetime, change| match change {
            Change::Expire(lifetime) => Some(*lifetime),
            _ => lifetime,
        })
}

fn item_made_by(change: &Change) -> Option<&str> {
    match change {
        Change::Add(item, _)
        | Change::Set(item, _)
        | Change::Assign(item, _)
        | Change::Lower(item, _) => Some(item),
        _ => None,
    }
}

fn may_end_deadline(change: &Change) -> bool {
    matches!(
        change,
        Change::Expire(_) | Change::Clear | Change::Remove(_) | Change::Set(_, 0)
    )
}

fn removes(change: &Change, item: &str) -> bool {
    matches!(change, Change::Clear)
        || matches!(change, Change::Remove(name) | Change::Set(name, 0) if name == item)
}

fn view_of(operation: &Operation) -> Option<View<'_>> {
    let (
        Request::Read(read),
        Outcome::Shown {
            contents, degraded, ..
        },
    ) = (&operation.request, &operation.outcome)
    else {
        return None;
    };
    let r = if *degraded { 0 } else { read.r };
    Some(View {
        read: Some(operation.id),
        start: operation.start,
        end: operation.end,
        r,
        contents,
    })
}
