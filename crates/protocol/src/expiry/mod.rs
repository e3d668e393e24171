//! Expiry: a delete that the store makes for the client, and the only thing that a wall clock decides.
//!
//! While at most one node's clock is wrong, an expiry is never early and never takes a write made after the deadline.
//! What a read that was not degraded has shown as expired stays so. The rules here are pure functions:
//!
//! - `deadline`: a deadline is an assignment to a reserved field, so it replicates like any other write.
//! - `clocks`: no clock is believed alone. A read can collect the clocks of the nodes that answer it.
//! - `note`: each owner keeps a note of what its copy held when the deadline passed.
//! - `verdict`: what a coordinator does when a read finds a deadline. An expiry is an ordinary write with a context.
//!
//! `coordinator/expiring.rs` carries verdicts out, `store/deadlines.rs` keeps the notes in an index of deadlines, and
//! `background/sweep.rs` reads the carts that no client does. `model.rs` shows that each rule is needed.

mod clocks;
mod deadline;
#[cfg(test)]
mod model;
mod note;
mod verdict;

pub use self::clocks::Clocks;
pub(crate) use self::clocks::{Agreement, WallClock};
pub use self::deadline::{DEADLINE, Deadline};
pub(crate) use self::deadline::{cover, drop_if_emptied, falls_due, has_expired, is_involved};
pub use self::note::Evidence;
pub(crate) use self::note::{Note, StoredNote, Witness, Witnesses, note_after_merge};
pub(crate) use self::verdict::{Ending, Findings, Verdict, judge, wants_another_witness};
