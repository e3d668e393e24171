//! The checker against a toy store that keeps every unit in a set. The toy does everything the
//! promises allow, and must never raise an alarm. With one flaw at a time, it must.

mod row;
mod toy;

use cartwheel_checker::{History, Operation, check};
use toy::Toy;

macro_rules! flaws {
    ($($flaw:ident,)*) => {
        /// One way for the toy to break a promise.
        #[derive(Clone, Copy, Debug, PartialEq)]
        enum Flaw { $($flaw,)* }

        const FLAWS: &[Flaw] = &[$(Flaw::$flaw,)*];
    };
}

flaws! {
    ConfirmsEarly,
    HidesDegraded,
    IgnoresTokens,
    ForgetsAncestors,
    ReplacesUnseen,
    DropsTombstones,
    SetsAddUp,
    SmallestSetWins,
    SetSwallowsConcurrentAdds,
    SetKeepsWhatItSaw,
    LosingSetIsDropped,
    SetIsADifference,
    SetArrivesWithoutItsValue,
    ConcurrentSetsAreNotListed,
    EarliestValueIsShown,
    ZeroIsNotStored,
    RetriesDouble,
    TwinSurvivesRemoval,
    AnswersBeforeTheAliasIsStored,
    ReadsShareNoRecords,
    RecordsStayWhereTheyAre,
    SettlesBeforeRecordsAreDelivered,
    OneTwinIsKilled,
    OldDiskAnswersReads,
    OldDiskAnswersAdds,
    AbandonedWriteReadsLate,
    PageIsEmpty,
    LoweringIsASet,
    LoweringsCountAsOne,
    LoweringTakesTooMuch,
    LoweringTakesTooLittle,
    LoweringEndsAWholeTwin,
    LoweringPartsTwins,
}

fn describe(history: &History) -> String {
    let line = |it: &Operation| {
        format!(
            "#{} {}..{} {:?} {:?} {:?}\n",
            it.id, it.start, it.end, it.request, it.outcome, it.reported
        )
    };
    let History {
        faults,
        repaired,
        settled,
        copies,
        ..
    } = history;
    String::from_iter(history.operations.iter().map(line))
        + &format!("{faults:?}\n{repaired:?}\n{settled:?}\n{copies:?}")
}

#[test]
fn a_store_that_keeps_its_promises_raises_no_alarm() {
    raises_no_alarm(false);
}

#[test]
fn a_store_that_lowers_as_it_promises_raises_no_alarm() {
    raises_no_alarm(true);
}

fn raises_no_alarm(lowers: bool) {
    let seeds = std::env::var("SEEDS").map_or(10_000, |seeds| seeds.parse().unwrap());
    let (mut quantities, mut exact) = (0, 0);
    for seed in 0..seeds {
        let history = Toy::run(seed, None, lowers);
        let verdict = check(&history);
        assert!(
            verdict.passed(),
            "seed {seed}: {verdict}\n{}",
            describe(&history)
        );
        quantities += verdict.coverage.quantities;
        exact += verdict.coverage.exact_quantities;
    }
    println!("{exact} of {quantities} quantities were checked exactly");
    assert!(exact > quantities / 2);
}

#[test]
fn every_flaw_raises_one() {
    for &flaw in FLAWS {
        let lowers = format!("{flaw:?}").starts_with("Lowering");
        let caught = (0..1000)
            .filter(|&seed| !check(&Toy::run(seed, Some(flaw), lowers)).passed())
            .take(5)
            .count();
        assert_eq!(caught, 5, "{flaw:?} is caught too seldom");
    }
}
