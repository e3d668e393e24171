//! A read that finds an edit, and lacks a request that the edit built on.

use cartwheel_checker::{Change, Read, Request, Write};
use cartwheel_protocol::{Level, Reply};
use cartwheel_sim::{Cluster, Host, add, cart, millis, remove, seconds, set};

use crate::known_issues::{A, C, cluster_of, on_every_owner, read_strictly};
use crate::missed_deadlines::nine_at;
use crate::neighbours;

/// "Set the mugs to 5, add a pen" is saved on `cut_off` alone. Its shopper takes its context to `via`, and sets the pens to 7.
fn edit_across_a_cut(cluster: &mut Cluster, cut_off: &[Host], w: u8, via: Host) {
    let key = cart("k");
    cluster.save(via, &key, on_every_owner("mug"));
    let mut request = set(cluster.read(via, &key), "mug", 5);
    request.changes.push(Change::Add("pen".into(), 1));
    cluster.isolate(cut_off);
    let updated = cluster.save(cut_off[0], &key, Write { w, ..request });
    cluster.save(via, &key, set(updated, "pen", 7));
}

fn strict_read() -> Request {
    Request::Read(Read {
        r: 2,
        strict: true,
        ..Read::default()
    })
}

/// Much of the larger cluster has yet to notice the cut.
#[test]
fn an_edit_with_an_updated_context_does_not_show_before_a_degraded_write_that_removed_nothing() {
    for nodes_per_dc in [3, 25] {
        let (key, mut cluster) = (cart("k"), cluster_of(nodes_per_dc));
        let [a, b, _] = cluster.owners(&key).try_into().unwrap();
        let cut_off = &cluster.strangers(&key)[..2];
        edit_across_a_cut(&mut cluster, cut_off, 2, a);
        for host in cluster.hosts().filter(|it| !cut_off.contains(it)) {
            assert_eq!(cluster.shows(host, &key), "1 mug, 7 pen (degraded)");
        }
        assert_eq!(read_strictly(&mut cluster, b, &key, 3), "refused");
        cluster.finish();
        assert_eq!(cluster.shows(b, &key), "5 mug, 7 pen");
    }
}

#[test]
fn a_read_that_lacks_a_cause_asks_no_owner_twice() {
    let (key, mut cluster) = (cart("k"), cluster_of(10));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let cut_off = [&cluster.strangers(&key)[..2], &[c]].concat();
    edit_across_a_cut(&mut cluster, &cut_off, 2, a);
    cluster.run_for(seconds(5));
    let questions = cluster.count(move |item| item.to == b && item.asks_for_read());
    assert_eq!(cluster.shows(a, &key), "1 mug, 7 pen (degraded)");
    assert_eq!(questions.get(), 1);
    cluster.finish();
}

#[test]
fn an_edit_does_not_show_before_a_write_whose_last_copy_is_out_of_reach() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, _] = cluster.owners(&key).try_into().unwrap();
    let cut_off = &cluster.strangers(&key)[..2];
    edit_across_a_cut(&mut cluster, cut_off, 2, a);
    cluster.crash(cut_off[1]);
    cluster.wipe(cut_off[1]);
    cluster.mend_all();
    cluster.isolate(&cut_off[..1]);
    cluster.start(cut_off[1]);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.shows(b, &key), "1 mug, 7 pen (degraded)");
}

#[test]
fn a_strict_read_that_waits_across_a_heal_shows_no_edit_before_its_cause() {
    for (level, wait) in [Level::V12, Level::V13, Level::NEWEST]
        .into_iter()
        .flat_map(|level| (0..12).map(move |step| (level, millis(100 * step))))
    {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = nine_at(level, &key);
        let [d, e] = neighbours(&cluster, c);
        cluster.save(a, &key, on_every_owner("mug"));
        cluster.isolate(&[c, d, e]);
        cluster.run_for(seconds(4));
        let mut swap = remove(cluster.read(c, &key), "mug");
        swap.changes.push(Change::Add("pen".into(), 1));
        let updated = cluster.save(c, &key, swap);
        cluster.save(a, &key, set(updated, "pen", 7));
        let mut reads = Vec::new();
        for step in 0..60 {
            if millis(25 * step) == wait {
                cluster.mend_all();
            }
            let readers = [a, b].into_iter().chain(neighbours(&cluster, a));
            reads.extend(readers.map(|host| cluster.submit(host, &key, strict_read())));
            cluster.run_for(millis(25));
        }
        for read in reads {
            cluster.wait(read);
            assert!(!cluster.says(read).contains("mug"), "{level:?}, {wait:?}");
        }
        cluster.finish();
    }
}

/// By the time that the reader hears from the request's nodes, they have handed it to the owners and hold nothing.
#[test]
fn a_read_whose_answers_are_older_than_the_heal_asks_again() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let (a, strangers) = (cluster.owners(&key)[0], cluster.strangers(&key));
    let (cut_off, reader) = (&strangers[..2], strangers[2]);
    edit_across_a_cut(&mut cluster, cut_off, 2, a);
    cluster.hold(move |item| item.to == reader && item.answers_read());
    let read = cluster.submit(reader, &key, strict_read());
    cluster.run_for(millis(200));
    let early_answers = cluster.take_held();
    cluster.mend_all();
    cluster.cut(cut_off, &[reader]);
    cluster.cut(&[reader], cut_off);
    cluster.run_for(seconds(10));
    cluster.mend_all();
    cluster.run_for(seconds(3));
    cluster.take_held();
    early_answers.into_iter().for_each(|it| cluster.deliver(it));
    cluster.run_for(millis(500));
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "5 mug, 7 pen");
}

/// C misses the swap, and gets an edit of the pen that the swap added. It can show neither half of the swap without the other.
#[test]
fn an_owner_that_has_an_edit_and_not_its_cause_gives_only_a_degraded_answer() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let mut swap = remove(cluster.read(A, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.hold(|item| item.to == C && item.may_bring_write());
    cluster.save(A, &key, swap);
    let seen = cluster.read(A, &key);
    cluster.save(C, &key, set(seen, "pen", 7));
    assert_eq!(read_strictly(&mut cluster, A, &key, 2), "7 pen");
    cluster.isolate(&[C]);
    assert_eq!(cluster.shows(C, &key), "1 mug, 7 pen (degraded)");
    assert_eq!(read_strictly(&mut cluster, C, &key, 2), "refused");
}

#[test]
fn a_cause_that_is_lost_for_good_degrades_reads_only_until_the_horizon() {
    for nodes_per_dc in [3, 10] {
        let (key, mut cluster) = (cart("k"), cluster_of(nodes_per_dc));
        let [a, b, _] = cluster.owners(&key).try_into().unwrap();
        let strangers = cluster.strangers(&key);
        edit_across_a_cut(&mut cluster, &strangers[..1], 1, a);
        cluster.crash(strangers[0]);
        cluster.wipe(strangers[0]);
        cluster.mend_all();
        cluster.start(strangers[0]);
        cluster.run_for(seconds(5));
        cluster.read(b, &key);
        cluster.run_for(seconds(10));
        assert_eq!(cluster.shows(b, &key), "1 mug, 7 pen");
        cluster.isolate(&strangers[1..3]);
        cluster.run_for(seconds(10));
        assert_eq!(cluster.shows(b, &key), "1 mug, 7 pen");
    }
}

#[test]
fn an_edit_leaves_nothing_in_a_copy_that_has_its_causes() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let [d, e] = neighbours(&cluster, c);
    cluster.save(a, &key, on_every_owner("mug"));
    cluster.isolate(&[c, d, e]);
    let seen = cluster.read(c, &key);
    assert_eq!(cluster.says(seen), "1 mug (degraded)");
    cluster.save(a, &key, set(seen, "pen", 7));
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug, 7 pen");
    assert_eq!(cluster.stored(a, &key).burial_bytes(), 0);
    cluster.finish();
}

/// The voters answer before the swap is made, with an add that the entry lacks. By the time that it hears them, it has that add and the edit.
#[test]
fn a_read_that_only_shows_has_no_edit_that_its_entry_got_after_the_votes() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    cluster.hold(|item| item.to == C && (item.may_bring_write() || item.answers_read()));
    cluster.save(A, &key, add("hat", 1));
    let add_on_its_way = cluster.take_held();
    let read = cartwheel_protocol::Read {
        only_shows: true,
        ..cartwheel_protocol::Read::of(key.clone())
    };
    cluster.begin_unrecorded(C, cartwheel_protocol::Request::Read(read.into()));
    cluster.run_for(millis(100));
    let votes = cluster.take_held();
    (add_on_its_way.into_iter()).for_each(|it| cluster.deliver(it));

    let mut swap = remove(cluster.read(A, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    let updated = cluster.save(A, &key, swap);
    cluster.save(C, &key, set(updated, "pen", 7));
    votes.into_iter().for_each(|it| cluster.deliver(it));
    cluster.run_for(millis(100));
    let Some((_, Reply::Found(found))) = cluster.take_unrecorded() else {
        panic!("the read was not answered");
    };
    let shown = [b"hat", b"mug", b"pen"].map(|it| found.decoded.quantity(it));
    assert_eq!(shown, [1, 1, 0]);
    cluster.release();
    cluster.finish();
}
