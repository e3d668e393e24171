//! Reads that have to wait for the device, as values that can be sent to another thread.

use std::ops::ControlFlow;

use bytes::Bytes;

use crate::{Chore, Disk, DiskError};

/// A read that the node's driver makes on its behalf, on a thread that may wait for the device.
#[derive(Debug, Clone)]
pub struct Read {
    /// Chosen by the node, and returned unchanged in the [`FinishedRead`].
    pub id: u64,
    pub urgency: Urgency,
    pub target: Target,
    /// A range is read until this many bytes of keys and values have been found.
    pub enough_bytes: usize,
    pub chore: Option<Chore>,
}

/// Who is waiting for a read. The driver must not make either kind of read queue behind the other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Client = 0,
    Background = 1,
}

/// One entry, or the entries in a range.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Entry(Bytes),
    Range { from: Bytes, until: Bytes },
}

/// A [`Read`] that has been made.
#[derive(Debug)]
pub struct FinishedRead {
    pub id: u64,
    pub outcome: Result<Entries, DiskError>,
}

/// What a read found.
#[derive(Debug, Default)]
pub struct Entries {
    /// In key order.
    pub found: Vec<(Bytes, Bytes)>,
    /// Where the rest begins, if a range was not read to its end.
    pub rest: Option<Bytes>,
}

impl Read {
    /// Makes the read. This may wait for the device.
    pub fn perform(&self, disk: &dyn Disk) -> FinishedRead {
        let outcome = match &self.target {
            _ if let Some(chore) = &self.chore => (chore.work)(disk).map(|()| Entries::default()),
            Target::Entry(key) => disk.get(key).map(|value| Entries {
                found: value
                    .map(|value| (key.clone(), value))
                    .into_iter()
                    .collect(),
                rest: None,
            }),
            Target::Range { from, until } => read_range(disk, from, until, self.enough_bytes),
        };
        FinishedRead {
            id: self.id,
            outcome,
        }
    }
}

fn read_range(
    disk: &dyn Disk,
    from: &[u8],
    until: &[u8],
    enough_bytes: usize,
) -> Result<Entries, DiskError> {
    let mut entries = Entries::default();
    let mut bytes = 0;
    disk.scan(from, until, &mut |key, value| {
        entries
            .found
            .push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        bytes += key.len() + value.len();
        if bytes < enough_bytes {
            return ControlFlow::Continue(());
        }
        entries.rest = Some([key, &[0]].concat().into());
        ControlFlow::Break(())
    })?;
    Ok(entries)
}
