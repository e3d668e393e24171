//! Paying for a large row by instalments.
//!
//! A row travels whole, and may cost minutes of credit. Paid at once, it would stop all other background work for that
//! long. So most of its price is owed, and takes half of the credit as that accrues. No further large row is asked for
//! until it is paid.

use crate::store::LARGE_ROW_BYTES;

/// What is owed for large rows.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrears(f64);

impl Arrears {
    /// What is to be paid at once, of a price.
    pub fn down_payment(price: i64) -> i64 {
        price.min(LARGE_ROW_BYTES as i64)
    }

    /// Takes on all of a price but its down payment, and returns that.
    pub fn incur(&mut self, price: i64) -> f64 {
        self.0 += (price - Self::down_payment(price)) as f64;
        Self::down_payment(price) as f64
    }

    /// Shares out some income, and returns what `credit` comes to. Whatever would take that over `most` is repaid too.
    pub fn share(&mut self, income: f64, credit: f64, most: f64) -> f64 {
        let repaid = (income / 2.0)
            .max(credit + income - most)
            .min(income)
            .min(self.0);
        self.0 -= repaid;
        (credit + income - repaid).min(most)
    }

    pub fn are_owed(self) -> bool {
        self.0 > 0.0
    }
}
