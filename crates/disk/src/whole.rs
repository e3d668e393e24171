//! Whole ranges, for a reader that may wait.

use std::ops::ControlFlow;

use bytes::Bytes;

use crate::{Disk, DiskError};

impl dyn Disk + '_ {
    /// Every entry whose key begins with `prefix`, which must have a byte below 255.
    pub fn entries_under(&self, prefix: &[u8]) -> Result<Vec<(Bytes, Bytes)>, DiskError> {
        let mut entries = Vec::new();
        self.scan(prefix, &after(prefix), &mut |key, value| {
            entries.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            ControlFlow::Continue(())
        })?;
        Ok(entries)
    }

    /// The first so many bytes of the keys that begin with `tag`, each once.
    pub fn prefixes_under(&self, tag: u8, bytes: usize) -> Result<Vec<Vec<u8>>, DiskError> {
        let (mut prefixes, mut next) = (Vec::new(), Some(vec![tag]));
        while let Some(from) = next.take() {
            self.scan(&from, &after(&[tag]), &mut |key, _| {
                let prefix = key.get(..bytes).unwrap_or(key);
                next = Some(after(prefix));
                prefixes.push(prefix.to_vec());
                ControlFlow::Break(())
            })?;
        }
        Ok(prefixes)
    }
}

/// The first key after all those that begin with `prefix`.
fn after(prefix: &[u8]) -> Vec<u8> {
    let last = prefix.iter().rposition(|byte| *byte < u8::MAX);
    let last = last.expect("a prefix has a byte below 255");
    [&prefix[..last], &[prefix[last] + 1]].concat()
}
