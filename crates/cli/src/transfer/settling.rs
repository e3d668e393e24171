//! Waiting until strict reads show every write that has been saved so far.
//!
//! A degraded write lies on fallbacks, where a read may not find it. An export would leave it out. An import would not
//! replace it, and it would come back later. So each member must be seen with no rows that belong to others. They need
//! not all be so at once, since such rows only ever go to owners.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_admin::api::{Node, Overview};

use crate::text::count;

/// The wait fails when it has made no progress for this long.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(100);
const NAMES_SHOWN: usize = 10;

/// A member that may hold writes which no read would show.
struct Obstacle {
    why: String,
    /// Its hints, and its partitions that are moving out.
    backlog: u64,
}

pub fn wait_until_settled(fetch_overview: impl Fn() -> Result<Overview>) -> Result<()> {
    let (mut cleared, mut last_progress) = (HashSet::new(), Instant::now());
    let (mut least, mut has_said) = (None, false);
    loop {
        let overview = fetch_overview()?;
        let mut obstacles = Vec::new();
        for node in overview.nodes() {
            match obstacle_in(node, &overview) {
                None => _ = cleared.insert(node.name.clone()),
                Some(obstacle) if !cleared.contains(&node.name) => obstacles.push(obstacle),
                Some(_) => {}
            }
        }
        if obstacles.is_empty() {
            return Ok(());
        }
        // A member that comes back may bring a backlog, and that is progress too.
        let left = (
            obstacles.len(),
            obstacles.iter().filter(|it| it.backlog == 0).count(),
            obstacles.iter().map(|it| it.backlog).sum::<u64>(),
        );
        if least.is_none_or(|least| left < least) {
            (least, last_progress) = (Some(left), Instant::now());
        }
        let reasons = Vec::from_iter(obstacles.iter().take(NAMES_SHOWN).map(|it| &*it.why));
        ensure!(
            last_progress.elapsed() < PATIENCE,
            "{} of the members may hold saved writes that reads cannot see:\n  {}\nBring back or remove those that are \
             away, and see `cartwheel status --wait` settle. Or accept that such writes are missed, with --allow-unsettled",
            count(obstacles.len()),
            reasons.join("\n  ")
        );
        if !std::mem::replace(&mut has_said, true) {
            eprintln!("Waiting for the cluster to settle: {}", reasons[0]);
        }
        std::thread::sleep(PAUSE);
    }
}

fn obstacle_in(node: &Node, overview: &Overview) -> Option<Obstacle> {
    let obstacle = |what: &str, backlog| {
        let why = format!("{} {what}", node.name);
        Some(Obstacle { why, backlog })
    };
    let vitals = match &node.vitals {
        Some(vitals) if !vitals.founded => return obstacle("has yet to join the cluster", 0),
        Some(vitals) if vitals.disk_works => vitals,
        // An owner of everything is nobody's fallback, and strict reads allow for owners that are away.
        _ if node.partitions == overview.shape.partitions => return None,
        Some(_) => return obstacle("has a failed disk", 0),
        None => return obstacle("is unreachable", 0),
    };
    match vitals.backlog.hints + vitals.backlog.moving_out {
        0 => None,
        backlog => obstacle("has rows to hand over", backlog),
    }
}
