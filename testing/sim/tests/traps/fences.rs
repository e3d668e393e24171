//! A node that has been replaced, removed or copied, or has left, is still running, or is started again.

use cartwheel_checker::{Read, Write};
use cartwheel_ring::NodeId;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis, remove, seconds};

use crate::{neighbours, nine, three};

fn run_until_settled(cluster: &mut Cluster, host: Host) {
    assert!(cluster.run_until(seconds(30), |cluster| {
        cluster.node(host).unwrap().status().settled
    }));
}

fn address_of(cluster: &Cluster, name: &str, at: Host) -> String {
    cluster
        .node(at)
        .unwrap()
        .members()
        .get(NodeId::of(name))
        .unwrap()
        .peer_addr
        .clone()
}

#[test]
fn a_replaced_node_that_wakes_shows_nothing_stale_and_gives_up_its_name() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.save(
        b,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.pause(a);
    let successor = cluster.replace(a);
    run_until_settled(&mut cluster, successor);
    cluster.hold(move |item| [a, c].contains(&item.to) && item.may_bring_write());
    let seen = cluster.read(b, &key);
    cluster.save(b, &key, remove(seen, "mug"));
    cluster.cut(&[b, successor], &[a]);
    cluster.resume(a);
    assert_ne!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
    assert!(cluster.node(a).is_none());
    assert_eq!(
        address_of(&cluster, "a1", b),
        address_of(&cluster, "a1", successor)
    );
}

/// A bad rollout starts every owner of a key on an empty volume, and is rolled back.
#[test]
fn real_volumes_serve_again_after_a_start_on_empty_ones() {
    for moves in [false, true] {
        let key = cart("k");
        let (mut cluster, owners) = nine(&key);
        cluster.save(
            owners[0],
            &key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
        owners.into_iter().for_each(|owner| cluster.crash(owner));
        let mistakes = owners.map(|owner| cluster.replace(owner));
        mistakes
            .into_iter()
            .for_each(|mistake| run_until_settled(&mut cluster, mistake));
        mistakes
            .into_iter()
            .for_each(|mistake| cluster.crash(mistake));
        for owner in owners {
            if moves {
                cluster.move_machine(owner);
            }
            cluster.start(owner);
        }
        cluster.run_for(seconds(15));
        let read = cluster.read_with(
            owners[0],
            &key,
            Read {
                r: 3,
                strict: true,
                ..Read::default()
            },
        );
        assert_eq!(cluster.says(read), "1 mug");
        cluster.finish();
        assert_eq!(cluster.owners(&key), owners);
    }
}

#[test]
fn a_start_under_the_name_of_a_running_node_leaves_it_the_name_and_hands_over_its_rows() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    let address = address_of(&cluster, "a1", b);
    let namesake = cluster.replace(a);
    let cuts = cluster.isolate(&[namesake]);
    cluster.save(
        namesake,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    assert!(cluster.run_until(seconds(30), |cluster| cluster.node(namesake).is_none()));
    assert_eq!(
        (
            address_of(&cluster, "a1", b),
            cluster.counters().get("names_taken")
        ),
        (address, 0)
    );
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

/// Found by random search. The node gave its name up to a process that had stopped, and left the cluster a member short.
#[test]
fn late_messages_from_a_holder_that_has_stopped_do_not_keep_its_name_from_a_challenger() {
    let (mut cluster, [a, b, _]) = three();
    // The holder pings its own address, which is a seed, and answers a first challenger.
    let challenger = cluster.replace(a);
    cluster.hold(move |item| item.from == a && [a, challenger].contains(&item.to));
    cluster.run_for(seconds(1));
    cluster.crash(challenger);
    cluster.run_for(seconds(40));
    cluster.run_until(seconds(600), |it| it.held().iter().any(|item| item.to == a));
    let late = cluster.take_held();
    cluster.release();
    assert!(late.iter().any(|item| item.to == a) && late.iter().any(|item| item.to == challenger));

    cluster.crash(a);
    cluster.start(challenger);
    for _ in 0..50 {
        cluster.run_for(millis(100));
        late.iter()
            .for_each(|item| cluster.deliver_to(challenger, item.clone()));
    }
    assert_eq!(cluster.counters().get("names_taken"), 1);
    assert_eq!(
        address_of(&cluster, "a1", b),
        address_of(&cluster, "a1", challenger)
    );
    cluster.finish();
}

#[test]
fn a_replaced_disk_that_a_supervisor_keeps_starting_takes_the_name_only_from_a_holder_that_is_long_dead()
 {
    let (mut cluster, [a, b, _]) = three();
    cluster.crash(a);
    let successor = cluster.replace(a);
    run_until_settled(&mut cluster, successor);
    let address = address_of(&cluster, "a1", b);
    cluster.start(a);
    cluster.settle();
    for _ in 0..3 {
        cluster.pause(successor);
        cluster.start_leaver_again(a);
        cluster.run_for(seconds(30));
        cluster.resume(successor);
        cluster.settle();
        assert_eq!(address_of(&cluster, "a1", b), address);
    }
    cluster.crash(successor);
    cluster.start_leaver_again(a);
    cluster.run_for(seconds(50));
    assert!(cluster.node(a).unwrap().status().settled);
    assert_ne!(address_of(&cluster, "a1", b), address);
    cluster.finish();
}

/// Found by random search. The node took its peers' echoes for proof of a revert, and dropped a confirmed write with those under way.
#[test]
fn a_process_that_takes_its_name_back_is_not_told_that_it_was_reverted() {
    let (mut cluster, [a, b, _]) = three();
    cluster.isolate(&[a]);
    let successor = cluster.replace(a);
    cluster.isolate(&[a]);
    cluster.run_for(seconds(10));
    cluster.crash(successor);
    cluster.mend_all();
    cluster.run_for(seconds(60));
    cluster.save(
        b,
        &cart("k"),
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    let counters = cluster.node(a).unwrap().counters();
    assert_eq!((counters.names_taken, counters.reverts), (1, 0));
    cluster.finish();
}

#[test]
fn a_challenger_that_asks_a_dead_holder_hears_of_a_later_one_that_is_running() {
    for seed in 0..4 {
        let mut cluster = Cluster::settled(
            Shape {
                nodes_per_dc: 1,
                ..Shape::default()
            },
            seed,
        );
        let first = 0;
        cluster.crash(first);
        let second = cluster.replace(first);
        run_until_settled(&mut cluster, second);
        cluster.crash(second);
        cluster.start(first);
        assert!(cluster.run_until(seconds(5), |cluster| {
            cluster.node(first).unwrap().rival().is_some()
        }));
        cluster.run_for(millis(100));
        cluster.crash(first);
        let third = cluster.replace(second);
        run_until_settled(&mut cluster, third);
        cluster.start(first);
        // Healing starts the second again, which would tell it too.
        cluster.run_for(seconds(5));
        cluster.finish();
        assert_eq!(cluster.counters().get("names_taken"), 2);
    }
}

/// The contract's exception for nodes wrongly declared dead. Random search found it twice in a million seeds.
#[test]
fn a_write_that_two_replaced_owners_confirm_is_missed_by_reads_until_they_hand_it_over() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    let is_old = move |host| host == a || host == c;
    cluster.hold(move |item| is_old(item.to) != is_old(item.from));
    for successor in [a, c].map(|host| cluster.replace(host)) {
        run_until_settled(&mut cluster, successor);
    }
    let write = cluster.save(a, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    assert_eq!(cluster.shows(b, &key), "nothing");
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

#[test]
fn a_replaced_node_makes_no_quorum_for_a_coordinator_that_has_not_heard() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let [unaware, _] = neighbours(&cluster, b);
    cluster.save(
        c,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.hold(move |item| {
        let is_of_pair = |host| host == a || host == unaware;
        let is_news = item.is_gossip() && is_of_pair(item.to) && !is_of_pair(item.from);
        is_news || (item.to == b && item.carries_rows())
    });
    let successor = cluster.replace(a);
    // Its contest and its catching up add up to about five seconds.
    cluster.run_for(seconds(5));
    assert!(cluster.run_until(millis(500), |cluster| {
        let status = cluster.node(successor).unwrap().status();
        status.catching_up < status.owned_partitions
    }));
    let seen = cluster.read(c, &key);
    let removal = cluster.save(c, &key, remove(seen, "mug"));
    assert_eq!(cluster.says(removal), "saved");
    let read = cluster.read_with(
        unaware,
        &key,
        Read {
            r: 2,
            strict: true,
            ..Read::default()
        },
    );
    assert_ne!(cluster.says(read), "1 mug");
    cluster.finish();
}

#[test]
fn peers_take_nothing_from_a_node_that_they_know_to_be_replaced() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.hold(move |item| item.to == a);
    let successor = cluster.replace(a);
    run_until_settled(&mut cluster, successor);
    // It hears no witness, so any other write would get no dots.
    cluster.begin(
        a,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    cluster.run_for(seconds(1));
    assert_eq!(cluster.holders(&key), [a]);
    assert!(cluster.counters().get("messages_fenced") > 0);
    cluster.finish();
}

/// Found by random search. Its peers refused it for as long as its disk was unreadable, and it never asked for its name.
#[test]
fn a_node_that_starts_at_a_new_address_with_an_unreadable_disk_takes_its_name_and_coordinates() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.crash(a);
    cluster.fail_reads(a);
    cluster.move_machine(a);
    cluster.start(a);
    cluster.run_for(seconds(4));
    let write = cluster.save(a, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");
}

/// The node was replaced because its disk died. Its supervisor starts it again while its successor is being restarted.
#[test]
fn a_replaced_node_with_a_dead_disk_does_not_keep_the_name_from_its_successor() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.crash(a);
    cluster.fail_reads(a);
    let successor = cluster.replace(a);
    cluster.run_for(seconds(15));
    cluster.crash(successor);
    cluster.start(a);
    cluster.run_for(seconds(5));
    cluster.start(successor);
    cluster.run_for(seconds(20));
    cluster.crash(b);
    let write = cluster.begin(c, &key, add("mug", 1));
    cluster.wait(write);
    assert_eq!(cluster.says(write), "saved");
    cluster.finish();
}

#[test]
fn a_replaced_node_hands_over_what_only_it_holds_however_often_it_is_started() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.isolate(&[a]);
    cluster.save(
        a,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    cluster.crash(a);
    let successor = cluster.replace(a);
    run_until_settled(&mut cluster, successor);
    let address = address_of(&cluster, "a1", b);
    cluster.mend_all();
    for lifetime in [20, 60, 200] {
        cluster.start(a);
        cluster.run_for(millis(lifetime));
        cluster.crash(a);
    }
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");

    let changes = cluster.counters().get("member_changes");
    cluster.start_leaver_again(a);
    cluster.finish();
    assert_eq!(
        (
            address_of(&cluster, "a1", b),
            cluster.counters().get("member_changes")
        ),
        (address, changes)
    );
}

#[test]
fn a_replaced_node_that_cannot_read_its_disk_does_not_pass_for_a_new_one() {
    let (mut cluster, [a, ..]) = three();
    cluster.crash(a);
    let successor = cluster.replace(a);
    run_until_settled(&mut cluster, successor);
    cluster.fail_reads(a);
    cluster.start(a);
    cluster.run_for(seconds(3));
    cluster.finish();
}

/// Found by random search.
#[test]
fn a_replacement_that_is_paused_as_it_starts_does_not_take_the_name_back_from_its_own() {
    let (mut cluster, [a, b, _]) = three();
    cluster.crash(a);
    let second = cluster.replace(a);
    let term = |cluster: &Cluster| {
        cluster
            .node(b)
            .unwrap()
            .members()
            .get(NodeId::of("a1"))
            .unwrap()
            .incarnation
            .term
    };
    // It never hears that the cluster has heard of it.
    cluster.hold(move |item| item.to == second && (item.pings() || item.answers_ping()));
    assert!(cluster.run_until(seconds(5), |cluster| term(cluster) == 2));
    cluster.pause(second);
    cluster.take_held();
    let third = cluster.replace(second);
    run_until_settled(&mut cluster, third);
    cluster.take_held();
    cluster.finish();
}

/// While `absentee` sleeps with the only copy of a write, every other machine is replaced, twice, and exits. So it
/// knows no live address, and no live process was there when it was given up.
fn sleep_through_two_generations(
    mut cluster: Cluster,
    absentee: Host,
    give_up: impl Fn(&mut Cluster),
) {
    let key = cart("k");
    cluster.isolate(&[absentee]);
    cluster.save(
        absentee,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    cluster.pause(absentee);
    give_up(&mut cluster);
    for _ in 0..2 {
        cluster.run_for(seconds(5));
        let running = cluster
            .hosts()
            .filter(|host| *host != absentee && cluster.node(*host).is_some());
        for host in Vec::from_iter(running) {
            cluster.pause(host);
            let successor = cluster.replace(host);
            run_until_settled(&mut cluster, successor);
            cluster.resume(host);
            assert!(cluster.run_until(seconds(30), |cluster| cluster.node(host).is_none()));
        }
    }
    cluster.finish();
    assert_eq!(cluster.shows(cluster.owners(&key)[0], &key), "1 mug");
}

/// Found by random search.
#[test]
fn a_replaced_node_that_knows_no_live_address_is_called_on() {
    let (cluster, [a, ..]) = three();
    sleep_through_two_generations(cluster, a, |cluster| _ = cluster.replace(a));
}

#[test]
fn a_removed_node_that_knows_no_live_address_is_called_on() {
    let (cluster, [a, b, _]) = nine(&cart("k"));
    sleep_through_two_generations(cluster, a, |cluster| assert!(cluster.remove_alive(a, b)));
}

/// Found by random search.
#[test]
fn a_replaced_node_whose_disk_never_noted_its_term_does_not_pass_for_a_new_one() {
    let (mut cluster, [a, b, _]) = three();
    cluster.isolate(&[a]);
    cluster.wipe(a);
    cluster.start(a);
    cluster.run_for(millis(100));
    cluster.hang_disk(a);
    cluster.begin(a, &cart("k"), add("mug", 1));
    cluster.run_for(millis(100));
    cluster.mend_all();
    cluster.run_for(seconds(2));
    assert_eq!(
        cluster
            .node(b)
            .unwrap()
            .members()
            .get(NodeId::of("a1"))
            .unwrap()
            .incarnation
            .term,
        2
    );
    cluster.crash(a);
    let successor = cluster.replace(a);
    run_until_settled(&mut cluster, successor);
    cluster.finish();
    assert_eq!(
        address_of(&cluster, "a1", b),
        address_of(&cluster, "a1", successor)
    );
}

/// The name's first holder comes back just as its third starts, and is the first to speak to it.
#[test]
fn a_replacement_does_not_take_its_term_from_a_predecessor_that_was_itself_replaced() {
    for seed in 0..8 {
        let mut cluster = Cluster::settled(
            Shape {
                nodes_per_dc: 1,
                ..Shape::default()
            },
            seed,
        );
        let first = 0;
        cluster.crash(first);
        let second = cluster.replace(first);
        cluster.run_for(millis(500));
        cluster.isolate(&[second]);
        let third = cluster.replace(second);
        cluster.isolate(&[first, third]);
        cluster.start(first);
        cluster.run_for(millis(500));
        cluster.finish();
    }
}

#[test]
fn a_node_that_has_caught_up_gives_way_to_a_replacement_that_never_heard_of_it() {
    tie_with_a_replacement(|cluster, second| {
        run_until_settled(cluster, second);
        cluster.run_for(seconds(1));
        cluster.crash(second);
    });
}

/// Found by random search.
#[test]
fn a_paused_node_gives_way_to_a_replacement_that_never_heard_of_it() {
    tie_with_a_replacement(|cluster, second| {
        cluster.hold(move |item| item.to == second && !item.is_gossip());
        cluster.run_for(seconds(10));
        assert!(!cluster.node(second).unwrap().status().settled);
        cluster.pause(second);
    });
}

/// A node that was removed unawares tells the name's third holder of the first, so the third ties with the second.
fn tie_with_a_replacement(live_and_stop: impl Fn(&mut Cluster, Host)) {
    for seed in 0..4 {
        let mut cluster = Cluster::settled(
            Shape {
                nodes_per_dc: 2,
                ..Shape::default()
            },
            seed,
        );
        let [first, witness, stale] = [0, 1, 4];
        cluster.isolate(&[stale]);
        assert!(cluster.remove_alive(stale, witness));
        cluster.hold_if_any(move |item| item.to == stale || item.from == stale);
        cluster.crash(first);
        let second = cluster.replace(first);
        live_and_stop(&mut cluster, second);
        cluster.mend_all();
        cluster.hold(move |item| {
            (item.to > second || item.to == stale) != (item.from > second || item.from == stale)
        });
        let third = cluster.replace(second);
        // Now the third is among its seeds.
        cluster.restart(stale);
        let term = |cluster: &Cluster| {
            cluster
                .node(third)
                .unwrap()
                .members()
                .get(NodeId::of("a1"))
                .unwrap()
                .incarnation
                .term
        };
        assert!(cluster.run_until(seconds(30), |cluster| term(cluster) == 2));
        cluster.take_held();
        cluster.release();
        run_until_settled(&mut cluster, third);
        cluster.finish();
    }
}

/// Found by random search.
#[test]
fn a_replaced_node_that_has_left_under_its_old_name_stays_out_when_it_hears_of_its_successor() {
    let (mut cluster, [a, b, _]) = nine(&cart("k"));
    cluster.crash(a);
    let successor = cluster.replace(a);
    cluster.crash(successor);
    assert!(cluster.leave(successor, b));
    cluster.start(a);
    assert!(cluster.run_until(seconds(30), |cluster| cluster.node(a).is_none()));
    cluster.start(successor);
    cluster.run_for(seconds(2));
    cluster.start_leaver_again(a);
    cluster.finish();
    assert!(cluster.node(a).is_none());
}

/// Found by random search. Two replaced owners that reach only each other get the very messages that they would
/// if the third had died, and must then serve. They are wrong until one of them hears from anybody else.
#[test]
fn two_replaced_owners_that_reach_only_each_other_are_a_quorum_until_they_hear() {
    let answers = [false, true].map(|are_replaced| {
        let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
        cluster.save(
            b,
            &key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
        let is_old = move |host| host == a || host == c;
        cluster.hold(move |item| is_old(item.to) != is_old(item.from));
        if are_replaced {
            [a, c]
                .into_iter()
                .for_each(|host| _ = cluster.replace(host));
        } else {
            cluster.crash(b);
        }
        cluster.run_for(seconds(10));
        if are_replaced {
            let write = cluster.save(
                b,
                &key,
                Write {
                    w: 3,
                    ..add("pen", 1)
                },
            );
            assert_eq!(cluster.says(write), "saved");
        }
        let answer = cluster.shows(a, &key);
        cluster.finish();
        answer
    });
    assert_eq!(answers, ["1 mug", "1 mug"]);
}

/// The first owner of a key hears nothing any more, and is removed.
fn remove_while_running(story: impl Fn(&mut Cluster, [Host; 3])) {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.shows(a, &key);
    cluster.hold(move |item| item.to == a);
    assert!(cluster.remove_alive(a, b));
    cluster.run_for(millis(300));
    let successor = cluster.owners_at(b, &key)[0];
    run_until_settled(&mut cluster, successor);
    story(&mut cluster, [a, b, c]);
    cluster.finish();
}

#[test]
fn a_removed_node_that_is_cut_off_stops_voting_before_its_successor_starts() {
    remove_while_running(|cluster, [a, b, _]| {
        let key = cart("k");
        let write = cluster.save(
            b,
            &key,
            Write {
                w: 3,
                ..add("pen", 1)
            },
        );
        assert_eq!(cluster.says(write), "saved");
        let read = cluster.read_with(
            a,
            &key,
            Read {
                r: 1,
                ..Read::default()
            },
        );
        assert_eq!(cluster.says(read), "1 mug (degraded)");
    });
}

#[test]
fn a_write_that_only_a_removed_node_confirms_is_degraded() {
    remove_while_running(|cluster, [a, ..]| {
        let write = cluster.save(
            a,
            &cart("k"),
            Write {
                w: 1,
                ..add("pen", 1)
            },
        );
        assert_eq!(cluster.says(write), "saved (degraded)");
    });
}

#[test]
fn owners_do_not_vouch_for_a_removed_node_that_has_only_missed_the_gossip() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    cluster.hold(move |item| item.to == a && item.carries_news_of_members());
    assert!(cluster.remove_alive(a, b));
    cluster.run_for(seconds(4));
    cluster.save(
        b,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    // Its pings are still answered, and so are its requests.
    (0..2).for_each(|_| {
        _ = cluster.read_with(
            a,
            &crate::beside(&key, 1),
            Read {
                r: 3,
                ..Read::default()
            },
        )
    });
    let read = cluster.read_with(
        a,
        &key,
        Read {
            r: 1,
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(read), "1 mug (degraded)");
    cluster.finish();
}

#[test]
fn one_owner_in_touch_with_the_others_is_a_quorum_of_one() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.run_for(seconds(1));
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    let began = cluster.now();
    let write = cluster.save(
        a,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    let read = cluster.read_with(
        a,
        &key,
        Read {
            r: 1,
            ..Read::default()
        },
    );
    assert_eq!([write, read].map(|id| cluster.says(id)), ["saved", "2 mug"]);
    let shortest_round_trip = millis(12);
    assert!(
        cluster.now() - began < 2 * shortest_round_trip,
        "something crossed a link, besides the step to the witness"
    );
}

#[test]
fn a_node_that_has_left_stays_out_on_its_own_disk_and_may_join_on_an_empty_one() {
    let (mut cluster, [a, b, _]) = nine(&cart("k"));
    let is_listed = |cluster: &Cluster| cluster.node(b).unwrap().status().members.len() == 9;
    cluster.leave(a, b);
    cluster.settle();
    cluster.start_leaver_again(a);
    cluster.settle();
    assert!(cluster.node(a).is_none() && !is_listed(&cluster));
    cluster.rejoin(a);
    cluster.finish();
    assert!(is_listed(&cluster));
}

/// Found by random search.
#[test]
fn a_node_that_has_joined_again_stays_a_member_on_a_disk_from_when_it_had_left() {
    let (mut cluster, [a, b, _]) = nine(&cart("k"));
    cluster.leave(a, b);
    let mut backup = cluster.snapshot(a);
    while cluster.node(a).is_some() {
        backup = cluster.snapshot(a);
        cluster.step(cluster.now() + seconds(1));
    }
    cluster.rejoin(a);
    cluster.settle();
    cluster.roll_back(backup);
    cluster.start(a);
    assert!(
        cluster.node(a).unwrap().departure().is_some(),
        "the backup is from too early"
    );
    cluster.finish();
    assert_eq!(cluster.node(a).unwrap().departure(), None);
}

#[test]
fn a_node_that_has_left_stays_out_while_it_cannot_read_its_disk() {
    let (mut cluster, [a, b, _]) = nine(&cart("k"));
    cluster.leave(a, b);
    cluster.settle();
    cluster.fail_reads(a);
    cluster.start_leaver_again(a);
    let is_listed = |cluster: &Cluster| cluster.node(b).unwrap().status().members.len() == 9;
    assert!(!cluster.run_until(seconds(5), is_listed));
    assert!(cluster.node(a).unwrap().departure().is_some());
    cluster.finish();
    assert!(cluster.node(a).is_none() && !is_listed(&cluster));
}

#[test]
fn a_restored_copy_calls_no_member_of_the_cluster_that_it_came_from() {
    let (mut cluster, [a, ..]) = three();
    let backup = cluster.snapshot(a);
    cluster.restore_elsewhere(a, backup);
}

#[test]
fn a_request_that_waited_for_a_replaced_node_ends_with_its_process() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.hold(move |item| item.to == a);
    let successor = cluster.replace(a);
    run_until_settled(&mut cluster, successor);
    // With no disk to note the news on, the node exits the moment that its successor answers.
    cluster.fill_disk(a);
    cluster.begin(a, &key, add("mug", 1));
    cluster.run_for(millis(100));
    cluster.release();
    assert!(cluster.run_until(seconds(5), |cluster| {
        cluster.node(a).unwrap().rival().is_some()
    }));
    cluster.pause(a);
    cluster.release();
    cluster.run_for(millis(100));
    let write = cluster.begin(a, &key, add("pen", 1));
    cluster.resume(a);
    assert_eq!(
        cluster.outcome(write),
        Some(&cartwheel_checker::Outcome::Unanswered)
    );
    cluster.finish();
}
