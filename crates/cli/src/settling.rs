//! Waiting until strict reads show every write that has been saved so far.
//!
//! A degraded write may be on fallbacks and on one owner or none, where a read does not find it. An export would leave it
//! out. An import would not replace it, and it would come back later. So the members
//! are told to bring all that they have to its owners. A saved write is on W members, so fewer than W may be away.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_admin::api::{Node, Outcome, Outcomes, Overview, Settling};
use serde::{Deserialize, Serialize};

use crate::client::Client;

/// The wait fails when it has made no progress for this long.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(100);
/// A member takes the moment to be later by as long as a question took to reach it, so to a slow question its round can seem to be
/// from before the moment. It begins no other while that round follows a move. So the first question comes this long after the moment.
const HEAD_START: Duration = Duration::from_millis(500);
/// A move may begin or a disk fill during the wait, so those are looked for again after so many questions.
const QUESTIONS_PER_LOOK: usize = 10;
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

/// Whom a read must hear, to find the writes that a wait was for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hearing {
    #[default]
    Quorum,
    /// The wait has passed over so many members that are moving in that they could make a quorum by themselves.
    EveryOwner,
}

/// `settle` is given the moment at which the wait began.
pub fn wait_until_settled(
    look: impl Fn() -> Result<Overview>,
    writes: Writes,
    settle: impl Fn(Instant) -> Result<Outcomes<Settling>>,
) -> Result<Hearing> {
    let overview = look()?;
    // Those that are away may come back at any time, and must not then make a read's quorum by themselves.
    let most_away = overview.shape.w.min(overview.shape.r) - 1;
    if needs_no_round(&overview, most_away) {
        return Ok(Hearing::Quorum);
    }
    let laggards = |overview: &Overview| {
        let is_full = |node: &&Node| node.vitals.as_ref().is_some_and(|it| it.disk_is_full);
        Laggards {
            newcomers: needless_newcomers(overview, writes)
                .into_iter()
                .cloned()
                .collect(),
            full: overview
                .nodes()
                .filter(is_full)
                .map(|it| it.name.clone())
                .collect(),
        }
    };
    let look_again = || Ok(laggards(&look()?));
    let passed_over = wait_for_rounds(most_away, laggards(&overview), look_again, settle)?;
    Ok(match passed_over.len() < overview.shape.r {
        true => Hearing::Quorum,
        false => Hearing::EveryOwner,
    })
}

/// Members that answer, but whose rounds will not end soon.
#[derive(Default)]
struct Laggards {
    newcomers: BTreeSet<String>,
    full: BTreeSet<String>,
}

/// Gives the newcomers that it has not waited for.
fn wait_for_rounds(
    most_away: usize,
    Laggards {
        mut newcomers,
        mut full,
    }: Laggards,
    look_again: impl Fn() -> Result<Laggards>,
    settle: impl Fn(Instant) -> Result<Outcomes<Settling>>,
) -> Result<BTreeSet<String>> {
    let (began, mut questions) = (Instant::now(), 0);
    let (mut work_left, mut last_progress, mut has_said) = (HashMap::new(), began, false);
    std::thread::sleep(HEAD_START);
    loop {
        questions += 1;
        if questions % QUESTIONS_PER_LOOK == 0 {
            let laggards = look_again()?;
            newcomers.extend(laggards.newcomers);
            full = laggards.full;
        }
        let mut members = settle(began)?;
        excuse(&mut members, &Vec::from_iter(&newcomers));
        let is_without_the_full = do_without(&mut members, &full, most_away);
        let mut reasons = obstacles(&members, most_away);
        if reasons.is_empty() {
            return Ok(newcomers);
        }
        if !is_without_the_full {
            reasons.splice(..0, full.iter().map(|it| format!("{it} has a full disk")));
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

/// A write at `w=1` may be on one owner alone. So a round is made, unless reads hear all that are here or no round could end.
fn needs_no_round(overview: &Overview, most_away: usize) -> bool {
    let is_away = |node: &&Node| node.vitals.as_ref().is_none_or(|it| !it.disk_works);
    let away = overview.nodes().filter(is_away).count();
    // So many leave strict reads their quorum, even if each owns everything.
    let spare = overview.shape.replicas.saturating_sub(overview.shape.r);
    (away == spare || (most_away + 1..spare).contains(&away))
        && overview.nodes().all(|node| hides_nothing(node, overview))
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

/// Counts these members as away, unless too many would then be. Says whether it has.
fn do_without(
    members: &mut Outcomes<Settling>,
    names: &BTreeSet<String>,
    most_away: usize,
) -> bool {
    let is_away =
        |it: &&mut Outcome<Settling>| it.outcome.awaited.is_none() || names.contains(&it.node);
    let away = Vec::from_iter(members.nodes.iter_mut().filter(is_away));
    let are_few = away.len() + members.unreachable.len() <= most_away;
    if are_few {
        away.into_iter().for_each(|it| it.outcome.awaited = None);
    }
    are_few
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

    fn old_awaits(awaited: serde_json::Value) -> Result<Outcomes<Settling>> {
        let nodes = json!([{"node": "old", "outcome": {"awaited": awaited, "unheard": []}}]);
        Ok(serde_json::from_value(
            json!({"nodes": nodes, "unreachable": []}),
        )?)
    }

    #[test]
    fn a_round_counts_although_later_questions_take_longer_than_the_first() {
        let (round_began, none) = (std::cell::OnceCell::new(), || Ok(Laggards::default()));
        let settle = |moment: Instant| {
            let after_the_moment = *round_began.get_or_init(|| moment.elapsed());
            match after_the_moment < Duration::from_millis(400) {
                true => old_awaits(json!({"other": 1})),
                false => old_awaits(json!({})),
            }
        };
        wait_for_rounds(1, Laggards::default(), none, settle).unwrap();
    }

    #[test]
    fn an_export_does_not_wait_for_a_move_that_begins_just_after_it() {
        let later = || {
            Ok(Laggards {
                newcomers: ["new".into()].into(),
                ..Laggards::default()
            })
        };
        wait_for_rounds(1, Laggards::default(), later, |_| {
            old_awaits(json!({"new": 9}))
        })
        .unwrap();
    }

    #[test]
    fn a_transfer_does_without_a_full_member_only_if_it_could_without_a_dead_one() {
        let wait = |unreachable: &[&str]| {
            let look = || {
                Ok(Laggards {
                    full: ["full".into()].into(),
                    ..Laggards::default()
                })
            };
            let members = json!({"unreachable": unreachable, "nodes": [
                {"node": "full", "outcome": {"awaited": {"sound": 1}}},
                {"node": "sound", "outcome": {"awaited": {"full": 1}}},
            ]});
            wait_for_rounds(1, look()?, look, |_| {
                Ok(serde_json::from_value(members.clone())?)
            })
        };
        wait(&[]).unwrap();
        let complaint = wait(&["dead"]).unwrap_err().to_string();
        assert!(complaint.contains("full has a full disk"), "{complaint}");
    }

    #[test]
    fn a_wait_names_the_new_owners_that_may_still_lack_a_write() {
        let newcomers = BTreeSet::from(["new", "newer"].map(String::from));
        let look = || {
            Ok(Laggards {
                newcomers: newcomers.clone(),
                ..Laggards::default()
            })
        };
        let settle = |_| old_awaits(json!({"new": 9}));
        let passed_over = wait_for_rounds(1, Laggards::default(), look, settle);
        assert_eq!(passed_over.unwrap(), newcomers);
    }
}
