//! What a node says when it may not serve under its name.

use std::fmt;

use cartwheel_runtime::{Departure, Revocation};

use super::credential::KEPT_FILE;

/// The data directory is that of a node which has left, or been removed or replaced.
#[derive(Debug)]
pub struct NoMember {
    pub name: String,
    pub reason: Reason,
}

/// How the node came to be shut out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// The member list says so. The node has handed over what it held.
    Departed(Departure),
    /// A peer has refused its credential, so it could hand nothing over.
    Revoked(Revocation),
}

impl NoMember {
    /// Its own, so that a supervisor can be told not to try again.
    pub const EXIT_CODE: u8 = 3;
}

impl fmt::Display for NoMember {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const JOIN_AGAIN: &str = "and stays out. To join again, start it on an empty --data-dir";
        let departure = match self.reason {
            Reason::Departed(departure) => departure,
            Reason::Revoked(revocation) => return explain_revocation(f, &self.name, revocation),
        };
        match departure {
            Departure::Left => write!(f, "{} has left the cluster, {JOIN_AGAIN}", self.name),
            Departure::Removed => write!(
                f,
                "{} has been removed from the cluster, {JOIN_AGAIN}",
                self.name
            ),
            Departure::Replaced => write!(
                f,
                "{} has been replaced by another process of that name. To serve from this data directory, stop that \
                 process and start this one again: it takes the name once the other has been silent for 40 seconds",
                self.name
            ),
        }
    }
}

fn explain_revocation(
    f: &mut fmt::Formatter<'_>,
    name: &str,
    revocation: Revocation,
) -> fmt::Result {
    write!(
        f,
        "{name} has been removed from the cluster, which revoked its credential. Its rows are still on its disk. \
         To readmit it, issue a new credential with `cartwheel admit --after-removal {}`, and start the node with \
         --credential. In a trial, with the admission key beside the \
         cluster file, delete {KEPT_FILE} from the data directory instead. On the data directory that it had when \
         it was removed, the node then hands over what it holds and exits. On an empty one, it joins again",
        revocation.until
    )
}

impl std::error::Error for NoMember {}
