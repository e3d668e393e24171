//! Whether some nodes can be stopped now, with every read and write still served.
//!
//! Only their own partitions matter, so the answer is often yes in a cluster that is never settled. It reserves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use cartwheel_api::http::{Problem, STOPPABLE_PATH};
use cartwheel_protocol::{Node, WrongMember};
use cartwheel_ring::{Layout, Members, NodeId, Partition, Ring, Role};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::api::CanStop;
use crate::dismissals::wrong_member;
use crate::health::some_of;
use crate::roll_call::{Order, Roll};
use crate::{Admin, off_thread};

/// However many are asking, the members are called no more often than this. The health route needs no token.
const REST: Duration = Duration::from_secs(1);

/// A node that is silent for less may be only paused, and then serves writes that nobody else has.
const DOWN_AFTER: Duration = Duration::from_secs(60);

/// A full disk keeps more room than this, unless another program takes it.
const LEAST_ROOM_BYTES: u64 = 1 << 20;

/// What one member contributes. The partitions are in order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Duties {
    members_digest: u64,
    stores: bool,
    /// See [`Node::quorums`].
    #[serde(default)]
    quorums: (usize, usize),
    /// The members that it cannot reach.
    #[serde(default)]
    misses: BTreeSet<NodeId>,
    /// Those that have been silent for [`DOWN_AFTER`]. An earlier release does not say.
    finds_down: Option<BTreeSet<NodeId>>,
    votes: Vec<u16>,
    covers: Vec<u16>,
    /// See [`Node::partitions_in_care`].
    #[serde(default)]
    takes_care_of: Vec<u16>,
    /// See [`Node::owners_that_lack_writes`].
    #[serde(default)]
    owes: BTreeSet<(NodeId, Option<(NodeId, u64)>)>,
    /// See [`Node::run`].
    run: Option<u64>,
}

impl Duties {
    /// A disk that hangs, or has no room left at all, is relied on no more than one that has failed.
    pub fn of(node: &Node, disk_is_failing: bool) -> Self {
        let status = node.status();
        let votes = || node.voting_partitions().filter(|_| !disk_is_failing);
        let in_care = node.partitions_in_care().filter(|_| !disk_is_failing);
        let covers = votes().filter(|it| node.is_cover(*it));
        Self {
            members_digest: node.members().digest(),
            stores: status.disk_works && !status.disk_is_full && !disk_is_failing,
            quorums: node.quorums(),
            misses: (status.members.iter().filter(|it| !it.reachable))
                .map(|it| it.member.id())
                .collect(),
            finds_down: Some(node.silent_for(DOWN_AFTER)),
            votes: votes().map(|it| it.0).collect(),
            covers: covers.map(|it| it.0).collect(),
            takes_care_of: in_care.map(|it| it.0).collect(),
            owes: node.owners_that_lack_writes(),
            run: Some(node.run()),
        }
    }
}

/// Whether this node could stop, and when the members were called to find that out.
pub(crate) type LatestAnswer = Arc<tokio::sync::Mutex<Option<(Instant, CanStop)>>>;

/// Whether these nodes or machines can stop together, with every request still served
#[utoipa::path(get, path = "/v1/admin/members/{name}/can-stop", tag = "admin",
    params(("name" = String, Path, description = "Names of nodes or machines, with commas between them")), responses(
    (status = 200, description = "As the members have said since the request came", body = CanStop),
    (status = 404, description = "There is no such member or machine", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn can_stop(
    State(admin): State<Arc<Admin>>,
    Path(names): Path<String>,
) -> Result<Json<CanStop>, Problem> {
    admin.can_stop(names).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Patience {
    /// Answer only once it can.
    #[serde(default)]
    wait: bool,
}

/// Whether this node can stop, with every request still served
///
/// Ask before you stop it. This is no check for a load balancer: a node that cannot stop is needed.
#[utoipa::path(get, path = STOPPABLE_PATH, tag = "admin", params(Patience), responses(
    (status = 200, description = "It can"),
    (status = 409, description = "It never can, since the cluster is too small", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Not now. `cartwheel can-stop` says why", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn stoppable(
    State(admin): State<Arc<Admin>>,
    query: Result<Query<Patience>, QueryRejection>,
) -> Result<(), Problem> {
    let Query(Patience { wait }) =
        query.map_err(|it| Problem::new(StatusCode::BAD_REQUEST, it.body_text()))?;
    loop {
        let answer = admin.can_stop_itself().await?;
        if answer.can_stop {
            return Ok(());
        } else if answer.is_final {
            let detail = "this cluster is too small to do without this node";
            return Err(Problem::new(StatusCode::CONFLICT, detail));
        } else if !wait {
            let detail = "this node is needed just now; `cartwheel can-stop` says why";
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail));
        }
    }
}

impl Admin {
    /// Its next commit may then fail.
    pub(crate) async fn disk_has_no_room(&self) -> bool {
        let dir = self.data_dir.clone();
        let disk = off_thread(move || rustix::fs::statvfs(dir)).await;
        matches!(disk, Ok(Ok(it)) if it.f_bavail * it.f_frsize < LEAST_ROOM_BYTES)
    }

    async fn can_stop(self: &Arc<Self>, names: String) -> Result<CanStop, Problem> {
        let roll = self.call_roll::<Duties>(Order::Duties).await?;
        let shape = self.shape(&self.datacenters(&roll.members));
        let (layout, quorums) = (self.handle.cluster().layout(), (shape.r, shape.w));
        off_thread(move || {
            let stopping = nodes_called(&roll.members, &names).map_err(wrong_member)?;
            Ok(judge(&layout, quorums, &roll, &stopping))
        })
        .await?
    }

    /// Never an answer from before the question.
    async fn can_stop_itself(self: &Arc<Self>) -> Result<CanStop, Problem> {
        let (asked, admin) = (Instant::now(), self.clone());
        let mut latest = self.stoppable.clone().lock_owned().await;
        match &*latest {
            Some((began, answer)) if *began > asked => return Ok(answer.clone()),
            Some((began, _)) => tokio::time::sleep(REST.saturating_sub(began.elapsed())).await,
            None => {}
        }
        // It goes on if the client hangs up, or the next one would call the members again at once.
        let finding_out = tokio::spawn(async move {
            let began = Instant::now();
            let answer = admin.can_stop(admin.name.clone()).await?;
            *latest = Some((began, answer.clone()));
            Ok(answer)
        });
        (finding_out.await).map_err(|_| cartwheel_runtime::Stopped)?
    }
}

/// A machine's name stands for all its nodes. A former member's stands for none that matters.
fn nodes_called(members: &Members, names: &str) -> Result<BTreeSet<NodeId>, WrongMember> {
    let mut nodes = BTreeSet::new();
    for name in names.split(',') {
        let called = (members.all()).filter(|(_, it)| it.name == name || it.machine == name);
        let mut called = called.peekable();
        if called.peek().is_none() {
            return Err(WrongMember::Unknown(name.into()));
        }
        nodes.extend(called.filter_map(|(id, it)| (!it.phase.is_gone()).then_some(id)));
    }
    Ok(nodes)
}

fn judge(
    layout: &Layout,
    (r, w): (usize, usize),
    Roll { members, replies }: &Roll<Duties>,
    stopping: &BTreeSet<NodeId>,
) -> CanStop {
    let ring = Ring::new(layout, members);
    let staying = |id: &NodeId| replies.get(id).filter(|_| !stopping.contains(id));
    let in_use = replies.keys().filter_map(staying).map(|it| it.quorums);
    let (r, w) = in_use.fold((r, w), |(r, w), it| (r.max(it.0), w.max(it.1)));
    let does = |id: &NodeId, duty: fn(&Duties) -> &[u16], partition: Partition| {
        staying(id).is_some_and(|it| {
            it.members_digest == members.digest() && duty(it).binary_search(&partition.0).is_ok()
        })
    };
    let stores = |id: &NodeId| staying(id).is_some_and(|it| it.stores);
    let (mut unreadable, mut degraded, mut missed) = (0, 0, BTreeSet::new());
    let mut cut_off = BTreeSet::new();
    let mut all_caretakers = BTreeMap::<u16, Vec<NodeId>>::new();
    for (id, duties) in replies {
        for partition in &duties.takes_care_of {
            all_caretakers.entry(*partition).or_default().push(*id);
        }
    }
    for partition in layout.all_partitions() {
        let owners = ring.owners(partition);
        let mut caretakers = all_caretakers.remove(&partition.0).unwrap_or_default();
        let mut going = (owners.iter().chain(&caretakers)).filter(|it| stopping.contains(it));
        if going.clone().next().is_none() {
            continue;
        }
        // A read may have to give a voter what it lacks, which a full one cannot take. So that is as good only as another such.
        let will_full_do = !going.any(|it| replies.get(it).is_some_and(|it| it.stores));
        let others = owners.iter().filter(|it| !stopping.contains(it));
        let (voters, idle): (Vec<_>, Vec<_>) = others
            .partition(|it| does(it, |it| &it.votes, partition) && (stores(it) || will_full_do));
        // An owner that is up will soon vote, which is better than to rely on one cover.
        let is_covered = r == 2
            && voters.iter().any(|it| does(it, |it| &it.covers, partition))
            && idle
                .iter()
                .all(|it| staying(it).is_none_or(|it| !it.stores));
        let storing = voters.iter().filter(|it| stores(it));
        degraded += usize::from(storing.count() < w + usize::from(owners.extra.disks));
        // Whatever R is, one voter makes a quorum only if it is the only owner that counts toward N.
        let counts = |id: &NodeId| {
            (members.get(*id)).is_some_and(|it| ring.datacenters().role_of(&it.dc) == Role::Counted)
        };
        let has_sole_owner = ring.datacenters().terms().replicas == 1 && voters.iter().any(counts);
        // A read counts a caretaker only together with its successor.
        let dc_of = |id: &NodeId| members.get(*id).map(|it| &it.dc);
        caretakers.retain(|it| {
            does(it, |it| &it.takes_care_of, partition)
                && (owners.iter()).all(|owner| {
                    dc_of(owner) != dc_of(it)
                        || staying(owner).is_some()
                        || replies
                            .get(owner)
                            .is_some_and(|it| it.votes.binary_search(&partition.0).is_ok())
                })
        });
        if voters.len() + caretakers.len() < r.max(2) && !has_sole_owner && !is_covered {
            unreadable += 1;
            missed.extend(idle);
        }
        let counted = Vec::from_iter(voters.iter().chain(&caretakers).copied());
        let reaches_too_few = |one: &&NodeId| {
            let misses = |other: &&NodeId| replies[*one].misses.contains(other);
            counted.iter().filter(|it| !misses(it)).count() < r.max(2).min(counted.len())
        };
        cut_off.extend(counted.iter().filter(reaches_too_few));
    }

    let names = |nodes: &BTreeSet<NodeId>| {
        let records = nodes.iter().filter_map(|it| members.get(*it));
        Vec::from_iter(BTreeSet::from_iter(records.map(|it| it.name.as_str())))
    };
    let mut reasons = Vec::new();
    if unreadable > 0 {
        let cause = match missed.is_empty() {
            true => "They have too few other owners".into(),
            false => format!("Down, full or catching up: {}", some_of(&names(&missed))),
        };
        reasons.push(format!(
            "Reads would fail or be degraded in {unreadable} of {} partitions. {cause}.",
            layout.partitions
        ));
    }
    if !cut_off.is_empty() {
        reasons.push(format!(
            "Reads would fail or be degraded on {}, which cannot reach enough of the owners that stay.",
            some_of(&names(&cut_off))
        ));
    }
    missed.extend(cut_off);
    // Reads find a degraded write only on its holders and their backer. An owner that is down cannot be waited for, and answers none.
    let may_answer = |id: &NodeId| staying(id).is_some_and(|it| it.stores || !it.votes.is_empty());
    let backs = |(id, run): (NodeId, u64)| staying(&id).is_some_and(|it| it.run == Some(run));
    let debts = (stopping.iter().filter_map(|it| replies.get(it))).flat_map(|it| &it.owes);
    let lacking: BTreeSet<NodeId> = debts
        .filter(|(owner, backer)| may_answer(owner) && !backer.is_some_and(backs))
        .map(|(owner, _)| *owner)
        .collect();
    if !lacking.is_empty() {
        reasons.push(format!(
            "Reads could miss degraded writes that have yet to reach {}.",
            some_of(&names(&lacking))
        ));
    }
    missed.extend(lacking);
    let witnesses = || replies.values().filter_map(|it| it.finds_down.as_ref());
    let is_down =
        |id: &NodeId| 2 * witnesses().filter(|it| it.contains(id)).count() > witnesses().count();
    let mut silent = stopping.clone();
    silent.retain(|it| !replies.contains_key(it) && !is_down(it));
    if !silent.is_empty() {
        reasons.push(format!(
            "No answer came from {}, which may alone have degraded writes. A node counts as down after {} s.",
            some_of(&names(&silent)),
            DOWN_AFTER.as_secs()
        ));
    }
    let storing = replies.keys().filter(|it| stores(it));
    if let left = storing.count()
        && left < w
    {
        reasons.push(format!(
            "Writes need {w} nodes, and {left} would be left to take them."
        ));
    }
    if !is_most_of(&ring, members, |it| staying(it).is_some()) {
        reasons.push("Reads need more than half of the cluster to be up.".into());
    }
    reasons.retain(|_| !stopping.is_empty());
    let is_sound = |(id, _)| replies.get(&id).is_some_and(|it| it.stores);
    CanStop {
        can_stop: reasons.is_empty(),
        is_final: missed.is_empty() && members.present().all(is_sound),
        nodes: names(stopping).into_iter().map(String::from).collect(),
        reasons,
        degraded_partitions: degraded,
    }
}

/// Each data center has the same weight, as when a node asks whether it is cut off.
fn is_most_of(ring: &Ring, members: &Members, includes: impl Fn(&NodeId) -> bool) -> bool {
    let mut by_dc = BTreeMap::<&str, (f64, f64)>::new();
    let counts = |dc: &str| ring.datacenters().role_of(dc) == Role::Counted;
    for (id, member) in members.present().filter(|(_, it)| counts(&it.dc)) {
        let (included, all) = by_dc.entry(&member.dc).or_default();
        *included += f64::from(includes(&id));
        *all += 1.0;
    }
    let weight: f64 = by_dc.values().map(|(included, all)| included / all).sum();
    // Thirds that add up to exactly half are not more than that.
    2.0 * weight > by_dc.len() as f64 + 1e-9
}

#[cfg(test)]
mod tests {
    use cartwheel_ring::{Change, ClusterHasher, Member, Step, Verb};

    use super::*;

    /// Four nodes on two machines in each of three data centers. Nodes with one number own the same partitions.
    struct Cluster(Layout, Roll<Duties>);

    impl Cluster {
        fn new() -> Self {
            Self::of(&["a", "b", "c"], None)
        }

        fn of(founded: &[&str], filling: Option<&str>) -> Self {
            let layout = Layout {
                datacenters: founded.iter().map(ToString::to_string).collect(),
                replicas_per_dc: 1,
                partitions: 64,
                hasher: ClusterHasher::new([0; 16]),
            };
            let nodes_in = |dc: String| {
                (0..4).map(move |n| Member {
                    machine: format!("{dc}-machine{}", n / 2),
                    ..Member::new(&format!("{dc}{n}"), &dc)
                })
            };
            let change = filling.map(|dc| Change {
                number: 1,
                verb: Verb::Add,
                dc: dc.into(),
                step: Step::First,
                nodes: 4,
            });
            let members: Members = (layout.datacenters.iter().cloned())
                .chain(filling.map(String::from))
                .flat_map(nodes_in)
                .chain(change.map(|it| it.record(None)))
                .collect();
            let ring = Ring::new(&layout, &members);
            let duties = |id| Duties {
                members_digest: members.digest(),
                stores: true,
                votes: (0..64)
                    .filter(|it| ring.owners(Partition(*it)).contains(&id))
                    .collect(),
                covers: Vec::new(),
                quorums: (0, 0),
                misses: BTreeSet::new(),
                finds_down: Some(BTreeSet::new()),
                takes_care_of: Vec::new(),
                owes: BTreeSet::new(),
                run: Some(1),
            };
            let replies = members.present().map(|(id, _)| (id, duties(id))).collect();
            Self(layout, Roll { members, replies })
        }

        fn duties(&mut self, name: &str) -> &mut Duties {
            self.1.replies.get_mut(&NodeId::of(name)).unwrap()
        }

        fn ask(&self, names: &str) -> CanStop {
            let stopping = nodes_called(&self.1.members, names).unwrap();
            judge(&self.0, (2, 2), &self.1, &stopping)
        }
    }

    #[test]
    fn a_previous_owner_is_needed_while_it_makes_up_the_quorum() {
        let mut cluster = Cluster::new();
        for (newcomer, caretaker) in [("a0", "a1"), ("b0", "b2")] {
            cluster.duties(caretaker).takes_care_of =
                std::mem::take(&mut cluster.duties(newcomer).votes);
        }
        assert!(cluster.ask("a1").can_stop && cluster.ask("c0").can_stop);
        assert!(cluster.ask("a0").can_stop && !cluster.ask("a0,b0").can_stop);
        let answer = cluster.ask("a1,b2");
        assert!(!answer.can_stop && !answer.is_final);
    }

    #[test]
    fn the_quorums_that_count_are_those_that_the_other_members_use() {
        let mut cluster = Cluster::new();
        cluster.duties("b1").quorums = (3, 2);
        assert!(!cluster.ask("a0").can_stop && cluster.ask("b1").can_stop);
    }

    #[test]
    fn a_node_is_needed_while_its_fellow_owners_cannot_reach_each_other() {
        let mut cluster = Cluster::new();
        cluster.duties("b0").misses.insert(NodeId::of("c0"));
        let answer = cluster.ask("a0");
        assert!(!answer.can_stop && !answer.is_final);
        assert!(["a1", "b0", "c0"].iter().all(|it| cluster.ask(it).can_stop));
    }

    #[test]
    fn nodes_can_stop_together_unless_they_share_partitions() {
        let cluster = Cluster::new();
        assert!(cluster.ask("a0,b1,c2").can_stop);
        assert!(cluster.ask("a-machine0,a-machine1").can_stop);
        let answer = cluster.ask("a-machine0,b1");
        assert!(!answer.can_stop && answer.is_final);
        assert_eq!(answer.nodes, ["a0", "a1", "b1"]);
        assert!(nodes_called(&cluster.1.members, "a0,nobody").is_err());
    }

    #[test]
    fn a_node_with_no_vote_holds_up_only_those_that_share_the_partition() {
        let changes: [fn(&mut Duties); 2] = [|it| _ = it.votes.pop(), |it| it.members_digest ^= 1];
        for change in changes {
            let mut cluster = Cluster::new();
            change(cluster.duties("b0"));
            assert!(cluster.ask("a1").can_stop && cluster.ask("b0").can_stop);
            assert!(!cluster.ask("a0").is_final);
            assert!(cluster.ask("a0").reasons[0].ends_with("Down, full or catching up: b0."));
        }
    }

    #[test]
    fn a_cover_lets_its_partner_stop_only_while_the_third_owner_is_down() {
        let mut cluster = Cluster::new();
        cluster.duties("b0").covers = cluster.duties("b0").votes.clone();
        cluster.duties("c0").votes.clear();
        assert!(!cluster.ask("a0").can_stop);
        cluster.1.replies.remove(&NodeId::of("c0"));
        let answer = cluster.ask("a0");
        assert!(answer.can_stop && answer.degraded_partitions > 0);
        assert!(!cluster.ask("b0").can_stop);
    }

    #[test]
    fn a_holder_waits_for_the_owners_that_are_up_unless_its_backer_stays() {
        let mut cluster = Cluster::new();
        cluster.duties("a1").owes = [(NodeId::of("b0"), Some((NodeId::of("a0"), 1)))].into();
        assert!(cluster.ask("a1").can_stop);
        let answer = cluster.ask("a-machine0");
        assert!(answer.reasons[0].ends_with("yet to reach b0.") && !answer.is_final);

        cluster.duties("a1").owes = [(NodeId::of("b0"), None)].into();
        assert!(!cluster.ask("a1").can_stop);
        cluster.1.replies.remove(&NodeId::of("b0"));
        assert!(cluster.ask("a1").can_stop);
    }

    #[test]
    fn a_full_owner_stands_in_only_for_another_that_is_full() {
        let mut cluster = Cluster::new();
        cluster.duties("b0").stores = false;
        let answer = cluster.ask("a0");
        assert!(!answer.can_stop && !answer.is_final && answer.reasons[0].ends_with("b0."));
        assert!(cluster.ask("b0").can_stop && cluster.ask("a1").can_stop);
        cluster.duties("c0").stores = false;
        assert!(cluster.ask("b0").can_stop && !cluster.ask("a0").can_stop);
    }

    #[test]
    fn a_holder_waits_for_full_owners_that_would_answer_without_its_writes() {
        let mut cluster = Cluster::new();
        for full in ["b0", "c0"] {
            cluster.duties(full).stores = false;
            cluster.duties("a1").owes.insert((NodeId::of(full), None));
        }
        assert!(!cluster.ask("a1").can_stop);
        for failed in ["b0", "c0"] {
            cluster.duties(failed).votes.clear();
        }
        assert!(cluster.ask("a1").can_stop);
    }

    #[test]
    fn a_silent_node_can_stop_only_once_most_members_find_it_down() {
        let (mut cluster, silent) = (Cluster::new(), NodeId::of("a0"));
        cluster.1.replies.remove(&silent);
        cluster.duties("b0").finds_down = Some([silent].into());
        let answer = cluster.ask("a-machine0");
        assert!(!answer.can_stop && !answer.is_final && cluster.ask("a1").can_stop);
        (cluster.1.replies.values_mut()).for_each(|it| it.finds_down = Some([silent].into()));
        assert!(cluster.ask("a-machine0").can_stop);
    }

    #[test]
    fn a_backer_that_has_restarted_may_be_on_another_disk() {
        let mut cluster = Cluster::new();
        cluster.duties("a1").owes = [(NodeId::of("b0"), Some((NodeId::of("a0"), 1)))].into();
        cluster.duties("a0").run = Some(2);
        assert!(!cluster.ask("a1").can_stop);
    }

    #[test]
    fn most_of_the_cluster_and_w_disks_must_stay() {
        let mut cluster = Cluster::new();
        for n in 0..4 {
            cluster.1.replies.remove(&NodeId::of(&format!("c{n}")));
            let duties = cluster.duties(&format!("b{n}"));
            duties.covers = duties.votes.clone();
        }
        assert!(cluster.ask("a0").can_stop);
        assert!(cluster.ask("a-machine0").reasons[0].contains("more than half"));
        (cluster.1.replies.values_mut()).for_each(|it| it.stores = false);
        assert!(cluster.ask("a0").reasons[0].starts_with("Writes need 2 nodes"));
    }

    #[test]
    fn the_only_owner_is_needed_while_a_second_data_center_is_filled() {
        let Cluster(layout, roll) = Cluster::of(&["a"], Some("b"));
        let ask = |name| judge(&layout, (1, 1), &roll, &[NodeId::of(name)].into());
        assert!(!ask("a0").can_stop);
        assert!(ask("b0").can_stop && ask("b0").degraded_partitions > 0);
    }
}
