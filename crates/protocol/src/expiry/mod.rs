//! Expiry: a delete that the store makes for the client, and the only thing that a wall clock decides.
//!
//! It has two steps, because a renewal may have been saved on any W nodes, out of everyone's reach. At its deadline a
//! cart is **hidden**: reads leave its lines out, and a renewal that turns up later brings them back. The lines are
//! **destroyed** only once no saved renewal can still turn up.
//!
//! While at most one machine's clock is wrong, an expiry is never early and never takes a write made after the deadline.
//! The rules here are pure functions:
//!
//! - `records`: deadlines, and all else that expiry writes down, are assignments to reserved fields. So they replicate
//!   like any other write. `writing`: what a client's write adds to them.
//! - `emptyings`: when a cart was emptied, which ends the deadlines that its writer could not see.
//! - `look`: what a read adds to a write that made none of its own. `coordinator/looking.rs` makes that read.
//! - `timeline`: which lines those records hide at a given time, and how a read then shows the cart.
//! - `clocks`: no clock is believed alone. A read can collect the clocks of the nodes that answer it.
//! - `note`: each owner keeps a note of what its copy held when the deadline passed.
//! - `horizon`: the time up to which every saved renewal has reached its owners.
//! - `verdict`: what a coordinator does when a read finds a deadline.
//!
//! `coordinator/expiring.rs` carries verdicts out, `store/deadlines.rs` keeps the notes in an index of deadlines, and
//! `background/sweep.rs` has carts destroyed. `model.rs` shows that each rule for hiding is needed, and
//! `horizon/model.rs` each rule for destroying.
//!
//! The lines that a merge has [moved](cartwheel_causal::Moves) take the same two steps. Reads hide them, and the sweep corrects the
//! merge if a write that it missed turns up, and destroys them once none can.

mod clocks;
mod emptyings;
mod horizon;
mod look;
#[cfg(test)]
mod model;
mod note;
#[cfg(test)]
mod properties;
mod records;
#[cfg(test)]
mod tests;
mod timeline;
mod verdict;
mod writing;

pub use self::clocks::Clocks;
pub(crate) use self::clocks::{Agreement, Machine, WallClock, clocks_needed};
pub use self::horizon::RENEWAL_GRACE;
pub(crate) use self::horizon::{Asked, Clearance, Handover, Horizon};
pub(crate) use self::look::{Escort, Look, cover, has_records, is_worth_a_look};
pub use self::note::Evidence;
pub(crate) use self::note::{Note, StoredNote, Witness, Witnesses, note_after_merge};
pub use self::records::{DEADLINE, Deadline, is_expiry_field, may_have_expired};
pub(crate) use self::records::{REPORTED_FIELDS, is_involved, shown_expiries};
pub(crate) use self::timeline::is_overtaken;
pub use self::timeline::{falls_due, unexpired};
pub(crate) use self::verdict::{Ending, Findings, Verdict, judge, wants_another_witness};
pub use self::writing::Moment;
pub(crate) use self::writing::{complete, delta, made_by, prepare};
