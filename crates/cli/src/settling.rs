//! Waiting until strict reads show every write that has been saved so far.
//!
//! A degraded write may be on fallbacks and on one owner or none, where a read does not find it. An export would leave it
//! out. An import would not replace it, and it would come back later. So unless nothing lies on a fallback, the members
//! are told to bring all that they have to its owners. A saved write is on W members, so fewer than W may be away.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_admin::api::{Node, Outcome, Outcomes, Overview, Settling};

use crate::client::Client;

/// The wait fails when it has made no progress for this long.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(100);
const REASONS_SHOWN: usize = 10;

/// Has the members bring all that they had at that moment to its owners, and says how far they have got.
pub fn ask(node: &Client, moment: Instant) -> Result<Outcomes<Settling>> {
    let within = moment.elapsed().as_millis();
    node.get(&format!("/v1/admin/settling?within_ms={within}"))
}

/// The writes that a wait is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writes {
    /// Reads find these wherever a move has left them, unless they are degraded and not on their owners.
    Saved,
    /// Those too that got no answer.
    All,
}

/// `settle` is given the moment at which the wait began.
pub fn wait_until_settled(
    overview: &Overview,
    writes: Writes,
    settle: impl Fn(Instant) -> Result<Outcomes<Settling>>,
) -> Result<()> {
    if overview.nodes().all(|node| hides_nothing(node, overview)) {
        return Ok(());
    }
    // Those that are away may come back at any time, and must not then make a read's quorum by themselves.
    let most_away = overview.shape.w.min(overview.shape.r) - 1;
    let (began, newcomers) = (Instant::now(), needless_newcomers(overview, writes));
    let (mut work_left, mut last_progress, mut has_said) = (HashMap::new(), began, false);
    loop {
        let mut members = settle(began)?;
        excuse(&mut members, &newcomers);
        let reasons = obstacles(&members, most_away);
        if reasons.is_empty() {
            return Ok(());
        }
        for Outcome { node, outcome } in members.nodes {
            let Some(awaited) = outcome.awaited else {
                continue;
            };
            let left: usize = awaited.values().sum();
            if work_left.insert(node, left).is_none_or(|was| left < was) {
                last_progress = Instant::now();
            }
        }
        ensure!(
            last_progress.elapsed() < PATIENCE,
            "some members may hold saved writes that reads cannot see:\n  {}\nAt most {most_away} may be away, so bring \
             back or remove the rest. Or accept that such writes are missed, with --allow-unsettled",
            reasons[..reasons.len().min(REASONS_SHOWN)].join("\n  ")
        );
        if !std::mem::replace(&mut has_said, true) {
            eprintln!("Waiting for the cluster to settle: {}", reasons[0]);
        }
        std::thread::sleep(PAUSE);
    }
}

fn hides_nothing(node: &Node, overview: &Overview) -> bool {
    match &node.vitals {
        Some(vitals) if !vitals.founded => false,
        Some(vitals) if vitals.disk_works => vitals.backlog.hints + vitals.backlog.moving_out == 0,
        // An owner of everything is nobody's fallback, and strict reads allow for owners that are away.
        _ => node.partitions == overview.shape.partitions,
    }
}

/// The members that are moving in, unless the wait must last until they have. It need not if each degraded write is on W owners,
/// since a read hears one of those even if it counts caretakers.
fn needless_newcomers(overview: &Overview, writes: Writes) -> Vec<&String> {
    let holds_for_others = |node: &Node| node.vitals.as_ref()?.holds_for_others;
    let are_needless = writes == Writes::Saved
        && overview
            .nodes()
            .all(|it| holds_for_others(it) == Some(false));
    let is_new = |node: &&Node| {
        are_needless
            && node
                .vitals
                .as_ref()
                .is_some_and(|it| it.backlog.moving_in > 0)
    };
    overview.nodes().filter(is_new).map(|it| &it.name).collect()
}

/// The others still sync from a newcomer wherever it votes already, since it may be alone in having a write at `w=1`.
fn excuse(members: &mut Outcomes<Settling>, excused: &[&String]) {
    for Outcome { node, outcome } in &mut members.nodes {
        let is_needed = |peer: &String| !excused.contains(&peer) || outcome.unheard.contains(peer);
        if let Some(awaited) = &mut outcome.awaited {
            awaited.retain(|peer, _| is_needed(peer) && !excused.contains(&&*node));
        }
    }
}

/// Why some saved write may still be out of sight.
pub fn obstacles(members: &Outcomes<Settling>, most_away: usize) -> Vec<String> {
    let unreachable = members
        .unreachable
        .iter()
        .map(|name| (name, "is unreachable"));
    let unfit = members
        .nodes
        .iter()
        .filter(|it| it.outcome.awaited.is_none());
    let unfit = unfit.map(|it| (&it.node, "has a failed disk, or has yet to join"));
    let away = BTreeMap::from_iter(unreachable.chain(unfit));
    if away.len() > most_away {
        return Vec::from_iter(away.iter().map(|(name, why)| format!("{name} {why}")));
    }
    let waits = |Outcome { node, outcome }: &Outcome<Settling>| {
        let mut awaited = outcome.awaited.as_ref()?.keys();
        let peer = awaited.find(|peer| !away.contains_key(peer))?;
        Some(format!("{node} is waiting for {peer}"))
    };
    members.nodes.iter().filter_map(waits).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// What keeps an export waiting if `node` awaits `new`, while that and `newer` move in.
    fn obstacles_of(node: &str, unheard: &[&str]) -> Vec<String> {
        let nodes = json!([{"node": node, "outcome": {"awaited": {"new": 9}, "unheard": unheard}}]);
        let members = json!({"nodes": nodes, "unreachable": []});
        let mut members = serde_json::from_value(members).unwrap();
        excuse(&mut members, &[&"new".into(), &"newer".into()]);
        obstacles(&members, 1)
    }

    #[test]
    fn an_export_waits_for_a_new_owners_rows_though_not_for_its_move() {
        assert_eq!(obstacles_of("old", &["new"]), ["old is waiting for new"]);
        assert!(obstacles_of("old", &[]).is_empty());
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic = "it goes ahead"]
        fn an_export_waits_until_a_new_owner_has_every_write_where_it_votes() {
            assert!(!obstacles_of("newer", &["new"]).is_empty(), "it goes ahead");
        }
    }
}
