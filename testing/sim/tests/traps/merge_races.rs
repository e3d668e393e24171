//! A request that comes between any two steps of a merge ends as if it had come before the merge or after it.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cartwheel_causal::{Change, Row, Terms, Timestamp};
use cartwheel_protocol::errands::checkout;
use cartwheel_protocol::errands::merge::{self, Inexact, Merge, Merged};
use cartwheel_protocol::{
    Deadline, Edit, Evidence, Found, InTurn, Level, Read, Refusal, Reply, Request, Saved, Write,
};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::merges::{read, save, shown};
use crate::missed_deadlines::nine_at;
use crate::neighbours;

const GUEST: &str = "guest";
const ADA: &str = "ada";
/// No fewer than the requests of a merge that meets no other.
pub const STEPS: usize = 10;
/// So many come before its graft.
const READING_STEPS: usize = 8;

#[derive(Debug)]
pub enum Refused {
    Wholly,
    HalfDone,
}

impl From<Inexact> for Refused {
    fn from(inexact: Inexact) -> Self {
        match inexact {
            Inexact::HalfDone => Self::HalfDone,
            _ => Self::Wholly,
        }
    }
}

impl From<Refusal> for Refused {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Unconfirmed { .. } => Self::HalfDone,
            _ => Self::Wholly,
        }
    }
}

/// It stops before each request, so that a story can choose what comes between them.
pub struct Door<'a, 'b> {
    cluster: &'a RefCell<&'b mut Cluster>,
    pub host: Host,
    /// No write of its own is overtaken, as if those of other data centers had yet to reach its home.
    pub is_behind: bool,
    /// Its client has gone once it has been confirmed so often.
    pub stays_for: Option<Cell<usize>>,
}

impl<'a, 'b> Door<'a, 'b> {
    pub fn new(cluster: &'a RefCell<&'b mut Cluster>, host: Host) -> Self {
        let is_behind = false;
        Self {
            cluster,
            host,
            is_behind,
            stays_for: None,
        }
    }
}

/// A merge or a checkout that goes through such a door.
pub struct Errand<'a, T> {
    future: Pin<Box<dyn Future<Output = Result<T, Refused>> + 'a>>,
    pub outcome: Option<Result<T, Refused>>,
}

impl<'a, T> Errand<'a, T> {
    pub fn new(future: impl Future<Output = Result<T, Refused>> + 'a) -> Self {
        let (future, outcome) = (Box::pin(future), None);
        let mut errand = Self { future, outcome };
        errand.advance(1);
        errand
    }

    /// Lets it make so many more requests.
    pub fn advance(&mut self, steps: usize) {
        let context = &mut Context::from_waker(Waker::noop());
        for _ in 0..steps {
            if self.outcome.is_some() {
                return;
            } else if let Poll::Ready(outcome) = self.future.as_mut().poll(context) {
                self.outcome = Some(outcome);
            }
        }
    }

    pub fn finish(mut self) -> Option<T> {
        self.advance(usize::MAX);
        self.outcome?.ok()
    }
}

impl checkout::Door for Door<'_, '_> {
    async fn pause(&self, time: Duration) {
        self.cluster.borrow_mut().run_for(time);
    }
}

impl merge::Door for Door<'_, '_> {
    type Failure = Refused;
    type Permit = ();
    type OwnWrites = ();
    const SMALL_ROW_BYTES: usize = usize::MAX;

    fn level(&self) -> Level {
        self.cluster.borrow().shape().level
    }

    fn replicas(&self) -> usize {
        3
    }

    fn max_cart_bytes(&self) -> usize {
        self.cluster.borrow().shape().max_cart_bytes
    }

    fn timestamp(&self) -> Timestamp {
        Timestamp(self.cluster.borrow().wall_clock(self.host).as_millis() as u64)
    }

    async fn call(&self, mut request: Request) -> Option<Reply> {
        if let Request::Write(write) = &mut request {
            write.turn.take_if(|_| self.is_behind);
        }
        let mut stop = Some(Poll::Pending);
        poll_fn(|_| stop.take().unwrap_or(Poll::Ready(()))).await;
        let mut cluster = self.cluster.borrow_mut();
        cluster.node(self.host)?;
        cluster.ask_unrecorded(self.host, request)
    }

    async fn read_guest(&self, read: Read, _: Option<usize>) -> Result<(Found, ()), Refused> {
        match self.call(Request::Read(read.into())).await {
            Some(Reply::Found(found)) => Ok((*found, ())),
            _ => Err(Refused::Wholly),
        }
    }

    fn is_refusal(_: &Refused) -> bool {
        true
    }

    async fn confirm_client(&self, _: &Key, _: &Row) -> Result<(), Refused> {
        if let Some(times) = &self.stays_for {
            times.set(times.get().checked_sub(1).ok_or(Refused::Wholly)?);
        }
        Ok(())
    }

    fn check_movable(_: &Row, _: &Terms) -> Result<(), Refused> {
        Ok(())
    }

    fn own_writes_so_far(&self, _: &Key) {}

    fn ensure_seen_in(&self, (): &(), _: &Row) -> Result<(), Refused> {
        Ok(())
    }

    fn are_all_own_writes_in(&self, _: &Key, _: &Row) -> bool {
        true
    }

    fn remember(&self, _: &Key, _: &mut Saved) {}
}

fn merge_beside(
    cluster: &mut Cluster,
    host: Host,
    terms: Terms,
    step: usize,
    rival: impl FnOnce(&mut Cluster),
) {
    run_beside(cluster, host, &login(terms), step, rival).expect("the merge failed");
}

pub fn login(terms: Terms) -> Merge {
    Merge {
        cart: cart(ADA),
        guest: cart(GUEST),
        w: None,
        strict: true,
        idempotency_key: None,
        after: Row::default(),
        lifetime: None,
        terms,
    }
}

pub fn run(cluster: &mut Cluster, host: Host, merge: &Merge) -> Option<Merged> {
    run_beside(cluster, host, merge, 0, |_| {})
}

pub fn run_beside(
    cluster: &mut Cluster,
    host: Host,
    merge: &Merge,
    step: usize,
    rival: impl FnOnce(&mut Cluster),
) -> Option<Merged> {
    let random = cluster.now().as_micros() << 24;
    let cluster = &RefCell::new(cluster);
    let door = Door::new(cluster, host);
    let mut errand = Errand::new(merge.run(&door, random));
    errand.advance(step);
    rival(&mut cluster.borrow_mut());
    errand.finish()
}

fn adding(item: &str, quantity: u32) -> Change {
    let field = item.as_bytes().into();
    Change::Add { field, quantity }
}

fn guest_with_mugs(level: Level) -> (Cluster, [Host; 3]) {
    let (mut cluster, owners) = nine_at(level, &cart(GUEST));
    cluster.run_for(seconds(2));
    save(&mut cluster, owners[0], cart(GUEST), None, adding("mug", 4));
    cluster.run_for(seconds(1));
    (cluster, owners)
}

/// Gives it time to be saved, unless it has to wait for its turn.
fn begin(cluster: &mut Cluster, host: Host, write: Write) {
    cluster.begin_unrecorded(host, Request::Write(write.into()));
    cluster.run_for(millis(60));
}

fn in_turn(key: &str, changes: Vec<Change>) -> Write {
    Write {
        takes_turn: true,
        ..Write::of(cart(key), Edit::Cart(changes))
    }
}

fn renewal(changes: Vec<Change>) -> Write {
    Write {
        lifetime: Some(seconds(10)),
        ..in_turn(GUEST, changes)
    }
}

fn for_each_race(story: impl Fn(&mut Cluster, [Host; 2], usize)) {
    for level in [Level::V12, Level::V13, Level::NEWEST] {
        for (step, datacenter) in (0..STEPS).flat_map(|step| [(step, 0), (step, 1)]) {
            let (mut cluster, owners) = guest_with_mugs(level);
            begin(&mut cluster, owners[0], renewal(Vec::new()));
            assert!(Deadline::of(&read(&mut cluster, owners[0], GUEST).decoded).is_some());
            story(&mut cluster, [owners[0], owners[datacenter]], step);
        }
    }
}

fn units(cluster: &mut Cluster, item: &[u8]) -> [u64; 2] {
    [GUEST, ADA].map(|key| read(cluster, 0, key).decoded.quantity(item))
}

#[test]
fn an_add_beside_a_login_does_not_expire_with_the_guests_emptied_cart() {
    for is_renewed_first in [false, true] {
        for_each_race(|cluster, [merger, adder], step| {
            merge_beside(cluster, merger, Terms::default(), step, |cluster| {
                if is_renewed_first {
                    cluster.ask_unrecorded(adder, Request::Write(renewal(Vec::new()).into()));
                }
                begin(cluster, adder, in_turn(GUEST, vec![adding("pen", 1)]));
            });
            cluster.run_for(seconds(15));
            let pens: u64 = units(cluster, b"pen").iter().sum();
            assert_eq!(pens, 1, "step {step}, through {adder}, {is_renewed_first}");
        });
    }
}

#[test]
fn an_add_beside_the_move_of_a_carts_only_line_does_not_expire() {
    for_each_race(|cluster, [merger, adder], step| {
        let items = Some([b"mug"[..].into()].into());
        merge_beside(
            cluster,
            merger,
            Terms {
                items,
                ..Terms::default()
            },
            step,
            |cluster| {
                begin(cluster, adder, in_turn(GUEST, vec![adding("mug", 1)]));
            },
        );
        cluster.run_for(seconds(15));
        let mugs: u64 = units(cluster, b"mug").iter().sum();
        assert_eq!(mugs, 5, "step {step}, through {adder}");
    });
}

/// Its client may have relied on the guest's deadline, as `EXPIRE NX` does.
#[test]
fn an_add_that_has_its_turn_before_a_merge_moves_with_the_rest() {
    for (step, is_plain) in (0..STEPS).flat_map(|step| [(step, false), (step, true)]) {
        let (mut cluster, [a, ..]) = guest_with_mugs(Level::NEWEST);
        let (mut terms, mut was_first) = (Terms::default(), false);
        terms.plain.extend(is_plain.then(|| b"mug"[..].into()));
        merge_beside(&mut cluster, a, terms, step, |cluster| {
            begin(cluster, a, in_turn(GUEST, vec![adding("mug", 1)]));
            was_first = read(cluster, a, GUEST).decoded.quantity(b"mug") == 5;
        });
        cluster.run_for(seconds(15));
        let expected = if was_first { [0, 5] } else { [1, 4] };
        assert_eq!(
            units(&mut cluster, b"mug"),
            expected,
            "step {step}, {is_plain}"
        );
    }
}

#[test]
fn an_add_beside_a_login_keeps_a_deadline_of_its_own() {
    for_each_race(|cluster, [merger, adder], step| {
        merge_beside(cluster, merger, Terms::default(), step, |cluster| {
            begin(cluster, adder, renewal(vec![adding("pen", 1)]));
        });
        cluster.run_for(seconds(15));
        assert_eq!(shown(cluster, 0, GUEST), "", "step {step}, through {adder}");
    });
}

/// The edit that removes the mugs which a read has shown.
fn removal(key: &str, found: &Found) -> Write {
    let field = b"mug"[..].into();
    Write {
        context: Some(found.context()),
        turn: found.basis.clone().map(|basis| InTurn {
            job: 1,
            times_overtaken: 1,
            basis,
        }),
        ..in_turn(key, vec![Change::Remove { field }])
    }
}

/// Says how many mugs it removed.
fn remove_beside_a_merge(
    cluster: &mut Cluster,
    host: Host,
    key: &str,
    terms: Terms,
    step: usize,
) -> u64 {
    let ([remover, _], mut removed) = (neighbours(cluster, host), 0);
    let mut remove = |cluster: &mut Cluster, reply| {
        if let Some(Reply::Found(found)) = reply {
            removed = found.decoded.quantity(b"mug");
            begin(cluster, remover, removal(key, &found));
        }
    };
    merge_beside(cluster, host, terms, step, |cluster| {
        let read = Read {
            evidence: Evidence::Clocks,
            is_for_edit: true,
            ..Read::of(cart(key))
        };
        let reply = cluster.ask_unrecorded(remover, Request::Read(read.into()));
        remove(cluster, reply);
    });
    for _ in 0..10 {
        cluster.run_for(millis(50));
        let reply = cluster.take_unrecorded().map(|(_, reply)| reply);
        remove(cluster, reply);
    }
    cluster.run_for(seconds(30));
    removed
}

#[test]
fn a_checkout_beside_a_merge_in_its_data_center_gets_no_line_that_moves() {
    for step in 0..STEPS {
        let (mut cluster, [a, ..]) = guest_with_mugs(Level::NEWEST);
        let sold = remove_beside_a_merge(&mut cluster, a, GUEST, Terms::default(), step);
        assert_eq!(units(&mut cluster, b"mug"), [0, 4 - sold], "step {step}");
    }
}

#[test]
fn a_line_that_is_removed_out_of_turn_moves_only_if_the_merge_has_read_by_then() {
    for step in 0..STEPS {
        let (mut cluster, [a, b, _]) = guest_with_mugs(Level::NEWEST);
        save(&mut cluster, a, cart(GUEST), None, adding("pen", 1));
        let mut removed = 0;
        merge_beside(&mut cluster, a, Terms::default(), step, |cluster| {
            let found = read(cluster, b, GUEST);
            removed = found.decoded.quantity(b"mug");
            begin(cluster, b, removal(GUEST, &found));
        });
        cluster.run_for(seconds(30));
        let moved = if step < READING_STEPS { 4 - removed } else { 4 };
        assert_eq!(units(&mut cluster, b"mug"), [0, moved], "step {step}");
    }
}

#[test]
fn max_does_not_count_on_a_line_that_the_shopper_is_removing() {
    for step in 0..STEPS {
        let (mut cluster, [a, ..]) = guest_with_mugs(Level::NEWEST);
        save(&mut cluster, a, cart(ADA), None, adding("mug", 2));
        let terms = Terms {
            takes_larger: true,
            ..Terms::default()
        };
        let removed = remove_beside_a_merge(&mut cluster, a, ADA, terms, step);
        let outcome = (removed, units(&mut cluster, b"mug"));
        assert!(
            matches!(outcome, (2, [0, 4]) | (4, [0, 0])),
            "step {step}: {outcome:?}"
        );
    }
}

/// The merge's node hears no answer to one of its requests, and so makes no second round of it.
fn add_beside_a_login_whose_node_fails(is_renewed_first: bool) {
    let mut emptied = 0;
    for (level, step) in
        (0..STEPS).flat_map(|it| [(Level::V12, it), (Level::V13, it), (Level::NEWEST, it)])
    {
        let (mut cluster, [a, b, _]) = guest_with_mugs(level);
        let lifetime = Some(seconds(100));
        begin(
            &mut cluster,
            a,
            Write {
                lifetime,
                ..renewal(Vec::new())
            },
        );
        let [entry, _] = neighbours(&cluster, b);
        let outcome = run_beside(
            &mut cluster,
            entry,
            &login(Terms::default()),
            step,
            |cluster| {
                if is_renewed_first {
                    let renewal = Write {
                        lifetime,
                        takes_turn: false,
                        ..renewal(Vec::new())
                    };
                    cluster.ask_unrecorded(a, Request::Write(renewal.into()));
                }
                save(cluster, a, cart(GUEST), None, adding("pen", 1));
                let others = Vec::from_iter(cluster.hosts().filter(|it| *it != entry));
                cluster.cut(&others, &[entry]);
            },
        );
        cluster.kill(entry);
        cluster.heal();
        if shown(&mut cluster, a, GUEST) == "1 pen" {
            emptied += usize::from(outcome.is_none());
            cluster.run_for(seconds(110));
            assert_eq!(
                shown(&mut cluster, a, GUEST),
                "1 pen",
                "the pen has expired, at step {step} of {level:?}"
            );
        }
    }
    assert_eq!(emptied, 3);
}

#[test]
fn an_add_beside_a_login_does_not_expire_although_the_merges_node_fails() {
    add_beside_a_login_whose_node_fails(false);
}

#[test]
fn an_add_beside_a_login_whose_node_fails_does_not_expire_with_a_renewal() {
    add_beside_a_login_whose_node_fails(true);
}

#[test]
fn merges_on_other_terms_move_a_line_once() {
    for step in 0..STEPS {
        let (mut cluster, [_, b, _]) = guest_with_mugs(Level::NEWEST);
        let [entry, other] = neighbours(&cluster, b);
        let [mut first, mut second] = [(); 2].map(|()| login(Terms::default()));
        first.terms.plain.insert(b"mug"[..].into());
        (second.terms.takes_larger, second.strict) = (true, false);
        run_beside(&mut cluster, entry, &first, step, |it| it.kill(entry));
        let far = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 2));
        cluster.isolate(&far);
        run(&mut cluster, other, &second).unwrap();
        let mugs: u64 = units(&mut cluster, b"mug").iter().sum();
        assert!(mugs <= 4, "the mugs are in both carts");
    }
}

/// The guest's mugs have come from another cart, under dots that do not begin their lane.
#[test]
fn the_next_cart_after_a_login_keeps_its_deadline() {
    let (mut cluster, [a, ..]) = nine_at(Level::NEWEST, &cart(GUEST));
    cluster.run_for(seconds(2));
    let mut first = login(Terms::default());
    (first.guest, first.cart) = (cart("later"), cart(GUEST));
    first.terms.items = Some([b"mug"[..].into()].into());
    for item in ["hat", "mug"] {
        save(&mut cluster, a, cart("later"), None, adding(item, 2));
    }
    for merge in [first, login(Terms::default())] {
        run(&mut cluster, a, &merge).unwrap();
    }
    cluster.run_for(seconds(1));
    save(&mut cluster, a, cart(GUEST), None, adding("mug", 1));
    let seen = read(&mut cluster, a, GUEST);
    let deadline = (seen.moment).assigning(Deadline::after(seconds(10), seen.moment.clocks));
    save(&mut cluster, a, cart(GUEST), Some(&seen), deadline);
    cluster.run_for(seconds(1));
    save(&mut cluster, a, cart(GUEST), None, adding("pen", 1));
    let found = read(&mut cluster, a, GUEST);
    begin(&mut cluster, a, removal(GUEST, &found));
    assert_eq!(shown(&mut cluster, a, GUEST), "1 pen");
    cluster.run_for(seconds(15));
    assert_eq!(shown(&mut cluster, a, GUEST), "");
}

/// Before each of the merge's requests, the guest adds two mugs and takes one off.
#[test]
fn a_merge_moves_all_that_its_turn_finds_although_the_guest_never_rests() {
    let (mut cluster, [a, ..]) = guest_with_mugs(Level::NEWEST);
    let ([editor, _], merge) = (neighbours(&cluster, a), login(Terms::default()));
    let cluster = &RefCell::new(&mut cluster);
    let door = Door::new(cluster, a);
    let (mut errand, mut most) = (Errand::new(merge.run(&door, 7 << 40)), 0);
    while errand.outcome.is_none() {
        {
            let cluster = &mut **cluster.borrow_mut();
            let seen = read(cluster, editor, GUEST).decoded;
            let lowering = seen.lowering(&Default::default(), b"mug", 1).unwrap();
            for change in [lowering.change, adding("mug", 2)] {
                let write = in_turn(GUEST, vec![change]);
                cluster.begin_unrecorded(editor, Request::Write(write.into()));
            }
            cluster.run_for(millis(30));
            most = most.max(read(cluster, editor, GUEST).decoded.quantity(b"mug"));
        }
        errand.advance(1);
    }
    assert!(errand.finish().is_some_and(|it| !it.degraded));
    let [_, moved] = units(&mut cluster.borrow_mut(), b"mug");
    assert!(most > 5 && moved == most, "{moved} mugs moved, of {most}");
}

/// It takes no turn with the merge. So it may be shown the old deadline, as `EXPIRE NX` is, and yet begin a new cart that has none.
#[test]
fn an_add_in_another_data_center_that_stays_behind_begins_a_new_cart() {
    let stayed = Cell::new(0);
    for_each_race(|cluster, [merger, adder], step| {
        let mut had_one = false;
        merge_beside(cluster, merger, Terms::default(), step, |cluster| {
            begin(cluster, adder, in_turn(GUEST, vec![adding("pen", 1)]));
            let guest = read(cluster, adder, GUEST).decoded;
            had_one = guest.has_line(b"pen") && Deadline::of(&guest).is_some();
        });
        cluster.run_for(seconds(15));
        let pens = units(cluster, b"pen");
        assert_eq!(pens[0] + pens[1], 1, "step {step}, through {adder}");
        if had_one && pens[0] == 1 {
            assert_ne!(merger, adder, "step {step}");
            stayed.update(|it| it + 1);
        }
    });
    assert!(stayed.get() > 0);
}
