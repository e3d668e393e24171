//! Requests for one key travel together, so a hot cart that falls behind is sent less and not more.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_checker::{OperationId, Outcome, Read, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, add, cart, millis, object, put};

use crate::{nine, three};

/// Enough at once that the next request for the key has to wait for a convoy.
const CROWD: usize = 8;

fn begin_read(cluster: &mut Cluster, host: Host, key: &Key, read: Read) -> OperationId {
    cluster.submit(host, key, Request::Read(Read { r: 2, ..read }))
}

#[test]
fn a_hot_cart_that_is_behind_is_sent_few_messages_however_many_requests_wait() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let coordinator = cluster.strangers(&key)[0];
    let sent = cluster.count(move |item| {
        let costs_a_row = item.asks_for_read() || item.asks_for_dots() || item.carries_write();
        costs_a_row && owners.contains(&item.to)
    });
    cluster.hold(|item| item.answers_read() || item.confirms_disk());
    let mut requests = Vec::new();
    for number in 0..1000 {
        requests.push(cluster.begin(coordinator, &key, add(&format!("item{}", number / 10), 1)));
        requests.push(begin_read(&mut cluster, coordinator, &key, Read::default()));
        if number % 10 == 0 {
            cluster.run_for(millis(1));
        }
    }
    cluster.release();
    for request in requests {
        assert!(matches!(
            cluster.wait(request),
            Outcome::Saved { .. } | Outcome::Shown { .. }
        ));
    }
    cluster.run_for(millis(100));
    assert!(
        sent.get() < 400,
        "2,000 requests cost the owners {} messages",
        sent.get()
    );

    let row = cluster.stored(owners[0], &key);
    assert!(row.items().count() == 100 && row.items().all(|(_, quantity)| quantity == 10));
    assert!(
        row.run_count() < 150,
        "a line's adds should share runs, yet there are {}",
        row.run_count()
    );
    cluster.finish();
}

#[test]
fn one_slow_convoy_holds_the_next_back_though_few_are_under_way() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    cluster.hold(|item| item.answers_read());
    let slow = begin_read(&mut cluster, a, &key, Read::default());
    cluster.run_for(millis(20));
    let its_answer = cluster
        .take_held()
        .into_iter()
        .find(|item| item.answers_read())
        .unwrap();
    cluster.run_for(millis(400));
    begin_read(&mut cluster, a, &key, Read::default());
    cluster.deliver(its_answer);
    cluster.wait(slow);

    for _ in 0..5 {
        begin_read(&mut cluster, a, &key, Read::default());
        cluster.run_for(millis(20));
    }
    cluster.release();
    cluster.finish();
    assert_eq!(cluster.counters().get("shared_reads"), 4);
}

#[test]
fn one_of_a_crowd_sends_stalled_owners_no_further_question_for_the_same_key() {
    let (key, mut cluster) = (cart("{k}hot"), crate::sharing::cluster_of(10));
    let entry = cluster.strangers(&key)[0];
    cluster.read(entry, &key);
    cluster.hold(move |item| item.to == entry && item.answers_read());
    let first = begin_read(&mut cluster, entry, &key, Read::default());
    cluster.run_for(millis(250));
    let questions = cluster.count(move |item| item.from == entry && item.asks_for_read());
    let mut reads = vec![first];
    for _ in 0..5 {
        reads.push(begin_read(&mut cluster, entry, &key, Read::default()));
        cluster.run_for(millis(100));
    }
    assert_eq!(questions.get(), 0);
    reads.push(begin_read(
        &mut cluster,
        entry,
        &cart("{k}cold"),
        Read::default(),
    ));
    cluster.run_for(millis(30));
    assert!(questions.get() > 0, "another key has waited");
    cluster.release();
    for read in reads {
        cluster.wait(read);
        assert_eq!(cluster.says(read), "nothing");
    }
    cluster.finish();
}

#[test]
fn a_reader_does_not_share_a_read_that_began_before_it_asked() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.hold(move |item| item.to == a && (item.answers_read() || item.carries_write()));
    let early =
        Vec::from_iter((0..CROWD).map(|_| begin_read(&mut cluster, a, &key, Read::default())));
    cluster.run_for(millis(15));
    cluster.save(b, &key, add("mug", 1));
    let late = begin_read(&mut cluster, a, &key, Read::default());
    cluster.release();
    cluster.wait(late);
    assert_eq!(
        [cluster.says(early[0]), cluster.says(late)],
        ["nothing", "1 mug"]
    );
    cluster.finish();
}

#[test]
fn a_token_that_cannot_be_met_degrades_only_its_own_reader() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three());
    cluster.isolate(&[c]);
    let unseen = cluster.save(
        c,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    let plain =
        Vec::from_iter((0..CROWD).map(|_| begin_read(&mut cluster, a, &key, Read::default())));
    let demanding = begin_read(
        &mut cluster,
        a,
        &key,
        Read {
            after: vec![unseen],
            ..Read::default()
        },
    );
    cluster.wait(demanding);
    assert_eq!(cluster.says(demanding), "nothing (degraded)");
    assert!(
        plain
            .into_iter()
            .all(|read| cluster.says(read) == "nothing")
    );
    assert!(cluster.counters().get("shared_reads") > 0);
    cluster.finish();
}

#[test]
fn a_convoy_takes_no_more_than_a_message_and_an_allocation_can_hold() {
    let (mut cluster, [a, ..]) = three();
    let largest = Rc::new(Cell::new(0));
    let seen = largest.clone();
    cluster.watch(move |item| {
        seen.set(
            seen.get()
                .max(item.bytes() * usize::from(item.carries_write())),
        )
    });
    let mut writes = Vec::new();
    for number in 0..12 {
        writes.push(cluster.begin(a, &object("k"), put(None, &format!("large{number}"))));
        writes.push(cluster.begin(a, &cart("k"), add("mug", 1_000_000_000)));
    }
    writes.into_iter().for_each(|write| _ = cluster.wait(write));
    assert_eq!(cluster.shows(a, &cart("k")), "12000000000 mug");
    assert!(largest.get() < 2 << 20);
}

/// Each comes in a turn of its own, and the witness answers within a millisecond.
#[test]
fn a_busy_entrys_writes_share_steps_and_shipments() {
    const WRITES: usize = 400;
    let (mut cluster, owners) = nine(&cart("k"));
    let entry = owners[0];
    let keys = (0..).map(|number| cart(&format!("k{number}")));
    let keys = keys.filter(|it| cluster.owners(it) == cluster.owners(&cart("k")));
    let keys = Vec::from_iter(keys.take(WRITES));
    let shipments = cluster.count(move |it| it.to == owners[1] && it.carries_write());
    let mut writes = Vec::new();
    for key in &keys {
        writes.push(cluster.begin(entry, key, add("mug", 1)));
        cluster.run_for(millis(1) / 2);
    }
    for write in writes {
        assert!(matches!(cluster.wait(write), Outcome::Saved { .. }));
    }
    let steps = cluster.counters().get("witness_steps") as usize;
    let shipments = shipments.get();
    assert!(
        steps.max(shipments) < WRITES / 4,
        "{WRITES} writes took {steps} steps and {shipments} shipments"
    );
    cluster.finish();
}
