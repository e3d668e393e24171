//! Random search, as CI runs it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cartwheel_sim::KnownIssue;
use cartwheel_sim::search::{
    FIRST_EXPIRY_SEED, FIRST_FULL_CART_SEED, FIRST_LARGE_SEED, FIRST_MERGE_SEED,
    FIRST_OLD_CONTEXT_SEED, FIRST_OUTAGE_SEED, FIRST_RENEWAL_SEED, FIRST_REVERT_SEED, Report,
    UPGRADE_SEEDS, run, run_and_mend, search,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An open bug: these seeds are expected to fail, for a late write and nothing else. Any change to the protocol gives every
/// seed another run, and `scripts/late-seeds` then writes the list again.
const LATE_SEEDS: &str = include_str!("late-seeds.txt");

/// Some builds never settle under this seed: see `journal/slow-or-cut.md`.
const THIN_LINK_SEED: u64 = 1859;

/// `scripts/late-seeds` lists no seed with a write that takes longer. The slowest links of a search have round trips of 8 s.
const LATEST_LISTED: Duration = Duration::from_secs(35);

/// Each listed seed, with the time that its writes may take.
fn listed_bounds(seeds: &Range<u64>) -> BTreeMap<u64, Duration> {
    let parse = |line: &str| {
        let (seed, rest) = line.split_once(": within ")?;
        let millis = rest.split_once(" ms: ")?.0.parse().ok()?;
        Some((seed.parse().ok()?, Duration::from_millis(millis)))
    };
    (LATE_SEEDS.lines())
        .map(|line| parse(line).expect("a line begins `SEED: within N ms: `"))
        .filter(|(seed, _)| seeds.contains(seed))
        .collect()
}

/// The share of runs that may meet a known issue, so that no new bug hides behind it. See `journal/narrowing-the-excuses.md`.
fn most_percent(issue: KnownIssue) -> u64 {
    match issue {
        KnownIssue::RefusedAsRevertIsNoticed => 70,
        KnownIssue::WriteWaitsForMembersOrLeases => 25,
        KnownIssue::MissedUntilLinkIsMeasured
        | KnownIssue::StaleUntilRevertIsNoticed
        | KnownIssue::WriteInSnapshotIsMadeAgain => 1,
    }
}

/// Fails unless exactly the listed seeds have a late write, each within its bound, and no seed breaks any other promise.
fn check(seeds: Range<u64>) -> Report {
    let report = search(seeds.clone(), cartwheel_sim::cores(), |report| {
        let others = report.failures.iter().filter(|it| it.only_late.is_none());
        others.count() >= 3
    });
    let mut listed = BTreeMap::new();
    if std::env::var_os("CARTWHEEL_LIST_LATE_SEEDS").is_none() {
        listed = listed_bounds(&seeds);
    } else {
        for late in &report.failures {
            if let Some(took) = late.only_late.filter(|took| *took <= LATEST_LISTED) {
                let (seed, millis) = (late.seed, took.as_micros().div_ceil(1000) as u64);
                println!("late seed {seed}: within {millis} ms: {:.200}", late.why);
                listed.insert(seed, Duration::from_millis(millis));
            }
        }
    }
    let mut surprises = Vec::new();
    for failure in &report.failures {
        match failure.only_late.zip(listed.remove(&failure.seed)) {
            Some((took, bound)) if took <= bound.min(LATEST_LISTED) => {}
            Some((_, bound)) => surprises.push(format!("{failure}\nIts bound is {bound:?}.")),
            None => surprises.push(failure.to_string()),
        }
    }
    for (issue, runs) in &report.known_issues {
        if runs.len() as u64 > 4 + report.seeds * most_percent(*issue) / 100 {
            surprises.push(format!(
                "in {} runs of {}, {issue}",
                runs.len(),
                report.seeds
            ));
        }
    }
    let passed = listed.range(..seeds.start + report.seeds);
    surprises.extend(passed.map(|(seed, _)| format!("seed {seed} is listed as late, but passed")));
    assert!(
        surprises.is_empty(),
        "{}\nIf a change to the protocol has only moved the late writes to other seeds, run scripts/late-seeds.",
        surprises.join("\n")
    );
    report
}

#[test]
fn two_thousand_seeds_keep_the_promises_and_reach_the_rare_paths() {
    let report = check(0..2000);

    for rare in [
        "actors_retired",
        "caught_up_from_owners",
        "twins_aliased",
        "receipts_fetched",
        "allocations_voided",
        "cursors_unknown",
        "rows_salvaged",
        "shared_reads",
        "shared_writes",
        "short_writes",
        "homes_left",
        "searches",
        "cold start of everything",
        "disk rolled back",
        "fsync failed",
        "join under an old name",
        "leaver started again",
        "machine reverted",
        "machine reverted, clock and all",
        "removal",
        "removal of a running node",
        "replacement",
        "unsynced batch lost",
        "syncs_abandoned",
        "datagram dropped from a full inbox",
        "datagram dropped from a full link",
        "message too large for its path's datagrams",
        "disk hangs",
        "links delayed by degrees",
        "settled with slowness unhealed",
        "write saved after over 2 s, for want of healthy nodes",
    ] {
        assert!(
            report.runs_reaching(rare) >= 10,
            "the search no longer reaches {rare}\n{report}"
        );
    }
}

/// Some builds never settle under this seed: see `journal/bugs/upkeep-keeps-a-link-full.md`.
const FULL_LINK_SEED: u64 = FIRST_LARGE_SEED + 6;

#[test]
fn clusters_of_over_a_hundred_nodes_keep_the_promises() {
    check(FIRST_LARGE_SEED..FULL_LINK_SEED);
    check(FULL_LINK_SEED + 1..FIRST_LARGE_SEED + 8);
}

#[test]
#[should_panic = "the cluster never settles"]
fn a_large_cluster_settles_across_a_link_that_stays_full() {
    check(FULL_LINK_SEED..FULL_LINK_SEED + 1);
}

/// A run that never settles has neither its history nor its final copies checked.
#[test]
fn a_large_cluster_has_given_right_answers_across_a_link_that_was_full() {
    run_and_mend(FULL_LINK_SEED);
}

#[test]
fn a_data_center_of_nine_settles_behind_a_link_that_stays_full() {
    check(THIN_LINK_SEED..THIN_LINK_SEED + 1);
}

#[test]
fn restarts_in_long_outages_keep_the_promises() {
    let report = check(FIRST_OUTAGE_SEED..FIRST_OUTAGE_SEED + 200);
    for path in ["caught_up_from_a_cover", "covered_reads"] {
        assert!(
            report.runs_reaching(path) >= 50,
            "the search no longer reaches {path}\n{report}"
        );
    }
}

#[test]
fn an_add_to_one_starved_node_after_the_deadline_stays_though_its_clock_is_set_back() {
    check(FIRST_RENEWAL_SEED + 252..FIRST_RENEWAL_SEED + 253);
}

#[test]
fn clusters_whose_carts_are_often_full_keep_the_promises() {
    let report = check(FIRST_FULL_CART_SEED..FIRST_FULL_CART_SEED + 400);
    for path in ["full_cart_refusals", "size_checks_undecided"] {
        assert!(
            report.runs_reaching(path) >= 50,
            "the search no longer reaches {path}\n{report}"
        );
    }
}

#[test]
fn carts_with_deadlines_keep_the_promises_while_one_clock_is_wrong() {
    let report = check(FIRST_EXPIRY_SEED..FIRST_EXPIRY_SEED + 400);
    for path in [
        "expiries",
        "partial_expiries",
        "carts_swept",
        "wall clock ahead",
        "wall clock behind",
    ] {
        assert!(
            report.runs_reaching(path) >= 50,
            "the search no longer reaches {path}\n{report}"
        );
    }
}

#[test]
fn renewals_that_are_saved_across_cuts_hold() {
    check(FIRST_RENEWAL_SEED..FIRST_RENEWAL_SEED + 400);
}

/// See `journal/bugs/fresh-renewal-seeds.md`.
#[test]
fn a_read_that_hears_no_other_clock_shows_no_expired_cart() {
    let seed = FIRST_RENEWAL_SEED + 553;
    for failure in search(seed..seed + 1, 1, |_| false).failures {
        assert!(failure.only_late.is_some(), "{failure}");
    }
}

#[test]
fn removals_with_old_contexts_bring_no_expired_line_back() {
    let report = check(FIRST_OLD_CONTEXT_SEED..FIRST_OLD_CONTEXT_SEED + 200);
    assert!(report.runs_reaching("writes_amended") >= 50, "{report}");
}

#[test]
fn machines_that_are_reverted_at_any_moment_issue_no_dot_twice() {
    let report = check(FIRST_REVERT_SEED..FIRST_REVERT_SEED + 400);
    for path in [
        "machine reverted in mid-request",
        "single_use_actors",
        "writes_numbered_again",
    ] {
        assert!(
            report.runs_reaching(path) >= 20,
            "the search no longer reaches {path}\n{report}"
        );
    }
}

#[test]
fn merges_and_checkouts_leave_each_unit_in_one_place() {
    let report = check(FIRST_MERGE_SEED..FIRST_MERGE_SEED + 400);
    for (path, runs) in [
        ("unit in one place", 380),
        ("unit expired", 100),
        ("partition", 50),
    ] {
        assert!(
            report.runs_reaching(path) >= runs,
            "the search no longer reaches {path}\n{report}"
        );
    }
}

#[test]
fn unfinished_upgrades_keep_the_promises() {
    for (first, count) in [
        (0, 200),
        (FIRST_MERGE_SEED, 150),
        (FIRST_OUTAGE_SEED, 50),
        (FIRST_OLD_CONTEXT_SEED, 100),
    ] {
        let report = check(UPGRADE_SEEDS + first..UPGRADE_SEEDS + first + count);
        assert!(report.runs_reaching("upgrade finished") >= 10, "{report}");
    }
}

#[test]
fn a_seed_always_gives_the_same_run() {
    let fingerprints = || {
        (0..20)
            .map(|seed| run(seed, false).fingerprint)
            .collect::<Vec<_>>()
    };
    let (first, second) = (
        fingerprints(),
        std::thread::spawn(fingerprints).join().unwrap(),
    );
    assert_eq!(first, second);
    assert_ne!(first[0], first[1]);
}
