//! Which release's messages and stored forms a node may make.

use crate::WIRE_VERSION;

/// A node reads the forms of every level, and makes only those of the one in force, which every member can read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// Release 0.3.0: wire version 12 and disk format 7.
    V12,
    /// Release 0.4.0: wire version 13 and disk format 8.
    V13,
    /// Wire version 14 and disk format 9.
    V14,
}

impl Level {
    pub const NEWEST: Self = Self::of_wire_version(WIRE_VERSION);

    pub const fn of_wire_version(version: u8) -> Self {
        match version {
            ..=12 => Self::V12,
            13 => Self::V13,
            14.. => Self::V14,
        }
    }
}
