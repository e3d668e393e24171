//! `kill -9` at any moment. Each test runs itself again as the process to be killed.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use cartwheel_disk::Disk;
use rand::Rng;

use crate::fixture::*;

const VICTIM_DIR: &str = "CARTWHEEL_TEST_VICTIM_DIR";

/// Runs `test` on `dir`, kills it `delay` after it has said "go" and `awaited` more lines, and returns all
/// that it said after "go".
fn kill(test: &str, dir: &Path, awaited: usize, delay: Duration) -> Vec<String> {
    let mut command = Command::new(env::current_exe().unwrap());
    command
        .args(["--exact", test, "--nocapture"])
        .env(VICTIM_DIR, dir)
        .stderr(Stdio::piped())
        .stdout(Stdio::null());
    let mut victim = command.spawn().unwrap();
    let mut lines = BufReader::new(victim.stderr.take().unwrap())
        .lines()
        .map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "go");
    let mut said: Vec<_> = lines.by_ref().take(awaited).collect();
    thread::sleep(delay);
    victim.kill().unwrap();
    victim.wait().unwrap();
    said.extend(lines);
    said
}

#[test]
fn every_saved_commit_survives_whole() {
    // Each commit adds a row and rewrites ten, so the number of rows tells which state is due.
    let batch = |commit: u32| rows((0..10).chain([10 + commit]), commit);
    let commits_in = |found: &Entries| found.len().saturating_sub(10) as u32;
    if let Some(dir) = env::var_os(VICTIM_DIR) {
        eprintln!("go");
        let storage = open_with_buffer(dir.as_ref(), 32 << 10);
        for commit in (commits_in(&everything(&storage).unwrap())..).take(10_000) {
            storage.commit(&batch(commit)).unwrap();
            eprintln!("{commit}");
        }
        return;
    }

    let (mut node, mut commits) = (Node::new(), 0);
    // On a slow disk the first forty may all die while opening, so the rest are left to commit first.
    for (awaited, round) in (0..40)
        .map(|round| (0, round))
        .chain((0..10).map(|round| (1, round)))
    {
        let delay = Duration::from_micros(rand::rng().random_range(0..=round * 4_000));
        let said = kill(
            "crash::every_saved_commit_survives_whole",
            node.dir.path(),
            awaited,
            delay,
        );
        let saved = said
            .last()
            .map_or(commits, |commit| commit.parse::<u32>().unwrap() + 1);
        // A copy, so that the next victim has the recovery to do, and can be killed in it.
        let copy = node.copy();
        let (storage, found) = copy.recover();
        assert!(!storage.is_salvaged() && (saved..=saved + 1).contains(&commits_in(&found)));
        (commits..commits_in(&found)).for_each(|commit| apply(&mut node.expected, &batch(commit)));
        commits = commits_in(&found);
        assert_eq!(found, node.expected);
    }
    assert!(commits >= 10);
}

#[test]
fn a_salvage_can_be_killed_at_any_point() {
    if let Some(dir) = env::var_os(VICTIM_DIR) {
        eprintln!("go");
        open(dir.as_ref());
        return;
    }

    let mut node = Node::new();
    node.table_of(rows(0..20_000, 0));
    node.commit(&node.open(), rows(19_000..21_000, 1));
    fs::remove_file(&node.files("CURRENT")[0]).unwrap();
    let (trial, started) = (node.copy(), Instant::now());
    trial.open();
    let whole = started.elapsed();

    for step in 0..12 {
        let copy = node.copy();
        for _ in 0..2 {
            kill(
                "crash::a_salvage_can_be_killed_at_any_point",
                copy.dir.path(),
                0,
                whole * step / 10,
            );
        }
        let (storage, found) = copy.recover();
        assert!(storage.is_salvaged() && found == node.expected);
        assert_eq!(
            fs::read_dir(copy.dir.path()).unwrap().count(),
            3,
            "something was left beside the identity, the engine and the reserve"
        );
    }
}
