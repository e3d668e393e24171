//! The rules of expiry that need only a cart's row and the time. The node's own `expiry` says when they are applied.
//!
//! - `records`: deadlines, and all else that expiry writes down, are assignments to reserved fields. So they replicate
//!   like any other write. `writing`: what a client's write adds to them.
//! - `stamping`: when a line was made, and which cart it joined. `amending`: what a write's replicas correct of that.
//! - `vouching`: how a read lets a home renew a deadline in an outage.
//! - `timeline`, `spell`: which lines the records hide at a given time, and how a read then shows the cart.
//! - `calm`: the usual cart, which needs no timeline.
//! - `signs`: what a write records that a deadline may have missed. `footing`: what is then left of that deadline.
//! - `steps`: what keeps such a deadline in force when its first lines have gone. `sequence`: the same for removals that knew of none.
//! - `epitaph`: whether a key's last cart expired or was emptied.
//! - `readings`: what several machines' clocks say together.
//! - `old_rows`: the stamps of carts that were stored without any.

mod amending;
mod calm;
mod epitaph;
mod footing;
#[cfg(test)]
mod model;
mod old_rows;
mod packed;
#[cfg(test)]
mod properties;
mod readings;
pub mod records;
mod sequence;
mod signs;
mod spell;
mod stamping;
mod steps;
#[cfg(test)]
mod tests;
pub mod timeline;
#[cfg(test)]
mod twin_tests;
mod vouching;
mod writing;

pub use amending::{Belief, Correction, Review, doubts, is_of_two_carts, outline, with_followers};
pub use calm::Calm;
pub use epitaph::Epitaph;
pub use footing::Given;
pub use old_rows::conversion;
pub use readings::{Clocks, Evidence, SKEW};
pub use records::{DEADLINE, Deadline, is_expiry_field, may_have_expired};
pub use signs::{after_a_login, dots_of_lines, flags, noting_ends, with_signs};
pub use stamping::{Renewal, stamp_at_home, stamp_of_attempt, stamped};
pub use steps::Tracing;
pub use timeline::{falls_due, unexpired};
pub use vouching::Vouching;
pub use writing::{Moment, cleared, complete, delta, ends_first, prepare};
