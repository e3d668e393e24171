//! Whether this process is still who it thinks it is.
//!
//! A process can be paused, put back to a snapshot with its memory and its disk, replaced under its name, or
//! removed, and none of these tells it so. Its peers keep the evidence. Every message travels in an [`Envelope`] that
//! says who sent it, and what the sender last heard from the receiver. A peer refuses what does not fit, and the sender
//! finds out from the answer. A peer that stays silent shows nothing, so nothing here waits long for one.
//!
//! - `name`: which process holds a name. A later **incarnation** fences every earlier one.
//! - `contest`: a process takes a name from another only if that one stays silent.
//! - `contacts`: the envelopes. A peer that has heard more from a process than the process has said proves that
//!   the process has gone back in time.
//! - `pause`: the one place that notices that the process stood still.
//! - `gate`: after a pause the node does nothing until it has asked its peers what they heard meanwhile.

mod contacts;
mod contest;
mod gate;
mod name;
mod pause;

pub(crate) use contacts::{Contacts, Envelope, Judgement};
pub(crate) use contest::{Contest, Verdict};
pub(crate) use gate::{Finding, Gate, WakeCheck};
pub use name::Departure;
pub(crate) use name::{Claim, Name, StoredName};
pub use pause::{PauseDetector, PauseEpoch};
