//! An export's second pass, which finds the lines that have moved behind the first.
//!
//! A line that moves is in its new cart before it leaves the old. So if the first pass has missed it in both, the new cart has it
//! before the second begins. That pass therefore takes the keys that are new or have gained something, and values that have changed, and drops nothing.
//!
//! What a key has lost beside a gain or a changed value may have moved behind the second pass. So may a line that the first has missed,
//! and the second then sees no change at all. So a third always follows, and takes only gains.
//! No pass follows that one, so it takes a key that has lost something too only for the sake of what the second has dropped.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::io::Write;
use std::path::Path;

use anyhow::{Result, ensure};

use super::Gauge;
use super::cluster::{Cluster, Space};
use super::record::{Contents, Name, Record};
use super::record_file::RecordFile;
use crate::text::count;

#[derive(Default)]
pub struct Revision {
    pub records: usize,
    /// The keys that were made, written to, deleted or expired between the two passes.
    pub changed: usize,
    /// What the records that it replaced had, and their successors lack.
    pub dropped: Dropped,
}

/// Lines and values, by their hashes.
#[derive(Default)]
pub struct Dropped(HashSet<u64>, RandomState);

/// What a pass takes.
#[derive(Clone, Copy)]
pub enum Taking<'a> {
    Changes,
    OnlyGains(&'a Dropped),
}

impl Taking<'_> {
    /// Either read is exported whole. One that has only lost lines is not, since they may have moved to a key that was read before.
    fn prefers(self, later: &Contents, earlier: &Contents) -> bool {
        match self {
            Self::Changes => later.has_gained_on(earlier) || later.has_other_values_than(earlier),
            Self::OnlyGains(Dropped(hashes, hasher)) => {
                let has_lost = earlier.has_gained_on(later);
                (later.gains_on(earlier).iter())
                    .any(|it| !has_lost || hashes.contains(&hasher.hash_one(it)))
            }
        }
    }
}

/// Reads back the `expected` records of the first pass, compares them with the cluster, and writes the export to `out`.
pub fn revise(
    cluster: &Cluster,
    first_pass: &Path,
    expected: usize,
    taking: Taking,
    out: &mut impl Write,
) -> Result<Revision> {
    let mut write = |record: &Record| -> Result<()> {
        serde_json::to_writer(&mut *out, record)?;
        Ok(out.write_all(b"\n")?)
    };
    // Keys may be long, and far too many to keep.
    let hashers = [RandomState::new(), RandomState::new()];
    let hash = |name: &Name| hashers.each_ref().map(|it| it.hash_one(name));
    let (mut seen, mut revision) = (HashSet::with_capacity(expected), Revision::default());

    let (mut file, mut gauge) = (RecordFile::open(first_pass)?, Gauge::new("Verifying")?);
    while let Some(batch) = file.next_batch()? {
        let names = Vec::from_iter(batch.iter().map(|it| it.name.clone()));
        let present = cluster.read_all(&names)?;
        let present = HashMap::<_, _>::from_iter(present.iter().map(|it| (&it.name, it)));
        for old in &batch {
            let new = present.get(&old.name).copied();
            let is_same = new.is_some_and(|it| it.contents.matches(&old.contents));
            revision.changed += usize::from(!is_same);
            let taken = new.filter(|it| taking.prefers(&it.contents, &old.contents));
            if let Some(taken) = taken {
                let (Dropped(hashes, hasher), lost) = (
                    &mut revision.dropped,
                    old.contents.gains_on(&taken.contents),
                );
                hashes.extend(lost.iter().map(|it| hasher.hash_one(it)));
                write(taken)?;
            } else if let Some(new) = new.filter(|it| it.contents.outlives(&old.contents)) {
                // Or an import would leave out a cart that has been renewed.
                let mut renewed = old.clone();
                renewed.contents.expires_at = new.contents.expires_at;
                write(&renewed)?;
            } else {
                write(old)?;
            }
        }
        seen.extend(names.iter().map(hash));
        revision.records += batch.len();
        let keys = format!("{} keys", count(revision.records));
        gauge.show(file.progress()?, keys);
    }
    ensure!(
        revision.records == expected,
        "{} has {} records, though {expected} were written",
        first_pass.display(),
        revision.records
    );

    for space in [Space::Carts, Space::Objects] {
        let mut next = Some(0);
        while let Some(cursor) = next {
            let mut keys = cluster.list(space, cursor)?;
            keys.names.retain(|it| !seen.contains(&hash(it)));
            let new = cluster.read_all(&keys.names)?;
            new.iter().try_for_each(&mut write)?;
            revision.records += new.len();
            revision.changed += new.len();
            gauge.show(keys.progress, "looking for new keys".into());
            next = keys.next;
        }
    }
    Ok(revision)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_renamed_onto_a_key_is_taken_and_what_has_left_it_stays() {
        let contents = |json: &str| {
            let line = format!(r#"{{"cart":"ada",{json}}}"#);
            serde_json::from_str::<Record>(&line).unwrap().contents
        };
        for (first, second, expected) in [
            (r#""string":"5""#, r#""string":"2""#, None),
            (r#""list":["a"]"#, r#""list":["a","a"]"#, None),
            (
                r#""sorted_set":[["a",5]]"#,
                r#""sorted_set":[["a",2]]"#,
                None,
            ),
            (
                r#""fields":{"mug":"5","pen":"1"}"#,
                r#""fields":{"mug":"2"}"#,
                None,
            ),
            (
                r#""fields":{"mug":"5","pen":"1"}"#,
                r#""fields":{"mug":"5"}"#,
                Some(r#""fields":{"mug":"5","pen":"1"}"#),
            ),
        ] {
            let revised = match Taking::Changes.prefers(&contents(second), &contents(first)) {
                true => contents(second),
                false => contents(first),
            };
            assert!(
                revised.matches(&contents(expected.unwrap_or(second))),
                "{second}"
            );
        }
    }
}
