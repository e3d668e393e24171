//! A merge that is under way as the shopper's cart expires ends as if it had come before the deadline or after it.

use std::cell::RefCell;
use std::collections::BTreeSet;

use cartwheel_causal::{Change, Row, Terms};
use cartwheel_protocol::errands::merge::Merge;
use cartwheel_protocol::{Deadline, Edit, Level, Reply, Request, Write};
use cartwheel_sim::{Cluster, Host, cart, seconds};

use crate::merge_races::{Door, Errand, STEPS, login, run, run_beside};
use crate::merges::{read, save, shown};
use crate::missed_deadlines::nine_at;

const GUEST: &str = "guest";
const ADA: &str = "ada";

fn give_lifetime(cluster: &mut Cluster, host: Host, lifetime: u64) {
    let write = Write {
        lifetime: Some(seconds(lifetime)),
        ..Write::of(cart(ADA), Edit::Cart(Vec::new()))
    };
    let reply = cluster.ask_unrecorded(host, Request::Write(write.into()));
    assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
}

/// What Ada may have after a merge with `max` and a plain field, if a rival in another data center comes before any one step.
/// Her cart has two seconds left as the merge begins.
fn outcomes(level: Level, rival: impl Fn(&mut Cluster, Host)) -> Vec<String> {
    let outcome = |step| {
        let (mut cluster, [a, b, _]) = nine_at(level, &cart(ADA));
        cluster.run_for(seconds(2));
        let guests = [("mug", 5), ("hat", 5), ("pen", 1), ("zip", 111)].map(|it| (GUEST, it));
        let hers = [("mug", 10), ("hat", 2), ("zip", 222)].map(|it| (ADA, it));
        for (key, (item, quantity)) in guests.into_iter().chain(hers) {
            let field = item.as_bytes().into();
            let add = Change::Add { field, quantity };
            save(&mut cluster, a, cart(key), None, add);
        }
        cluster.run_for(seconds(1));
        give_lifetime(&mut cluster, a, 2);
        let merge = Merge {
            cart: cart(ADA),
            guest: cart(GUEST),
            w: None,
            strict: true,
            idempotency_key: None,
            after: Row::default(),
            lifetime: None,
            terms: Terms {
                items: None,
                plain: [b"zip"[..].into()].into(),
                takes_larger: true,
            },
        };
        let merged = run_beside(&mut cluster, a, &merge, step, |it| rival(it, b));
        assert!(merged.is_some_and(|it| !it.degraded), "step {step}");
        let at_once = shown(&mut cluster, b, ADA);
        cluster.run_for(seconds(30));
        assert_eq!(shown(&mut cluster, b, GUEST), "", "step {step}");
        assert_eq!(shown(&mut cluster, b, ADA), at_once, "step {step}");
        at_once
    };
    Vec::from_iter(BTreeSet::from_iter((0..STEPS).map(outcome)))
}

#[test]
fn a_merge_with_max_brings_all_or_nothing_to_the_cart_after_an_expiry() {
    for (level, pause) in [
        (Level::V12, 2),
        (Level::V12, 30),
        (Level::V13, 2),
        (Level::V13, 30),
        (Level::NEWEST, 2),
        (Level::NEWEST, 30),
    ] {
        assert_eq!(
            outcomes(level, |cluster, _| cluster.run_for(seconds(pause))),
            ["", "5 hat, 5 mug, 1 pen, 111 zip"],
            "{level:?}, after {pause} s"
        );
    }
}

#[test]
fn a_merge_with_max_adds_nothing_up_if_the_cart_is_renewed_meanwhile() {
    let renewal = |cluster: &mut Cluster, host| {
        give_lifetime(cluster, host, 3600);
        cluster.run_for(seconds(2));
    };
    assert_eq!(
        outcomes(Level::NEWEST, renewal),
        ["5 hat, 10 mug, 1 pen, 222 zip"]
    );
}

#[test]
fn a_merge_with_max_brings_no_more_once_its_lines_have_been_bought() {
    let checkout = |cluster: &mut Cluster, host| {
        let seen = read(cluster, host, ADA);
        save(cluster, host, cart(ADA), Some(&seen), Change::Clear);
        cluster.run_for(seconds(2));
    };
    assert_eq!(
        outcomes(Level::NEWEST, checkout),
        ["", "5 hat, 5 mug, 1 pen, 111 zip"]
    );
}

/// Ada has a hat for so many seconds, and the guest a mug. The login asks for an hour.
fn login_with_a_lifetime(left: u64) -> (Cluster, Host, Merge) {
    let (mut cluster, [a, ..]) = nine_at(Level::NEWEST, &cart(ADA));
    cluster.run_for(seconds(2));
    for (key, item) in [(GUEST, b"mug"), (ADA, b"hat")] {
        let (field, quantity) = (item[..].into(), 1);
        save(
            &mut cluster,
            a,
            cart(key),
            None,
            Change::Add { field, quantity },
        );
    }
    cluster.run_for(seconds(1));
    give_lifetime(&mut cluster, a, left);
    let merge = Merge {
        idempotency_key: Some(b"login".into()),
        lifetime: Some(seconds(3600)),
        ..login(Terms::default())
    };
    (cluster, a, merge)
}

fn deadline(cluster: &mut Cluster) -> Option<Deadline> {
    Deadline::of(&read(cluster, 0, ADA).decoded)
}

#[test]
fn a_merge_with_a_lifetime_keeps_its_lines_whenever_the_old_deadline_passes() {
    let outcome = |step| {
        let (mut cluster, a, merge) = login_with_a_lifetime(2);
        let pause = |it: &mut Cluster| it.run_for(seconds(30));
        let merged = run_beside(&mut cluster, a, &merge, step, pause).unwrap();
        assert_eq!(merged.saved.unwrap().deadline, deadline(&mut cluster));
        cluster.run_for(seconds(30));
        assert!(deadline(&mut cluster).is_some(), "step {step}");
        shown(&mut cluster, a, ADA)
    };
    let outcomes = BTreeSet::from_iter((0..=STEPS).map(outcome));
    assert_eq!(Vec::from_iter(outcomes), ["1 hat, 1 mug", "1 mug"]);
}

fn stop(cluster: &mut Cluster, host: Host, merge: &Merge, steps: usize) {
    let cluster = &RefCell::new(cluster);
    Errand::new(merge.run(&Door::new(cluster, host), 1 << 40)).advance(steps);
}

#[test]
fn a_merges_retry_moves_no_deadline() {
    for steps in [STEPS - 1, STEPS] {
        let (mut cluster, a, merge) = login_with_a_lifetime(100);
        stop(&mut cluster, a, &merge, steps);
        give_lifetime(&mut cluster, a, 7200);
        let (field, quantity) = (b"pen"[..].into(), 1);
        save(
            &mut cluster,
            a,
            cart(GUEST),
            None,
            Change::Add { field, quantity },
        );
        let before = deadline(&mut cluster);
        assert!(run(&mut cluster, a, &merge).is_some());
        assert_eq!(deadline(&mut cluster), before);
    }
}

/// The fourth request saves the claim that may go ahead.
#[test]
fn the_sweep_gives_a_stopped_merge_its_lifetime_and_shortens_none() {
    for (steps, left) in (4..STEPS).flat_map(|it| [(it, 200), (it, 7200)]) {
        let (mut cluster, a, merge) = login_with_a_lifetime(left);
        stop(&mut cluster, a, &merge, steps);
        let before = deadline(&mut cluster);
        cluster.run_for(seconds(300));
        assert_eq!(
            shown(&mut cluster, a, ADA),
            "1 hat, 1 mug",
            "{steps} {left}"
        );
        let is_kept = left > 3600 || steps == STEPS - 1;
        assert_eq!(deadline(&mut cluster) == before, is_kept, "{steps} {left}");
    }
}

#[test]
fn merges_whose_guests_and_keys_run_together_each_give_their_deadline() {
    let (mut cluster, a, first) = login_with_a_lifetime(100);
    let second = Merge {
        guest: cart("guestlog"),
        idempotency_key: Some(b"in".into()),
        lifetime: Some(seconds(7200)),
        ..login(Terms::default())
    };
    let deadlines =
        [first, second].map(|it| run(&mut cluster, a, &it).unwrap().saved.unwrap().deadline);
    assert!(deadlines[0] < deadlines[1]);
}

#[test]
fn a_graft_that_comes_again_drops_no_deadline_that_its_lines_have_kept() {
    let (mut cluster, a, _) = login_with_a_lifetime(100);
    let (merge, before) = (login(Terms::default()), deadline(&mut cluster));
    let retry_and_removal = |cluster: &mut Cluster| {
        cluster.run_for(seconds(2));
        crate::amendments::lag(cluster, a);
        let b = cluster.owners(&cart(ADA))[1];
        assert!(run(cluster, b, &merge).is_some());
        let (seen, field) = (read(cluster, b, ADA), b"hat"[..].into());
        save(cluster, b, cart(ADA), Some(&seen), Change::Remove { field });
    };
    run_beside(&mut cluster, a, &merge, STEPS - 2, retry_and_removal);
    cluster.release();
    cluster.run_for(seconds(5));
    assert_eq!(shown(&mut cluster, a, ADA), "1 mug");
    assert_eq!(deadline(&mut cluster), before);
}
