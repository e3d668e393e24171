//! Redis's commands on one key, worked out against a row. There is no I/O or clock here, so any node can run them.
//!
//! ```text
//! Job + Basis ──run──▶ the changes to write + an Answer for each Command
//! ```
//!
//! - `step`: what one of Redis's commands asks for. `command`: one of those or a transaction, and what it needs of a read.
//! - `job`: a connection's commands for one key, which share a read and a write. `run` works them out.
//! - `draft`: the row with the commands' changes laid over it. `view`: what the commands that only read show of it.
//! - `sets`, `sorted_sets`, `lists`, `strings`: the types other than hashes. `edit`, `entries`: what they share.
//! - `script`: `EVAL`. `image`: `RENAME`.
//! - `increments`: how counters and scores add up. `positions`: how a list keeps its order. `numbers`: floats as text.
//! - `lifetime`: deadlines as clients give them. `fields`: the names that are no lines. `pattern`, `reply`: Redis's syntax.

mod command;
mod draft;
mod edit;
mod entries;
pub mod fields;
mod image;
mod increments;
mod job;
mod lifetime;
mod lists;
mod numbers;
mod pattern;
mod positions;
mod reply;
mod run;
mod script;
mod sets;
mod sorted_sets;
mod step;
mod strings;
mod view;

pub use command::{Command, Footing};
pub use edit::{Edit, End, Pop};
pub use image::Image;
pub use job::{Fields, Job, Kind, MAX_CHANGES};
pub use lifetime::{Conditions, Now, Scale, When};
pub use lists::{Find, ListEdit, ListView, elements};
pub use numbers::{NOT_A_FLOAT, NOT_AN_INTEGER, float, float_text};
pub use pattern::Pattern;
pub use positions::numbered_position;
pub use reply::{Protocol, Reply};
pub use run::{Answer, Basis, LATER_REPLY_BYTES, Outcome, Run, Unfounded};
pub use script::{Interpreter, Script, ScriptError, Stepper};
pub use sets::{SetEdit, SetView, members};
pub use sorted_sets::{
    Cut, Interval, ScoreConditions, Scored, SortedEdit, SortedView, scored_members, stored_score,
};
pub use step::{NewDeadline, SetString, Step};
pub use strings::{MAX_VALUE_BYTES, StringEdit};
pub use view::{Contents, Lines, ReplyTooLarge, View};
