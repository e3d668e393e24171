//! Checks a copy of a data directory that no node is running on.

use std::path::Path;
use std::thread;

use cartwheel_disk::DiskError;

use crate::directory::engine_in;
use crate::engine::Options;
use crate::files::failed;
use crate::log::Contents;
use crate::scrub::Scrub;
use crate::sectors::BadSectors;
use crate::tables::{Tables, give_way};

const STEP_BYTES: usize = 4 << 20;

/// Reads every entry's checksum, and fails if a file is missing, cut short or damaged. It changes nothing.
///
/// A node that is started on such a copy would salvage it, or take it for an empty disk, and trust others to have the rest.
pub fn verify(root: &Path) -> Result<(), DiskError> {
    verify_while(root, || true)
}

/// The same, but it also fails soon after it is no longer wanted.
pub fn verify_while(root: &Path, is_wanted: impl Fn() -> bool + Sync) -> Result<(), DiskError> {
    let check = || {
        give_way();
        let folder = engine_in(root)?;
        let tables = Tables::open_read_only(&folder, &Options::default())?;
        Contents::read(&folder, &BadSectors::default())
            .map_err(failed)?
            .unbroken_after(tables.mark()?.last_commit)
            .map_err(DiskError::Damaged)?;
        let mut scrub = Scrub::default();
        while !scrub.step(&tables, STEP_BYTES)?.finished_pass {
            if !is_wanted() {
                return Err(DiskError::Failed("the check was called off".into()));
            }
        }
        Ok(())
    };
    thread::scope(|threads| threads.spawn(check).join()).expect("a check does not panic")
}
