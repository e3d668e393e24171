//! What a node tells its operator.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_ring::{Member, Phase};

use crate::Pacing;
use crate::background::Background;
use crate::local::Local;
use crate::readiness::Ownership;
use crate::repair::Repair;

/// A node that keeps up is a second or two behind.
pub const FAR_BEHIND: Duration = Duration::from_secs(10);

#[derive(Debug, Clone)]
pub struct Status {
    /// Those that are active or leaving.
    pub members: Vec<MemberStatus>,
    /// Whether the node knows that its member list is the real cluster's.
    pub founded: bool,
    /// Nothing to catch up on, hand off or move, and no row that repair has put off or has failed to fetch.
    pub settled: bool,
    /// There is such a row, or a member has started or lost its disk and this node has yet to sync from the other owners since.
    pub lacks_rows: bool,
    /// At most how old the changes are that it is pulling, but no more than its uptime.
    pub behind: Duration,
    /// Until its longest pull ends, at the recent pace.
    pub time_left: Option<Duration>,
    /// A member that has been away has yet to pull what changed here meanwhile. The node is then not settled.
    pub is_sending: bool,
    pub disk_works: bool,
    /// The node serves reads and hands rows over, and stores no more.
    pub disk_is_full: bool,
    /// Members that have yet to hear that this node has started.
    pub members_untold: usize,

    /// Partitions that this node owns.
    pub owned_partitions: usize,
    /// Those of them for which it holds a lease just now.
    pub leased_partitions: usize,
    /// Those in which it counts toward a write only together with a partner, since the third owner is away or new.
    pub paired_partitions: usize,
    /// Those in which it has every write that was not degraded, so that another owner can restart and reads go on.
    pub covered_partitions: usize,
    /// Those in which it does not vote yet.
    pub catching_up: usize,
    /// Those of them for which it is also new, or has lost its disk. A joiner counts those too that wait for an absent owner.
    pub moving_in: usize,
    /// Those in which it cannot vote, because a saved write may be only in files that some node's salvage could not read.
    pub holed_partitions: usize,
    /// Partitions that it owned and has yet to hand over, or that it owns while its leave waits.
    pub moving_out: usize,
    /// Other partitions in which it holds hints.
    pub hinted_partitions: usize,
    /// Partitions known to differ from another replica's, being mended or waiting for their turn.
    pub syncing: usize,

    /// Rows in owned partitions, deleted keys included.
    pub owned_rows: u64,
    pub moving_out_rows: u64,
    pub hints: u64,
    /// Rows that the owners have, and that this node keeps too because they are fewer than N.
    pub stand_in_rows: u64,

    pub pacing: Pacing,
    /// The rate that the pacer allows just now.
    pub pace_bytes_per_second: u64,

    pub requests_in_flight: usize,
    /// Requests that are waiting for the disk to be read.
    pub parked_requests: usize,
    /// Reads of the disk that have yet to be made or to be used.
    pub held_reads: usize,
    pub unsynced_bytes: usize,
    pub cached_bytes: usize,
    pub receipt_bytes: usize,
    /// What the log of changed keys takes on disk.
    pub change_log_bytes: u64,
    /// The same for what the change feed keeps.
    pub feed_bytes: u64,
    /// Keys with dots that this node has issued, and that its own row does not show.
    pub outstanding_keys: usize,
    /// Decisions about dots that wait for a witness, and acknowledgements that wait for a timekeeper.
    pub awaiting_witness: usize,
    pub channel: cartwheel_channel::Gauges,
    /// Offers of dots whose writes have yet to end.
    pub open_offers: usize,
    /// Writes that wait here for their turn at a key.
    pub awaiting_turn: usize,
    /// Writes that this node is saving as their home.
    pub writes_being_saved: usize,
    /// Partitions in which this node may hold degraded writes that the owners lack.
    pub held_partitions: usize,
    /// Those in which it knows any member to.
    pub partitions_with_holders: usize,
    /// It may hold such writes in a partition that it does not own.
    pub holds_for_others: bool,
    /// How long the first expired cart has been waiting to be destroyed.
    pub erasure_wait: Duration,
    /// The absent disks that must come back, or be given up, before any is.
    pub awaited_volumes: usize,
}

#[derive(Debug, Clone)]
pub struct MemberStatus {
    pub member: Arc<Member>,
    /// Its number within its data center. A member that is leaving has none.
    pub number: Option<u32>,
    /// As this node finds it.
    pub reachable: bool,
    pub round_trip: Option<Duration>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum WrongMember {
    #[error("no member is called {0:?}; `cartwheel status` lists them")]
    Unknown(String),
    #[error(
        "{0} is the last active member, so its data would have nowhere to go; start another node first"
    )]
    Last(String),
    #[error(
        "without {0} there would be fewer than W active members, so saved writes would lose a copy; start another node first"
    )]
    Needed(String),
    #[error("the record of {0} has changed since this order was signed; give the order again")]
    Outdated(String),
    #[error(
        "the admission key must sign this order, and this node does not have it; run `cartwheel leave` or \
         `cartwheel remove` with --admission-key, or with the key's file named in CARTWHEEL_ADMISSION_KEY"
    )]
    Unsigned,
    #[error("the order was not signed by this cluster's admission key")]
    Forged,
}

pub(crate) fn of(
    local: &Local,
    requests_in_flight: usize,
    parked_requests: usize,
    background: &Background,
    load: crate::serve::Load,
    repair: &Repair,
) -> Status {
    let member = |(id, member): (_, &Arc<Member>)| MemberStatus {
        member: member.clone(),
        number: local.view.ring().number_of(id),
        reachable: local.is_reachable(id),
        round_trip: local.detector.round_trip(id),
    };
    let mut status = Status {
        members: local.view.members().present().map(member).collect(),
        founded: local.view.founded,
        settled: false,
        lacks_rows: background.lacks_rows(local)
            || repair.lacks_rows(&local.store, &local.partitions, |it| local.is_reachable(it)),
        behind: repair.behind(local.work_now, |it| local.is_reachable(it)),
        time_left: repair.time_left(|it| local.is_reachable(it)),
        is_sending: repair.returning().any(|it| local.is_reachable(it)),
        disk_works: local.store.is_open(),
        disk_is_full: local.store.is_full(),
        members_untold: background.members_untold(),
        owned_partitions: 0,
        leased_partitions: 0,
        paired_partitions: 0,
        covered_partitions: 0,
        catching_up: local.partitions.catching_up().len(),
        moving_in: 0,
        holed_partitions: local.partitions.held_up_by_holes().len(),
        moving_out: 0,
        hinted_partitions: 0,
        syncing: background.syncing() + repair.pulling(),
        owned_rows: 0,
        moving_out_rows: 0,
        hints: 0,
        stand_in_rows: 0,
        pacing: local.pacer.pacing(),
        pace_bytes_per_second: local.pacer.rate(),
        requests_in_flight,
        parked_requests: parked_requests + load.parked,
        held_reads: local.store.held_reads(),
        unsynced_bytes: local.store.unsynced_bytes(),
        cached_bytes: local.store.cached_bytes(),
        receipt_bytes: local.store.receipt_bytes(),
        change_log_bytes: local.store.change_log_bytes(),
        feed_bytes: local.store.feed.extent().map_or(0, |it| it.end - it.start),
        awaiting_witness: load.awaiting_witness,
        channel: local.peers.channel.gauges(),
        outstanding_keys: load.outstanding_keys,
        awaiting_turn: load.awaiting_turn,
        open_offers: load.open_offers,
        writes_being_saved: load.being_saved,
        held_partitions: load.held_partitions,
        partitions_with_holders: local.peers.holders.partitions(),
        holds_for_others: (load.short_partitions.iter())
            .any(|it| !local.partitions.of(*it).is_owner),
        erasure_wait: background.erasure_wait(local),
        awaited_volumes: local.awaited_volumes().count(),
    };
    for partition in local.settings.layout.all_partitions() {
        let (state, rows) = (
            local.partitions.of(partition),
            local.store.row_count(partition),
        );
        if state.is_owner {
            status.owned_partitions += 1;
            status.paired_partitions += usize::from(local.partitions.pairs.has_promised(partition));
            status.covered_partitions += usize::from(local.partitions.pairs.is_cover(partition));
            status.leased_partitions += usize::from(
                local
                    .leases
                    .held
                    .covering(partition, local.real_now)
                    .next()
                    .is_some(),
            );
            status.moving_in += usize::from(state.ownership != Ownership::Owned);
            status.owned_rows += rows;
        } else if state.ownership == Ownership::Releasing {
            status.moving_out += 1;
            status.moving_out_rows += rows;
        } else if rows > 0 && !local.partitions.strays().contains(&partition) {
            status.stand_in_rows += rows;
        } else {
            status.hinted_partitions += usize::from(rows > 0);
            status.hints += rows;
        }
    }
    let awaits = &local.own_record().awaits;
    let postponed = local.view.ring().postponed(local.dc, awaits).count();
    match local.phase() {
        Phase::Active => status.moving_in += postponed,
        _ => status.moving_out += postponed,
    }
    // The only member has nobody to fill its holes from, so that is no work to wait for.
    let beyond_help = status.holed_partitions * usize::from(status.members.len() == 1);
    let unfinished = usize::from(!awaits.is_nobody())
        + status.catching_up
        + status.moving_out
        + status.hinted_partitions
        - beyond_help;
    let is_behind = background.owes_announcement(local)
        || status.lacks_rows
        || status.behind >= FAR_BEHIND
        || is_coming_or_going(local)
        || local.partitions.pairs.is_parting()
        || status.is_sending;
    status.settled = status.founded
        && status.disk_works
        && !status.disk_is_full
        && unfinished == 0
        && !is_behind;
    status
}

/// Whether this node's data center has a step to take. The others are settled meanwhile, unless it has no nodes to show that.
fn is_coming_or_going(local: &Local) -> bool {
    let (view, datacenters) = (&local.view, local.view.datacenters());
    let next = datacenters.next_step(view.members());
    (next.and_then(|it| datacenters.index_of(&it.dc)))
        .is_some_and(|dc| dc == local.dc || view.size_of_dc(dc) == 0)
}
