//! The partitions in which this node is a holder, and telling their [readers](super::peers::following) so.
//!
//! A node holds all the partitions of one set of owners together, since one fault makes short writes in them all. So an
//! outage costs each node about three announcements, however many partitions and writes there are. Such an **episode**
//! ends when [W voters](fences), or all the owners, have on disk each short write that came in it. Nothing waits for that news, so it spreads slowly.
//!
//! Nodes on old disks can vote together under a ring that has long been replaced, and their successors know nothing of
//! the writes that they take. So a node that hears late of a voter holds whatever it has yet to hand over.

mod backing;
pub(super) mod fences;
mod stowed;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter::repeat;
use std::time::Duration;

use cartwheel_channel::{Fate, HANDFUL, Position, SILENT};
use cartwheel_ring::{NodeId, OwnerSet, Partition, Ring};
use smallvec::SmallVec;

use self::backing::Backing;
use self::fences::{Fences, Pulled};
use self::stowed::Stowage;
use super::outline::OwnLists;
use super::scope::OwnScope;
use super::{Audience, Holding, Peers, Spread, Standing, State, Turn, Version, Voter};
use crate::item::Item;
use crate::message::Id;
use crate::partition_set::PartitionSet;
use crate::readiness::Ownership;
use crate::store::Digest;

use crate::time::millis;
use crate::timing::serve::LONG_ROUND_TRIP;
use crate::{Level, Map, Time, pieces};

/// Beyond this many they become one, with no backer.
const MAX_EPISODES: usize = 64;
/// So many versions may be on their way to one member. The next waits for an acknowledgement.
const MAX_UNDER_WAY: usize = 8;
/// In a large cluster, news that nothing waits for goes to a few members in this time, and to all within so many rounds.
const TRICKLE: Duration = millis(500);
const TRICKLE_ROUNDS: usize = 40;
/// Pressing news goes to so many at each beat. A new scope is such, since all who lack it are followers.
const TOLD_PER_BEAT: usize = 4;
/// The pause after a review of the episodes, for each of their partitions.
const REST_PER_PARTITION: Duration = Duration::from_micros(25);
/// The pause after a search of the untold, for each beyond a handful.
const REST_PER_MEMBER: Duration = Duration::from_micros(50);
/// A part of a state goes as datagrams unless its copies for all members come to more than this. All that follows one on a stream waits for that.
const STATE_BURST_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct Holdings {
    /// The life of the disk, whether the node has the use of it, and whether it is full.
    run: Option<(Id, [bool; 2])>,
    /// It has failed while this process had it.
    has_lost_disk: bool,
    episodes: Vec<Episode>,
    fences: Fences,
    stowed: Stowage,
    scope: OwnScope,
    lists: OwnLists,
    /// The version in which the node last let go of rows.
    released: Map<Partition, Version>,
    version: Version,
    /// The latest that any write has waited for. Its episode may be over before it is published.
    awaited: Version,
    /// Who must acknowledge what has been taken on since the last was published, and who is to hear of its other changes.
    must_hear: Audience,
    is_to_hear: Audience,
    /// The version that peers are being sent, and the member list that says who they are.
    published: (Version, Digest),
    /// The last of those in which the node took on more.
    urgent: Version,
    /// All who must hear of this one have acknowledged it, or are silent.
    announced: Version,
    /// Until the node has the cluster's member list: when it will take its seeds for silent.
    awaits_list_until: Option<Time>,
    /// The members that lack the urgent version, and those that may lack a later one.
    untold: BTreeMap<NodeId, Telling>,
    outdated: Vec<NodeId>,
    /// They lack a new scope, or the news that the disk is full or has room again.
    is_pressing: bool,
    next_trickle: Time,
    told_per_trickle: usize,
    reviewed: Time,
    /// When to look again for members that are overdue a version. One that acknowledges the last gets the next anyway.
    next_search: Time,
}

struct Episode {
    /// The digest of the owners. An episode that is made of too many has none.
    owners: Option<u32>,
    partitions: PartitionSet,
    backer: Option<Voter>,
    backing: Backing,
    spread: Spread,
    /// Those that may have short writes, each with the batch that has the last.
    short: Map<Partition, u64>,
    /// When the last came, on the real clock.
    last_short: Time,
    /// The first that tells of it, with its present backer and audience.
    version: Version,
}

impl Episode {
    /// Drops the partitions that have no short writes and now have other owners, once those are half. An episode that began under a
    /// ring of a few founders would otherwise have every read in the cluster ask this node.
    fn narrow(&mut self, ring: &Ring) -> bool {
        let is_theirs = |it| self.owners == Some(ring.owners_of(ring.owner_set(it)).digest());
        let belonging = (self.partitions).only(|it| is_theirs(it) || self.short.contains_key(&it));
        let is_due = belonging.len() <= self.partitions.len() / 2;
        if is_due {
            self.partitions = belonging;
        }
        is_due
    }
}

struct Telling {
    acknowledged: Version,
    /// Oldest first.
    under_way: SmallVec<[(Position, Version); 1]>,
}

impl Telling {
    /// Takes note of the steps that have been acknowledged, or are void. Says whether there were any.
    fn follow(&mut self, peers: &Peers) -> bool {
        let before = self.under_way.len();
        self.under_way.retain(|(step, told)| {
            let fate = peers.channel.fate(*step);
            if fate == Fate::Acknowledged {
                self.acknowledged = *told;
            }
            fate == Fate::Waiting
        });
        self.under_way.len() < before
    }

    /// Whether a version is to follow those that are under way, and so spare its writes a second round trip. A silent member is
    /// to cost no more for each change. Nor are those of a large cluster, unless that round trip is long.
    fn is_overdue(&self, peers: &Peers, node: NodeId, version: Version) -> bool {
        (self.under_way.last()).is_some_and(|(_, told)| *told < version)
            && self.under_way.len() < MAX_UNDER_WAY
            && peers.link(node) != Standing::Silent
            && (!peers.is_large() || peers.round_trip(node) > LONG_ROUND_TRIP)
    }
}

impl Holdings {
    /// Says whether the disk has begun another life. The node then holds whatever that says. If it has failed, the node
    /// [goes on saying](super::peers::failed_holders) what it held.
    pub fn follow_run(&mut self, turn: &mut Turn) -> bool {
        if self.run.is_some_and(|(run, _)| run == turn.run) {
            return false;
        }
        let run = (turn.run, [turn.has_disk(), turn.store.is_full()]);
        let had_disk = self.run.is_some_and(|(_, [has_disk, _])| has_disk);
        if self.run.replace(run).is_none() {
            self.awaits_list_until = Some(turn.now + SILENT);
        }
        self.fences = Fences::default();
        self.version += 1;
        match turn.store.is_open() {
            true if std::mem::take(&mut self.has_lost_disk) => self.go_on_holding(turn),
            true => self.hold_what_is_on_disk(turn),
            false => {
                self.has_lost_disk |= had_disk;
                self.is_pressing |= !self.episodes.is_empty();
            }
        }
        self.scope.follow_ring(turn);
        self.is_to_hear = Audience::Everybody;
        self.publish(turn);
        true
    }

    /// The disk has been opened again, and numbers its batches anew. After a salvage it could not say what it holds.
    fn go_on_holding(&mut self, turn: &mut Turn) {
        for episode in &mut self.episodes {
            (episode.short.values_mut()).for_each(|it| *it = turn.store.latest_batch());
            episode.backing = Backing::default();
        }
        for stowed in &mut self.stowed.by_owners {
            (stowed.writes.batches.values_mut()).for_each(|it| *it = turn.store.latest_batch());
        }
        self.note_on_disk(turn);
    }

    fn hold_what_is_on_disk(&mut self, turn: &mut Turn) {
        let noted = turn.store.held_partitions().map(<[_]>::to_vec);
        // A disk with no note is an older release's, or has been salvaged.
        let noted = noted.unwrap_or_else(|| {
            let all = turn.settings.layout.all_partitions();
            let with_rows = all.filter(|it| turn.store.row_count(*it) > 0);
            with_rows.map(|it| (it, Spread::UNKNOWN_W)).collect()
        });
        let known = self.with_short_writes();
        if !noted.iter().all(|(it, _)| known.contains_key(it)) {
            turn.peers.doubt_company();
        }
        (self.episodes, self.stowed) = Default::default();
        // Only an episode with one set of owners can have a backer.
        let (ring, mut alike) = (turn.view.ring(), BTreeMap::<(u8, OwnerSet), _>::new());
        for (partition, w) in noted {
            let partitions = alike.entry((w, ring.owner_set(partition)));
            PartitionSet::insert(partitions.or_default(), partition);
        }
        let mut left = BTreeMap::<u8, PartitionSet>::new();
        for ((w, set), partitions) in alike {
            match self.episodes.len() < MAX_EPISODES / 2 {
                true => self.hold_all(turn, Some(ring.owners_of(set).digest()), partitions, w),
                false => *left.entry(w).or_default() |= &partitions,
            }
        }
        for (w, partitions) in left {
            self.hold_all(turn, None, partitions, w);
        }
        self.note_on_disk(turn);
    }

    fn hold_all(&mut self, turn: &Turn, owners: Option<u32>, partitions: PartitionSet, w: u8) {
        let batch = turn.store.latest_batch();
        self.must_hear = Audience::Everybody;
        self.episodes.push(Episode {
            owners,
            short: partitions.iter().map(|it| (it, batch)).collect(),
            last_short: turn.real_now,
            partitions,
            backer: None,
            backing: Backing::default(),
            spread: Spread {
                w,
                ..Spread::WIDEST
            },
            version: self.version,
        });
    }

    /// The node has just merged a short write. That counts once the version that this gives [is announced](Self::is_announced).
    pub fn hold(
        &mut self,
        turn: &mut Turn,
        partition: Partition,
        backer: Option<Voter>,
        spread @ Spread { audience, w }: Spread,
    ) -> Version {
        if turn.settings.level < Level::V13 {
            turn.peers.doubt_company();
        }
        let ring = turn.view.ring();
        let set = ring.owner_set(partition);
        let owners = ring.owners_of(set).digest();
        let suits = |it: &Episode| {
            (it.owners == Some(owners) || it.backer.is_none()) && it.partitions.contains(&partition)
        };
        let place = self.episodes.iter().position(suits).unwrap_or_else(|| {
            self.version += 1;
            turn.counters.episodes += 1;
            self.episodes.push(Episode {
                owners: Some(owners),
                partitions: ring.partitions_of(set).collect(),
                backer,
                backing: Backing::default(),
                spread,
                short: Map::default(),
                last_short: turn.real_now,
                version: self.version,
            });
            if self.episodes.len() > MAX_EPISODES {
                let all = self.all_partitions();
                let w = self
                    .episodes
                    .drain(..)
                    .map(|it| it.spread.w)
                    .fold(w, u8::max);
                self.hold_all(turn, None, all, w);
            }
            self.note_on_disk(turn);
            self.episodes.len() - 1
        });
        if w > self.episodes[place].spread.w {
            self.episodes[place].spread.w = w;
            self.note_on_disk(turn);
        }
        let episode = &mut self.episodes[place];
        if episode.backer.take_if(|it| Some(*it) != backer).is_some()
            || audience > episode.spread.audience
        {
            self.version += 1;
            episode.version = self.version;
        }
        if episode.version > self.published.0 {
            episode.spread.audience = match self.scope.covers(episode.partitions.iter()) {
                true => episode.spread.audience.max(audience),
                false => Audience::Everybody,
            };
            self.must_hear = self.must_hear.max(episode.spread.audience);
        }
        episode.short.insert(partition, turn.store.latest_batch());
        episode.last_short = turn.real_now;
        (episode.backing).note(backer, partition, &episode.short, turn.real_now);
        self.awaited = self.awaited.max(episode.version);
        episode.version
    }

    /// An owner that holds needs no backer, since reads may as well ask it.
    fn regain_backers(&mut self, turn: &Turn, pulled: Pulled) {
        let pulled = &|node, batches: &_| pulled(turn, node, batches);
        let has_restarted =
            |it: &mut Voter| turn.peers.run(it.node).is_some_and(|run| run != it.run);
        for episode in &mut self.episodes {
            if episode.backer.take_if(has_restarted).is_some() {
                self.version += 1;
                (episode.version, episode.backing) = (self.version, Backing::default());
                self.must_hear = self.must_hear.max(episode.spread.audience);
            }
            let Some(partition) = (episode.partitions.first()).filter(|_| episode.backer.is_none())
            else {
                continue;
            };
            let owners = turn.view.ring().owners(partition);
            if episode.owners == Some(owners.digest()) && !owners.contains(&turn.me) {
                episode.backer =
                    (episode.backing).regain(&owners, &episode.short, turn.real_now, pulled);
            }
            if episode.backer.is_some() {
                self.version += 1;
                self.is_to_hear = self.is_to_hear.max(episode.spread.audience);
            }
        }
    }

    pub fn is_announced(&self, version: Version) -> bool {
        version <= self.announced
    }

    /// The members whose word it lacks for some announcement.
    pub fn untold(&self) -> impl Iterator<Item = NodeId> {
        (self.untold.keys().copied()).take_while(|_| self.announced < self.urgent)
    }

    pub fn note_release(&mut self, partition: Partition) {
        self.released.insert(partition, self.version);
    }

    pub fn released_in(&self, partition: Partition) -> Version {
        self.released.get(&partition).copied().unwrap_or(0)
    }

    pub fn partitions(&self) -> usize {
        self.all_partitions().len()
    }

    /// The partitions that may have short writes, each with the batch that has the last, and any voter that has them all.
    pub fn short_writes(&self) -> impl Iterator<Item = (Partition, u64, Option<Voter>)> {
        self.episodes.iter().flat_map(|episode| {
            (episode.short.iter()).map(|(partition, batch)| (*partition, *batch, episode.backer))
        })
    }

    /// Ends the episodes that are over.
    pub fn beat(&mut self, turn: &mut Turn) {
        let is_untold = |node| !self.episodes.is_empty() && self.untold.contains_key(&node);
        turn.peers.hail_for_reads(is_untold);
        self.is_pressing &= !self.outdated.is_empty();
        if self.is_pressing {
            self.tell_outdated(turn, TOLD_PER_BEAT);
        } else if turn.now >= self.next_trickle {
            self.next_trickle = turn.now + TRICKLE;
            self.tell_outdated(turn, self.told_per_trickle);
        }
        let held: usize = self.episodes.iter().map(|it| it.partitions.len()).sum();
        let stowed = self
            .stowed
            .by_owners
            .iter()
            .map(|it| it.writes.batches.len());
        let all = held + stowed.sum::<usize>();
        if held == 0 {
            turn.peers.pushed.forget_short();
        }
        if all == 0 {
            turn.peers.part_company();
        }
        self.probe_voters(turn);
        if turn.now - self.reviewed >= REST_PER_PARTITION * all as u32 && turn.store.is_open() {
            self.reviewed = turn.now;
            self.review_episodes(turn);
        }
        let run = Some((turn.run, [turn.has_disk(), turn.store.is_full()]));
        let has_moved = self.scope.follow_ring(turn);
        self.is_pressing |= has_moved;
        if std::mem::replace(&mut self.run, run) != run || has_moved {
            (self.version, self.is_to_hear) = (self.version + 1, Audience::Everybody);
        }
    }

    /// A keeper whose disk has filled up must give no further turn, and all entries must soon know where to go instead.
    /// Says whether that has just happened.
    pub fn follow_room(&mut self, turn: &mut Turn) -> bool {
        if let Some((_, [_, is_full])) = &mut self.run
            && *is_full != turn.store.is_full()
        {
            *is_full = !*is_full;
            (self.version, self.is_to_hear) = (self.version + 1, Audience::Everybody);
            self.is_pressing = true;
            self.publish(turn);
            return turn.store.is_full();
        }
        false
    }

    fn review_episodes(&mut self, turn: &mut Turn) {
        let may_be_lacked = |partition: &Partition, batch: &mut u64| match turn
            .partitions
            .of(*partition)
            .is_owner
        {
            true => turn.partitions.everywhere_through(*partition) < Some(*batch),
            false => turn.partitions.strays().contains(partition),
        };
        let (before, stowed) = (self.episodes.len(), self.stowed.by_owners.len());
        self.stowed.by_owners.retain_mut(|it| {
            it.writes.batches.retain(may_be_lacked);
            !it.writes.batches.is_empty()
        });
        self.episodes.retain_mut(|episode| {
            episode.short.retain(may_be_lacked);
            if episode.short.is_empty() {
                self.is_to_hear = self.is_to_hear.max(episode.spread.audience);
            }
            !episode.short.is_empty()
        });
        let mut has_changed = self.episodes.len() < before;
        for episode in &mut self.episodes {
            if !turn.peers.is_list_growing() && episode.narrow(turn.view.ring()) {
                (has_changed, self.is_to_hear) = (true, Audience::Everybody);
            }
        }
        self.version += u64::from(has_changed);
        if has_changed || self.stowed.by_owners.len() < stowed {
            self.note_on_disk(turn);
        }
    }

    /// Sends the state to the members that lack it. Call it as a turn ends, so that all its changes go together.
    pub fn announce(&mut self, turn: &mut Turn) {
        if turn.peers.take_oversight() {
            for partition in turn.partitions.strays().clone().iter() {
                if turn.partitions.of(partition).ownership == Ownership::Releasing {
                    turn.peers.doubt_company();
                    self.hold(turn, partition, None, Spread::WIDEST);
                }
            }
        }
        if self.published != (self.version, turn.view.digest()) {
            self.publish(turn);
        }
    }

    fn publish(&mut self, turn: &mut Turn) {
        let (earlier, members) =
            std::mem::replace(&mut self.published, (self.version, turn.view.digest()));
        let is_news = earlier != self.version;
        if is_news {
            // With no disk it takes no further write, so the partitions that have none need not be named.
            let has_failed = !turn.store.is_open() && !self.episodes.is_empty();
            let holding = |it: &Episode| Holding {
                partitions: match has_failed {
                    true => it.partitions.only(|of| it.short.contains_key(&of)).steps(),
                    false => it.partitions.steps(),
                },
                backer: it.backer,
            };
            let holdings = self.episodes.iter().map(holding).collect();
            let state = State {
                run: turn.run,
                has_disk: turn.has_disk(),
                is_full: self.run.is_some_and(|(_, [_, is_full])| is_full),
                version: self.version,
                holdings,
                scope: self.scope.declaration(),
            };
            let company = turn.peers.own_company();
            let parts = match turn.settings.level >= Level::V13 {
                true => (self.lists).parts_of(state.clone(), has_failed.then(|| company.clone())),
                false => vec![Item::State(state.clone())],
            };
            let most_bytes = STATE_BURST_BYTES / turn.view.present().len().max(1);
            let in_pieces = |part: &Item| pieces::split(part.encode(), most_bytes);
            (turn.peers.channel).set_state(parts.iter().map(in_pieces).collect());
            turn.peers.take_state(turn.me, state, company);
        }
        let (view, peers) = (turn.view, &*turn.peers);
        (self.untold).retain(|node, _| view.is_present(*node) || peers.unlisted().contains(node));
        let versions = self.episodes.iter().map(|it| it.version);
        let earlier = self.urgent;
        self.urgent = versions.fold(earlier.max(self.awaited), Version::max);
        let all = |audience| {
            (view.present().iter().chain(peers.unlisted()).copied())
                .filter(move |it| peers.is_in(audience, *it))
        };
        let (must_hear, mut due) = (std::mem::take(&mut self.must_hear), Vec::new());
        if self.urgent > earlier {
            due.extend(all(must_hear));
        } else if members != self.published.1 && !self.episodes.is_empty() {
            // A newcomer may lack the state.
            due.extend(all(Audience::Followers).filter(|it| !peers.channel.has_sent_state(*it)));
        }
        if is_news {
            self.outdated
                .extend(all(std::mem::take(&mut self.is_to_hear)));
            // Each node begins with others.
            self.outdated
                .sort_unstable_by_key(|it| it.0.wrapping_sub(turn.me.0));
            self.outdated.dedup();
            self.told_per_trickle = self.outdated.len().div_ceil(TRICKLE_ROUNDS);
            if !peers.is_large() {
                self.tell_outdated(turn, HANDFUL);
            }
        }
        for &node in &due {
            self.untold.entry(node).or_insert(Telling {
                acknowledged: self.announced,
                under_way: SmallVec::new(),
            });
        }
        self.tell(turn, due, true);
    }

    /// Whatever else goes to a member takes the state with it.
    fn tell_outdated(&mut self, turn: &mut Turn, mut most: usize) {
        while most > 0
            && let Some(node) = self.outdated.pop()
        {
            if turn.view.is_present(node) && !turn.peers.channel.has_sent_state(node) {
                turn.peers.channel.step_in_bulk(node);
                most -= 1;
            }
        }
    }

    /// Takes note of who has acknowledged the state, or has fallen silent.
    pub fn follow_peers(&mut self, turn: &mut Turn, is_reviewing: bool) {
        if is_reviewing {
            self.follow_stowed(turn);
        }
        let due = turn.peers.take_acknowledgers();
        self.tell(turn, due, is_reviewing);
    }

    fn tell(&mut self, turn: &mut Turn, due: Vec<NodeId>, is_reviewing: bool) {
        let (peers, version) = (&mut *turn.peers, self.urgent);
        let mut has_changed = is_reviewing;
        for node in due {
            let Some(telling) = self.untold.get_mut(&node) else {
                continue;
            };
            let has_news = telling.follow(peers);
            has_changed |= has_news || telling.under_way.is_empty();
            if telling.acknowledged == version && has_news {
                self.untold.remove(&node);
            } else if telling.under_way.is_empty() || telling.is_overdue(peers, node, version) {
                (telling.under_way).push((peers.channel.step_in_bulk(node), version));
            }
        }
        // Some may have been silent when this version was published.
        if is_reviewing && self.announced < version && turn.now >= self.next_search {
            let crowd = self.untold.len().saturating_sub(HANDFUL);
            self.next_search = turn.now + REST_PER_MEMBER * crowd as u32;
            for (&node, telling) in &mut self.untold {
                if telling.is_overdue(peers, node, version) {
                    (telling.under_way).push((peers.channel.step_in_bulk(node), version));
                }
            }
        }
        let has_list = turn.view.founded && self.published.1 == turn.view.digest();
        has_changed |= (self.awaits_list_until)
            .take_if(|until| has_list || turn.now >= *until)
            .is_some();
        if has_changed && self.announced < version && self.awaits_list_until.is_none() {
            let awaited = self
                .untold
                .iter()
                .filter(|(node, _)| peers.link(**node) != Standing::Silent);
            let mut lowest = version;
            for (_, telling) in awaited {
                lowest = lowest.min(telling.acknowledged);
                if lowest <= self.announced {
                    return;
                }
            }
            self.announced = lowest;
        }
    }

    fn all_partitions(&self) -> PartitionSet {
        let mut all = PartitionSet::default();
        self.episodes.iter().for_each(|it| all |= &it.partitions);
        all
    }

    /// The partitions that it holds or has stowed writes of, each with the largest `w`.
    fn with_short_writes(&self) -> BTreeMap<Partition, u8> {
        let held =
            (self.episodes.iter()).flat_map(|it| it.partitions.iter().zip(repeat(it.spread.w)));
        let stowed = self.stowed.by_owners.iter().map(|it| &it.writes);
        let stowed = stowed.flat_map(|it| it.batches.keys().copied().zip(repeat(it.spread.w)));
        let mut all = Vec::from_iter(held.chain(stowed));
        all.sort_unstable_by_key(|&(partition, w)| (partition, Reverse(w)));
        all.dedup_by_key(|it| it.0);
        all.into_iter().collect()
    }

    /// The next run cannot know what has become of the voters, so it holds the stowed writes too.
    fn note_on_disk(&self, turn: &mut Turn) {
        let all = self.with_short_writes().into_iter().collect();
        turn.store.put_held_partitions(all, turn.settings.level);
    }
}

impl super::Serve {
    pub fn holdings(&self) -> &Holdings {
        &self.holdings
    }

    /// Ends holdings, or names backers for them, as far as the owners' pulls allow. Call at each beat.
    pub fn follow_pulls(&mut self, turn: &mut Turn, pulled: Pulled) {
        self.follow_disk(turn);
        if turn.store.is_open() {
            self.holdings.send_fences(turn, pulled);
            self.holdings.regain_backers(turn, pulled);
        }
    }
}
