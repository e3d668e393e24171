//! The storm scenarios, in clusters small enough to simulate in a minute or so, and three of them at the full size.

use std::process::Command;
use std::{env, thread};

use cartwheel_sim::storm::{Report, Scenario, Storm};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const IS_ALONE: &str = "CARTWHEEL_STORM_IS_ALONE";

/// With leases, and with quorum reads.
fn assert_passes(storm: &Storm) {
    assert_passes_with(storm, &[false, true]);
}

fn assert_passes_with(storm: &Storm, quorum_reads: &[bool]) {
    check(storm, quorum_reads, |it| assert!(it.passed(), "{it}"));
}

/// A storm's limit on memory is on its whole process, so the test runs again in one of its own.
fn check(storm: &Storm, quorum_reads: &[bool], judge: fn(&Report)) {
    let thread = thread::current();
    // Tests that run one at a time may have no threads of their own.
    let test = thread.name().filter(|name| *name != "main");
    if let Some(test) = test.filter(|_| env::var_os(IS_ALONE).is_none()) {
        let mut alone = Command::new(env::current_exe().unwrap());
        let output = alone
            .args([test, "--exact", "--show-output"])
            .env(IS_ALONE, "1")
            .output();
        let said = String::from_utf8(output.unwrap().stdout).unwrap();
        // An expected failure must fail in this process too.
        return assert!(
            said.contains("ok. 1 passed") && !said.contains("should panic"),
            "{said}"
        );
    }
    for &quorum_reads in quorum_reads {
        let storm = Storm {
            quorum_reads,
            ..storm.clone()
        };
        let report = storm.run(|line| println!("{line}"));
        judge(&report);
    }
}

#[test]
fn empty_nodes_found_a_cluster_under_load_within_thirty_seconds() {
    assert_passes(&Storm::new(Scenario::Founding, 60));
}

#[test]
fn a_hundred_and_fifty_empty_nodes_found_a_cluster_under_load_within_thirty_seconds() {
    assert_passes(&Storm::new(Scenario::Founding, 150));
}

#[test]
fn a_whole_cluster_restarts_under_load_within_thirty_seconds() {
    assert_passes(&Storm::new(Scenario::Restart, 120));
}

/// With the load that each node had in the storms on real machines.
fn under_real_load(scenario: Scenario) -> Storm {
    Storm {
        scale: 100.0,
        after: 20,
        ..Storm::new(scenario, 60)
    }
}

/// The usual limit on read p99 is among the [`known_issues`].
#[test]
fn a_machines_power_cut_starts_no_storm() {
    check(
        &under_real_load(Scenario::PowerCut),
        &[false, true],
        |report| {
            for limit in report.limits().iter().filter(|it| !it.is_kept) {
                assert_eq!(limit.name, "read p99 under 100 ms", "{report}");
                let millis = limit.figure.split(' ').next().unwrap();
                assert!(millis.parse::<u64>().unwrap() < 2000, "{report}");
            }
        },
    );
}

#[test]
fn slow_disks_everywhere_start_no_storm() {
    assert_passes(&under_real_load(Scenario::SlowDisks));
}

/// The burst at a rejoin grows with the number of pairs of nodes, and hardly shows with 150 nodes or fewer.
#[test]
fn a_data_centers_rejoin_starts_no_storm() {
    let storm = Storm {
        scale: 30.0,
        ..Storm::new(Scenario::DatacenterCut, 210)
    };
    assert_passes_with(&storm, &[true]);
}

#[test]
fn a_data_centers_rejoin_starts_no_storm_with_local_reads() {
    let storm = Storm {
        scale: 30.0,
        ..Storm::new(Scenario::DatacenterCut, 210)
    };
    assert_passes_with(&storm, &[false]);
}

/// No protocol could serve this load through these links, so this shows that the verdict can fail.
#[test]
fn links_that_are_too_thin_for_the_load_break_the_limits_but_cause_no_wrong_answer() {
    let storm = Storm {
        link_scale: Some(1.0),
        mend_links: true,
        after: 0,
        ..Storm::new(Scenario::PowerCut, 30)
    };
    let limits = storm.run(|line| println!("{line}")).limits();
    let is_kept = |name| {
        limits
            .iter()
            .find(|limit| limit.name == name)
            .expect("it is a limit")
            .is_kept
    };
    assert!(
        !is_kept("calm before the fault") && !is_kept("read p99 under 100 ms"),
        "{limits:?}"
    );
    // At rest, every final copy is checked too.
    assert!(
        is_kept("right answers") && is_kept("comes to rest"),
        "{limits:?}"
    );
}

/// Such links save no write under one seed in three, in every release so far. So half of the seeds must save one.
#[test]
fn links_that_stay_too_thin_for_the_load_still_save_some_writes() {
    let saves_a_write = |seed: &u64| {
        let storm = format!("power-cut --nodes 30 --link-scale 1 --after 0 --rest 0 --seed {seed}");
        run_with_right_answers(&Vec::from_iter(storm.split(' '))).contains("ok   right answers")
    };
    assert_eq!((0..12).filter(saves_a_write).take(6).count(), 6);
}

const PROMISED_READ_P99_MS: u64 = 50;

/// In a process of its own, for the limit on memory.
fn run_with_right_answers(storm: &[&str]) -> String {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_cartwheel-sim"));
    simulator.arg("storm").args(storm);
    let said = String::from_utf8(simulator.output().unwrap().stdout).unwrap();
    println!("{said}");
    // This line counts the answers if none is wrong. A storm that is stopped early may have too few.
    let answers = said.lines().find(|line| line.contains("right answers: "));
    let answers = answers.expect("the simulator gave no verdict");
    assert!(answers.ends_with(" final copies"), "{answers}");
    said
}

fn assert_keeps_the_promise(storm: &[&str]) {
    let said = run_with_right_answers(&[&["--nodes", "600", "--quorum-reads"], storm].concat());
    let p99 = (said.lines())
        .find_map(|line| line.split_once("read p99 under 100 ms: "))
        .map(|(_, figure)| figure.split(' ').next().unwrap().parse::<u64>().unwrap());
    let mut broken = Vec::from_iter(said.lines().filter_map(|it| it.strip_prefix("FAIL ")));
    if p99.is_none_or(|p99| p99 > PROMISED_READ_P99_MS) {
        broken.push("read p99 has passed 50 ms");
    }
    assert!(
        broken.is_empty(),
        "the storm has passed its limits: {broken:#?}"
    );
}

/// The history of a whole run takes the simulator to about the 4 GiB at which it would stop one.
#[test]
fn six_hundred_nodes_keep_the_promise_through_a_data_centers_outage() {
    assert_keeps_the_promise(&["datacenter-cut", "--memory", "5"]);
}

/// Storms with the default reads, and at the full size against the promised read p99. Each is an open bug of
/// `docs/known-issues.md`, and is expected to fail.
mod known_issues {
    use super::{
        Scenario, assert_keeps_the_promise, assert_passes, run_with_right_answers, under_real_load,
    };

    #[test]
    #[should_panic = "FAIL read p99 under 100 ms"]
    fn reads_keep_their_p99_through_a_machines_power_cut() {
        assert_passes(&under_real_load(Scenario::PowerCut));
    }

    #[test]
    #[should_panic = "the storm has passed its limits"]
    fn a_hot_cart_whose_owners_limp_starts_no_storm() {
        let storm = "hot-cart --nodes 120 --quorum-reads --after 20";
        let said = run_with_right_answers(&Vec::from_iter(storm.split(' ')));
        // Reads that waited through the last stall are answered in the next window, and traffic stays a little high. Nothing else may fail.
        let mut broken = said.lines().filter_map(|it| it.strip_prefix("FAIL "));
        let is_known = |it: &&str| match it.strip_prefix("bytes back within 1.25x: ") {
            Some(bytes) => bytes < "1.30",
            None => it.starts_with("read p99"),
        };
        assert_eq!(broken.find(|it| !is_known(it)), None);
        assert!(!said.contains("\nFAIL "), "the storm has passed its limits");
    }

    #[test]
    #[should_panic = "the storm has passed its limits"]
    fn six_hundred_nodes_keep_the_promise_once_they_have_founded_a_cluster_under_load() {
        // Its backlog takes over twenty minutes to reach the usual 4 GiB.
        assert_keeps_the_promise(&["founding", "--memory", "3"]);
    }

    #[test]
    #[should_panic = "the storm has passed its limits"]
    fn six_hundred_nodes_keep_the_promise_while_a_hot_carts_owners_limp() {
        assert_keeps_the_promise(&["hot-cart", "--after", "20"]);
    }
}
