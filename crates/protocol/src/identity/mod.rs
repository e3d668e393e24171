//! Whether this process is still who it thinks it is.
//!
//! A process can be paused, put back to a snapshot with its memory and its disk, replaced under its name, or
//! removed, and none of these tells it so. What it remembers is then no evidence, so the evidence is kept by its
//! peers. Every message travels in an [`Envelope`] that says who sent it, and what the sender last heard from
//! the receiver. A peer refuses what does not fit, and the sender finds out from the answer.
//!
//! - `name`: which process holds a name. A later **incarnation** fences every earlier one.
//! - `contacts`: the envelopes. A peer that has heard more from a process than the process has said proves that
//!   the process has gone back in time.
//! - `pause`: the one place that notices that the process stood still.
//! - `gate`: after a pause the node does nothing until it has asked its peers what they heard meanwhile.
//!
//! Whatever a node cannot rule out it treats as a restart, which is safe with a disk of any age.

mod contacts;
mod gate;
mod name;
mod pause;

pub(crate) use contacts::{Contacts, Envelope, Judgement};
pub(crate) use gate::{Finding, Gate, Tainted, WakeCheck, Written, answer_check};
pub use name::Departure;
pub(crate) use name::{Name, StoredName};
pub use pause::{PauseDetector, PauseEpoch};
