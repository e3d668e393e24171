//! Small histories made by hand: each anomaly beside its nearest innocent twin.

use cartwheel_checker::AnomalyKind::*;
use cartwheel_checker::Change::{Clear, Delete};
use cartwheel_checker::*;

/// Builds a history of one key, one operation after another, a second apart.
struct Script {
    history: History,
    key: Key,
    /// Seconds in which nothing was sent.
    waited: u64,
}

const SAVED: Outcome = Outcome::Saved { degraded: false };
const DEGRADED: Outcome = Outcome::Saved { degraded: true };

fn cart() -> Script {
    let setup = Setup { nodes: names("a b c d"), recovery: 0, ..Setup::default() };
    Script { history: History { setup, ..History::default() }, key: Key::Cart("k".into()), waited: 0 }
}

fn object() -> Script {
    Script { key: Key::Object("k".into()), ..cart() }
}

fn names(list: &str) -> Vec<String> {
    list.split_whitespace().map(String::from).collect()
}

/// `"mug=2 cup"` is two mugs and a cup.
fn contents(list: &str) -> Contents {
    let line = |line: &str| match line.split_once('=') {
        Some((name, units)) => (name.into(), units.parse().unwrap()),
        None => (line.into(), 1),
    };
    list.split_whitespace().map(line).collect()
}

fn add(item: &str, units: u64) -> Change {
    Change::Add(item.into(), units)
}

fn set(item: &str, units: u64) -> Change {
    Change::Set(item.into(), units)
}

fn assign(field: &str, value: &str) -> Change {
    Change::Assign(field.into(), value.into())
}

fn remove(item: &str) -> Change {
    Change::Remove(item.into())
}

fn put(value: &str) -> Change {
    Change::Put(value.into())
}

impl Script {
    fn now(&self) -> Time {
        (self.history.operations.len() as u64 + 1 + self.waited) * SECOND
    }

    fn wait(&mut self, seconds: u64) {
        self.waited += seconds;
    }

    fn settle(&mut self) {
        self.history.settled.push(Settled { from: self.now() - 3, by: self.now() - 2 });
    }

    fn push(&mut self, request: Request, outcome: Outcome) -> OperationId {
        let (id, start) = (self.history.operations.len() as u64, self.now());
        let (coordinator, key, end) = ("a".into(), self.key.clone(), start + SECOND / 2);
        self.history.operations.push(Operation {
            id,
            coordinator,
            key,
            start,
            end,
            request,
            outcome,
            reported: None,
        });
        id
    }

    fn send(&mut self, context: Option<u64>, changes: &[Change], outcome: Outcome) -> OperationId {
        let write = Write { w: 2, context, changes: changes.to_vec(), ..Write::default() };
        self.push(Request::Write(write), outcome)
    }

    fn blind(&mut self, change: Change) -> OperationId {
        self.send(None, &[change], SAVED)
    }

    fn edit(&mut self, context: OperationId, change: Change) -> OperationId {
        self.send(Some(context), &[change], SAVED)
    }

    fn attempt(&mut self, change: Change, outcome: Outcome) {
        let write = Write { w: 2, idempotency_key: Some(7), changes: vec![change], ..Write::default() };
        self.push(Request::Write(write), outcome);
    }

    fn ask(&mut self, read: Read, shown: &str, degraded: bool, more: bool) -> OperationId {
        self.push(
            Request::Read(read),
            Outcome::Shown { contents: contents(shown), listing: None, degraded, more },
        )
    }

    fn read(&mut self, shown: &str) -> OperationId {
        self.ask(quorum(), shown, false, false)
    }

    /// A native read in which the field "f" shows `shown`, and lists these values if there are any.
    fn list(&mut self, shown: &str, values: &str, added: u64) -> OperationId {
        let concurrent = Concurrent { field: "f".into(), values: names(values), added };
        let mut listing = Listing {
            concurrent: Vec::from_iter((!values.is_empty()).then_some(concurrent)),
            values: vec![],
        };
        let contents = match shown.parse() {
            Ok(quantity @ 1..) => vec![("f".into(), quantity)],
            _ => {
                listing.values.extend(names(shown).into_iter().map(|value| ("f".into(), value)));
                Vec::new()
            }
        };
        let outcome = Outcome::Shown { contents, listing: Some(listing), degraded: false, more: false };
        self.push(Request::Read(quorum()), outcome)
    }

    fn if_listed(&self, shown: &str, values: &str, added: u64) -> Vec<AnomalyKind> {
        self.with(|script| _ = script.list(shown, values, added))
    }

    /// From now until further notice.
    fn fault(&mut self, kind: FaultKind) {
        self.history.faults.push(Fault { start: self.now() - 1, end: Time::MAX, kind });
    }

    fn lose_disk(&mut self, node: &str, since: Time) {
        self.fault(FaultKind::DiskLost { node: node.into(), since });
    }

    fn found(&self) -> Vec<AnomalyKind> {
        check(&self.history).anomalies.iter().map(|anomaly| anomaly.kind).collect()
    }

    fn with(&self, more: impl FnOnce(&mut Script)) -> Vec<AnomalyKind> {
        let mut script = Script { history: self.history.clone(), key: self.key.clone(), ..*self };
        more(&mut script);
        script.found()
    }

    fn if_read(&self, shown: &str) -> Vec<AnomalyKind> {
        self.with(|script| _ = script.read(shown))
    }

    fn leave(&mut self, copies: &[&str]) {
        for (node, copy) in names("a b c").into_iter().zip(copies) {
            self.history.copies.push(FinalCopy {
                key: self.key.clone(),
                node,
                contents: contents(copy),
                listing: None,
            });
        }
    }

    fn if_left(&self, copies: &[&str]) -> Vec<AnomalyKind> {
        self.with(|script| script.leave(copies))
    }

    /// The quantities of mugs that a read could show now without an alarm.
    fn mugs_allowed(&self) -> Vec<u64> {
        (0..20).filter(|units| self.if_read(&format!("mug={units}")).is_empty()).collect()
    }
}

fn quorum() -> Read {
    Read { r: 2, ..Read::default() }
}

#[test]
fn a_saved_write_must_be_there_at_the_end_even_if_it_was_degraded() {
    let mut s = cart();
    s.send(None, &[add("mug", 2)], DEGRADED);
    assert_eq!(s.if_read(""), []);
    assert_eq!(s.if_left(&["mug=2"]), []);
    assert_eq!(s.if_left(&[""]), [LostWrite]);
    assert_eq!(s.if_left(&["mug=1"]), [LostWrite]);
}

#[test]
fn a_write_is_excused_only_once_w_disks_are_gone() {
    let mut s = cart();
    s.lose_disk("c", 0);
    s.blind(add("mug", 1));
    s.lose_disk("a", 0);
    s.lose_disk("a", 0);
    assert_eq!(s.if_left(&[""]), [LostWrite]);
    let (recent, missed) = (s.now(), s.with(|s| (s.read(""), s.lose_disk("b", 0)).1));
    assert_eq!(missed, [LostWrite], "a later loss is no excuse");
    s.read("mug");
    assert_eq!(s.with(|s| (s.lose_disk("b", recent), s.read("")).0), [LostWrite]);
    assert_eq!(s.with(|s| (s.lose_disk("b", 0), s.read("")).0), []);
    s.history.repaired.push(recent);
    assert_eq!(s.with(|s| (s.lose_disk("b", 0), s.lose_disk("c", 0), s.read("")).0), [LostWrite]);
}

#[test]
fn an_unconfirmed_write_may_come_and_go() {
    let mut s = cart();
    s.send(None, &[add("mug", 1)], Outcome::Unanswered);
    s.read("");
    s.read("mug");
    s.read("");
    assert_eq!(s.if_left(&["mug"]), []);
    assert_eq!(s.if_left(&[""]), []);
}

#[test]
fn a_stale_read_must_say_so_unless_its_quorum_is_too_small() {
    let mut s = cart();
    s.blind(add("mug", 1));
    let then = |read, degraded| s.with(|s| _ = (s.ask(read, "", degraded, false), s.read("mug")));
    assert_eq!(then(quorum(), false), [StaleRead]);
    assert_eq!(then(quorum(), true), []);
    assert_eq!(then(Read { r: 1, ..quorum() }, false), []);
    assert_eq!(then(Read { strict: true, ..quorum() }, true), [StrictButDegraded]);
}

#[test]
fn a_read_that_overlaps_a_write_may_miss_it() {
    let mut s = cart();
    s.blind(add("mug", 1));
    s.history.operations[0].end += SECOND;
    assert_eq!(s.mugs_allowed(), [0, 1]);
}

#[test]
fn a_token_binds_any_read_that_is_not_degraded() {
    let mut s = cart();
    let token = s.send(None, &[add("mug", 1)], DEGRADED);
    let read = Read { r: 1, after: vec![token], ..quorum() };
    assert_eq!(s.with(|s| _ = (s.ask(read.clone(), "", false, false), s.read("mug"))), [StaleRead]);
    assert_eq!(s.with(|s| _ = s.ask(read.clone(), "", true, false)), []);
}

#[test]
fn a_deleted_version_stays_deleted() {
    let mut s = object();
    s.blind(put("v1"));
    let context = s.read("v1");
    s.edit(context, Delete);
    assert_eq!(s.if_left(&[""]), []);
    assert_eq!(s.if_left(&["v1"]), [Revived]);
    assert_eq!(s.if_read("v1"), [Revived]);
}

#[test]
fn a_delete_buries_ancestors_that_unconfirmed_writes_replaced() {
    let mut s = object();
    s.blind(put("v1"));
    for (old, new) in [("v1", "v2"), ("v2", "v3")] {
        let context = s.read(old);
        s.send(Some(context), &[put(new)], Outcome::Unanswered);
    }
    assert_eq!(s.if_left(&["v1"]), []);
    assert_eq!(s.with(|s| _ = s.ask(quorum(), "v1 v3", true, false)), [Revived]);
    let context = s.read("v3");
    s.edit(context, Delete);
    assert_eq!(s.if_left(&["v1"]), [Revived]);
}

#[test]
fn a_write_replaces_its_context_and_nothing_else() {
    let mut s = object();
    s.blind(put("v1"));
    let context = s.read("v1");
    s.blind(put("other"));
    let updated = s.edit(context, put("v2"));
    assert_eq!(s.if_left(&["other v2"]), []);
    assert_eq!(s.if_left(&["v2"]), [ReplacedUnseen]);
    s.edit(updated, put("v3"));
    assert_eq!(s.if_left(&["other v3"]), []);
    assert_eq!(s.if_left(&["v3"]), [ReplacedUnseen]);
    assert_eq!(s.if_left(&["other v2 v3"]), [Revived]);
}

#[test]
fn pages_show_each_version_once_and_cover_only_themselves() {
    let mut s = object();
    for value in ["v1", "v2", "v3"] {
        s.blind(put(value));
    }
    let first = s.ask(quorum(), "v1", false, true);
    let next = Read { page: Some(first), ..quorum() };
    let then = |shown| s.with(|s| _ = s.ask(next.clone(), shown, false, false));
    assert_eq!(then("v2 v3"), []);
    assert_eq!(then("v3"), [LostWrite]);
    assert_eq!(then("v1 v2 v3"), [CountedTwice]);
    s.edit(first, Delete);
    assert_eq!(s.if_left(&["v2 v3"]), []);
    assert_eq!(s.if_left(&["v3"]), [ReplacedUnseen]);
}

#[test]
fn a_remove_beside_an_add_leaves_the_add() {
    let mut s = cart();
    s.blind(add("mug", 3));
    let context = s.read("mug=3");
    s.blind(add("mug", 1));
    s.edit(context, remove("mug"));
    assert_eq!(s.mugs_allowed(), [1]);
    s.edit(context, Clear);
    assert_eq!(s.mugs_allowed(), [1]);
}

#[test]
fn concurrent_sets_never_add_up() {
    let table = [
        (set("mug", 5), set("mug", 5), 5),
        (set("mug", 5), set("mug", 2), 5),
        (set("mug", 2), set("mug", 2), 2),
        (set("mug", 5), add("mug", 1), 6),
        (set("mug", 2), remove("mug"), 2),
        (set("mug", 0), add("mug", 1), 1),
    ];
    for (one, other, leaves) in table {
        for changes in [[&one, &other], [&other, &one]] {
            let mut s = cart();
            s.blind(add("mug", 3));
            let context = s.read("mug=3");
            changes.into_iter().for_each(|change| _ = s.edit(context, change.clone()));
            assert_eq!(s.mugs_allowed(), [leaves], "{changes:?}");
        }
    }
}

#[test]
fn a_set_that_lost_shows_when_the_winner_alone_is_removed() {
    let mut s = cart();
    let empty = s.read("");
    let winner = s.edit(empty, set("mug", 5));
    s.edit(empty, set("mug", 2));
    s.read("mug=5");
    s.edit(winner, remove("mug"));
    assert_eq!(s.mugs_allowed(), [2]);
}

#[test]
fn a_set_under_way_applies_whole_or_not_at_all() {
    let mut s = cart();
    s.blind(add("mug", 3));
    let context = s.read("mug=3");
    let first = s.send(Some(context), &[set("mug", 5)], Outcome::Unanswered);
    assert_eq!(s.mugs_allowed(), [3, 5]);
    assert_eq!(s.if_read("mug=4"), [Miscounted]);
    let vanishes = s.with(|s| {
        let context = s.read("mug=5");
        s.edit(context, add("pen", 1));
        s.read("pen");
    });
    assert_eq!(vanishes, [LostWrite], "a write to another line brings no half of it");
    s.history.operations[first as usize].outcome = SAVED;
    s.send(Some(first), &[set("mug", 2)], Outcome::Unanswered);
    assert_eq!(s.mugs_allowed(), [2, 5]);
}

#[test]
fn an_updated_context_edits_as_the_reads_own_would() {
    for is_updated in [false, true] {
        let mut s = cart();
        s.blind(add("mug", 3));
        let read = s.read("mug=3");
        s.edit(read, Clear);
        let updated = s.edit(read, add("pen", 1));
        s.edit(if is_updated { updated } else { read }, set("mug", 2));
        let allowed = (0..9).filter(|units| s.if_read(&format!("pen mug={units}")).is_empty());
        assert_eq!(Vec::from_iter(allowed), [2]);
    }
}

#[test]
fn a_quiet_read_makes_a_shared_line_exact_again() {
    let mut s = cart();
    s.blind(add("mug", 2));
    s.blind(add("mug", 2));
    let [phone, laptop] = [(); 2].map(|()| s.ask(quorum(), "mug=2", true, false));
    s.edit(phone, remove("mug"));
    s.edit(laptop, set("mug", 6));
    assert_eq!(s.mugs_allowed(), [6, 7, 8]);
    s.read("mug=8");
    s.blind(add("mug", 1));
    assert_eq!(s.mugs_allowed(), [9]);
}

#[test]
fn a_saved_set_stands_though_the_add_that_it_saw_was_never_confirmed() {
    let mut s = cart();
    s.send(None, &[add("mug", 3)], Outcome::Unanswered);
    let context = s.read("mug=3");
    s.edit(context, set("mug", 2));
    assert_eq!(s.mugs_allowed(), [2]);
}

#[test]
fn a_removal_buries_the_values_that_unconfirmed_sets_replaced() {
    let mut s = cart();
    let mut context = s.read("");
    for value in [7, 5, 2] {
        s.send(Some(context), &[set("mug", value)], Outcome::Unanswered);
        context = s.read(&format!("mug={value}"));
    }
    s.edit(context, Clear);
    assert_eq!(s.mugs_allowed(), [0]);
}

#[test]
fn the_changes_of_one_request_apply_together() {
    let mut s = cart();
    s.blind(add("old", 1));
    let context = s.read("old");
    s.send(Some(context), &[remove("old"), add("mug", 1), add("cup", 1)], Outcome::Unanswered);
    assert_eq!(s.if_read("old"), []);
    assert_eq!(s.if_read("mug cup"), []);
    assert_eq!(s.if_read("mug"), [LostWrite]);
    assert_eq!(s.if_read("old mug cup"), [Revived]);
}

#[test]
fn a_retry_counts_once_in_the_end_whatever_was_down_or_cut_off() {
    for first in [Outcome::Unanswered, Outcome::Refused, DEGRADED, SAVED] {
        let mut s = cart();
        s.fault(FaultKind::Down("a".into()));
        s.fault(FaultKind::Paused("b".into()));
        s.fault(FaultKind::DiskFailing("c".into()));
        s.fault(FaultKind::Joining("d".into()));
        s.fault(FaultKind::Cut { from: names("a b"), to: names("c d") });
        s.attempt(add("mug", 1), first);
        s.attempt(add("mug", 1), DEGRADED);
        assert_eq!(s.if_read("mug=2"), []);
        assert_eq!(s.if_left(&["mug"]), []);
        assert_eq!(s.if_left(&["mug=2"]), [CountedTwice]);
    }
}

#[test]
fn a_read_may_show_a_second_copy_only_if_the_attempts_need_not_have_met() {
    for (first, allowed) in [(Outcome::Unanswered, &[1, 2][..]), (DEGRADED, &[1, 2]), (SAVED, &[1])] {
        let mut s = cart();
        s.attempt(add("mug", 1), first);
        s.attempt(add("mug", 1), SAVED);
        assert_eq!(s.mugs_allowed(), allowed);
        s.attempt(add("mug", 1), SAVED);
        assert_eq!(s.mugs_allowed(), allowed);
        s.attempt(add("mug", 1), Outcome::Unanswered);
        assert_eq!(s.mugs_allowed().len(), allowed.len() + 1);
    }
}

#[test]
fn a_second_copy_is_there_whole_or_not_at_all() {
    let mut s = cart();
    s.attempt(add("mug", 3), DEGRADED);
    s.attempt(add("mug", 3), SAVED);
    assert_eq!(s.mugs_allowed(), [3, 6]);
}

#[test]
fn attempts_have_met_once_the_cluster_has_settled() {
    let mut s = cart();
    s.attempt(add("mug", 1), Outcome::Unanswered);
    s.attempt(add("mug", 1), SAVED);
    s.settle();
    assert_eq!(s.mugs_allowed(), [1, 2], "the first attempt may still be under way");
    s.wait(5);
    s.settle();
    assert_eq!(s.mugs_allowed(), [1]);
    assert_eq!(s.with(|s| _ = s.ask(quorum(), "mug=2", true, false)), []);
    s.history.repaired.push(s.now() - 1);
    assert_eq!(s.with(|s| _ = s.ask(quorum(), "mug=2", true, false)), [CountedTwice]);
}

#[test]
fn removing_one_copy_removes_both() {
    for change in [add("mug", 2), set("mug", 2)] {
        let mut s = cart();
        s.attempt(change.clone(), SAVED);
        let context = s.read("mug=2");
        s.edit(context, remove("mug"));
        s.attempt(change, DEGRADED);
        assert_eq!(s.if_read("mug=2"), []);
        assert_eq!(s.if_left(&[""]), []);
        assert_eq!(s.if_left(&["mug=2"]), [Revived]);
        s.settle();
        assert_eq!(s.mugs_allowed(), [0]);
    }
}

#[test]
fn removing_two_copies_takes_no_other_units() {
    let mut s = cart();
    s.attempt(add("mug", 1), DEGRADED);
    s.attempt(add("mug", 1), SAVED);
    let context = s.read("mug=2");
    s.blind(add("mug", 3));
    s.edit(context, set("mug", 1));
    s.settle();
    assert_eq!(s.mugs_allowed(), [4]);
}

#[test]
fn a_double_may_last_only_if_every_disk_that_recorded_an_attempt_is_lost() {
    for (first, disks) in [(Outcome::Unanswered, 1), (DEGRADED, 2), (SAVED, 2)] {
        let mut s = cart();
        s.lose_disk("d", 0);
        s.attempt(add("mug", 1), first);
        for (lost, node) in names("a b c").iter().enumerate() {
            let found = s.with(|s| (s.attempt(add("mug", 1), SAVED), s.leave(&["mug=2"])).0);
            assert_eq!(found.is_empty(), lost >= disks, "{lost} of {disks}");
            s.lose_disk(node, 0);
        }
    }
}

#[test]
fn a_disk_lost_after_the_attempts_have_met_excuses_nothing() {
    let mut s = cart();
    s.attempt(add("mug", 1), Outcome::Unanswered);
    s.attempt(add("mug", 1), SAVED);
    s.wait(5);
    s.settle();
    s.wait(1);
    s.lose_disk("a", 0);
    assert_eq!(s.if_left(&["mug=2"]), [CountedTwice]);
}

#[test]
fn a_double_may_last_after_two_minutes_or_an_hour_of_trouble() {
    for (gap, outage, may_last) in [(119, 3500, false), (120, 0, true), (0, 3600, true)] {
        let mut s = cart();
        s.attempt(add("mug", 1), DEGRADED);
        s.wait(gap);
        s.attempt(add("mug", 1), DEGRADED);
        let kind = FaultKind::Down("b".into());
        s.history.faults.push(Fault { start: 0, end: (outage + 1) * SECOND, kind });
        assert_eq!(s.if_left(&["mug=2"]).is_empty(), may_last, "{gap}, {outage}");
    }
}

#[test]
fn slowness_excuses_lateness_and_never_a_refusal() {
    let slow_disks = names("b c d").into_iter().map(FaultKind::SlowDisk).collect();
    let slow_links = vec![FaultKind::SlowLink { from: names("b c d"), to: names("a") }];
    for faults in [slow_disks, slow_links, vec![FaultKind::Slow("a".into())]] {
        let mut s = cart();
        let hang = |s: &mut Script| {
            s.send(None, &[add("mug", 1)], Outcome::Unanswered);
            s.history.operations[0].end += s.history.setup.patience;
        };
        for fault in faults {
            assert_eq!(s.with(hang), [WronglyRefused], "two nodes are prompt");
            s.fault(fault);
        }
        assert_eq!(s.with(hang), []);
        assert_eq!(s.with(|s| _ = s.send(None, &[add("mug", 1)], Outcome::Refused)), [WronglyRefused]);
    }
}

#[test]
fn a_native_read_lists_every_concurrent_set_and_shows_the_largest() {
    let mut s = cart();
    let empty = s.read("");
    s.edit(empty, set("f", 5));
    s.edit(empty, set("f", 2));
    s.blind(add("f", 1));
    assert_eq!(s.if_listed("6", "2 5", 1), []);
    assert_eq!(s.if_listed("6", "", 0), [ReplacedUnseen]);
    assert_eq!(s.if_listed("8", "2 5", 1), [WrongValueShown]);
    assert_eq!(s.if_listed("5", "2 5", 0), [ReplacedUnseen]);
    assert_eq!(s.if_listed("6", "2 3 5", 1), [NeverWritten]);
    assert_eq!(s.if_listed("6", "2 5 5", 1), [Revived]);
}

#[test]
fn a_value_from_nowhere_is_noticed_among_too_many_sets_to_follow() {
    let mut s = cart();
    let empty = s.read("");
    for _ in 0..70 {
        s.send(Some(empty), &[set("f", 5)], Outcome::Unanswered);
    }
    assert_eq!(s.if_listed("5", "5 5", 0), []);
    assert_eq!(s.if_listed("9", "5 9", 0), [NeverWritten]);
}

#[test]
fn other_values_show_the_latest_and_keep_the_adds_beside_them() {
    let mut s = cart();
    s.history.setup.clock_error = Some(0);
    let empty = s.read("");
    s.edit(empty, assign("f", "red"));
    assert_eq!(s.if_listed("red", "", 0), []);
    assert_eq!(s.if_read(""), []);
    s.blind(add("f", 2));
    assert_eq!(s.if_listed("red", "red", 2), []);
    assert_eq!(s.if_listed("red", "", 0), [ReplacedUnseen]);
    s.edit(empty, assign("f", "blue"));
    assert_eq!(s.if_listed("blue", "red blue", 2), []);
    assert_eq!(s.if_listed("red", "red blue", 2), [WrongValueShown]);
    s.history.setup.clock_error = None;
    assert_eq!(s.if_listed("red", "red blue", 2), []);
    let all = s.list("blue", "red blue", 2);
    s.edit(all, assign("f", "0"));
    assert_eq!(s.if_listed("0", "", 0), []);
    assert_eq!(s.if_listed("", "", 0), [ReplacedUnseen]);
    assert_eq!(s.if_listed("0", "red 0", 0), [Revived]);
}

#[test]
fn no_answer_comes_from_a_disk_that_lacks_what_every_owner_had() {
    let mut s = cart();
    s.blind(add("mug", 40));
    let context = s.read("mug=40");
    s.edit(context, Clear);
    let report = |s: &Script, outcome: Outcome, quantity| {
        s.with(|s| {
            let id = s.send(None, &[add("mug", 1)], outcome);
            s.history.operations[id as usize].reported = Some(quantity);
        })
    };
    let stale_read = |s: &mut Script| _ = s.ask(quorum(), "mug=40", true, false);
    assert_eq!(report(&s, DEGRADED, 41), [], "one owner may have missed the clear");
    assert_eq!(report(&s, SAVED, 42), [CountedTwice]);
    s.history.repaired.push(s.now() - 2);
    s.lose_disk("a", 2 * SECOND);
    assert_eq!(report(&s, DEGRADED, 1), []);
    assert_eq!(report(&s, DEGRADED, 41), [Revived]);
    assert_eq!(s.with(stale_read), [Revived]);
    s.lose_disk("b", 2 * SECOND);
    assert_eq!(s.with(stale_read), [], "the two may have caught up with each other");
}

#[test]
fn a_former_owner_may_answer_from_its_own_copy_until_it_has_handed_it_off() {
    let mut s = cart();
    s.history.setup.recovery = 0;
    s.read("");
    let joined = s.now() - 1;
    let saved = s.blind(add("mug", 1));
    let Request::Write(write) = &mut s.history.operations[saved as usize].request else { unreachable!() };
    write.w = s.history.setup.n;
    let stale = |degraded| move |s: &mut Script| _ = (s.ask(quorum(), "", degraded, false), s.read("mug"));
    assert_eq!(s.with(stale(true)), [StaleRead]);
    s.history.faults.push(Fault { start: joined - 1, end: joined - 1, kind: FaultKind::Joining("d".into()) });
    assert_eq!(s.with(stale(true)), []);
    assert_eq!(s.with(stale(false)), [StaleRead]);
    s.history.settled.push(Settled { from: joined, by: joined });
    assert_eq!(s.with(stale(true)), [StaleRead]);
}

#[test]
fn a_replaced_node_that_is_cut_off_may_answer_from_its_own_copy_if_it_says_so() {
    let mut s = cart();
    s.lose_disk("a", 0);
    s.blind(add("mug", 1));
    s.history.repaired.push(s.now() - 1);
    let stale = |degraded| move |s: &mut Script| _ = (s.ask(quorum(), "", degraded, false), s.read("mug"));
    assert_eq!(s.with(stale(true)), [StaleRead]);
    s.history.faults.push(Fault { start: 0, end: Time::MAX, kind: FaultKind::Replaced("a".into()) });
    assert_eq!(s.with(stale(true)), []);
    assert_eq!(s.with(stale(false)), [StaleRead]);
}

#[test]
fn a_node_that_is_back_counts_as_reachable_once_news_of_it_can_have_come() {
    for (is_behind_a_slow_link, wait, found) in
        [(false, 1, &[WronglyRefused][..]), (true, 1, &[]), (true, 9, &[WronglyRefused])]
    {
        let mut s = cart();
        let (from, to) = (names("a"), names("b c d"));
        s.history.faults.push(Fault {
            start: 0,
            end: SECOND,
            kind: FaultKind::Cut { from: from.clone(), to: to.clone() },
        });
        if is_behind_a_slow_link {
            s.fault(FaultKind::SlowLink { from, to });
        }
        s.wait(wait);
        s.send(None, &[add("mug", 1)], Outcome::Refused);
        assert_eq!(s.found(), found);
    }
}

#[test]
fn an_abandoned_del_takes_nothing_that_was_added_well_after() {
    for (change, leaves) in [(Clear, 0), (remove("mug"), 0), (assign("mug", "1"), 1)] {
        let mut s = cart();
        s.history.setup.hang_up = SECOND;
        s.blind(add("mug", 1));
        let write = Write { w: 2, reads_first: true, changes: vec![change], ..Write::default() };
        s.push(Request::Write(write), Outcome::Unanswered);
        s.blind(add("mug", 2));
        assert_eq!(s.mugs_allowed()[0], leaves);
        s.blind(add("mug", 4));
        assert_eq!(s.mugs_allowed()[0], leaves + 4);
        assert_eq!(s.if_left(&[""]), [ReplacedUnseen]);
    }
}

#[test]
fn an_unanswered_del_may_run_as_late_as_a_fault_holds_it_up_but_not_after_a_pause_of_its_node() {
    let (slow, paused) = (FaultKind::Slow("a".into()), FaultKind::Paused("a".into()));
    for (faults, fewest_mugs) in [(vec![&slow], 8), (vec![&paused], 12), (vec![&slow, &paused], 12)] {
        let mut s = cart();
        s.history.setup.hang_up = SECOND;
        s.blind(add("mug", 1));
        let (start, end) = (s.now(), s.now() + 2 * SECOND);
        s.history.faults.extend(faults.into_iter().map(|kind| Fault { start, end, kind: kind.clone() }));
        let write = Write { w: 2, reads_first: true, changes: vec![Clear], ..Write::default() };
        s.push(Request::Write(write), Outcome::Unanswered);
        s.blind(add("mug", 2));
        s.blind(add("mug", 4));
        s.wait(1);
        s.blind(add("mug", 8));
        assert_eq!(s.mugs_allowed()[0], fewest_mugs);
    }
}

#[test]
fn a_failed_read_excuses_a_refused_del_and_no_refused_hset() {
    for (change, found) in [(Clear, &[][..]), (remove("mug"), &[]), (assign("mug", "9"), &[WronglyRefused])] {
        let mut s = cart();
        let write = Write { w: 2, reads_first: true, changes: vec![change], ..Write::default() };
        s.push(Request::Write(write), Outcome::Refused);
        assert_eq!(s.found(), found);
    }
}

#[test]
fn a_page_with_more_after_it_is_never_empty() {
    let mut s = object();
    s.blind(put("v1"));
    s.ask(quorum(), "", true, true);
    assert_eq!(s.found(), [EmptyPage]);
}

#[test]
fn nothing_comes_from_nowhere_or_from_the_future() {
    let mut s = cart();
    s.send(None, &[add("cup", 1)], Outcome::NotSent);
    assert_eq!(s.if_read("cup"), [NeverWritten]);
    s.read("mug");
    s.blind(add("mug", 1));
    assert_eq!(s.found(), [NeverWritten]);
}

#[test]
fn a_refusal_needs_fewer_than_w_reachable_nodes() {
    let mut s = cart();
    let refuse = |s: &mut Script| _ = s.send(None, &[add("mug", 1)], Outcome::Refused);
    s.fault(FaultKind::Down("b".into()));
    s.fault(FaultKind::Cut { from: names("c"), to: names("a") });
    assert_eq!(s.with(refuse), [WronglyRefused]);
    let hang = |s: &mut Script| {
        s.send(None, &[add("mug", 1)], Outcome::Unanswered);
        s.history.operations[0].end += s.history.setup.patience;
    };
    assert_eq!(s.with(hang), [WronglyRefused]);
    s.fault(FaultKind::DiskFailing("a".into()));
    assert_eq!(s.with(refuse), []);
    assert_eq!(s.with(|s| _ = s.send(None, &[add("mug", 1)], Outcome::Rejected)), [WronglyRefused]);
}

#[test]
fn owners_must_agree_even_about_unconfirmed_writes() {
    let mut s = cart();
    s.send(None, &[add("mug", 1)], Outcome::Unanswered);
    assert_eq!(s.if_left(&["mug", "mug", ""]), [Diverged]);
}

#[test]
fn a_context_from_nowhere_is_the_recorders_fault() {
    let mut s = cart();
    s.edit(99, Clear);
    assert_eq!(s.found(), [BadRecord]);
}

#[test]
fn half_a_write_may_not_be_shown_whatever_disks_are_lost() {
    let mut script = cart();
    script.send(None, &[add("mug", 1), add("pen", 1)], SAVED);
    script.lose_disk("a", 0);
    script.lose_disk("b", 0);
    assert_eq!(script.if_read("mug"), [LostWrite]);
    script.wait(30);
    assert_eq!(script.if_read("mug"), [LostWrite]);
}
