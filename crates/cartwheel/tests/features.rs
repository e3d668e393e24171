//! Short runs of the search of features, in `testing/features`. They judge losses and wrong answers, and no times.

use std::process::{Command, Output};
use std::sync::Mutex;

/// Each takes every core that a small machine has.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// All but those in which a cart's lines are moved away while another request moves or takes them, and merges with `max`. See the known issues.
const STORIES: &str =
    "marks click checkout login rename expiry shop devices pair turns own born scan";

fn search(words: &str) -> Output {
    let _turn = ONE_AT_A_TIME.lock();
    let seed = std::env::var("TEST_SEED").unwrap_or_else(|_| std::process::id().to_string());
    let words = format!("{seed} {words} --crowd 100 --answers-only --new-only --stories {STORIES}");
    let folder = tempfile::tempdir().unwrap();
    let output = Command::new(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../testing/features/run"
    ))
    .args(words.split(' '))
    .arg("--out")
    .arg(folder.path().join("record"))
    .env("CARTWHEEL", env!("CARGO_BIN_EXE_cartwheel"))
    .output()
    .unwrap();
    let said = [&output.stdout[..], &output.stderr].concat();
    println!("run {words}\n{}", String::from_utf8_lossy(&said));
    output
}

fn assert_finds_nothing(words: &str) {
    assert!(search(words).status.success(), "the search failed");
}

#[test]
fn every_feature_answers_rightly_while_nodes_restart() {
    assert_finds_nothing("restarts --seconds 20");
}

#[test]
fn every_feature_answers_rightly_while_joins_and_leaves_overlap() {
    assert_finds_nothing("overlaps --seconds 1");
}

#[test]
fn every_feature_answers_rightly_with_over_25_members() {
    assert_finds_nothing("calm --nodes 27 --seconds 15");
}

#[test]
fn the_search_notices_what_eight_wiped_disks_lose() {
    let output = search("sabotage --seconds 1");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("DBSIZE is wrong"));
}
