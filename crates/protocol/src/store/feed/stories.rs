//! What a reader is told who comes to one copy's list only after all has happened.

use cartwheel_causal::{Allocation, Change, Context, Lane, Need, Plan, Span, Stamp};
use cartwheel_expiry::records::Record;
use cartwheel_expiry::timeline::Timeline;
use cartwheel_expiry::{self as expiry, Clocks, Deadline, Moment};

use super::*;
use crate::store::memory::Memory;

/// The row after a write that a client makes at `now`, having read it.
fn write(row: &Row, now: u64, changes: impl FnOnce(&Moment) -> Vec<Change>) -> Row {
    let (timestamp, lane, mut end) = (Timestamp(now), Lane(now << 16), 0);
    let timeline = Timeline::at(row, timestamp);
    let moment = timeline.moment(Some(Clocks {
        earliest: timestamp,
        latest: timestamp,
        agree: true,
    }));
    let (mut plan, mut context) = (Plan::of(changes(&moment)), Context::of(&timeline.shown()));
    context.deadline = moment.next_end;
    expiry::prepare(&mut plan, &context);
    let dots = |need: Need| {
        let start = end;
        end += u64::from(need.dots);
        Span { lane, start, end }
    };
    let spans = plan.needs().map(dots).collect();
    let allocation = Allocation { spans, timestamp };
    let stamp = Stamp {
        made: timestamp,
        born: Some(timestamp),
        is_amended: false,
        name: None,
    };
    expiry::complete(&mut plan, Some(&context), &allocation, Some(stamp));
    let delta = expiry::delta(&plan, Some(&context), timestamp, &allocation);
    row.merge(&expiry::stamped(delta, stamp, |span| span.lane == lane))
}

fn put(row: &Row, now: u64, item: &str) -> Row {
    let (field, value) = (item.as_bytes().into(), "1".into());
    write(row, now, |_| vec![Change::Set { field, value }])
}

fn remove(row: &Row, now: u64, item: &str) -> Row {
    let field = item.as_bytes().into();
    write(row, now, |_| vec![Change::Remove { field }])
}

fn expire(row: &Row, now: u64, at: u64) -> Row {
    write(row, now, |it| {
        vec![it.assigning(Deadline::At(Timestamp(at)))]
    })
}

fn lapse(row: &Row, now: u64) -> Row {
    let lapse = Timeline::at(row, Timestamp(now)).missing_lapse().unwrap();
    let spans = [Span {
        lane: Lane(now << 16),
        start: 0,
        end: 1,
    }]
    .into_iter()
    .collect();
    let allocation = Allocation {
        spans,
        timestamp: Timestamp(now),
    };
    row.merge(&Plan::of(vec![lapse.assigning()]).delta(None, &allocation))
}

fn sweep(row: &Row, now: u64) -> Row {
    let now = Timestamp(now);
    row.merge(&Timeline::as_of(row, now).destruction(now).unwrap())
}

struct Owner {
    disk: Memory,
    store: Store,
    row: Row,
}

impl Owner {
    fn new() -> Self {
        let disk = Memory::default();
        let mut store = disk.open();
        store.feed.is_at_v12 = true;
        store.keep_feed_from(0, Timestamp(1));
        Self {
            disk,
            store,
            row: Row::default(),
        }
    }

    /// With a mug whose deadline is 10.
    fn of_a_mug() -> Self {
        let mut owner = Self::new();
        owner.gets(|it| expire(&put(it, 1, "mug"), 2, 10));
        owner
    }

    fn gets(&mut self, change: impl FnOnce(&Row) -> Row) -> &mut Self {
        let (key, new) = (Key::new(Space::Cart, b"ada").unwrap(), change(&self.row));
        self.store.list_change(&key, true, &self.row, &new);
        self.store.force_batch();
        self.disk.sync(&mut self.store, 1);
        self.row = new;
        self
    }

    /// The ends in its list that hold for a read of `row`.
    fn tells_beside(&self, row: &Row) -> Vec<String> {
        let mut changes = Vec::new();
        let visit = |_, entry: FeedEntry| {
            changes.extend(entry.changes);
            ControlFlow::Continue(())
        };
        FeedEntry::scan(&self.disk, 0..self.store.feed.extent().unwrap().end, visit).unwrap();
        let (layout, feed) = (&self.store.layout, &self.store.feed);
        let amended = |(key, fate): (Key, Fate)| {
            fate.as_known_on(
                &self.disk,
                &layout.nameless(&key),
                feed.clock,
                feed.retention,
            )
            .unwrap()
        };
        let told = |fate: Fate| match fate.last_lines() {
            Some(last) => {
                Vec::from_iter(
                    ["mug", "pen"]
                        .into_iter()
                        .filter(|it| last.has_line(it.as_bytes())),
                )
                .join("+")
                    + " expired"
            }
            None => "delete".into(),
        };
        let fates = changes.into_iter().filter_map(amended);
        fates
            .filter(|it| it.explains(&expiry::unexpired(row)))
            .map(told)
            .collect()
    }

    fn tells(&self) -> Vec<String> {
        self.tells_beside(&self.row)
    }
}

#[test]
fn a_checkout_is_a_delete_though_an_earlier_cart_was_destroyed() {
    let mut owner = Owner::of_a_mug();
    assert_eq!(owner.gets(|it| sweep(it, 20)).tells(), ["mug expired"]);
    owner
        .gets(|it| put(it, 21, "pen"))
        .gets(|it| remove(it, 22, "pen"));
    assert_eq!(owner.tells(), ["delete"]);
}

#[test]
fn a_checkout_is_the_last_word_though_an_earlier_cart_is_destroyed_later() {
    let mut owner = Owner::of_a_mug();
    assert_eq!(owner.gets(|it| lapse(it, 11)).tells(), ["mug expired"]);
    owner
        .gets(|it| put(it, 12, "pen"))
        .gets(|it| remove(it, 13, "pen"));
    assert_eq!(owner.tells(), ["delete"]);
    assert_eq!(owner.gets(|it| sweep(it, 20)).tells(), ["delete"]);
}

#[test]
fn a_second_expiry_has_only_the_second_carts_lines() {
    let mut owner = Owner::of_a_mug();
    owner
        .gets(|it| lapse(it, 11))
        .gets(|it| expire(&put(it, 12, "pen"), 13, 15));
    assert_eq!(owner.gets(|it| lapse(it, 16)).tells(), ["pen expired"]);
    assert_eq!(owner.gets(|it| sweep(it, 14)).tells(), ["pen expired"]);
    assert_eq!(owner.gets(|it| sweep(it, 20)).tells(), ["pen expired"]);
}

#[test]
fn an_owner_that_missed_a_checkout_does_not_tell_of_the_expiry_before_it() {
    let mut owner = Owner::of_a_mug();
    owner.gets(|it| lapse(it, 11));
    let others = remove(&put(&owner.row, 12, "pen"), 13, "pen");
    assert_eq!(owner.tells_beside(&others), [""; 0]);
    assert_eq!(owner.gets(|_| others).tells(), ["delete"]);
}

#[test]
fn a_checkout_beyond_a_split_is_the_last_word() {
    let mut owner = Owner::of_a_mug();
    let beyond = write(&owner.row, 5, |_| vec![Change::Clear]);
    owner.gets(|it| lapse(it, 11)).gets(|it| it.merge(&beyond));
    assert_eq!(owner.tells().last().unwrap(), "delete");
}

#[test]
fn edits_beyond_a_split_leave_an_expiry_one() {
    let mut owner = Owner::of_a_mug();
    let beyond = remove(&put(&owner.row, 5, "pen"), 6, "pen");
    owner.gets(|it| lapse(it, 11)).gets(|it| it.merge(&beyond));
    assert_eq!(owner.tells().last().unwrap(), "mug expired");
}

#[test]
fn a_checkout_is_not_told_after_the_next_cart_has_expired() {
    let mut owner = Owner::new();
    owner
        .gets(|it| put(it, 1, "pen"))
        .gets(|it| remove(it, 2, "pen"));
    owner.gets(|it| expire(&put(it, 3, "mug"), 4, 10));
    assert_eq!(owner.gets(|it| lapse(it, 11)).tells(), ["mug expired"]);
    assert_eq!(owner.gets(|it| sweep(it, 20)).tells(), ["mug expired"]);
}

#[test]
fn a_deadline_for_a_missing_cart_is_no_delete_and_hides_no_expiry() {
    let mut expired = Owner::of_a_mug();
    expired.gets(|it| sweep(it, 20));
    for (mut owner, told) in [(Owner::new(), vec![]), (expired, vec!["mug expired"])] {
        assert_eq!(owner.gets(|it| expire(it, 21, 30)).tells(), told);
        assert_eq!(owner.gets(|it| sweep(it, 1 << 30)).tells(), told);
    }
}

#[test]
fn a_leaver_owes_its_list_until_an_heir_has_every_change() {
    let mut owner = Owner::of_a_mug();
    assert!(owner.store.feed.awaits_an_heir());
    owner.store.feed.bequeathed_until = owner.store.feed.extent().unwrap().end;
    owner.store.keep_feed_from(0, Timestamp(1));
    owner.disk.sync(&mut owner.store, 2);
    assert!(!owner.store.feed.awaits_an_heir());
    assert!(
        owner
            .gets(|it| put(it, 3, "pen"))
            .store
            .feed
            .awaits_an_heir()
    );
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the expiry lacks a line"]
    fn an_expiry_has_a_line_that_was_destroyed_before_it_reached_this_copy() {
        let mut owner = Owner::new();
        let pen = put(&Row::default(), 1, "pen");
        owner.gets(|it| expire(&put(it, 2, "mug"), 3, 10));
        owner.gets(|it| sweep(&it.merge(&pen), 20));
        assert_eq!(
            owner.tells(),
            ["mug+pen expired"],
            "the expiry lacks a line"
        );
    }
}
