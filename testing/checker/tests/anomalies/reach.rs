//! P3 for a degraded write, while links are cut or slow.

use cartwheel_checker::{AnomalyKind, Fault, FaultKind, Outcome, Time, check};

use crate::script::{add, cart, names};

/// Whether a read through a is at fault for missing a degraded add, so many seconds into a fault.
fn is_at_fault(kind: FaultKind, seconds: u64) -> bool {
    let mut s = cart();
    s.history.faults.push(Fault {
        start: s.now(),
        end: Time::MAX,
        kind,
    });
    s.attempt(add("mug", 1), Outcome::Saved { degraded: true });
    s.wait(seconds);
    s.read("");
    !check(&s.history).passed()
}

fn cut(from: &str, to: &str) -> FaultKind {
    FaultKind::Cut {
        from: names(from),
        to: names(to),
    }
}

#[test]
fn only_a_cut_that_may_hide_every_copy_from_the_reader_excuses_a_miss() {
    assert!(is_at_fault(cut("b", "c"), 5));
    assert!(is_at_fault(cut("a", "c"), 5));
    assert!(!is_at_fault(cut("a", "b c"), 5));
    assert!(!is_at_fault(cut("b c", "a"), 5));
}

#[test]
fn a_slow_link_excuses_a_miss_only_for_two_seconds() {
    let slow = || FaultKind::SlowLink {
        from: names("b c"),
        to: names("a"),
    };
    assert!(!is_at_fault(slow(), 1));
    assert!(is_at_fault(slow(), 3));
}

#[test]
fn a_split_hides_no_write_that_was_saved_on_the_readers_own_side() {
    let mut s = cart();
    s.fault(cut("c d", "a b"));
    s.wait(3);
    s.attempt(add("mug", 1), Outcome::Saved { degraded: true });
    assert_eq!(s.if_read("mug"), []);
    assert_eq!(s.if_read(""), [AnomalyKind::StaleRead]);
}
