//! One pass over the rows of several disks. A row has the same entry on each, so its copies meet.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use bytes::Bytes;
use cartwheel_disk::Disk;
use cartwheel_protocol::StoppedCluster;
use cartwheel_storage::StoppedDisk;

use crate::text::count;
use crate::transfer::Gauge;

const ROWS: u8 = StoppedCluster::ROWS;
/// About so much of each disk is in memory.
const BATCH_BYTES: usize = 64 << 10;

/// Each is the place of a disk, and the value of the entry there.
pub type Copies = [(usize, Bytes)];

/// Gives `each` the key of every row's entry, in order. It goes through `only` those partitions, if any are given.
pub fn for_each_row(
    activity: &'static str,
    disks: &[StoppedDisk],
    only: Option<&BTreeSet<u16>>,
    mut each: impl FnMut(&[u8], &Copies) -> Result<()>,
) -> Result<()> {
    let (mut gauge, mut rows) = (Gauge::new(activity)?, 0u64);
    let partitions = match only.and_then(|it| it.last()) {
        Some(last) => f64::from(*last) + 1.0,
        None => count_partitions(disks)?,
    };
    let mut waiting = BTreeMap::<Vec<u8>, Vec<_>>::new();
    let start_of = |partition: u16| [&[ROWS][..], &partition.to_be_bytes()].concat();
    let starts = only.map_or(vec![vec![ROWS]], |it| {
        it.iter().copied().map(start_of).collect()
    });
    // Where the scan of each disk goes on. No disk has another row before the first of these.
    let mut cursors = BTreeSet::from_iter(
        (0..disks.len()).flat_map(|place| starts.iter().map(move |it| (it.clone(), place))),
    );
    while let Some((from, place)) = cursors.pop_first() {
        let mut bytes = 0;
        let until = only.map_or(vec![ROWS + 1], |_| start_of(partition_of(&from) as u16 + 1));
        let scanned = disks[place].scan(&from, &until, &mut |entry, value| {
            if bytes >= BATCH_BYTES {
                cursors.insert((entry.to_vec(), place));
                return ControlFlow::Break(());
            }
            bytes += entry.len() + value.len();
            waiting
                .entry(entry.to_vec())
                .or_default()
                .push((place, Bytes::copy_from_slice(value)));
            ControlFlow::Continue(())
        });
        scanned.with_context(|| cannot_read(&disks[place]))?;
        let later = cursors.first().map(|(next, _)| waiting.split_off(next));
        for (entry, copies) in std::mem::replace(&mut waiting, later.unwrap_or_default()) {
            each(&entry, &copies)?;
            rows += 1;
        }
        gauge.show(
            partition_of(&from) / partitions,
            format!("{} rows", count(rows)),
        );
    }
    Ok(())
}

/// Up to the last that has a row.
fn count_partitions(disks: &[StoppedDisk]) -> Result<f64> {
    disks.iter().try_fold(1.0, |count: f64, disk| {
        let prefixes =
            <dyn Disk>::prefixes_under(disk, ROWS, 3).with_context(|| cannot_read(disk))?;
        Ok(prefixes
            .last()
            .map_or(count, |last| count.max(partition_of(last) + 1.0)))
    })
}

fn partition_of(entry: &[u8]) -> f64 {
    entry[1..]
        .first_chunk()
        .map_or(0, |it| u16::from_be_bytes(*it))
        .into()
}

fn cannot_read(disk: &StoppedDisk) -> String {
    let name = &disk.identity.node_name;
    format!(
        "cannot read the directory of {name}; to do without it, leave it out and add --allow-unsettled"
    )
}
