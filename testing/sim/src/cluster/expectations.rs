//! Fails a story whose fault never happened.
//!
//! A rule that picks nothing leaves a healthy cluster, in which nearly every story passes. So each rule, and each question
//! that is put to an [`Item`](super::Item), is noted with its place in the source, and must be met at least once.

use std::cell::RefCell;
use std::fmt;
use std::panic::Location;
use std::rc::Rc;

use cartwheel_protocol::{Kind, Meaning};

pub(super) type Place = &'static Location<'static>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sought {
    Meaning(Meaning),
    Kind(Kind),
    Other(&'static str),
}

struct Expectation {
    place: Place,
    sought: Sought,
    is_met: bool,
}

/// Those of one cluster. Its items share them.
#[derive(Clone, Default)]
pub(super) struct Expectations(Rc<RefCell<Vec<Expectation>>>);

impl Expectations {
    pub fn note(&self, place: Place, sought: Sought, is_met: bool) {
        let mut all = self.0.borrow_mut();
        match all
            .iter_mut()
            .find(|it| it.sought == sought && it.place == place)
        {
            Some(known) => known.is_met |= is_met,
            None => all.push(Expectation {
                place,
                sought,
                is_met,
            }),
        }
    }

    pub fn assert_met(&self) {
        let all = self.0.borrow();
        let unmet = all.iter().filter(|it| !it.is_met);
        let lines =
            Vec::from_iter(unmet.map(|it| format!("{}: nothing matched {}", it.place, it.sought)));
        assert!(
            lines.is_empty(),
            "the story's fault never happened:\n{}",
            lines.join("\n")
        );
    }
}

impl fmt::Display for Sought {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Meaning(meaning) => write!(f, "Meaning::{meaning:?}"),
            Self::Kind(kind) => write!(f, "Kind::{kind:?}"),
            Self::Other(words) => f.write_str(words),
        }
    }
}
