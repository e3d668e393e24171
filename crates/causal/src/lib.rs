//! What Cartwheel stores, and how two copies of it become one.
//!
//! Every object version, and every unit of quantity in a cart, is a [`Dot`]. A copy of a key knows
//! one of three things about each dot, and only ever moves to the right:
//!
//! ```text
//! unseen  ──▶  live  ──▶  dead
//! ```
//!
//! A [`Row`] is that knowledge for all of a key's dots, and merging two rows takes the further state
//! of each dot. So merges commute and repeat harmlessly, and one type serves as stored copy, write,
//! hint, context and token. Nothing here knows about nodes, clocks or disks.

mod change;
mod dot;
mod encoding;
mod items;
mod lanes;
mod outlines;
mod row;
mod seal;

pub use change::{Change, Need, apply, needs};
pub use dot::{Actor, Dot, Lane, Span};
pub use encoding::Malformed;
pub use outlines::Outlines;
pub use row::{Item, Row};
pub use seal::{BrokenSeal, Purpose, Sealer};
