//! Expiry: a delete that the store makes for the client, and the only thing that a wall clock decides.
//!
//! It has two steps, because a renewal may have been saved on any W nodes, out of everyone's reach. At its deadline a
//! cart is **hidden**: reads leave its lines out, and a renewal that turns up later brings them back. The lines are
//! **destroyed** only once no saved renewal can still turn up.
//!
//! While at most one machine's clock is wrong, an expiry is never early and never takes a write made after the deadline.
//! The rules here are pure functions:
//!
//! - [`cartwheel_expiry`]: the records that expiry keeps in a cart, what a write adds to them, and which lines they hide.
//!   That goes by the stamps of the lines: `serve/home/stamping.rs` offers them, and `coordinator/stamping.rs` has them amended.
//! - `clocks`, `witnesses`: no clock is believed alone. A read can collect the clocks of the nodes that answer it.
//! - `offsets`: a write that makes no read goes by the clocks that pongs have told of. `lone_clock`: what it does if they have told of none.
//! - `horizon`: the time up to which every saved renewal has reached its owners. `volumes`: the disks that it waits for.
//! - `verdict`: what a coordinator does when a read finds a deadline.
//!
//! `coordinator/expiring.rs` carries verdicts out, `store/deadlines.rs` keeps an index of deadlines, and
//! `background/sweep.rs` has carts destroyed. `model.rs` shows that each rule for hiding is needed, and
//! `horizon/model.rs` each rule for destroying.
//!
//! The lines that a merge has [moved](cartwheel_causal::Moves) take the same two steps. Reads hide them, and the sweep corrects the
//! merge if a write that it missed turns up, and destroys them once none can.

mod clocks;
mod horizon;
mod lone_clock;
#[cfg(test)]
mod model;
mod offsets;
mod verdict;
mod volumes;
mod witnesses;

pub(crate) use cartwheel_expiry::records::{REPORTED_FIELDS, is_involved, shown_expiries};
pub(crate) use cartwheel_expiry::{
    Belief, Given, Renewal, Review, Tracing, cleared, complete, conversion, delta, dots_of_lines,
    doubts, ends_first, flags, is_of_two_carts, outline, prepare, stamp_at_home, stamp_of_attempt,
    stamped, with_followers, with_signs,
};
pub use cartwheel_expiry::{
    Clocks, DEADLINE, Deadline, Evidence, Moment, Vouching, falls_due, is_expiry_field,
    may_have_expired, unexpired,
};
use cartwheel_expiry::{records, timeline};

pub(crate) use self::clocks::{Agreement, Machine, WallClock, clocks_needed};
pub use self::horizon::RENEWAL_GRACE;
pub(crate) use self::horizon::{Asked, Burdens, Clearance, DiskNews, Handover, Horizon};
pub(crate) use self::lone_clock::{has_a_lone_clock, lone_birth};
pub(crate) use self::offsets::{Estimate, Offsets};
pub(crate) use self::verdict::{Ending, Findings, Verdict, expires_between, judge};
pub(crate) use self::volumes::Volumes;
pub(crate) use self::witnesses::{Witness, Witnesses};
