//! The check must pass a store that keeps the promises, however its requests interleave, and fail each
//! that does not. The store here is the plainest one: a set of units for each cart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::options::Load;
use crate::request::{Answer, CartId, Change, Item, Kind, Request};
use crate::workload::{Operation, Outcome, Ranks, Shoppers};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    LosesAWrite,
    LosesADegradedWrite,
    AppliesAWriteTwice,
    RevivesAUnit,
    RemovesUnitsItsContextNeverSaw,
    ReadsAnOldCopy,
    ServesAnotherCart,
    SetsAddUp,
    SmallestSetWins,
    LatestSetWins,
    SetSwallowsConcurrentAdds,
    SetOnlyRemoves,
    RetriesDouble,
    TwinSurvivesRemoval,
}

/// One added unit of an item, or the value that a set gave it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    item: Item,
    number: u64,
    value: Option<u64>,
    /// Its write's idempotency key, and its place in that write.
    origin: Option<(u64, usize)>,
}

type Units = BTreeSet<Entry>;

struct Store {
    flaw: Option<Flaw>,
    /// How often a write is degraded or refused, and a read degraded.
    trouble: f64,
    carts: BTreeMap<CartId, Units>,
    before_last_write: BTreeMap<CartId, Units>,
    contexts: Vec<Units>,
    removed: BTreeSet<(u64, usize)>,
    units: u64,
    changes: Vec<Change>,
    rng: SmallRng,
}

impl Store {
    fn new(flaw: Option<Flaw>, trouble: f64) -> Self {
        let (carts, before_last_write, contexts, removed, changes) = Default::default();
        Self {
            flaw,
            trouble,
            carts,
            before_last_write,
            contexts,
            removed,
            units: 0,
            changes,
            rng: SmallRng::seed_from_u64(7),
        }
    }

    fn slips(&mut self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw) && self.rng.random_bool(0.01)
    }

    fn serve(&mut self, Operation { cart, request, .. }: &Operation) -> Answer {
        let degraded = self.rng.random_bool(self.trouble);
        let Request::Write {
            context,
            changes,
            idempotency_key,
        } = request
        else {
            return self.read(*cart, degraded);
        };
        let refused = self.rng.random_bool(self.trouble);
        let dropped = (refused && self.rng.random())
            || self.slips(Flaw::LosesAWrite)
            || (degraded && self.flaw == Some(Flaw::LosesADegradedWrite));
        for _ in 0..usize::from(!dropped) + usize::from(self.slips(Flaw::AppliesAWriteTwice)) {
            let context = context
                .as_deref()
                .map(|text| usize::from_le_bytes(text.try_into().unwrap()));
            self.write(*cart, context, changes, *idempotency_key);
        }
        Answer {
            kind: if refused { Kind::Refused } else { Kind::Saved },
            degraded,
            ..Answer::default()
        }
    }

    fn read(&mut self, mut cart: CartId, degraded: bool) -> Answer {
        if self.slips(Flaw::ServesAnotherCart) {
            cart = *self.carts.keys().next().unwrap();
        }
        let is_old = degraded || self.slips(Flaw::ReadsAnOldCopy);
        let units = if is_old {
            &self.before_last_write
        } else {
            &self.carts
        }
        .get(&cart);
        let units = units.cloned().unwrap_or_default();
        let entries = Vec::from_iter(units.iter().copied());
        let items = entries.chunk_by(|a, b| a.item == b.item);
        let lines = items
            .map(|entries| (cart.name(entries[0].item), self.quantity(entries)))
            .collect();
        self.contexts.push(units);
        let text = (self.contexts.len() - 1).to_le_bytes().to_vec();
        Answer {
            kind: Kind::Cart,
            degraded,
            text,
            lines,
        }
    }

    fn quantity(&self, entries: &[Entry]) -> u64 {
        let mut values = entries.iter().filter_map(|entry| entry.value);
        let added = entries.iter().filter(|entry| entry.value.is_none()).count() as u64;
        let value = match self.flaw {
            Some(Flaw::SetsAddUp) => Some(values.sum()),
            Some(Flaw::SmallestSetWins) => values.min(),
            Some(Flaw::LatestSetWins) => values.next_back(),
            _ => values.max(),
        };
        value.unwrap_or(0) + added
    }

    fn write(
        &mut self,
        cart: CartId,
        context: Option<usize>,
        changes: &[Change],
        key: Option<u64>,
    ) {
        let mut live = self.carts.get(&cart).cloned().unwrap_or_default();
        self.before_last_write.insert(cart, live.clone());
        let mut seen = context
            .map(|context| self.contexts[context].clone())
            .unwrap_or_default();
        if context.is_some() && self.flaw == Some(Flaw::RemovesUnitsItsContextNeverSaw) {
            seen = live.clone();
        }
        let mut origins = (0..).map(|place| key.map(|key| (key, place)));
        for &change in changes {
            self.changes.push(change);
            let of = |units: &Units, item| {
                Vec::from_iter(units.iter().filter(|it| it.item == item).copied())
            };
            let (dead, added) = match change {
                Change::Add(item, quantity) => (Vec::new(), vec![(item, None); quantity as usize]),
                Change::Set(item, _) if self.slips(Flaw::SetOnlyRemoves) => {
                    (of(&seen, item), Vec::new())
                }
                Change::Set(item, value) => {
                    let swallows = self.flaw == Some(Flaw::SetSwallowsConcurrentAdds);
                    let unseen_adds = of(&live, item)
                        .into_iter()
                        .filter(|it| swallows && it.value.is_none());
                    (
                        unseen_adds.chain(of(&seen, item)).collect(),
                        vec![(item, Some(value.into()))],
                    )
                }
                Change::Remove(item) => (of(&seen, item), Vec::new()),
                Change::Clear => (seen.iter().copied().collect(), Vec::new()),
            };
            for unit in dead.iter().skip(self.slips(Flaw::RevivesAUnit).into()) {
                live.remove(unit);
                self.removed.extend(unit.origin);
            }
            for (item, value) in added {
                self.units += 1;
                live.insert(Entry {
                    item,
                    number: self.units,
                    value,
                    origin: origins.next().flatten(),
                });
            }
        }
        self.carts.insert(cart, live);
    }

    /// The attempts at each keyed write meet: they count once, and die together.
    fn settle(&mut self) {
        let (flaw, mut met) = (self.flaw, BTreeSet::new());
        let is_removed =
            |origin| self.removed.contains(&origin) && flaw != Some(Flaw::TwinSurvivesRemoval);
        let mut stays = |origin| {
            !is_removed(origin) && (met.insert(origin) || flaw == Some(Flaw::RetriesDouble))
        };
        for units in self.carts.values_mut() {
            units.retain(|entry| entry.origin.is_none_or(&mut stays));
        }
    }
}

#[derive(Debug, Default)]
struct Findings {
    reads: usize,
    exact_reads: usize,
    lines_read: usize,
    missed_own_adds: usize,
    wrong: usize,
    wrong_in_audit: usize,
    exact_in_audit: usize,
}

/// Keeps up to 40 requests in flight. Each is served, and later answered, at a random moment.
fn run(flags: &str, overlap: bool, store: &mut Store, operations: usize) -> Findings {
    let load = Load::from_flags(&format!("--seed 1 {flags}")).unwrap();
    let mut shoppers = Shoppers::new(&load, &Ranks::in_turn(0, 1, load.carts()), overlap);
    let (flaw, mut findings) = (store.flaw.take(), Findings::default());
    for index in 0..shoppers.carts_in_use() {
        if let Some(operation) = shoppers.preload(index) {
            shoppers.hear(&operation, &store.serve(&operation));
        }
    }
    (store.flaw, store.changes) = (flaw, Vec::new());

    let (mut flights, mut unsent) = (Vec::<(Operation, Option<Answer>)>::new(), operations);
    let mut stranded = Vec::new();
    while unsent > 0 || !flights.is_empty() || !stranded.is_empty() {
        // Some retries wait long enough for what their first attempt made to be read and removed.
        if unsent.is_multiple_of(10_000) {
            for operation in stranded.drain(..) {
                shoppers.resend(&operation, Duration::ZERO);
                flights.push((operation, None));
            }
        }
        if unsent > 0 && flights.len() < 40 {
            unsent -= 1;
            flights.push((shoppers.next(), None));
            continue;
        }
        match flights.swap_remove(store.rng.random_range(0..flights.len())) {
            (operation, None) => {
                let answer = store.serve(&operation);
                flights.push((operation, Some(answer)));
            }
            (operation, Some(_)) if store.rng.random_bool(store.trouble) => {
                if store.rng.random() {
                    stranded.push(operation);
                    continue;
                }
                shoppers.resend(&operation, Duration::ZERO);
                flights.push((operation, None));
            }
            (operation, Some(answer)) => match shoppers.hear(&operation, &answer) {
                Outcome::Read(verdict) => {
                    findings.reads += 1;
                    findings.exact_reads += usize::from(verdict.exact);
                    findings.lines_read += answer.lines.len();
                    findings.missed_own_adds += usize::from(verdict.missed_own_add == Some(true));
                }
                Outcome::Wrong(_) => findings.wrong += 1,
                Outcome::Saved | Outcome::SavedAgain | Outcome::Refused => {}
            },
        }
    }

    store.settle();
    (store.flaw, store.trouble) = (None, 0.0);
    for index in 0..shoppers.carts_in_use() {
        let operation = shoppers.audit(index);
        match shoppers.hear(&operation, &store.serve(&operation)) {
            Outcome::Read(verdict) => findings.exact_in_audit += usize::from(verdict.exact),
            _ => findings.wrong_in_audit += 1,
        }
    }
    findings
}

#[test]
fn a_store_that_keeps_the_promises_always_passes() {
    for workload in [
        "holiday",
        "hot-cart",
        "hot-cart-new-items",
        "new-keys",
        "cassandra",
    ] {
        for (trouble, keys) in [(0.0, ""), (0.05, ""), (0.05, "--idempotency-keys")] {
            let flags = format!("--workload {workload} --carts 2000 --after {keys}");
            let findings = run(&flags, true, &mut Store::new(None, trouble), 10_000);
            assert_eq!(
                (findings.wrong, findings.wrong_in_audit),
                (0, 0),
                "{flags}, trouble {trouble}"
            );
        }
    }
}

#[test]
fn each_flaw_is_caught_as_it_happens() {
    use Flaw::*;
    for flaw in [
        LosesAWrite,
        AppliesAWriteTwice,
        RevivesAUnit,
        RemovesUnitsItsContextNeverSaw,
        ReadsAnOldCopy,
        ServesAnotherCart,
        SetsAddUp,
        SmallestSetWins,
        LatestSetWins,
        SetSwallowsConcurrentAdds,
        SetOnlyRemoves,
    ] {
        let findings = run(
            "--carts 2000",
            true,
            &mut Store::new(Some(flaw), 0.0),
            40_000,
        );
        println!(
            "{flaw:?}: {} wrong reads, {} wrong in the audit",
            findings.wrong, findings.wrong_in_audit
        );
        assert!(findings.wrong > 0, "{flaw:?} went unnoticed");
    }
}

#[test]
fn the_audit_catches_a_lost_write_that_no_read_was_owed() {
    let mut store = Store::new(Some(Flaw::LosesADegradedWrite), 0.05);
    let findings = run("--workload new-keys --carts 5000", true, &mut store, 10_000);
    assert_eq!(findings.wrong, 0);
    assert!(findings.wrong_in_audit > 0);
}

#[test]
fn the_audit_catches_a_keyed_write_that_counts_twice() {
    for flaw in [Flaw::RetriesDouble, Flaw::TwinSurvivesRemoval] {
        let findings = run(
            "--carts 2000 --idempotency-keys",
            true,
            &mut Store::new(Some(flaw), 0.05),
            100_000,
        );
        println!("{flaw:?}: {} wrong in the audit", findings.wrong_in_audit);
        assert!(
            findings.wrong == 0 && findings.wrong_in_audit > 0,
            "{flaw:?}: {findings:?}"
        );
    }
}

#[test]
fn where_quorums_need_not_meet_a_missed_add_is_wrong_only_after_its_token() {
    let stale = |flags| {
        run(
            flags,
            false,
            &mut Store::new(Some(Flaw::ReadsAnOldCopy), 0.0),
            20_000,
        )
    };
    let without = stale("--carts 2000");
    assert!(
        without.missed_own_adds > 0 && without.wrong == 0,
        "{without:?}"
    );
    assert!(stale("--carts 2000 --after").wrong > 0);
}

#[test]
fn the_holiday_workload_keeps_its_shape_and_is_mostly_checked_exactly() {
    let shape = |store: &Store| {
        let lines = |units: &Units| {
            units
                .iter()
                .map(|unit| unit.item)
                .collect::<BTreeSet<_>>()
                .len()
        };
        let sizes: Vec<usize> = store.carts.values().map(lines).collect();
        (
            sizes.iter().sum::<usize>() as f64 / 5_000.0,
            sizes.into_iter().max().unwrap(),
        )
    };
    let (mut fresh, mut store) = (Store::new(None, 0.0), Store::new(None, 0.0));
    run("--carts 5000", true, &mut fresh, 0);
    let findings = run("--carts 5000", true, &mut store, 400_000);
    for (mean, largest) in [shape(&fresh), shape(&store)] {
        assert!(
            (4.8..5.3).contains(&mean) && (195..=205).contains(&largest),
            "{mean}, {largest}"
        );
    }
    assert!(
        (4.8..6.5).contains(&(findings.lines_read as f64 / findings.reads as f64)),
        "{findings:?}"
    );

    let writes = store.changes.len() as f64;
    assert!((findings.reads as f64 / writes - 2.5).abs() < 0.05);
    let share = |is: fn(&&Change) -> bool| {
        (store.changes.iter().filter(is).count() as f64 / writes * 100.0).round()
    };
    assert_eq!(share(|change| matches!(change, Change::Add(..))), 70.0);
    assert_eq!(share(|change| matches!(change, Change::Set(..))), 15.0);
    assert_eq!(share(|change| matches!(change, Change::Remove(..))), 10.0);
    assert_eq!(share(|change| matches!(change, Change::Clear)), 5.0);

    println!("{findings:?}");
    assert!(
        findings.exact_reads * 2 > findings.reads && findings.exact_in_audit > 4_500,
        "{findings:?}"
    );
}
