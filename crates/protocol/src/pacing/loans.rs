//! Lending a [link's cap](super::links) within a data center.
//!
//! What a node's allowance has no room for is kept for a moment as **spare**. A node that the cap keeps holding back asks its
//! neighbours in turn, and each gives it that. Allowance only changes hands, so the cap still holds, with no term and nothing to give
//! back. A message that is lost wastes what it carried.

/// A node borrows once it has been held back for this many seconds. It forgets them at a tenth of the speed.
const HUNGRY_AFTER: f64 = 0.5;
/// While nobody has any to spare, as when a whole data center rejoins.
const ASKS_PER_SECOND: f64 = 10.0;
/// Each loan earns further asks, up to so many in one tick.
const ASKS_PER_LOAN: f64 = 2.0;
const MOST_ASKS: f64 = 16.0;

/// For one link.
#[derive(Clone, Default)]
pub(super) struct Loans {
    spare: f64,
    hunger: f64,
    asks: f64,
}

impl Loans {
    /// Once a tick.
    pub fn save(&mut self, unused: f64, most: f64) {
        self.spare = (self.spare + unused).min(most).max(0.0);
    }

    /// Once a tick.
    pub fn note_need(&mut self, is_held_back: bool, seconds: f64) {
        let change = if is_held_back {
            seconds
        } else {
            -seconds / 10.0
        };
        self.hunger = (self.hunger + change).clamp(0.0, 2.0 * HUNGRY_AFTER);
        self.asks = self
            .asks
            .max((self.asks + ASKS_PER_SECOND * seconds).min(1.0));
    }

    /// How many neighbours a node that is held back is to ask now.
    pub fn take_asks(&mut self) -> usize {
        let asks = if self.hunger >= HUNGRY_AFTER {
            self.asks as usize
        } else {
            0
        };
        self.asks -= asks as f64;
        asks
    }

    /// All that is spare, if that is worth a message.
    pub fn lend(&mut self, least: f64) -> Option<f64> {
        (self.spare >= least).then(|| std::mem::take(&mut self.spare))
    }

    pub fn note_loan(&mut self) {
        self.asks = (self.asks + ASKS_PER_LOAN).min(MOST_ASKS);
    }
}
