//! A story fails if its fault never happened.

use cartwheel_sim::{Cluster, Kind, add, cart, millis, remove, seconds};

use crate::three;

/// One write, with no read, after `script` has been set.
fn write_under(script: impl FnOnce(&mut Cluster)) -> Cluster {
    let (mut cluster, [a, ..]) = three();
    script(&mut cluster);
    cluster.save(a, &cart("k"), add("mug", 1));
    cluster.run_for(millis(50));
    cluster
}

#[test]
#[should_panic = "nothing matched this rule"]
fn a_rule_must_hold_something() {
    write_under(|it| it.hold(|item| item.carries_write() && item.to == 7));
}

#[test]
#[should_panic = "nothing matched this rule"]
fn a_rule_that_is_replaced_must_have_held_something() {
    write_under(|it| {
        it.hold(|_| true);
        it.hold(|item| item.to == 2);
    });
}

#[test]
#[should_panic = "nothing matched Meaning::ListsKeys"]
fn each_part_of_a_rule_must_match_something() {
    write_under(|it| it.hold(|item| item.to == 2 && (item.carries_write() || item.lists_keys())));
}

#[test]
#[should_panic = "nothing matched Kind::Ping"]
fn an_exception_to_a_rule_must_match_something() {
    write_under(|it| it.hold(|item| item.to == 2 && item.carries_write() && !item.is(Kind::Ping)));
}

#[test]
#[should_panic = "nothing matched this rule"]
fn a_count_must_count_something() {
    write_under(|it| _ = it.count(|item| item.bytes() > 1 << 20));
}

#[test]
#[should_panic = "nothing matched Meaning::ListsKeys"]
fn a_watcher_must_see_what_it_looks_for() {
    write_under(|it| it.watch(|item| assert!(!item.lists_keys())));
}

#[test]
#[should_panic = "nothing matched Kind::GrantLease"]
fn a_kind_whose_traffic_is_measured_must_have_been_sent() {
    write_under(|_| ()).sent(Kind::GrantLease);
}

#[test]
#[should_panic = "there is no counter named mugs_dropped"]
fn a_counter_must_exist() {
    write_under(|_| ()).counters().get("mugs_dropped");
}

#[test]
fn a_story_may_say_that_nothing_need_match() {
    let cluster = write_under(|it| {
        it.hold_if_any(|item| item.lists_keys());
        it.count_if_any(|item| item.lists_keys());
        it.watch(|item| assert!(!item.perhaps().lists_keys()));
    });
    assert!(cluster.held().is_empty());
}

#[test]
fn the_rows_of_one_key_can_be_kept_from_an_owner_even_once_it_has_no_name() {
    let (key, other, (mut cluster, [a, _, c])) = (cart("k"), cart("other"), three());
    cluster.save(a, &key, add("mug", 1));
    let seen = cluster.read(a, &key);
    cluster.settle();
    let kept_back = key.clone();
    cluster.hold(move |item| item.to == c && item.carries_rows_of(&kept_back));
    cluster.save(a, &key, remove(seen, "mug"));
    cluster.save(a, &other, add("pen", 1));
    cluster.run_for(seconds(60));
    assert!(cluster.held().iter().any(|item| item.answers_pull()));
    assert_eq!(cluster.stored(c, &key).quantity(b"mug"), 1);
    assert_eq!(cluster.stored(c, &other).quantity(b"pen"), 1);
    cluster.finish();
}
