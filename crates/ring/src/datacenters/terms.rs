//! What reads and writes need, and how that changes without a moment at which they could miss each other.

use xxhash_rust::xxh3::xxh3_64;

/// R and W for keys with `n` owners. Whichever is not given is chosen so that R + W > N: every read then meets every write.
///
/// If neither is given, W is a majority. One that is chosen is at least 2, if there are so many owners.
pub fn quorums(n: usize, r: Option<usize>, w: Option<usize>) -> (usize, usize) {
    let overlapping = |other: usize| (n.saturating_sub(other) + 1).max(2).min(n);
    let w = w.or(r.map(overlapping)).unwrap_or(n / 2 + 1);
    (r.unwrap_or(overlapping(w)), w)
}

/// What a read or a write needs beyond its quorum, while a data center comes or goes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Extra {
    /// Votes, for a read.
    pub votes: u8,
    /// Owners with the write on disk, for it to be full. Each must vote, unless it is a [spare](super::Role::Spare).
    pub disks: u8,
}

/// The default quorums under one member list.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Terms {
    /// N, which leaves out the spares.
    pub replicas: usize,
    /// How many owners a partition has, spares included.
    pub seats: usize,
    pub r: usize,
    pub w: usize,
    pub extra: Extra,
}

impl Terms {
    pub(super) fn at_rest(replicas: usize) -> Self {
        let (r, w) = quorums(replicas, None, None);
        Self {
            replicas,
            seats: replicas,
            r,
            w,
            extra: Extra::default(),
        }
    }

    /// No more owners may lack a write than before the spares came, so R need not change.
    pub(super) fn filling(replicas: usize, spares: usize) -> Self {
        Self {
            seats: replicas + spares,
            extra: Extra {
                votes: 0,
                disks: spares as u8,
            },
            ..Self::at_rest(replicas)
        }
    }

    /// R has risen, but writes must still be found by those who have yet to hear of that.
    pub(super) fn counted(replicas: usize, newcomers: usize) -> Self {
        let mut terms = Self::at_rest(replicas);
        terms.extra.disks =
            (terms.may_lack() - Self::at_rest(replicas - newcomers).may_lack()) as u8;
        terms
    }

    /// Reads must find what was written before, and also what is written by those who have heard that the spares are gone.
    pub(super) fn retiring(replicas: usize, spares: usize) -> Self {
        let mut terms = Self::filling(replicas, spares);
        let votes = Self::at_rest(terms.seats)
            .r
            .max(spares + terms.may_lack() + 1);
        terms.extra.votes = (votes - terms.r) as u8;
        terms
    }

    /// How many a read needs.
    pub fn votes(&self) -> usize {
        self.r + usize::from(self.extra.votes)
    }

    /// How many owners may lack a full write.
    pub fn may_lack(&self) -> usize {
        self.seats - self.w - usize::from(self.extra.disks)
    }

    /// Equal for terms under which nodes may make a quorum together.
    pub(super) fn mark(&self) -> u64 {
        xxh3_64(&[self.votes() as u8, self.may_lack() as u8])
    }
}
