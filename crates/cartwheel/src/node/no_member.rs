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
        const JOIN_AGAIN: &str = "and stays out. To join again, start it on an empty --data-dir";
        match self.departure {
            Departure::Left => write!(f, "{} has left the cluster, {JOIN_AGAIN}", self.name),
            Departure::Removed => write!(f, "{} has been removed from the cluster, {JOIN_AGAIN}", self.name),
            Departure::Replaced => write!(
                f,
                "{} has been replaced by another process of that name. To serve from this data directory, stop that \
                 process and start this one again: it takes the name once the other has been silent for 40 seconds",
                self.name
            ),
        }
    }
}

impl std::error::Error for NoMember {}
