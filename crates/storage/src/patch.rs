//! A long value, as what sets it apart from the last one under its key. The log then grows with a write, and not with its cart.
//!
//! ```text
//! patch = checksum:8 (start:4 copied:4 length:4 bytes)*        little-endian
//! ```
//!
//! Each step copies so much of the old value from `start` on, and then adds its own bytes. The checksum is the old value's,
//! which a salvage may have lost.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

/// A shorter value takes longer to compare than to write.
pub const SHORTEST_PATCHED: usize = 1024;
/// The values are in step again where they share so many bytes.
const ANCHOR: usize = 16;
/// An anchor is looked for this far to each side of where it would be if nothing had been inserted or removed.
const REACH: usize = 64;

/// `None` unless it would be under half as long as `new`.
pub fn between(old: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    u32::try_from(old.len().max(new.len())).ok()?;
    let (mut patch, mut start, mut done) = (xxh3_64(old).to_le_bytes().to_vec(), 0, 0);
    while done < new.len() {
        let copied = shared_prefix(&old[start..], &new[done..]);
        let from = done + copied;
        let (next, until) = next_anchor(old, new, start + copied, from);
        if patch.len() + (until - from) >= new.len() / 2 {
            return None;
        }
        for number in [start, copied, until - from] {
            patch.put_u32_le(number as u32);
        }
        patch.put_slice(&new[from..until]);
        (start, done) = (next, until);
    }
    Some(patch)
}

/// `None` if it was made for another value.
pub fn apply(old: &[u8], mut patch: &[u8]) -> Option<Vec<u8>> {
    (patch.try_get_u64_le().ok()? == xxh3_64(old)).then_some(())?;
    let mut new = Vec::with_capacity(old.len() + patch.len());
    while !patch.is_empty() {
        let [start, copied, length] = [(); 3].map(|()| patch.try_get_u32_le().ok());
        new.extend_from_slice(old.get(start? as usize..)?.get(..copied? as usize)?);
        new.extend_from_slice(patch.split_off(..length? as usize)?);
    }
    Some(new)
}

fn shared_prefix(a: &[u8], b: &[u8]) -> usize {
    let blocks = a.as_chunks::<64>().0.iter().zip(b.as_chunks::<64>().0);
    let whole = 64 * blocks.take_while(|(a, b)| a == b).count();
    let rest = a[whole..].iter().zip(&b[whole..]);
    whole + rest.take_while(|(a, b)| a == b).count()
}

/// The places in both at which they are next found in step, or their ends. It takes longer strides as it goes.
fn next_anchor(old: &[u8], new: &[u8], in_old: usize, in_new: usize) -> (usize, usize) {
    let mut passed = 0;
    while let Some(anchor) = (new.get(in_new + passed..)).and_then(<[u8]>::first_chunk::<ANCHOR>) {
        let is_at = |at: &usize| old.get(*at..).and_then(<[u8]>::first_chunk) == Some(anchor);
        let (here, from_the_end) = (
            in_old + passed,
            old.len().checked_sub(new.len() - in_new - passed),
        );
        let near = here.saturating_sub(REACH)..here + REACH;
        if let Some(at) = [here]
            .into_iter()
            .chain(from_the_end)
            .chain(near)
            .find(is_at)
        {
            return (at, in_new + passed);
        }
        passed += ANCHOR + passed / 4;
    }
    (old.len(), new.len())
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_few_edits_make_a_short_patch_which_fits_only_its_own_value() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let old = Vec::from_iter(
                (0..random.random_range(8000..20_000)).map(|_| random.random::<u8>()),
            );
            let mut new = old.clone();
            for _ in 0..random.random_range(0..4) {
                let at = random.random_range(0..=new.len());
                let removed = at..new.len().min(at + random.random_range(0..20));
                new.splice(removed, vec![7; random.random_range(0..20)]);
            }
            let patch = between(&old, &new).unwrap();
            assert!(patch.len() < 300, "{} bytes", patch.len());
            assert_eq!(apply(&old, &patch), Some(new));
            assert_eq!(apply(&old[1..], &patch), None);
        }
    }

    /// Their few letters make many false anchors.
    #[test]
    fn any_patch_gives_its_value() {
        let (mut random, mut patched) = (StdRng::seed_from_u64(2), 0);
        for _ in 0..3000 {
            let [old, new] = [(); 2].map(|()| {
                Vec::from_iter(
                    (0..random.random_range(0..600)).map(|_| u8::from(random.random_ratio(1, 40))),
                )
            });
            if let Some(patch) = between(&old, &new) {
                assert_eq!(apply(&old, &patch), Some(new));
                patched += 1;
            }
        }
        assert!(patched > 100);
    }
}
