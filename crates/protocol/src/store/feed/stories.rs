//! What a reader is told who comes to one copy's list only after all has happened.

use cartwheel_causal::{Allocation, Change, Context, Lane, Need, Plan, Sign, Span, makes_a_key};
use cartwheel_expiry::timeline::Timeline;
use cartwheel_expiry::{self as expiry, Clocks, Deadline, Evidence, Moment};

use super::*;
use crate::Level;
use crate::expiry::{Findings, Verdict, judge};
use crate::store::Parcel;
use crate::store::memory::Memory;

/// The row after a write that a client makes at `now`, having read it.
fn write(row: &Row, now: u64, changes: impl FnOnce(&Moment) -> Vec<Change>) -> Row {
    let written = row.merge(&delta(row, now, changes));
    Owner::new().gets(|_| written).row.clone()
}

pub fn delta(row: &Row, now: u64, changes: impl FnOnce(&Moment) -> Vec<Change>) -> Row {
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
    let stamp = expiry::stamp_at_home(row, &Row::default(), timestamp, false);
    expiry::complete(&mut plan, Some(&context), &allocation, Some(stamp));
    let delta = expiry::delta(&plan, Some(&context), timestamp, &allocation);
    let delta = expiry::with_signs(delta, Some(&context));
    expiry::stamped(delta, stamp, |span| span.lane == lane)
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

/// What a read of these copies must save, if `owner` makes it.
pub fn ending(owner: &mut Owner, copies: &[Row], now: u64, evidence: Evidence) -> Option<Row> {
    let (row, timestamp) = (Row::merge_all(&mut copies.to_vec()), Timestamp(now));
    let differ = copies.iter().any(|it| *it != row);
    let Verdict::SaveFirst(ending, ..) = judge(&Findings {
        row: &row.clone().into(),
        copies: if differ { copies } else { &[] },
        is_degraded: false,
        misses_an_owner: false,
        is_majority: true,
        missed_a_holder: false,
        evidence,
        clocks: None,
        own_clock: timestamp,
        agreed_before: timestamp,
        horizon: timestamp,
        is_followed: true,
        is_traced: true,
    }) else {
        return None;
    };
    if let Some(epitaph) = ending.news {
        owner.store.list_expiry(&key(), &row, epitaph);
        owner.disk.sync(&mut owner.store, 1);
    }
    let (lane, start, end) = (Lane(now << 16), 0, 1);
    let spans = [Span { lane, start, end }].into_iter().collect();
    Some(Plan::of(ending.changes).delta(None, &Allocation { spans, timestamp }))
}

fn after_a_read(row: &Row, now: u64, evidence: Evidence) -> Row {
    let copies = std::slice::from_ref(row);
    row.merge(&ending(&mut Owner::new(), copies, now, evidence).unwrap())
}

fn lapse(row: &Row, now: u64) -> Row {
    after_a_read(row, now, Evidence::None)
}

fn sweep(row: &Row, now: u64) -> Row {
    after_a_read(row, now, Evidence::Sweep)
}

pub fn words_for<'a>(expired: impl Iterator<Item = &'a [u8]>) -> String {
    Vec::from_iter(expired.map(|it| it.escape_ascii().to_string())).join("+") + " expired"
}

/// What a page with these entries says, if its read finds this row.
pub fn last_word(fates: &[Fate], row: &Row) -> Option<String> {
    let shown = expiry::unexpired(row);
    if shown.key_type().is_some() {
        return Some("write".into());
    }
    Some(match End::among(fates, Epitaph::if_known(row))? {
        End::Expired(last) => words_for(last.fields_under(&[]).filter(|it| makes_a_key(it))),
        End::Emptied if End::is_a_checkout(fates, &shown) => "checked out".into(),
        End::Emptied => "delete".into(),
    })
}

fn key() -> Key {
    Key::new(Space::Cart, b"ada").unwrap()
}

pub struct Owner {
    disk: Memory,
    store: Store,
    pub row: Row,
}

impl Owner {
    pub fn new() -> Self {
        let disk = Memory::default();
        let mut store = disk.open();
        (store.feed.level, store.feed.has_moved_in) = (Some(Level::NEWEST), true);
        store.keep_feed_from(0, Timestamp(1));
        disk.sync(&mut store, 1);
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

    pub fn gets(&mut self, change: impl FnOnce(&Row) -> Row) -> &mut Self {
        self.merges(&change(&self.row), true)
    }

    pub fn merges(&mut self, row: &Row, is_named: bool) -> &mut Self {
        let key = match is_named {
            true => key(),
            false => self.store.layout.nameless(&key()),
        };
        let merged = self
            .store
            .merge(&Parcel::bare(key, row.encode().into()), row);
        self.row = Row::clone(&merged.unwrap().row);
        self.disk.sync(&mut self.store, 1);
        self
    }

    pub fn list(&self) -> Vec<Fate> {
        let mut changes = Vec::new();
        let visit = |_, entry: FeedEntry| {
            changes.extend(entry.changes);
            ControlFlow::Continue(())
        };
        FeedEntry::scan(&self.disk, 0..self.store.feed.extent().unwrap().end, visit).unwrap();
        changes.into_iter().map(|it| it.1).collect()
    }

    /// What the pages say that each have one of its entries, if their reads find `row`.
    fn tells_beside(&self, row: &Row) -> Vec<String> {
        let words = self
            .list()
            .into_iter()
            .filter_map(|it| last_word(&[it], row));
        let mut words = Vec::from_iter(words);
        words.dedup_by(|a, b| a == b && a == "delete");
        words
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
    assert_eq!(owner.tells_beside(&others), ["delete"]);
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
fn a_flagged_deadlines_expiry_stays_one_if_its_empty_key_gets_a_deadline_and_a_delete() {
    let mut owner = Owner::of_a_mug();
    owner.gets(|it| it.merge(&Sign::Flag.on(&it.seen())));
    assert_eq!(owner.gets(|it| lapse(it, 11)).tells(), ["mug expired"]);
    owner.gets(|it| expire(it, 12, 30));
    owner.gets(|it| write(it, 13, |_| vec![Change::Clear]));
    assert_eq!(owner.tells(), ["mug expired"]);
    assert_eq!(owner.gets(|it| sweep(it, 1 << 30)).tells(), ["mug expired"]);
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

#[test]
fn an_expiry_has_every_line_although_no_copy_had_them_all() {
    let (mut owner, mut other) = (Owner::new(), Owner::new());
    other.gets(|it| put(it, 1, "pen"));
    owner.gets(|it| expire(&put(it, 2, "mug"), 3, 10));
    for now in 20..22 {
        let copies = [owner.row.clone(), other.row.clone()];
        let delta = ending(&mut owner, &copies, now, Evidence::Sweep).unwrap_or_default();
        owner.gets(|_| delta.clone());
        other.gets(|_| delta);
    }
    assert!(!owner.row.has_contents() && other.tells().is_empty());
    assert_eq!(owner.tells(), ["mug+pen expired"]);
}

#[test]
fn an_expiry_comes_again_with_a_line_that_turns_up_from_beyond_a_split() {
    let mut owner = Owner::of_a_mug();
    let beyond = put(&owner.row, 5, "pen");
    owner.gets(|it| lapse(it, 11)).gets(|_| beyond);
    let copies = [owner.row.clone()];
    let delta = ending(&mut owner, &copies, 12, Evidence::None).unwrap();
    assert_eq!(
        owner.gets(|_| delta).tells().last().unwrap(),
        "mug+pen expired"
    );
}

#[test]
fn an_expiry_is_told_although_its_sweep_saved_no_epitaph() {
    let old_sweep = |row: &Row| {
        let now = Timestamp(20);
        Timeline::as_of(row, now).destruction(now).unwrap()
    };
    let mut was_read = Owner::of_a_mug();
    was_read.gets(|it| lapse(it, 11));
    for mut owner in [Owner::of_a_mug(), was_read] {
        assert_eq!(owner.gets(old_sweep).tells(), ["mug expired"]);
    }
}

fn expired_before_an_upgrade() -> Owner {
    let (mut owner, now) = (Owner::of_a_mug(), Timestamp(20));
    owner.gets(|it| Timeline::as_of(it, now).destruction(now).unwrap());
    owner
}

#[test]
fn an_expiry_from_before_an_upgrade_stays_one_if_its_empty_key_is_deleted() {
    let mut owner = expired_before_an_upgrade();
    owner.gets(|it| write(it, 21, |_| vec![Change::Clear]));
    assert_eq!(owner.tells(), ["mug expired"]);
    let mut renewed = expired_before_an_upgrade();
    renewed
        .gets(|it| expire(it, 21, 30))
        .gets(|it| sweep(it, 1 << 30));
    assert_eq!(renewed.tells(), ["mug expired"]);
    owner
        .gets(|it| put(it, 22, "pen"))
        .gets(|it| remove(it, 23, "pen"));
    assert_eq!(owner.tells().last().unwrap(), "delete");
    assert_eq!(last_word(&owner.list(), &owner.row).unwrap(), "delete");
}

#[test]
fn an_expiry_from_before_an_upgrade_stays_one_if_its_empty_key_is_merged_from() {
    use cartwheel_causal::{Attempt, Step};

    let merge = |row: &Row| {
        let mut attempt = Attempt::new(b"bob", b"ada", Some(b"login"), 1);
        match attempt.next_into(&Default::default(), row, &Row::default()) {
            Step::Move { clearing, .. } if !clearing.is_empty() => clearing,
            _ => panic!("the merge leaves no receipt"),
        }
    };
    for level in [Level::V12, Level::V13, Level::NEWEST] {
        let mut owner = expired_before_an_upgrade();
        owner.store.feed.level = Some(level);
        assert_eq!(owner.gets(merge).tells(), ["mug expired"]);
        assert_eq!(Epitaph::saved_in(&owner.row).is_some(), level >= Level::V13);
    }
    let mut deleted = expired_before_an_upgrade();
    deleted.gets(|it| delta(it, 21, |_| vec![Change::Clear]));
    assert_eq!(deleted.gets(merge).tells(), ["mug expired"]);

    let (mut other, mut lagging) = (expired_before_an_upgrade(), expired_before_an_upgrade());
    other
        .gets(|it| put(it, 22, "pen"))
        .gets(|it| remove(it, 23, "pen"));
    assert_eq!(
        lagging.gets(|_| other.row).tells().last().unwrap(),
        "delete"
    );
}

#[test]
fn an_expiry_that_was_listed_with_no_epitaph_is_told_after_a_sweep_that_saves_one() {
    let mut owner = Owner::of_a_mug();
    let listed = [Fate::Expired(owner.row.encode().into())];
    owner.gets(|it| lapse(it, 11)).gets(|it| sweep(it, 20));
    assert_eq!(last_word(&listed, &owner.row).unwrap(), "mug expired");
}

/// Neither end knew of the other, so either may come last.
#[test]
fn an_expiry_can_be_told_after_a_checkout_beyond_a_split_that_never_heard_of_it() {
    let (mut near, mut far) = (Owner::of_a_mug(), Owner::new());
    near.gets(|it| lapse(it, 11));
    far.gets(|it| put(it, 12, "pen"))
        .gets(|it| remove(it, 13, "pen"))
        .gets(|_| near.row);
    assert_eq!(far.tells(), ["mug expired"]);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the earlier cart comes last"]
    fn a_checkout_beyond_a_split_is_told_after_an_expiry_that_it_never_heard_of() {
        let (mut near, mut far) = (Owner::of_a_mug(), Owner::new());
        near.gets(|it| lapse(it, 11));
        far.gets(|it| put(it, 12, "pen"))
            .gets(|it| remove(it, 13, "pen"))
            .gets(|_| near.row);
        let told = far.tells();
        assert_eq!(
            told.last().unwrap(),
            "delete",
            "the earlier cart comes last"
        );
    }
}
