//! What becomes of an edit that other writes to its key keep overtaking.

use cartwheel_protocol::{Found, InTurn};

use crate::store::Failure;

/// How much an edit depends on having read every write before it.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Need {
    /// It is right when merged too, so it soon goes out of turn.
    #[default]
    None,
    /// It tries for long, and then goes out of turn. Its answer says so if it can.
    Preferred,
    /// It tries as long, and is then refused.
    Required,
}

/// An edit's place in the line at its key's home.
#[derive(Clone, Copy, Default)]
pub struct Place {
    job: u64,
    need: Need,
    pub times_overtaken: u8,
}

impl Place {
    pub fn new(need: Need) -> Self {
        Self {
            job: rand::random(),
            need,
            times_overtaken: 0,
        }
    }

    /// For a command that holds several keys, and so needs each for the longest time.
    pub fn for_holds() -> Self {
        Self {
            times_overtaken: InTurn::MOST_HOLDS - 1,
            ..Self::new(Need::Required)
        }
    }

    pub fn note_overtaken(&mut self) {
        self.times_overtaken = self.times_overtaken.saturating_add(1);
    }

    /// Whether the edit has given up a turn that it preferred. Fails if it has given up one that it required.
    pub fn is_given_up(self) -> Result<bool, Failure> {
        match (self.need, InTurn::insisting(self.times_overtaken)) {
            (Need::Required, None) => Err(Failure::Overtaken),
            (need, insisting) => Ok(need == Need::Preferred && insisting.is_none()),
        }
    }

    /// For the write that follows from this read.
    pub fn turn(self, found: &Found) -> Option<InTurn> {
        found.basis.clone().map(|basis| InTurn {
            job: self.job,
            times_overtaken: self.told_to_home(),
            basis,
        })
    }

    fn told_to_home(self) -> u8 {
        let insisting = InTurn::insisting(self.times_overtaken).filter(|_| self.need != Need::None);
        insisting.unwrap_or(self.times_overtaken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Overtakes an edit until it is refused, or a home would merge it out of turn. Gives the tries, and whether it says so.
    fn overtake(need: Need) -> (u8, Result<bool, Failure>) {
        let mut place = Place::new(need);
        while place.is_given_up().is_ok() && place.told_to_home() < InTurn::MOST_HOLDS {
            place.note_overtaken();
        }
        (place.times_overtaken, place.is_given_up())
    }

    #[test]
    fn an_edit_that_requires_its_turn_is_refused_and_never_merged() {
        assert!(matches!(
            overtake(Need::Required),
            (12, Err(Failure::Overtaken))
        ));
    }

    #[test]
    fn one_that_prefers_it_says_when_it_is_merged() {
        assert!(matches!(overtake(Need::Preferred), (12, Ok(true))));
    }

    #[test]
    fn any_other_is_soon_merged() {
        assert!(matches!(overtake(Need::None), (3, Ok(false))));
    }
}
