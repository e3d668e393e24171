//! The hypervisor's count of the snapshots that this machine has been resumed from.
//!
//! A [VMClock](https://uapi-group.org/specifications/specs/vmclock/) device is a page that the hypervisor changes before the
//! machine runs again. So a look at it cannot miss a revert, as a wait for a notification could.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::OnceLock;

use memmap2::{MmapOptions, MmapRaw};

const USUAL_DEVICE: &str = "/dev/vmclock0";

/// Places in the page, in little-endian words of eight bytes. The magic number is the low half of its word.
const MAGIC_AT: usize = 0;
const FLAGS_AT: usize = 3;
const COUNTER_AT: usize = 13;
const BYTES: usize = 8 * (COUNTER_AT + 1);

const MAGIC: u32 = u32::from_le_bytes(*b"VCLK");
const HAS_COUNTER: u64 = 1 << 8;

static PAGE: OnceLock<Page> = OnceLock::new();

/// Has the node go by the counter of `device`, which must have one. Otherwise it goes by the machine's own, if there is one.
pub fn watch(device: Option<&Path>) -> io::Result<()> {
    let path = device.unwrap_or(Path::new(USUAL_DEVICE));
    match Page::open(path) {
        Ok(page) => {
            PAGE.get_or_init(|| page);
            tracing::info!(device = %path.display(), "the hypervisor will tell the node of any snapshot that it resumes from");
        }
        Err(error) if device.is_some() => return Err(error),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::Unsupported) => {}
        Err(error) => {
            tracing::warn!(%error, "cannot read {USUAL_DEVICE}, so only peers can tell the node of a revert to a snapshot")
        }
    }
    Ok(())
}

/// It costs a read of memory.
pub(crate) fn now() -> Option<u64> {
    PAGE.get().map(|page| page.word(COUNTER_AT))
}

struct Page(MmapRaw);

impl Page {
    fn open(path: &Path) -> io::Result<Self> {
        let not_one = || io::Error::new(ErrorKind::InvalidData, "it is not a VMClock device");
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        if metadata.is_file() && metadata.len() < BYTES as u64 {
            return Err(not_one());
        }
        let page = Self(MmapOptions::new().len(BYTES).map_raw_read_only(&file)?);
        if page.word(MAGIC_AT) as u32 != MAGIC {
            Err(not_one())
        } else if page.word(FLAGS_AT) & HAS_COUNTER == 0 {
            Err(io::Error::new(
                ErrorKind::Unsupported,
                "the hypervisor keeps no generation counter there",
            ))
        } else {
            Ok(page)
        }
    }

    fn word(&self, at: usize) -> u64 {
        assert!(at <= COUNTER_AT);
        // SAFETY: the mapping begins on a page, has this word, and lives as long as `self`. No reference to it is ever made.
        #[allow(unsafe_code)]
        u64::from_le(unsafe { self.0.as_ptr().cast::<u64>().add(at).read_volatile() })
    }
}
