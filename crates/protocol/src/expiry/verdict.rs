//! What a coordinator does when a read finds a cart that has, or has had, a deadline.

use std::sync::Arc;

use cartwheel_causal::{Change, Moves, Row, Taking, Timestamp};
use cartwheel_expiry::{Calm, Epitaph};

use super::records::{DESTROYED, FIELDS, Lapse, Record, shown_expiries};
use super::timeline::Timeline;
use super::{Clocks, Evidence, Moment};

/// All that a read has found out.
#[derive(Clone, Copy)]
pub(crate) struct Findings<'a> {
    /// The merge of the copies.
    pub row: &'a Arc<Row>,
    /// The copies, if they differ.
    pub copies: &'a [Row],
    pub is_degraded: bool,
    pub misses_an_owner: bool,
    /// Enough owners have voted that the read has seen every write that was not degraded.
    pub is_majority: bool,
    /// Some owner that has not voted may answer later reads without these voters: it has a lease, or they are only a cover.
    pub missed_a_holder: bool,
    pub evidence: Evidence,
    pub clocks: Option<Clocks>,
    pub own_clock: Timestamp,
    /// The time that two clocks were known to have reached before the read began.
    pub agreed_before: Timestamp,
    /// The read has seen every saved renewal of a deadline before this. Only a sweep's can say so of any time.
    pub horizon: Timestamp,
    /// The change feed may have a reader.
    pub is_followed: bool,
    /// Every write that ends a line and is missing here has a trace.
    pub is_traced: bool,
}

/// What the coordinator is to do.
pub(crate) enum Verdict {
    Show(Arc<Row>, Moment),
    /// From a majority of the owners, with their clocks.
    ReadAgain,
    SaveFirst(Ending, Row, Moment),
}

/// A write that must be saved before a read is answered.
pub(crate) struct Ending {
    pub changes: Vec<Change>,
    /// Whether it destroys a cart that has expired, and then whether any line outlives that.
    pub survivors: Option<bool>,
    /// How the cart has ended, if it is the first write to say that a deadline has passed.
    pub news: Option<Epitaph>,
}

impl Ending {
    /// Merges a row that needs no dots.
    fn merging(row: Row) -> Self {
        Self {
            changes: vec![Change::Graft(row.into())],
            survivors: None,
            news: None,
        }
    }

    fn lapsing(row: &Row, timeline: &Timeline, lapse: &Lapse) -> Self {
        let mut ending = Self::merging(row.only_fields(FIELDS.into_iter()));
        ending.changes.push(lapse.assigning());
        ending.news = Epitaph::after(timeline, row);
        ending
    }
}

pub(crate) fn judge(findings: &Findings) -> Verdict {
    let Findings {
        row,
        clocks,
        agreed_before,
        ..
    } = *findings;
    let has_evidence = findings.evidence != Evidence::None;
    let now = match clocks {
        Some(clocks) => clocks.earliest.max(agreed_before),
        None if has_evidence => agreed_before,
        // A degraded read may have missed a renewal, and shows all that it has found.
        None if findings.is_degraded => Timestamp(0),
        // This is only a suspicion, and a second read checks it.
        None => findings.own_clock.max(agreed_before),
    };
    let complete = |mut moment: Moment| {
        (moment.agreed_before, moment.may_lack_the_cart) = (agreed_before, findings.is_degraded);
        moment.misses_an_owner = findings.misses_an_owner;
        moment.settle_by(findings.copies);
        if findings.is_traced {
            moment.list_traces(row);
        }
        moment
    };
    if let Some(calm) = Calm::of(row, now).filter(|_| findings.evidence != Evidence::Sweep) {
        let moment = match clocks {
            None => Moment::of_a_calm_cart(row, calm),
            Some(_) => Timeline::at(row, now).moment(clocks),
        };
        return Verdict::Show(row.clone(), complete(moment));
    }
    let timeline = Timeline::at(row, now);
    let moment = || complete(timeline.moment(clocks));
    let show = || Verdict::Show(timeline.shown().into(), moment());
    let save = |ending| Verdict::SaveFirst(ending, timeline.shown(), moment());
    if findings.is_degraded {
        return show();
    }

    if findings.evidence == Evidence::Sweep {
        return sweep(findings).map_or_else(show, save);
    }
    let records = || row.only_fields(FIELDS.into_iter());
    if let Some(lapse) = timeline.missing_lapse() {
        // A fast clock may have replied before the deadline, and so before the last write that could move it. Only
        // a read that began after the deadline is sure to have seen that write.
        let began_after = || {
            let before = Timeline::at(row, agreed_before);
            before.last_end() == Some(lapse.time)
        };
        if !findings.is_majority || !began_after() {
            return Verdict::ReadAgain;
        }
        return save(Ending::lapsing(row, &timeline, &lapse));
    }
    // What a read shows as expired must be on enough owners for the next read to see it too.
    let expiry = match timeline.last_end() {
        Some(_) => Some(records()),
        None => shown_expiries(&row.only_fields([DESTROYED].into_iter())),
    };
    match expiry {
        Some(_) if !findings.is_majority => Verdict::ReadAgain,
        Some(expiry) if may_be_unsaved(findings, &expiry) => save(Ending::merging(expiry)),
        _ => show(),
    }
}

/// Whether a cart shows otherwise at the `later` time than at the `earlier`, since a deadline passes.
pub(crate) fn expires_between(row: &Row, earlier: Timestamp, later: Timestamp) -> bool {
    Timeline::at(row, earlier).last_end() < Timeline::at(row, later).last_end()
}

fn may_be_unsaved(findings: &Findings, expiry: &Row) -> bool {
    findings.missed_a_holder || findings.copies.iter().any(|copy| !copy.covers(expiry))
}

/// The next thing that a sweep has to do to a cart.
fn sweep(findings: &Findings) -> Option<Ending> {
    let Findings { row, horizon, .. } = *findings;
    if let closing = Moves::of(row).closing()
        && !closing.is_empty()
    {
        return Some(Ending::merging(closing));
    }
    if let Some(lines) = Taking::putting_back(row) {
        return Some(Ending::merging(lines));
    }
    let timeline = Timeline::as_of(row, horizon);
    if let Some(mut destruction) = timeline.destruction(horizon) {
        let (lapse, epitaph) = (timeline.missing_lapse(), Epitaph::after(&timeline, row));
        // Only a lapse tells a copy that is behind which of its lines have expired, and which were removed.
        if let Some(lapse) = &lapse
            && findings.is_followed
            && (row.has_line(Lapse::FIELD) || findings.copies.iter().any(|it| !it.covers(row)))
        {
            return Some(Ending::lapsing(row, &timeline, lapse));
        }
        if let Some(epitaph) = epitaph {
            destruction = destruction.merge(&epitaph.saving());
        }
        return Some(Ending {
            news: lapse.and(epitaph),
            survivors: timeline.last_end().map(|_| timeline.has_survivors()),
            ..Ending::merging(destruction)
        });
    }
    let dating = timeline.dating(findings.clocks.filter(|clocks| clocks.agree)?)?;
    Some(Ending {
        changes: vec![dating.assigning()],
        survivors: None,
        news: None,
    })
}
