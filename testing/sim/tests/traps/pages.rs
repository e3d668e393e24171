//! An object's page is empty only if no version is live from there on, and the pages show each version once.

use cartwheel_checker::{Change, OperationId, Outcome, Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, millis, object, put};

use crate::three;

/// Seven versions, two to a page, of which `lagging` never hears that the first six were deleted. The
/// third owner is down. Also returns the last delete.
fn one_live_version_behind_three_dead_pages(key: &Key) -> (Cluster, [Host; 2], OperationId) {
    let (mut cluster, [current, down, lagging]) = three();
    for number in 1..=7 {
        cluster.save(
            current,
            key,
            Write {
                w: 3,
                ..put(None, &format!("large{number}"))
            },
        );
    }
    cluster.hold(move |item| item.to == lagging && item.may_bring_write());
    let deletes = [(); 3].map(|()| {
        let page = cluster.read_with(
            down,
            key,
            Read {
                r: 1,
                ..Read::default()
            },
        );
        cluster.save(
            down,
            key,
            Write {
                changes: vec![Change::Delete],
                ..put(Some(page), "")
            },
        )
    });
    cluster.crash(down);
    (cluster, [current, lagging], deletes[2])
}

#[test]
fn a_page_is_not_empty_because_a_replica_filled_its_own_with_dead_versions() {
    let key = object("k");
    let (mut cluster, coordinators, _) = one_live_version_behind_three_dead_pages(&key);
    for coordinator in coordinators {
        assert_eq!(cluster.shows(coordinator, &key), "1 large7");
    }
    cluster.finish();
}

#[test]
fn a_read_that_asks_past_dead_versions_keeps_its_token() {
    let key = object("k");
    let (mut cluster, [_, lagging], delete) = one_live_version_behind_three_dead_pages(&key);
    let read = cluster.read_with(
        lagging,
        &key,
        Read {
            r: 1,
            after: vec![delete],
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(read), "1 large7");
    cluster.finish();
}

/// Found by random search. The retry's twin may sort before a page that has been read, or after.
#[test]
fn a_version_is_shown_once_wherever_its_twin_turns_up_and_whenever() {
    for seed in 0..12 {
        let shape = Shape {
            nodes_per_dc: 1,
            partitions: 1,
            ..Shape::default()
        };
        let (key, mut cluster) = (object("k"), Cluster::settled(shape, seed));
        let [a, b, c] = [0, 1, 2];
        let keyed = Write {
            idempotency_key: Some(1),
            ..put(None, "v")
        };
        for name in ["large1", "large2"] {
            cluster.save(
                a,
                &key,
                Write {
                    w: 3,
                    ..put(None, name)
                },
            );
        }
        let cut = cluster.cut(&[c], &[a]);
        cluster.hold(move |item| item.to == c && item.may_bring_write());
        cluster.save(a, &key, keyed.clone());
        let early_page = cluster.read(b, &key);
        cluster.save(c, &key, Write { w: 1, ..keyed });
        cluster.mend(cut);
        cluster.finish();

        let late_page = cluster.read(b, &key);
        for mut page in [early_page, late_page] {
            let mut shown = cluster.says(page);
            while let Some(Outcome::Shown { more: true, .. }) = cluster.outcome(page) {
                page = cluster.read_with(
                    b,
                    &key,
                    Read {
                        r: 2,
                        page: Some(page),
                        ..Read::default()
                    },
                );
                shown += &cluster.says(page);
            }
            assert_eq!(shown.matches("1 v").count(), 1, "seed {seed}: {shown}");
        }
    }
}

/// Found by random search. The last page comes from replicas that have one twin, and no word of the other.
#[test]
fn nor_is_it_shown_again_by_replicas_that_have_not_heard_of_its_twin() {
    for seed in 0..12 {
        let shape = Shape {
            nodes_per_dc: 1,
            partitions: 1,
            ..Shape::default()
        };
        let (key, mut cluster) = (object("k"), Cluster::settled(shape, seed));
        let [a, b, c] = [0, 1, 2];
        let keyed = Write {
            idempotency_key: Some(1),
            ..put(None, "v")
        };
        for name in ["large1", "large2", "large3"] {
            cluster.save(
                a,
                &key,
                Write {
                    w: 3,
                    ..put(None, name)
                },
            );
        }
        cluster.hold(move |item| item.from == c);
        cluster.save(
            c,
            &key,
            Write {
                w: 1,
                ..keyed.clone()
            },
        );
        cluster.save(a, &key, keyed);
        cluster.run_for(millis(100));

        let mut page = cluster.read_with(
            c,
            &key,
            Read {
                r: 1,
                ..Read::default()
            },
        );
        let mut shown = cluster.says(page);
        while let Some(Outcome::Shown { more: true, .. }) = cluster.outcome(page) {
            page = cluster.read_with(
                b,
                &key,
                Read {
                    r: 2,
                    page: Some(page),
                    ..Read::default()
                },
            );
            shown += &cluster.says(page);
        }
        assert_eq!(shown.matches("1 v").count(), 1, "seed {seed}: {shown}");
        cluster.finish();
    }
}

/// Found by random search. Two large versions fill a page, and so do their twins, which the next page must leave out.
#[test]
fn a_page_is_not_empty_because_a_replica_filled_its_own_with_twins_that_were_shown() {
    for seed in 0..12 {
        let shape = Shape {
            nodes_per_dc: 1,
            partitions: 1,
            ..Shape::default()
        };
        let (key, mut cluster) = (object("k"), Cluster::settled(shape, seed));
        let [a, b, c] = [0, 1, 2];
        // Only C's witness is in its reach. With none, each of its writes would have an actor of its own.
        cluster.hold(move |item| {
            (item.from == c || item.to == c) && !(item.asks_witness() || item.witnesses_step())
        });
        for (host, others) in [(a, ["large3", "large4"]), (c, ["large5", "large6"])] {
            for (number, name) in [(1, "large1"), (2, "large2")] {
                cluster.save(
                    host,
                    &key,
                    Write {
                        w: 1,
                        idempotency_key: Some(number),
                        ..put(None, name)
                    },
                );
            }
            // The twins sort by their issuers, in either order. Each pair is followed by a page with no twins.
            for name in others {
                cluster.save(
                    host,
                    &key,
                    Write {
                        w: 1,
                        ..put(None, name)
                    },
                );
            }
        }
        cluster.take_held();
        cluster.release();
        cluster.settle();
        let first = cluster.read(b, &key);
        assert_eq!(cluster.says(first), "1 large1, 1 large2");

        // Once the page at the cursor is deleted, the twins come first.
        let after_first = Read {
            r: 2,
            page: Some(first),
            ..Read::default()
        };
        let second = cluster.read_with(b, &key, after_first.clone());
        let pages = ["1 large3, 1 large4", "1 large5, 1 large6"];
        let left = pages[usize::from(cluster.says(second) == pages[0])];
        cluster.save(
            b,
            &key,
            Write {
                w: 3,
                changes: vec![Change::Delete],
                ..put(Some(second), "")
            },
        );
        let second_again = cluster.read_with(b, &key, after_first);
        assert_eq!(cluster.says(second_again), left, "seed {seed}");
        cluster.finish();
    }
}

/// The first page shows the first attempt. The retry then takes dots of its own, which sort into a later page.
#[test]
fn a_put_that_is_retried_between_two_pages_is_shown_once() {
    let [a, b, c] = [0, 1, 2];
    // Twins sort by their issuers, in either order.
    for (first, second) in [(a, c), (c, a)] {
        let (key, mut cluster) = (
            object("k"),
            Cluster::settled(
                Shape {
                    nodes_per_dc: 1,
                    ..Shape::default()
                },
                0,
            ),
        );
        let attempt = Write {
            idempotency_key: Some(1),
            w: 1,
            ..put(None, "v")
        };
        cluster.hold(move |item| {
            item.to == second && (item.may_bring_write() || item.perhaps().shares_records())
        });
        cluster.save(first, &key, attempt.clone());
        for name in ["large1", "large2", "large3"] {
            cluster.save(first, &key, put(None, name));
        }
        let mut page = cluster.read(b, &key);
        cluster.save(second, &key, attempt);
        cluster.finish();

        let mut shown = cluster.says(page);
        while let Some(Outcome::Shown { more: true, .. }) = cluster.outcome(page) {
            let next = Read {
                r: 3,
                page: Some(page),
                ..Read::default()
            };
            page = cluster.read_with(b, &key, next);
            shown += &cluster.says(page);
        }
        let copies = shown.matches("1 v").count();
        assert!(copies > 0, "{shown}");
        assert_eq!(copies, 1, "one put is shown on two pages");
    }
}

/// The twin is so large that the replicas' next page holds nothing else.
#[test]
fn a_page_is_not_empty_because_it_began_with_the_retry_of_a_put_that_was_shown() {
    let [a, b, c] = [0, 1, 2];
    for (first, second) in [(a, c), (c, a)] {
        let shape = Shape {
            nodes_per_dc: 1,
            ..Shape::default()
        };
        let (key, mut cluster) = (object("k"), Cluster::settled(shape, 0));
        let attempt = |number| Write {
            idempotency_key: Some(number),
            w: 1,
            ..put(None, &format!("large{number}"))
        };
        cluster.hold(move |item| {
            item.to == second && (item.may_bring_write() || item.perhaps().shares_records())
        });
        for number in 1..=4 {
            cluster.save(first, &key, attempt(number));
        }
        let mut page = cluster.read(b, &key);
        for number in [1, 2, 5] {
            cluster.save(second, &key, attempt(number));
        }
        cluster.finish();

        let mut shown = cluster.says(page);
        while let Some(Outcome::Shown { more: true, .. }) = cluster.outcome(page) {
            page = cluster.read_with(
                b,
                &key,
                Read {
                    page: Some(page),
                    ..Read::default()
                },
            );
            shown += &cluster.says(page);
        }
        for number in 1..=4 {
            assert_eq!(
                shown.matches(&format!("1 large{number}")).count(),
                1,
                "{shown}"
            );
        }
    }
}
