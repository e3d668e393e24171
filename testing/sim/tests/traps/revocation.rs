//! A removed machine in a thief's hands, and the nodes that have not heard of its removal.
//!
//! The simulator has no credentials. Each story cuts the thief off from a node once that knows of the revocation, as
//! the transport would.

use std::time::Duration;

use cartwheel_checker::Write;
use cartwheel_ring::{Key, NodeId, Phase};
use cartwheel_sim::{Cluster, Host, Kind, Shape, add, cart, millis, seconds};

/// The first five of nine hosts are everybody's seeds.
const SEEDS: [Host; 5] = [0, 1, 2, 3, 4];
pub const VICTIM: Host = 7;

pub fn nine() -> Cluster {
    Cluster::settled(Shape::default(), 0)
}

pub fn separate(cluster: &mut Cluster, one: &[Host], other: &[Host]) -> [usize; 2] {
    [cluster.cut(one, other), cluster.cut(other, one)]
}

pub fn all_but(cluster: &Cluster, some: &[Host]) -> Vec<Host> {
    Vec::from_iter(cluster.hosts().filter(|host| !some.contains(host)))
}

pub fn lists(cluster: &Cluster, at: Host, host: Host, phase: Phase) -> bool {
    let members = cluster.node(at).map(|node| node.members());
    let record = members.and_then(|members| members.get(NodeId::of(cluster.name(host))));
    record.is_some_and(|record| record.phase == phase)
}

/// The operator removes `thief`, which the members that are awake hear of. The thief then removes all the others.
pub fn steal(cluster: &mut Cluster, thief: Host) {
    let others = all_but(cluster, &[thief]);
    let awake = Vec::from_iter(others.iter().copied().filter(|it| cluster.is_awake(*it)));
    let for_now = separate(cluster, &[thief], &others);
    separate(cluster, &[thief], &awake);
    assert!(cluster.remove_alive(thief, awake[0]));
    cluster.run_for(seconds(5));
    others
        .iter()
        .for_each(|host| cluster.forge_removal(*host, thief));
    // For them to reach its disk.
    cluster.run_for(seconds(1));
    for_now.into_iter().for_each(|cut| cluster.mend(cut));
}

/// For `alone`, the victim reaches only the thief, who calls it. Then it reaches the members too.
pub fn expect_no_harm(mut cluster: Cluster, thief: Host, victim: Host, alone: Duration) {
    let members = all_but(&cluster, &[thief, victim]);
    let cuts = separate(&mut cluster, &[victim], &members);
    // A node that has just started calls its seeds often.
    cluster.restart(thief);
    assert!(lists(&cluster, thief, members[0], Phase::Removed));
    cluster.point_seed_at(thief, victim);
    cluster.run_for(alone);
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    let knows = |cluster: &Cluster| lists(cluster, victim, thief, Phase::Removed);
    let has_found_out = cluster.run_until(seconds(15), knows);
    separate(&mut cluster, &[thief], &[victim]);
    cluster.run_for(seconds(20));
    let honest = all_but(&cluster, &[thief]);
    for (at, host) in honest
        .iter()
        .flat_map(|at| honest.iter().map(move |host| (*at, *host)))
    {
        let names = (cluster.name(at), cluster.name(host));
        assert!(
            lists(&cluster, at, host, Phase::Active),
            "a member was removed: {names:?}"
        );
    }
    assert!(has_found_out && cluster.node(victim).unwrap().is_informed());
    assert!(cluster.node(victim).unwrap().status().settled);
}

#[test]
fn a_thief_removes_nobody_through_a_joiner() {
    let mut cluster = nine();
    steal(&mut cluster, 8);
    let joiner = cluster.join(0);
    expect_no_harm(cluster, 8, joiner, seconds(30));
}

#[test]
fn a_thief_removes_nobody_through_a_member_that_was_down_or_wiped() {
    for is_wiped in [false, true] {
        let mut cluster = nine();
        cluster.crash(VICTIM);
        steal(&mut cluster, 8);
        if is_wiped {
            cluster.wipe(VICTIM);
        }
        cluster.start(VICTIM);
        expect_no_harm(cluster, 8, VICTIM, seconds(30));
    }
}

#[test]
fn a_thief_removes_nobody_through_a_member_that_was_paused() {
    let mut cluster = nine();
    cluster.pause(VICTIM);
    steal(&mut cluster, 8);
    let members = all_but(&cluster, &[8, VICTIM]);
    let cuts = separate(&mut cluster, &[VICTIM], &members);
    // Nothing from the members waits in its socket, as after a suspension.
    cluster.resume(VICTIM);
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    expect_no_harm(cluster, 8, VICTIM, seconds(30));
}

/// A hearing would hold the thief's removals back as well, so this looks at the inquest itself.
#[test]
fn a_member_that_was_paused_is_not_informed_until_it_has_heard_witnesses() {
    let is_informed = |cluster: &Cluster| cluster.node(VICTIM).unwrap().is_informed();
    let mut cluster = nine();
    assert!(is_informed(&cluster));
    let others = all_but(&cluster, &[VICTIM]);
    let cuts = separate(&mut cluster, &[VICTIM], &others);
    cluster.pause(VICTIM);
    cluster.run_for(seconds(3));
    cluster.resume(VICTIM);
    cluster.run_for(seconds(1));
    assert!(!is_informed(&cluster));
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    assert!(cluster.run_until(seconds(15), is_informed));
    cluster.finish();
}

#[test]
fn a_thief_removes_nobody_through_a_member_that_was_cut_off_from_everybody() {
    let mut cluster = nine();
    let others = all_but(&cluster, &[VICTIM]);
    let members = all_but(&cluster, &[VICTIM, 8]);
    let cuts = separate(&mut cluster, &[VICTIM], &others);
    separate(&mut cluster, &[8], &members);
    assert!(cluster.remove_alive(8, 0));
    cluster.run_for(seconds(10));
    members
        .iter()
        .for_each(|host| cluster.forge_removal(*host, 8));
    cluster.run_for(seconds(1));
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    expect_no_harm(cluster, 8, VICTIM, seconds(30));
}

#[test]
fn a_thief_at_the_address_of_a_seed_is_outvoted() {
    for (is_wiped, alone) in [(false, seconds(5)), (true, millis(100))] {
        let mut cluster = nine();
        cluster.crash(VICTIM);
        steal(&mut cluster, 8);
        if is_wiped {
            cluster.wipe(VICTIM);
        }
        cluster.start(VICTIM);
        cluster.point_seed_at(VICTIM, 8);
        expect_no_harm(cluster, 8, VICTIM, alone);
    }
}

#[test]
fn a_node_that_restarts_while_its_seeds_are_down_saves_writes_at_once() {
    for is_wiped in [false, true] {
        let mut cluster = nine();
        SEEDS.into_iter().for_each(|seed| cluster.crash(seed));
        cluster.crash(VICTIM);
        if is_wiped {
            cluster.wipe(VICTIM);
        }
        cluster.start(VICTIM);
        // On an empty disk it knows nobody until somebody calls.
        let knows_a_peer =
            |cluster: &Cluster| cluster.node(VICTIM).unwrap().members().present().count() > 1;
        assert!(cluster.run_until(seconds(5), knows_a_peer));
        cluster.save(VICTIM, &cart("k"), add("mug", 1));
        assert!(!cluster.node(VICTIM).unwrap().is_informed());
        cluster.finish();
    }
}

#[test]
fn a_cluster_starts_cold_with_most_of_its_seeds_or_most_of_its_members() {
    let but_three_seeds = vec![3, 4, 5, 6, 7, 8];
    for running in [vec![0, 1, 2, 8], but_three_seeds] {
        let mut cluster = nine();
        cluster.hosts().for_each(|host| cluster.crash(host));
        running.iter().for_each(|host| cluster.start(*host));
        cluster.save(8, &cart("k"), add("mug", 1));
        let are_informed = |cluster: &Cluster| {
            running
                .iter()
                .all(|host| cluster.node(*host).unwrap().is_informed())
        };
        assert!(cluster.run_until(seconds(12), are_informed));
        cluster.finish();
    }
}

#[test]
fn any_two_nodes_that_start_cold_with_no_seed_save_writes() {
    let shape = Shape {
        nodes_per_dc: 5,
        ..Shape::default()
    };
    // Two nodes of one data center, two of different ones, and all of a data center but its seed.
    for running in [vec![5, 8], vec![6, 7], vec![5, 8, 11, 14]] {
        for is_wiped in [false, true] {
            let mut cluster = Cluster::settled(shape.clone(), 0);
            cluster.hosts().for_each(|host| cluster.crash(host));
            if is_wiped {
                cluster.wipe(running[0]);
            }
            running.iter().for_each(|host| cluster.start(*host));
            // On an empty disk it knows nobody until somebody calls.
            let knows_a_peer = |cluster: &Cluster| {
                let members = cluster.node(running[0]).unwrap().members();
                members.present().count() > 1
            };
            assert!(cluster.run_until(seconds(5), knows_a_peer));
            for wait in [0, 60] {
                cluster.run_for(seconds(wait));
                for (number, host) in (0..8).zip(running.iter().cycle()) {
                    cluster.save(*host, &cart(&number.to_string()), add("mug", 1));
                    assert!(!cluster.node(*host).unwrap().is_informed());
                }
            }
            cluster.finish();
        }
    }
}

#[test]
fn nodes_that_wake_with_no_seed_in_reach_save_writes() {
    let mut cluster = nine();
    let running = [5, 8];
    running.into_iter().for_each(|host| cluster.pause(host));
    let lost = all_but(&cluster, &running);
    lost.into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(10));
    running.into_iter().for_each(|host| cluster.resume(host));
    for (number, host) in (0..8).zip(running.into_iter().cycle()) {
        cluster.save(host, &cart(&number.to_string()), add("mug", 1));
    }
    cluster.finish();
}

/// Found by random search, on a thin link that streams kept full.
#[test]
fn a_node_whose_questions_are_dropped_as_datagrams_asks_on_streams() {
    let mut cluster = nine();
    cluster.hold(|item| {
        item.is_gossip() && (item.is(Kind::Question) || item.perhaps().is(Kind::Testimony))
    });
    cluster.restart(VICTIM);
    let is_informed = |cluster: &Cluster| cluster.node(VICTIM).unwrap().is_informed();
    assert!(cluster.run_until(seconds(60), is_informed));
    cluster.finish();
}

#[test]
fn a_thief_removes_nobody_through_a_member_that_ran_on_while_it_was_cut_off() {
    let mut cluster = nine();
    let others = all_but(&cluster, &[VICTIM]);
    let members = all_but(&cluster, &[VICTIM, 8]);
    separate(&mut cluster, &[8], &members);
    let cuts = separate(&mut cluster, &[VICTIM], &others);
    assert!(cluster.remove_alive(8, 0));
    others[..7]
        .iter()
        .for_each(|host| cluster.forge_removal(*host, 8));
    cluster.run_for(seconds(1));
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    expect_no_harm(cluster, 8, VICTIM, seconds(30));
}

#[test]
fn a_thief_who_is_the_only_seed_in_reach_is_not_believed() {
    let mut cluster = nine();
    cluster.crash(VICTIM);
    steal(&mut cluster, 8);
    cluster.start(VICTIM);
    cluster.point_seed_at(VICTIM, 8);
    expect_no_harm(cluster, 8, VICTIM, seconds(30));
}

/// The victim's companion has missed the removal too, is a seed, and vouches for the thief.
#[test]
fn a_thief_removes_nobody_through_members_that_were_cut_off_with_it() {
    let mut cluster = nine();
    let (side, thief) = ([4, 6, VICTIM], 8);
    let members = all_but(&cluster, &[4, 6, VICTIM, thief]);
    separate(&mut cluster, &[thief], &members);
    let cuts = separate(&mut cluster, &side, &members);
    assert!(cluster.remove_alive(thief, 0));
    for host in &members {
        cluster.forge_removal(*host, thief);
    }
    cluster.run_for(seconds(60));
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    for host in side {
        let knows = |cluster: &Cluster| lists(cluster, host, thief, Phase::Removed);
        assert!(cluster.run_until(seconds(15), knows));
    }
    separate(&mut cluster, &[thief], &side);
    expect_no_harm(cluster, thief, VICTIM, seconds(1));
}

#[test]
fn survivors_that_are_a_minority_follow_an_order_that_is_given_to_one_of_them() {
    let mut cluster = nine();
    let (lost, survivors) = ([0, 1, 2, 3, 5], [4, 6, 7, 8]);
    lost.into_iter().for_each(|host| cluster.crash(host));
    let know = |cluster: &Cluster| survivors.map(|at| lists(cluster, at, 0, Phase::Removed));
    assert!(cluster.remove_alive(0, 7));
    assert!(cluster.run_until(seconds(10), |cluster| know(cluster) == [true; 4]));
}

/// A process exits when it hears of a successor, so that record does as much harm as a removal. This thief comes by
/// it with a process that takes the name where only he can hear it.
#[test]
fn a_thief_replaces_nobody_through_a_member_that_was_cut_off_with_it() {
    let (mut cluster, holder, thief) = (nine(), 5, 8);
    let (members, others) = (
        all_but(&cluster, &[VICTIM, thief]),
        all_but(&cluster, &[thief]),
    );
    separate(&mut cluster, &[VICTIM, thief], &members);
    assert!(cluster.remove_alive(thief, 0));
    let id = NodeId::of(cluster.name(holder));
    let listed = |cluster: &Cluster, at: Host| {
        let members = cluster.node(at).unwrap().members();
        members.get(id).unwrap().incarnation
    };
    let before = listed(&cluster, VICTIM);

    let impostor = cluster.replace(holder);
    separate(&mut cluster, &[impostor], &others);
    cluster.point_seed_at(impostor, thief);
    assert!(cluster.run_until(seconds(60), |cluster| listed(cluster, thief) > before));
    cluster.run_for(seconds(10));
    assert_eq!(listed(&cluster, VICTIM), before, "a member was replaced");
}

#[test]
fn two_thieves_replace_and_add_nobody_through_a_member_that_is_cut_off_with_them() {
    for is_replacement in [true, false] {
        let (mut cluster, thieves) = (nine(), [6, 8]);
        let (members, others) = (
            all_but(&cluster, &[6, VICTIM, 8]),
            all_but(&cluster, &thieves),
        );
        separate(&mut cluster, &[6, VICTIM, 8], &members);
        assert!(thieves.iter().all(|it| cluster.remove_alive(*it, 0)));
        let impostor = match is_replacement {
            true => cluster.replace(5),
            false => cluster.join(0),
        };
        separate(&mut cluster, &[impostor], &others);
        cluster.point_seed_at(impostor, 8);
        let id = NodeId::of(cluster.name(if is_replacement { 5 } else { impostor }));
        let listed =
            |cluster: &Cluster, at: Host| Some(cluster.node(at)?.members().get(id)?.incarnation);
        let before = listed(&cluster, VICTIM);
        let both_list_it = |it: &Cluster| thieves.iter().all(|thief| listed(it, *thief) > before);
        assert!(cluster.run_until(seconds(60), both_list_it));
        cluster.run_for(seconds(20));
        assert_eq!(listed(&cluster, VICTIM), before, "the member believed them");
    }
}

/// To an empty disk they look just like three members that call it while its seeds are down.
#[test]
fn three_thieves_replace_nobody_through_an_empty_disk_that_reaches_no_seed() {
    let (mut cluster, thieves) = (nine(), [4, 6, 8]);
    let (members, others) = (
        all_but(&cluster, &[4, 6, 8, VICTIM]),
        all_but(&cluster, &thieves),
    );
    separate(&mut cluster, &[4, 6, 8, VICTIM], &members);
    cluster.wipe(VICTIM);
    assert!(thieves.iter().all(|it| cluster.remove_alive(*it, 0)));
    let (impostor, id) = (cluster.replace(5), NodeId::of(cluster.name(5)));
    separate(&mut cluster, &[impostor], &others);
    cluster.point_seed_at(impostor, 8);
    let listed =
        |cluster: &Cluster, at: Host| Some(cluster.node(at)?.members().get(id)?.incarnation);
    let real = listed(&cluster, 5);
    assert!(cluster.run_until(seconds(60), |it| listed(it, 8) > real));
    cluster.start(VICTIM);
    cluster.run_for(seconds(60));
    assert!(
        listed(&cluster, VICTIM) <= real,
        "the empty disk believed them"
    );
}

/// `cartwheel remove` waits until the lists agree, and two real orders never have the same number.
#[test]
fn a_minority_comes_to_agree_although_its_two_orders_have_different_numbers() {
    for survivors in [&[7, 8][..], &[6, 7, 8], &[4, 6, 7, 8]] {
        for pause in [millis(0), seconds(10)] {
            let mut cluster = nine();
            let lost = all_but(&cluster, survivors);
            lost.into_iter().for_each(|host| cluster.crash(host));
            assert!(cluster.remove_alive(0, 7));
            cluster.run_for(pause);
            cluster.repeat_removal(0, 8, 1000);
            let agree = |cluster: &Cluster| {
                let digest = |at: Host| cluster.node(at).unwrap().members().digest();
                survivors.iter().all(|at| digest(*at) == digest(8))
            };
            assert!(
                cluster.run_until(seconds(30), agree),
                "the lists of {survivors:?} differ"
            );
        }
    }
}

/// A node that is cut off has an unsigned order to remove an owner, and a write's only copy. It is then replaced.
/// Gives the key's owners. The members take no such order from the first.
fn with_a_stranded_order(key: &Key) -> (Cluster, [Host; 3]) {
    let mut cluster = nine();
    let [a, b, c] = cluster.owners(key).try_into().unwrap();
    cluster.isolate(&[a]);
    let alone = Write {
        w: 1,
        ..add("mug", 1)
    };
    cluster.save(a, key, alone);
    cluster.crash(c);
    cluster.forge_removal(c, a);
    cluster.replace(a);
    cluster.isolate(&[a]);
    cluster.run_for(seconds(10));
    cluster.mend_all();
    (cluster, [a, b, c])
}

/// It waits for an owner that is down, as any node that hands over does, until that is back or has really been removed.
#[test]
fn a_replaced_process_hands_over_and_stops_although_it_was_given_an_order() {
    for (is_order_repeated, is_restarted) in [(false, false), (false, true), (true, false)] {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = with_a_stranded_order(&key);
        let has_the_mug = |it: &Cluster| it.stored(b, &key).quantity(b"mug") == 1;
        assert!(
            cluster.run_until(seconds(60), has_the_mug),
            "it keeps its rows"
        );
        cluster.run_for(seconds(10));
        assert!(lists(&cluster, a, c, Phase::Active) && lists(&cluster, b, c, Phase::Active));
        assert!(has_the_mug(&cluster) && cluster.stored(a, &key).quantity(b"mug") == 1);
        if is_restarted {
            cluster.restart(a);
        }
        match is_order_repeated {
            true => cluster.repeat_removal(c, b, 2),
            false => cluster.start(c),
        }
        let has_stopped = cluster.run_until(seconds(50), |it| it.node(a).is_none());
        assert!(has_stopped, "the replaced process never stops");
        cluster.settle();
        assert_eq!(cluster.shows(b, &key), "1 mug");
        assert_eq!(lists(&cluster, b, c, Phase::Active), !is_order_repeated);
    }
}

/// Those four may be thieves, or cut off with one.
#[test]
fn a_replaced_process_forgets_no_removal_on_the_word_of_half_of_the_members() {
    let (mut cluster, [a, _, c]) = with_a_stranded_order(&cart("k"));
    let members = all_but(&cluster, &[a, c]);
    assert_eq!(members.len(), 8);
    // It reaches three seeds and its successor.
    let cuts = separate(&mut cluster, &[a], &members[3..7]);
    cluster.run_for(seconds(60));
    assert!(cluster.node(a).unwrap().is_informed());
    assert!(lists(&cluster, a, c, Phase::Removed));
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    assert!(cluster.run_until(seconds(30), |it| lists(it, a, c, Phase::Active)));
}

#[test]
fn a_removed_process_stops_although_it_was_given_an_order() {
    let (mut cluster, removed) = (nine(), 8);
    cluster.isolate(&[removed]);
    cluster.forge_removal(VICTIM, removed);
    assert!(cluster.remove_alive(removed, 0));
    cluster.run_for(seconds(10));
    cluster.mend_all();
    assert!(cluster.run_until(seconds(60), |it| it.node(removed).is_none()));
    assert!(lists(&cluster, 0, VICTIM, Phase::Active));
    cluster.finish();
}

/// The others would take the made-up member for an owner that is down.
#[test]
fn a_thief_adds_nobody_through_a_member_that_is_cut_off_with_it() {
    let (mut cluster, thief) = (nine(), 8);
    let (members, others) = (
        all_but(&cluster, &[VICTIM, thief]),
        all_but(&cluster, &[thief]),
    );
    separate(&mut cluster, &[VICTIM, thief], &members);
    assert!(cluster.remove_alive(thief, 0));
    let phantom = cluster.join(0);
    separate(&mut cluster, &[phantom], &others);
    cluster.point_seed_at(phantom, thief);
    cluster.run_for(seconds(30));
    let is_listed = lists(&cluster, VICTIM, phantom, Phase::Active);
    assert!(!is_listed, "a member was made up");
}

/// The victim's clock is ten minutes slow, and it is cut off. Returns the two orders' numbers, and the one that all end up with.
/// The other order goes to a node whose clock is `others_lag` slow. Those in `alone` have heard nobody since they started.
fn remove_on_both_sides_of_a_cut(
    order: [Host; 2],
    others_lag: Duration,
    alone: &[Host],
) -> ([u64; 2], u64) {
    let mut cluster = nine();
    cluster.set_wall_clock(VICTIM, -600_000);
    cluster.crash(8);
    cluster.isolate(&[VICTIM]);
    for &host in alone {
        cluster.isolate(&[host]);
        cluster.restart(host);
    }
    let numbers = order.map(|via| {
        cluster.run_for(seconds(20));
        let lag = if via == VICTIM {
            seconds(0)
        } else {
            others_lag
        };
        cluster.repeat_removal_by_clock(8, via, lag)
    });
    cluster.run_for(seconds(20));
    cluster.mend_all();
    cluster.run_for(seconds(20));
    let listed = |at: Host| {
        let members = cluster.node(at).unwrap().members();
        let record = members.get(NodeId::of(cluster.name(8)));
        record.unwrap().revoked_until.unwrap()
    };
    assert!((0..8).all(|at| listed(at) == listed(0)));
    (numbers, listed(0))
}

#[test]
fn a_second_removal_through_a_slow_clock_revokes_what_followed_the_first() {
    for alone in [&[][..], &[VICTIM]] {
        let ([first, _], in_the_end) =
            remove_on_both_sides_of_a_cut([0, VICTIM], seconds(0), alone);
        assert!(in_the_end > first, "the second removal was lost");
    }
}

#[test]
fn a_first_removal_through_a_slow_clock_leaves_what_followed_the_second() {
    for alone in [&[][..], &[VICTIM]] {
        let ([_, second], in_the_end) =
            remove_on_both_sides_of_a_cut([VICTIM, 0], seconds(0), alone);
        assert_eq!(in_the_end, second);
    }
}

/// If the second were dated by its own clock, the victim would take it for an earlier one, and give its order again.
#[test]
fn a_first_removal_leaves_what_followed_the_second_although_both_clocks_are_slow() {
    for alone in [&[][..], &[VICTIM]] {
        let ([_, second], in_the_end) =
            remove_on_both_sides_of_a_cut([VICTIM, 0], seconds(300), alone);
        assert_eq!(
            in_the_end, second,
            "what followed the second removal was revoked"
        );
    }
}

#[test]
fn a_node_that_is_cut_off_with_a_slow_clock_dates_a_removal_by_the_time_that_it_last_agreed_on() {
    let mut cluster = nine();
    cluster.crash(8);
    cluster.isolate(&[VICTIM]);
    cluster.run_for(seconds(60));
    let [right, slow] = [(0, 0), (VICTIM, 600)]
        .map(|(via, lag)| cluster.repeat_removal_by_clock(8, via, seconds(lag)));
    assert!((right - 2000..=right).contains(&slow), "{slow}, {right}");
}

#[test]
fn a_second_removal_revokes_what_followed_the_first_although_both_clocks_are_slow() {
    for alone in [&[][..], &[VICTIM], &[VICTIM, 0]] {
        let ([first, _], in_the_end) =
            remove_on_both_sides_of_a_cut([0, VICTIM], seconds(300), alone);
        assert!(in_the_end > first, "the second removal was lost");
    }
}

/// The open bugs of `docs/known-issues.md`. Each test asks for the right answer, and is expected to fail.
mod known_issues {
    use super::*;

    /// The second order's node has only its own clock to date it by.
    #[test]
    #[should_panic = "what followed the second removal was revoked"]
    fn a_first_removal_leaves_what_followed_a_second_through_a_slow_node_that_started_alone() {
        let ([_, second], in_the_end) =
            remove_on_both_sides_of_a_cut([VICTIM, 0], seconds(300), &[VICTIM, 0]);
        assert_eq!(
            in_the_end, second,
            "what followed the second removal was revoked"
        );
    }

    /// A process that has been replaced must stop at once, so it takes anybody's word for that.
    #[test]
    #[should_panic = "the member gave up its name"]
    fn a_thief_does_not_stop_a_member_that_is_cut_off_with_it() {
        let (mut cluster, thief) = (nine(), 8);
        let (members, others) = (
            all_but(&cluster, &[VICTIM, thief]),
            all_but(&cluster, &[thief]),
        );
        separate(&mut cluster, &[VICTIM, thief], &members);
        assert!(cluster.remove_alive(thief, 0));
        let holder = |cluster: &Cluster| {
            let node = cluster.node(VICTIM)?;
            Some(node.members().get(node.id())?.incarnation.disk)
        };
        let before = holder(&cluster);
        // He comes by the record with a process that takes the name where only he can hear it.
        let impostor = cluster.replace(VICTIM);
        separate(&mut cluster, &[impostor], &others);
        cluster.point_seed_at(impostor, thief);
        let has_given_up = cluster.run_until(seconds(60), |cluster| holder(cluster) != before);
        assert!(!has_given_up, "the member gave up its name");
    }

    #[test]
    #[should_panic = "the thief's write was taken"]
    fn a_thief_writes_no_row_on_a_member_that_has_not_caught_up() {
        let (key, mut cluster) = (cart("k"), nine());
        cluster.crash(VICTIM);
        let members = all_but(&cluster, &[VICTIM, 8]);
        separate(&mut cluster, &[8, VICTIM], &members);
        assert!(cluster.remove_alive(8, 0));
        cluster.run_for(seconds(5));
        cluster.start(VICTIM);
        cluster.run_for(seconds(5));
        cluster.begin(8, &key, add("mug", 1));
        cluster.run_for(seconds(5));
        assert!(!cluster.node(VICTIM).unwrap().is_informed());
        let mugs = cluster.stored(VICTIM, &key).quantity(b"mug");
        assert!(mugs == 0, "the thief's write was taken");
    }

    #[test]
    #[should_panic = "its credential is still good"]
    fn a_leave_revokes_the_leavers_credential() {
        let mut cluster = nine();
        cluster.leave(VICTIM, 0);
        assert!(cluster.run_until(seconds(120), |it| lists(it, 0, VICTIM, Phase::Left)));
        cluster.run_for(seconds(60));
        let members = cluster.node(0).unwrap().members();
        let record = members.get(NodeId::of(cluster.name(VICTIM))).unwrap();
        assert!(
            record.revoked_until.is_some(),
            "its credential is still good"
        );
    }

    #[test]
    #[should_panic = "it is still outside"]
    fn a_member_on_an_empty_disk_gets_back_in_while_its_seeds_are_down() {
        let mut cluster = nine();
        SEEDS.into_iter().for_each(|seed| cluster.crash(seed));
        cluster.wipe(VICTIM);
        cluster.start(VICTIM);
        let is_in = |cluster: &Cluster| cluster.node(VICTIM).unwrap().is_founded();
        assert!(cluster.run_until(seconds(60), is_in), "it is still outside");
    }
}
