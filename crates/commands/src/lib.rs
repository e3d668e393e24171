//! Redis's commands on one key, worked out against a row. There is no I/O or clock here, so any node can run them.
//!
//! ```text
//! Job + Basis ──run──▶ the changes to write + an Answer for each Command
//! ```
//!
//! - `step`: what one of Redis's commands asks for. `command`: one of those or a transaction, and what it needs of a read.
//! - `job`: a connection's commands for one key, which share a read and a write. `run` works them out.
//! - `draft`: the row with the commands' changes laid over it. `view`: what the commands that only read show of it.
//! - `lifetime`: deadlines as clients give them. `fields`: the names that are no lines. `pattern`, `reply`: Redis's syntax.

mod command;
mod draft;
pub mod fields;
mod job;
mod lifetime;
mod pattern;
mod reply;
mod run;
mod step;
mod view;

pub use command::{Command, Footing};
pub use draft::OVERFLOW;
pub use job::{Fields, Job, Kind, MAX_CHANGES};
pub use lifetime::{Conditions, Now, Scale, When};
pub use pattern::Pattern;
pub use reply::{Protocol, Reply};
pub use run::{Answer, Basis, LATER_REPLY_BYTES, Outcome, Run, Unfounded};
pub use step::{NewDeadline, SetString, Step};
pub use view::{Contents, Lines, ReplyTooLarge, View};
