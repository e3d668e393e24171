//! Short runs of the benchmarks. They check answers, counts and bytes, and no times.
//!
//! Carts and partitions are scaled down together, because much of what repair and moves send is paid once
//! for each partition. Runs this small vary, so ratios of bytes have some leeway over their targets.

use std::sync::Mutex;

use cartwheel_scenarios::Scenario;
use clap::Parser;

/// Each takes every core that a small machine has.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

fn run(command: &str) {
    try_to_run(command).unwrap();
}

fn try_to_run(command: &str) -> anyhow::Result<()> {
    let _turn = ONE_AT_A_TIME.lock();
    let words = ["scenario"].into_iter().chain(command.split_whitespace());
    let scenario = Scenario::parse_from(words.chain([
        "--unpinned",
        "--binary",
        env!("CARGO_BIN_EXE_cartwheel"),
    ]));
    scenario.run()
}

#[test]
fn the_other_drivers_get_right_answers_and_fail_over() {
    for driver in ["pipelined", "unpipelined", "http"] {
        run(&format!(
            "holiday --driver {driver} --fault kill --after --idempotency-keys --nodes-per-dc 2 --links none \
             --partitions 64 --rate 1000 --carts 2000 --warm-up 0 --seconds 3"
        ));
    }
}

#[test]
fn a_hot_cart_stays_small_through_a_split_and_its_issuers_death() {
    run(
        "hot-cart --new-items --nodes-per-dc 3 --partitions 64 --writes 500 --reads 250 --others 200 --seconds 10 \
         --most-bytes 2250",
    );
}

/// Its contexts are older than the faults are long.
#[test]
fn a_hot_cart_of_twenty_items_stays_small_although_its_edits_span_those_faults() {
    run(
        "hot-cart --nodes-per-dc 3 --partitions 64 --writes 500 --reads 250 --others 200 --seconds 10 --most-bytes 2400",
    );
}

#[test]
fn a_hot_object_keeps_few_siblings_or_all_of_them() {
    run(
        "hot-object --nodes-per-dc 1 --links none --partitions 64 --clients 8 --rounds 30 --blind-puts 3000",
    );
}

#[test]
fn churn_sends_little_more_than_what_changed_owner() {
    run(
        "churn --links none --partitions 128 --carts 500 --cold-carts 60000 --rate 200 --gap 3 --after 3 --no-burst --leeway 1.25",
    );
}

#[test]
fn repair_sends_a_few_times_the_size_of_what_differs() {
    // On a starved machine a walk may stall for so long that the other peer begins its own.
    run("repair --links none --partitions 2048 --carts 125000 --idle 2 --leeway 1.6");
}

#[test]
fn carts_that_were_loaded_in_bulk_are_served_through_a_kill_and_a_salvage() {
    run(
        "larger-than-memory --gigabytes 0.005 --memory-mib 0 --parts compaction,salvage --rate 500 --seconds 2",
    );
}

#[test]
fn a_node_that_was_loaded_in_bulk_comes_back_on_an_old_disk_and_an_empty_one() {
    run(
        "at-size --keys 50000 --memory-mib 0 --links none --parts old-disk,empty-disk,join --rate 100",
    );
}

#[test]
fn mirrored_nodes_found_a_cluster_take_a_join_and_a_leave_and_serve_a_load() {
    run(
        "many-nodes --nodes-per-dc 2 --links none --partitions 64 --idle 1 --rate 500 \
         --warm-up 0 --seconds 2 --carts 1000",
    );
}

/// Open bugs of `docs/known-issues.md`. The tests are expected to fail.
mod known_issues {
    #[test]
    #[should_panic = "the rejoin sent too much"]
    fn a_data_center_rejoins_for_three_times_the_size_of_what_changed() {
        let rejoin =
            "rejoin --partitions 32 --carts 1500 --rate 2000 --before 1 --outage 9 --after 1";
        // Runs send 3.2 to 4.3 times that size, so one could meet the target by luck. A fix must meet it three times in a row.
        if let Err(error) = (0..3).try_for_each(|_| super::try_to_run(rejoin)) {
            let misses = error.to_string();
            let is_only_bytes = misses.starts_with("Background bytes") && !misses.contains("; ");
            assert!(is_only_bytes, "{error:?}");
            let ratio = misses
                .rsplit("= ")
                .next()
                .and_then(|it| it.split(',').next());
            assert!(
                ratio.unwrap().parse::<f64>().unwrap() < 5.0,
                "it has got worse: {misses}"
            );
            panic!("the rejoin sent too much: {misses}");
        }
    }
}
