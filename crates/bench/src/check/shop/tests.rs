//! The judge must pass a store that keeps the promises, through a cut and its heal, and fail each that does not.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::options::Load;
use crate::ring::Ring;
use crate::tally::Counts;
use crate::workload::{Ranks, Shoppers};

/// All times are in milliseconds.
const RUN: u64 = 30_000;
const CUT: Range<u64> = 5_000..15_000;
const CUT_OFF_NODE: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    LosesAWrite,
    AppliesAnAddTwice,
    SparesAUnit,
    SetsAddUp,
    ReadMissesTheLastWrite,
    ServesAnotherCart,
    MiscountsAnAdd,
    MisreportsAnEdit,
    MisreportsAnExpire,
}

/// Whether the larger side of the cut knows of something, and whether the cut-off side does.
type Known = [bool; 2];

struct Entry {
    item: Item,
    quantity: u64,
    is_set: bool,
    made: Known,
    removed: Known,
}

#[derive(Default)]
struct Setting {
    flaw: Option<Flaw>,
    /// If there is a cut, how long after its heal the others learn of the cut-off side's writes.
    news_takes: Option<u64>,
    /// How often an answer is lost, so that the command is sent again.
    loss: f64,
}

struct Store {
    flaw: Option<Flaw>,
    carts: BTreeMap<CartId, Vec<Entry>>,
    is_cut: bool,
    has_news: bool,
    degraded: u64,
    rng: SmallRng,
}

impl Store {
    fn slips(&mut self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw) && self.rng.random_bool(0.01)
    }

    /// The places of the entries that this side takes for live.
    fn read(&mut self, cart: CartId, side: usize) -> Vec<usize> {
        let missed = usize::from(self.slips(Flaw::ReadMissesTheLastWrite));
        // The larger side's writes are on a quorum, so they need no news.
        let sees_across = self.has_news || (side == 1 && !self.is_cut);
        let knows = |known: Known| known[side] || (sees_across && known[1 - side]);
        let entries = self.carts.entry(cart).or_default();
        (0..entries.len().saturating_sub(missed))
            .filter(|&place| knows(entries[place].made) && !knows(entries[place].removed))
            .collect()
    }

    fn quantities(&self, cart: CartId, seen: &[usize]) -> BTreeMap<Item, u64> {
        let mut lines = BTreeMap::<Item, (u64, u64)>::new();
        for entry in seen.iter().map(|&place| &self.carts[&cart][place]) {
            let (units, value) = lines.entry(entry.item).or_default();
            match entry.is_set && self.flaw != Some(Flaw::SetsAddUp) {
                true => *value = entry.quantity.max(*value),
                false => *units += entry.quantity,
            }
        }
        lines
            .into_iter()
            .map(|(item, it)| (item, it.0 + it.1))
            .collect()
    }

    /// Returns the number that Redis would.
    fn write(&mut self, cart: CartId, side: usize, seen: &[usize], change: Change) -> u64 {
        let before = self.quantities(cart, seen);
        let had = |item| before.get(&item).copied().unwrap_or(0);
        let (item, quantity, number) = match change {
            Change::Add(item, units) => (Some(item), units, had(item) + u64::from(units)),
            Change::Set(item, value) => (Some(item), value, (had(item) == 0).into()),
            Change::Remove(item) => (Some(item), 0, (had(item) > 0).into()),
            Change::Clear => (None, 0, (!before.is_empty()).into()),
        };
        if self.slips(Flaw::LosesAWrite) {
            return number;
        }
        let is_add = matches!(change, Change::Add(..));
        let copies =
            usize::from(quantity > 0) + usize::from(is_add && self.slips(Flaw::AppliesAnAddTwice));
        let spared = usize::from(self.slips(Flaw::SparesAUnit));
        let known = [0, 1].map(|it| it == side || !self.is_cut);
        let entries = self.carts.entry(cart).or_default();
        for &place in seen.iter().skip(spared).filter(|_| !is_add) {
            let entry = &mut entries[place];
            if item.is_none_or(|item| item == entry.item) {
                entry.removed = [0, 1].map(|it| entry.removed[it] || known[it]);
            }
        }
        entries.extend((0..copies).map(|_| Entry {
            item: item.unwrap(),
            quantity: quantity.into(),
            is_set: !is_add,
            made: known,
            removed: [false; 2],
        }));
        match is_add {
            true => number + u64::from(self.slips(Flaw::MiscountsAnAdd)),
            false => number ^ u64::from(self.slips(Flaw::MisreportsAnEdit)),
        }
    }

    fn finish(&mut self, operation: &Operation, side: usize, seen: &[usize]) -> Answer {
        let (mut cart, mut lines) = (operation.cart, Vec::new());
        let kind = match operation.request {
            Request::Write { ref changes, .. } => {
                changes
                    .iter()
                    .for_each(|&it| _ = self.write(cart, side, seen, it));
                Kind::Saved
            }
            Request::Hash(HashCommand::Change(it)) => {
                Kind::Number(Some(self.write(cart, side, seen, it)))
            }
            Request::Hash(HashCommand::Expire) => Kind::Number(Some(
                (seen.is_empty() == self.slips(Flaw::MisreportsAnExpire)).into(),
            )),
            Request::Read { .. } | Request::Hash(HashCommand::GetAll) => {
                let quantities = self.quantities(cart, seen);
                if self.slips(Flaw::ServesAnotherCart) {
                    cart = CartId::new(0, 0);
                }
                lines.extend(
                    quantities
                        .into_iter()
                        .map(|(item, it)| (cart.name(item), it)),
                );
                Kind::Cart
            }
        };
        Answer {
            kind,
            lines,
            ..Answer::default()
        }
    }
}

enum Step {
    Send,
    Read,
    Write(Vec<usize>),
    Answer(Answer),
}

#[derive(Debug)]
struct Findings {
    counts: Counts,
    commands: Vec<HashCommand>,
    lines_read: usize,
    wrong_in_audit: usize,
}

impl Findings {
    fn count(&self, is: impl Fn(HashCommand) -> bool) -> f64 {
        self.commands.iter().filter(|it| is(**it)).count() as f64
    }
}

/// Begins an operation each millisecond. Each reads, writes and is answered at random moments.
fn run(setting: &Setting) -> Findings {
    let load = Load::from_flags("--workload shop --seed 1 --carts 2000").unwrap();
    let ranks = Ranks::in_turn(0, 1, load.carts());
    let mut shoppers = Shoppers::new(&load, &ranks, true);
    let (mut judge, mut tally) = (
        shoppers.judge().unwrap(),
        Tally::new(&load, &Ring::default()),
    );
    let mut store = Store {
        flaw: setting.flaw,
        carts: BTreeMap::new(),
        is_cut: false,
        has_news: false,
        degraded: 0,
        rng: SmallRng::seed_from_u64(7),
    };
    let start = Instant::now();
    let (mut sighting, mut commands, mut lines_read) = (Sighting::new(start), Vec::new(), 0);
    let preload = (0..shoppers.carts_in_use()).filter_map(|index| shoppers.preload(index));
    let mut flights = Vec::from_iter(preload.map(|it| (it, None, Step::Send)));

    for time in 0.. {
        let now = start + Duration::from_millis(time);
        store.is_cut = setting.news_takes.is_some() && CUT.contains(&time);
        store.has_news = time >= CUT.end + setting.news_takes.unwrap_or(0);
        if time.is_multiple_of(250) {
            let glance = |node| Glance {
                node,
                degraded: Some(
                    [if node == CUT_OFF_NODE {
                        store.degraded
                    } else {
                        0
                    }; 2],
                ),
                reaches_all_owners: !store.is_cut,
            };
            sighting.add(now..now, &[0, 1, 2].map(glance));
        }
        // Whatever follows in this millisecond is after the glance.
        let now = now + Duration::from_micros(1);
        judge.review(&sighting, &mut tally);
        if time < RUN {
            flights.push((shoppers.next(), None, Step::Send));
        } else if flights.is_empty() && !judge.is_behind() {
            break;
        }
        for (operation, mut case, step) in std::mem::take(&mut flights) {
            let node = shoppers.data_centers(&operation, 3)[0];
            let side = usize::from(node == CUT_OFF_NODE);
            store.degraded += u64::from(store.is_cut && node == CUT_OFF_NODE);
            let next = match step {
                step if store.rng.random_bool(0.85) => step,
                Step::Send => {
                    case = judge.send(&operation, node, now);
                    Step::Read
                }
                Step::Read => Step::Write(store.read(operation.cart, side)),
                Step::Write(seen) => Step::Answer(store.finish(&operation, side, &seen)),
                Step::Answer(_) if store.rng.random_bool(setting.loss) => {
                    judge.lose(case.unwrap(), now);
                    Step::Send
                }
                Step::Answer(answer) => {
                    if let Outcome::Wrong(why) = judge.hear(case, &operation, &answer, now) {
                        tally.wrong(why);
                    }
                    if let Request::Hash(command) = operation.request {
                        commands.push(command);
                    }
                    lines_read += answer.lines.len();
                    flights.extend(operation.sequel().map(|it| (it, None, Step::Send)));
                    continue;
                }
            };
            flights.push((operation, case, next));
        }
    }

    store.flaw = None;
    let is_wrong = |&index: &usize| {
        let operation = shoppers.audit(index);
        let seen = store.read(operation.cart, 0);
        let outcome = judge.hear(None, &operation, &store.finish(&operation, 0, &seen), start);
        !matches!(outcome, Outcome::Read(_))
    };
    Findings {
        wrong_in_audit: (0..ranks.count()).filter(is_wrong).count(),
        counts: tally.counts,
        commands,
        lines_read,
    }
}

#[test]
fn a_store_that_keeps_the_promises_always_passes() {
    for news_takes in [None, Some(0), Some(2_000)] {
        for loss in [0.0, 0.02] {
            let findings = run(&Setting {
                flaw: None,
                news_takes,
                loss,
            });
            let wrong = (findings.counts.wrong, findings.wrong_in_audit);
            assert_eq!(wrong, (0, 0), "{news_takes:?}, {loss}");
            assert_eq!(
                findings.counts.reads_owed_degraded_writes > 0,
                news_takes.is_some()
            );
        }
    }
}

#[test]
fn a_read_that_misses_what_the_cut_off_side_saved_is_caught_from_two_seconds_after_the_heal() {
    let findings = run(&Setting {
        news_takes: Some(2_500),
        ..Setting::default()
    });
    assert!(findings.counts.wrong > 0);
    assert_eq!(findings.wrong_in_audit, 0, "the audit alone would miss it");
}

#[test]
fn each_flaw_is_caught_as_it_happens() {
    use Flaw::*;
    for flaw in [
        LosesAWrite,
        AppliesAnAddTwice,
        SparesAUnit,
        SetsAddUp,
        ReadMissesTheLastWrite,
        ServesAnotherCart,
        MiscountsAnAdd,
        MisreportsAnEdit,
        MisreportsAnExpire,
    ] {
        let findings = run(&Setting {
            flaw: Some(flaw),
            ..Setting::default()
        });
        assert!(findings.counts.wrong > 0, "{flaw:?} went unnoticed");
        if matches!(flaw, LosesAWrite | AppliesAnAddTwice) {
            assert!(findings.wrong_in_audit > 0, "the audit missed {flaw:?}");
        }
    }
}

#[test]
fn the_shop_sends_the_holiday_mix_and_is_mostly_checked_exactly() {
    let findings = run(&Setting::default());
    let changes = |is: fn(Change) -> bool| {
        findings.count(|it| matches!(it, HashCommand::Change(change) if is(change)))
    };
    let (reads, writes) = (
        findings.count(|it| it == HashCommand::GetAll),
        changes(|_| true),
    );
    let clears = changes(|it| it == Change::Clear);
    assert!((reads / writes - 2.5).abs() < 0.1);
    for (count, share) in [
        (changes(|it| matches!(it, Change::Add(..))), 0.70),
        (changes(|it| matches!(it, Change::Set(..))), 0.15),
        (changes(|it| matches!(it, Change::Remove(_))), 0.10),
        (clears, 0.05),
    ] {
        assert!(
            (count / writes - share).abs() < 0.015,
            "{count} of {writes}"
        );
    }
    assert_eq!(
        findings.count(|it| it == HashCommand::Expire),
        writes - clears
    );
    assert!((4.5..6.5).contains(&(findings.lines_read as f64 / reads)));
    assert!(
        findings.counts.exact_reads as f64 > 0.7 * reads,
        "{:?}",
        findings.counts
    );
}
