//! What a node says when it may not serve under its name.

use std::fmt;

use cartwheel_runtime::Departure;

/// The data directory is that of a node which has left, or been removed or replaced.
#[derive(Debug)]
pub struct NoMember {
    pub name: String,
    pub departure: Departure,
}

impl NoMember {
    /// Its own, so that a supervisor can be told not to try again.
    pub const EXIT_CODE: u8 = 3;
}

impl fmt::Display for NoMember {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (what, how_to_return) = match self.departure {
            Departure::Left => ("has left the cluster", "join again"),
            Departure::Removed => ("has been removed from the cluster", "join again"),
            Departure::Replaced => {
                ("has been replaced by another process of that name", "replace that one in turn")
            }
        };
        write!(f, "{} {what}, and stays out. To {how_to_return}, start it on an empty --data-dir", self.name)
    }
}

impl std::error::Error for NoMember {}
