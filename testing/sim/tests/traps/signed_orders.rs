//! Only the admission key takes a member off the ring, and what it has signed holds whoever passes it on.

use cartwheel_ring::{NodeId, Phase};
use cartwheel_sim::{Cluster, Host, seconds};

use crate::revocation::{VICTIM, all_but, expect_no_harm, lists, nine, separate, steal};

/// But for the signature, it hears just what it would if the other members had been lost, and an operator had given the order to two survivors.
#[test]
fn two_thieves_remove_nobody_through_a_member_that_is_cut_off_with_them() {
    let mut cluster = nine();
    separate(&mut cluster, &[6, VICTIM, 8], &[0, 1, 2, 3, 4, 5]);
    for thief in [6, 8] {
        assert!(cluster.remove_alive(thief, 0));
        cluster.forge_removal(0, thief);
    }
    cluster.run_for(seconds(10));
    let is_listed = lists(&cluster, VICTIM, 0, Phase::Active);
    assert!(is_listed, "a member was removed");
}

/// Three of the five seeds are on the victim's side of the cut, and the thief is one of them.
#[test]
fn a_thief_removes_nobody_although_half_of_the_seeds_missed_his_removal() {
    let (mut cluster, thief) = (nine(), 4);
    separate(&mut cluster, &[2, 3, thief, VICTIM], &[0, 1, 5, 6, 8]);
    assert!(cluster.remove_alive(thief, 0));
    cluster.forge_removal(0, thief);
    cluster.run_for(seconds(10));
    let is_listed = lists(&cluster, VICTIM, 0, Phase::Active);
    assert!(is_listed, "a member was removed");
}

/// With no member list, it has nobody else to ask.
#[test]
fn a_thief_who_is_the_only_seed_in_reach_of_an_empty_disk_is_not_believed() {
    let mut cluster = nine();
    cluster.crash(VICTIM);
    steal(&mut cluster, 8);
    cluster.wipe(VICTIM);
    cluster.start(VICTIM);
    cluster.point_seed_at(VICTIM, 8);
    expect_no_harm(cluster, 8, VICTIM, seconds(30));
}

#[test]
fn a_replaced_process_passes_on_an_order_that_only_it_has_before_it_stops() {
    let (mut cluster, original, named) = (nine(), 8, VICTIM);
    let members = all_but(&cluster, &[original, named]);
    cluster.isolate(&[original]);
    assert!(cluster.remove(named, original));
    cluster.replace(original);
    cluster.isolate(&[original]);
    cluster.run_for(seconds(10));
    assert!(lists(&cluster, 0, named, Phase::Active));
    cluster.mend_all();
    assert!(cluster.run_until(seconds(60), |it| it.node(original).is_none()));
    let all_know = |it: &Cluster| {
        members
            .iter()
            .all(|at| lists(it, *at, named, Phase::Removed))
    };
    assert!(
        cluster.run_until(seconds(5), all_know),
        "the order was lost"
    );
    cluster.finish();
}

/// One node is removed and one leaves while the victim is down.
#[test]
fn orders_from_before_the_key_reach_a_member_that_missed_them_and_an_empty_disk() {
    let (mut cluster, leaver, removed) = (nine(), 6, 8);
    cluster.crash(VICTIM);
    assert!(cluster.remove(removed, 0) && cluster.leave(leaver, 0));
    cluster.run_for(seconds(5));
    cluster.replace_admission_key();
    cluster.wipe(5);
    let staying = all_but(&cluster, &[leaver, removed]);
    staying.iter().for_each(|host| cluster.start(*host));
    if !lists(&cluster, 0, leaver, Phase::Left) {
        cluster.start(leaver);
    }
    let joiner = cluster.join(0);
    let knows = |cluster: &Cluster, at: Host| {
        let record = cluster
            .node(at)
            .unwrap()
            .members()
            .get(NodeId::of(cluster.name(removed)));
        record.is_some_and(|it| it.phase == Phase::Removed && it.revoked_until.is_some())
            && lists(cluster, at, leaver, Phase::Left)
    };
    let all_know = |it: &Cluster| staying.iter().chain([&joiner]).all(|at| knows(it, *at));
    assert!(
        cluster.run_until(seconds(60), all_know),
        "an old order lapsed"
    );
    cluster.finish();
}

/// The victim's disk is from before the leave, and it reaches too few members to take their word for that.
#[test]
fn removing_a_name_that_left_before_the_key_reaches_a_member_that_still_lists_it() {
    let (mut cluster, leaver) = (nine(), 8);
    let old_disk = cluster.snapshot(VICTIM);
    assert!(cluster.leave(leaver, 0));
    cluster.settle();
    // For the leave's end to reach each disk.
    cluster.run_for(seconds(1));
    cluster.replace_admission_key();
    cluster.roll_back(old_disk);
    for host in [0, 1, 2, VICTIM] {
        cluster.start(host);
    }
    cluster.run_for(seconds(30));
    assert!(lists(&cluster, 0, leaver, Phase::Left));
    assert!(lists(&cluster, VICTIM, leaver, Phase::Active));

    cluster.repeat_removal(leaver, 0, 1);
    let is_out = cluster.run_until(seconds(30), |it| !lists(it, VICTIM, leaver, Phase::Active));
    assert!(is_out, "a signed removal was ignored");
}

#[test]
fn two_thieves_cannot_pass_their_orders_off_as_old_ones() {
    let mut cluster = nine();
    cluster.replace_admission_key();
    cluster.hosts().for_each(|host| cluster.start(host));
    cluster.settle();
    separate(&mut cluster, &[6, VICTIM, 8], &[0, 1, 2, 3, 4, 5]);
    for thief in [6, 8] {
        assert!(cluster.remove_alive(thief, 0));
        (0..6).for_each(|host| cluster.forge_removal(host, thief));
    }
    cluster.run_for(seconds(30));
    assert!(cluster.node(VICTIM).unwrap().counters().dismissals_unsigned > 0);
    let are_listed = (0..6).all(|host| lists(&cluster, VICTIM, host, Phase::Active));
    assert!(are_listed, "a member was removed");
}

/// The open bugs of `docs/known-issues.md`. Each test asks for the right answer, and is expected to fail.
mod known_issues {
    use super::*;

    /// It must believe somebody about the old orders. The members do not follow it.
    #[test]
    #[should_panic = "the empty disk was misled"]
    fn a_thief_misleads_no_empty_disk_in_a_cluster_that_is_older_than_its_key() {
        let mut cluster = nine();
        cluster.replace_admission_key();
        let members = all_but(&cluster, &[VICTIM, 8]);
        members
            .iter()
            .chain([&8])
            .for_each(|host| cluster.start(*host));
        steal(&mut cluster, 8);
        let cuts = separate(&mut cluster, &[VICTIM], &members);
        cluster.wipe(VICTIM);
        cluster.start(VICTIM);
        cluster.point_seed_at(VICTIM, 8);
        cluster.run_for(seconds(30));
        cuts.into_iter().for_each(|cut| cluster.mend(cut));
        cluster.run_for(seconds(30));
        let lists_all = |at: Host| {
            members
                .iter()
                .all(|host| lists(&cluster, at, *host, Phase::Active))
        };
        assert!(
            members.iter().copied().all(lists_all),
            "a member was removed"
        );
        assert!(lists_all(VICTIM), "the empty disk was misled");
    }
}
