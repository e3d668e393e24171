//! What a source and a puller say to each other.

use cartwheel_causal::{Dot, Dots};
use cartwheel_ring::{KeyHash, NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::walk_items::{Answer, Query};
use crate::message::Id;
use crate::partition_set::PartitionSet;
use crate::steps::Steps;
use crate::store::{Commit, Digest, LargeRows, Parcel, RowId};

/// A reply repeats the id of its request.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RepairItem {
    Notice(Id, Notice),
    Pull(Id, Pull),
    List(Id, List),
    /// Answers either.
    News(Id, News),
    Want(Id, Want),
    Rows(Id, Rows),
    Walk(Id, Query),
    Walked(Id, Answer),
    /// "Pull no further for this notice, but answer it. A better one will follow."
    Withdrawn(Id),
    /// Answers a notice.
    Release(Id, Release),
    /// "I no longer trust the disk that I spoke of." It does to pulls what the end of the session would.
    Reset,
}

impl RepairItem {
    /// The list that is nearly always the same as in the last item of its kind, that kind, and whether it is left out. In a small
    /// cluster it takes kilobytes.
    pub(super) fn usual_list(&mut self) -> Option<(&mut Steps, usize, &mut bool)> {
        match self {
            Self::Notice(_, it) => Some((&mut it.owned, 0, &mut it.is_ditto)),
            Self::Pull(_, it) => Some((&mut it.cursors.last_mut()?.1, 1, &mut it.is_ditto)),
            _ => None,
        }
    }
}

/// "Pull these from me."
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Notice {
    /// The partitions that the sender owns, those that it owned, and those in which it has hints.
    pub owned: Steps,
    pub moving: Steps,
    pub hinted: Steps,
    /// `owned` is left out, since it is the last notice's.
    pub is_ditto: bool,
    pub members: Digest,
    /// The sum of the digests of their owners. If that is the same at both ends, the member lists need not be.
    pub owners: u32,
    pub forerunner: Option<Box<Forerunner>>,
}

/// Another owner, which has confirmed more of the sender's hints than the receiver has.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Forerunner {
    pub node: NodeId,
    /// As [`Release::disk`].
    pub disk: (Id, Commit),
    /// It had all that the sender had of these partitions at this commit of the sender's.
    pub partitions: Steps,
    pub through: Commit,
}

/// "What has changed since these cursors?"
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Pull {
    pub cursors: Vec<(Commit, Steps)>,
    /// The partitions of the last cursor are left out, since they are as in the last pull.
    pub is_ditto: bool,
    pub most_bytes: usize,
}

/// "What rows do you have?" That suits hints, which are few beside the puller's own rows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct List {
    pub partitions: Steps,
    /// A position in the first of them.
    pub from: u32,
    pub most_bytes: usize,
}

/// In a small cluster, most partitions have only one row in a page.
pub(super) type Changed = Vec<(Partition, SmallVec<[(KeyHash, Digest); 2]>)>;

/// A page of the log, or of a list.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct News {
    /// The life of the source's disk.
    pub run: Id,
    /// Each row with the last digest that it had in the page, or a hint with each of its [causes](crate::store::Store::causes).
    pub changed: Changed,
    /// The cursors that the log does not have. Nothing is listed for those.
    pub unknown: Vec<(Commit, Steps)>,
    /// The page's last commit. For a list, the head of the log.
    pub through: Option<Commit>,
    pub is_last: bool,
    /// Where a list goes on.
    pub rest: Option<(Partition, u32)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Want {
    /// Each with the digest and the receipts that the puller's own has.
    pub rows: Vec<(RowId, Digest, Dots)>,
    /// Where the first begins, if it is an object of which some pages have come.
    pub from: Option<Dot>,
    /// The reply ends with the row that takes it past this size.
    pub most_bytes: usize,
    pub large_rows: LargeRows,
}

impl Want {
    /// If not, a parcel with no receipts stands for one with all of its row's, and no values. Its source need not decode that.
    pub(super) fn names_receipts(&self) -> bool {
        self.rows.iter().any(|(.., held)| !held.is_empty())
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    /// None for a row that is the same at both ends, or that the source has dropped.
    pub parcels: Vec<Parcel>,
    /// So many of the wanted rows have been dealt with, and the next goes on from this dot.
    pub done: usize,
    pub rest: Option<Dot>,
    /// Those of them that are large.
    pub put_off: Vec<RowId>,
    /// The source's own requests are running late, so the puller should ease off.
    pub is_strained: bool,
    /// Some are of partitions that the source does not own.
    pub has_hints: bool,
}

/// "As far as I am concerned, you may let go of what you had when you sent the notice."
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Release {
    /// For all the notice's partitions in order, as runs. Any beyond the last are behind.
    pub standings: Vec<(Standing, u16)>,
    /// Rows that the sender lacks all the same.
    pub except: Vec<RowId>,
    /// The life of the sender's disk, and a commit at which that had it all.
    pub disk: Option<(Id, Commit)>,
}

impl Release {
    /// The notice's partitions, by [`Standing`].
    pub(super) fn by_standing(&self, named: &PartitionSet) -> [PartitionSet; 3] {
        let (mut sets, mut left) = (<[PartitionSet; 3]>::default(), named.iter());
        for &(standing, count) in &self.standings {
            sets[standing as usize].extend(left.by_ref().take(count.into()));
        }
        sets[Standing::Behind as usize].extend(left);
        sets
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Behind,
    /// It is all on the puller's disk.
    Kept,
    /// And the puller votes. It counts only if neither end has a [promise](crate::pairs).
    KeptByVoter,
}
