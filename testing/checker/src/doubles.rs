//! No read shows a second copy of a retried write, not even a degraded one.
//!
//! The replay is exact, but only for reads that are not degraded, and only until [a doubt](crate::retries) arises. This bound is
//! cruder, and holds for every read while some disk has the attempts' records: a line shows no more than was ever put on it.

use crate::story::{Extent, FINAL_COPIES, Retry, Step, Story, Viewer};
use crate::{Anomaly, AnomalyKind, Time};

pub(crate) fn check_reads(story: &Story, anomalies: &mut Vec<Anomaly>) {
    if story.writes.iter().all(|it| it.retries.is_empty()) {
        return;
    }
    let mut copies = Vec::new();
    for write in &story.writes {
        let times = write.retries.iter().filter_map(may_count_from);
        copies.extend(times.chain([write.start]).map(|at| (at, &write.steps)));
    }
    copies.sort_by_key(|(at, _)| *at);
    let mut copies = copies.into_iter().peekable();
    let mut views = Vec::from_iter(&story.views);
    views.sort_by_key(|it| it.end);

    let mut most = vec![Most::default(); story.names.len()];
    for view in views {
        while let Some((_, steps)) = copies.next_if(|(at, _)| *at <= view.end) {
            for step in steps {
                match *step {
                    Step::Add(line, units) => most[line].added += units,
                    Step::Set(line, value) => {
                        most[line].set = most[line].set.max(value.number().unwrap_or(0))
                    }
                    Step::Lower(..) | Step::Remove(_) | Step::Clear => {}
                }
            }
        }
        let bound = |line: usize| most[line].set + most[line].added;
        if let (Viewer::Read(id), Extent::Whole | Extent::Page) = (view.by, view.extent)
            && let Some(&(line, units)) = view
                .shown
                .iter()
                .find(|(line, units)| *units > bound(*line))
        {
            anomalies.push(Anomaly {
                kind: AnomalyKind::CountedTwice,
                key: story.key.clone(),
                operation: Some(id),
                detail: format!(
                    "it shows {units} of {}, and all writes make {}",
                    story.names[line],
                    bound(line)
                ),
            });
        }
    }
}

#[derive(Clone, Default)]
struct Most {
    set: u64,
    added: u64,
}

/// From when it may never be merged with an earlier attempt.
fn may_count_from(retry: &Retry) -> Option<Time> {
    let mut in_the_end = retry.merges.iter().filter(|it| it.at == FINAL_COPIES);
    in_the_end.try_fold(retry.start, |from, it| Some(from.max(it.excused?)))
}
