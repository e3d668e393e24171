//! Says, in words, whether the cluster is safe.

use cartwheel_protocol::FAR_BEHIND;

use crate::api::{Datacenter, Flow, Health, Level, Load, Node, Overview, Stage, State};
use crate::quorums::Quorums;

const READ_LIMIT_MS: f64 = 50.0;
const WRITE_LIMIT_MS: f64 = 100.0;
/// Below this many requests a second, a p99 is one or two requests, and says little.
const TELLING_RATE: f64 = 25.0;
const NAMES_SHOWN: usize = 3;

pub(crate) fn judge(overview: &Overview, quorums: &Quorums) -> Health {
    let mut findings = Vec::new();
    let mut note = |level, reason: String| findings.push((level, reason));
    let Overview {
        shape,
        load,
        by_owners_up,
        ..
    } = overview;
    let in_state = |state| overview.nodes().filter(move |node| node.state == state);

    if overview
        .nodes()
        .flat_map(|node| &node.vitals)
        .all(|vitals| !vitals.founded)
    {
        let needs = "every data center needs its nodes, and they must reach their seeds";
        note(
            Level::Failing,
            format!("The cluster is not founded yet: {needs}."),
        );
    }
    let is_rejected = |node: &&Node| node.vitals.iter().any(|vitals| vitals.rejected);
    let rejected = Vec::from_iter(
        overview
            .nodes()
            .filter(is_rejected)
            .map(|node| node.name.as_str()),
    );
    if !rejected.is_empty() {
        note(
            Level::Failing,
            format!(
                "Not ready ({}): {}.",
                some_of(&rejected),
                cartwheel_runtime::REJECTED
            ),
        );
    }
    let is_holed = |node: &&Node| node.vitals.iter().any(|it| it.holed_partitions > 0);
    let holed = Vec::from_iter(overview.nodes().filter(is_holed).map(|it| it.name.as_str()));
    if !holed.is_empty() {
        note(
            Level::Failing,
            format!(
                "Reads are refused, because damaged disks may have held the only copies of some rows ({}): see \
                 \"Rows that no owner can read\" in the runbook.",
                some_of(&holed)
            ),
        );
    }
    let writable = overview
        .nodes()
        .filter(|node| node.state > State::DiskFull)
        .count();
    if writable < shape.w {
        note(
            Level::Failing,
            format!(
                "Writes need {} nodes, and {writable} can take them.",
                shape.w
            ),
        );
    }
    if by_owners_up[0] > 0 {
        note(
            Level::Failing,
            format!(
                "{} of the keys have no owner up, and cannot be read.",
                share(by_owners_up[0], overview)
            ),
        );
    }
    for (flow, what) in [(&load.writes, "writes"), (&load.reads, "reads")] {
        if flow.refused_per_second > 0.0 {
            note(
                Level::Failing,
                format!(
                    "{:.1} {what} a second are being refused.",
                    flow.refused_per_second
                ),
            );
        }
    }

    let (mut unreachable, mut machines_down) = (Vec::<&Node>::new(), Vec::new());
    for dc in &overview.datacenters {
        match dc
            .nodes
            .iter()
            .filter(|node| node.state == State::Unreachable)
            .count()
        {
            0 if dc.owns_nothing => {}
            _ if dc.nodes.is_empty() => note(
                Level::Impaired,
                format!("Data center {} has no nodes.", dc.name),
            ),
            all if all == dc.nodes.len() => note(
                Level::Impaired,
                format!("Data center {} is unreachable.", dc.name),
            ),
            _ => {
                for nodes in dc.machines() {
                    let down = nodes.iter().filter(|node| node.state == State::Unreachable);
                    match nodes.len() > 1 && down.clone().count() == nodes.len() {
                        true => machines_down.push(nodes[0].machine.as_str()),
                        false => unreachable.extend(down),
                    }
                }
            }
        }
    }
    if !machines_down.is_empty() {
        note(
            Level::Impaired,
            format!("Unreachable machines: {}.", some_of(&machines_down)),
        );
    }
    for (kind, limit) in [("Read", READ_LIMIT_MS), ("Write", WRITE_LIMIT_MS)] {
        let flow: fn(&Load) -> &Flow = match kind {
            "Read" => |load| &load.reads,
            _ => |load| &load.writes,
        };
        let is_slow = |dc: &&Datacenter| {
            flow(&dc.load).p99_ms > Some(limit) && flow(&dc.load).per_second >= TELLING_RATE
        };
        let slow: Vec<_> = overview
            .datacenters
            .iter()
            .filter(is_slow)
            .map(|dc| dc.name.as_str())
            .collect();
        let nodes = (overview.datacenters.iter().filter(is_slow)).flat_map(|dc| &dc.nodes);
        let figures = nodes.filter_map(|it| Some((flow(&it.load).p99_ms?, &it.name)));
        if let Some((ms, slowest)) = figures.max_by(|a, b| a.0.total_cmp(&b.0)) {
            note(
                Level::Impaired,
                format!(
                    "{kind} p99 is over {limit} ms in {}. It is highest at {slowest}, with {ms:.0} ms.",
                    slow.join(", ")
                ),
            );
        }
    }
    for dc in &overview.datacenters {
        if let Some(lag) = dc.behind_seconds.filter(|it| *it >= FAR_BEHIND.as_secs()) {
            let left = (dc.seconds_left).map(|it| format!(", with about {it} s to go"));
            let left = left.unwrap_or_default();
            note(
                Level::Settling,
                format!("Data center {} is up to {lag} s behind{left}.", dc.name),
            );
        }
    }
    let has_wrong_tokens = |node: &&Node| {
        node.vitals
            .iter()
            .any(|vitals| vitals.tokens_file_fault.is_some())
    };
    for (level, nodes, what) in [
        (Level::Impaired, unreachable, "Unreachable"),
        (
            Level::Impaired,
            in_state(State::DiskFailed).collect(),
            "Disk failed",
        ),
        (
            Level::Impaired,
            in_state(State::DiskFull).collect(),
            "Disk full",
        ),
        (
            Level::Impaired,
            overview.nodes().filter(has_wrong_tokens).collect(),
            "Tokens file is wrong",
        ),
        (
            Level::Settling,
            in_state(State::Leaving).collect(),
            "Leaving",
        ),
        (
            Level::Settling,
            in_state(State::Moving).collect(),
            "Moving partitions",
        ),
        (
            Level::Settling,
            in_state(State::CatchingUp).collect(),
            "Catching up",
        ),
        (
            Level::Settling,
            in_state(State::Sending).collect(),
            "Sending what others have missed",
        ),
    ] {
        if !nodes.is_empty() {
            note(
                level,
                format!(
                    "{what}: {}.",
                    some_of(&Vec::from_iter(nodes.iter().map(|node| node.name.as_str())))
                ),
            );
        }
    }
    if quorums.short_of_votes > 0 {
        let keys = share(quorums.short_of_votes, overview);
        note(
            Level::Failing,
            format!(
                "{keys} of the keys have fewer than {} owners that have caught up, so their strict reads fail. An owner may need those that are down to catch up.",
                shape.r
            ),
        );
    }
    let below_quorum = by_owners_up[1..shape.r].iter().sum::<usize>() - quorums.covered;
    if below_quorum > 0 {
        let keys = share(below_quorum, overview);
        note(
            Level::Failing,
            format!(
                "{keys} of the keys have fewer than {} owners up, so their reads are degraded, and fail if they are strict, as Redis's are by default.",
                shape.r
            ),
        );
    }
    if 2 * (by_owners_up[0] + below_quorum) > by_owners_up.iter().sum() {
        let advice = "This side is cut off from most owners, and fails /health/reads: send shoppers to another data center if they can reach one.";
        note(Level::Failing, advice.into());
    }
    for dc in &overview.datacenters {
        if let Some(reason) = coming_or_going(dc, overview) {
            note(
                Level::Settling,
                format!("Data center {} {reason}.", dc.name),
            );
        }
    }
    if !overview.rings_agree {
        note(
            Level::Settling,
            "News of a change to the ring is still spreading.".into(),
        );
    }

    findings.sort_by_key(|(level, _)| std::cmp::Reverse(*level));
    let level = findings.first().map_or(Level::Settled, |(level, _)| *level);
    if findings.is_empty() {
        let reason = match in_state(State::HoldingHints).next() {
            Some(_) => "Every node is up and has caught up. Some hold hints, which is normal.",
            None => "Every node is up, with nothing to catch up on or hand off.",
        };
        findings.push((level, reason.into()));
    }
    let mut vitals = overview
        .nodes()
        .filter_map(|it| it.vitals.as_ref())
        .peekable();
    if vitals.peek().is_some() && vitals.all(|it| it.founded && it.awaits_finish) {
        let reason = "Every node that replied runs the new release, but some of its fixes wait for `cartwheel upgrade finish`.";
        findings.push((level, reason.into()));
    }
    if !overview.awaited_volumes.is_empty() {
        let reason = format!(
            "Expired carts are not being destroyed, because the old disks of {} may hold renewals: mount them again, or run \
             `cartwheel volumes give-up` if they are lost.",
            some_of(&overview.awaited_nodes())
        );
        findings.push((level, reason));
    }
    Health {
        level,
        reasons: findings.into_iter().map(|(_, reason)| reason).collect(),
    }
}

fn coming_or_going(dc: &Datacenter, overview: &Overview) -> Option<String> {
    let change = overview.change.as_ref().filter(|it| it.dc == dc.name);
    let wait = match overview.nodes().any(|it| it.state <= State::DiskFailed) {
        true => ", which may wait until the nodes that are down are back or removed",
        false => "",
    };
    Some(match change.map(|it| (it.stage, it.nodes)) {
        None if !dc.owns_nothing => return None,
        Some((Stage::Open, nodes)) if dc.nodes.len() < nodes as usize => {
            format!(
                "has {} of the {nodes} nodes that it needs to be filled",
                dc.nodes.len()
            )
        }
        Some((Stage::Open | Stage::Filling, _)) => format!("is being filled{wait}"),
        Some((Stage::Retiring, _)) => format!("is being retired{wait}"),
        Some((Stage::Cancelled, _)) | None => {
            format!(
                "is no longer wanted: `cartwheel datacenter remove {}` has its nodes leave",
                dc.name
            )
        }
    })
}

/// A few keys never read as none.
fn share(partitions: usize, overview: &Overview) -> String {
    format!(
        "{:.1}%",
        (100.0 * partitions as f64 / overview.shape.partitions as f64).max(0.1)
    )
}

pub(crate) fn some_of(names: &[&str]) -> String {
    let shown = &names[..names.len().min(NAMES_SHOWN)];
    match names.len() - shown.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
