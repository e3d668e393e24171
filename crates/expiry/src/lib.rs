//! The rules of expiry that need only a cart's row and the time. The node's own `expiry` says when they are applied.
//!
//! - `records`: deadlines, and all else that expiry writes down, are assignments to reserved fields. So they replicate
//!   like any other write. `writing`: what a client's write adds to them.
//! - `emptyings`: when a cart was emptied, which ends the deadlines that its writer could not see.
//! - `look`: what a read adds to a write that made none of its own.
//! - `timeline`: which lines those records hide at a given time, and how a read then shows the cart.
//! - `readings`: what several machines' clocks say together.

mod emptyings;
mod look;
#[cfg(test)]
mod properties;
mod readings;
pub mod records;
#[cfg(test)]
mod tests;
pub mod timeline;
mod writing;

pub use look::{Escort, Look, cover, has_records, is_worth_a_look};
pub use readings::{Clocks, Evidence};
pub use records::{DEADLINE, Deadline, is_expiry_field, may_have_expired};
pub use timeline::{falls_due, is_overtaken, unexpired};
pub use writing::{Moment, complete, delta, made_by, prepare};
