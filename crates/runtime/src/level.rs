//! Which release's messages and stored forms a node uses, while its cluster goes from one release to the next.
//!
//! A *level* is a wire version together with its disk format. A build reads every level from its oldest to its newest, and writes
//! only the one *in force*. That begins as the oldest, and is kept as the format of the data directory. It rises when a cluster is
//! founded or an operator finishes an upgrade, or when a message of a later level shows that either has happened.
//!
//! The directory is relabelled before anything of the later level is sent or taken. So a build that can open a directory can
//! read all that is in it. If it cannot be relabelled, the node goes on without it until it can, as for any disk that has failed.

use std::io;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use cartwheel_protocol::{OLDEST_PEER_VERSION, WIRE_VERSION};
use cartwheel_storage::{FORMATS, Formats, Storage};
use cartwheel_transport::{Peers, WireVersion};

/// Each level has a format of its own, even if it changes only messages.
const LEVEL_OF_FORMAT_0: u8 = 5;
const _: () = assert!(
    FORMATS.first + LEVEL_OF_FORMAT_0 == OLDEST_PEER_VERSION
        && FORMATS.last + LEVEL_OF_FORMAT_0 == WIRE_VERSION
);

/// One node's.
pub struct Level {
    in_force: AtomicU8,
    storage: Storage,
}

impl Level {
    pub(crate) fn of(storage: Storage) -> Self {
        Self {
            in_force: (storage.format() + LEVEL_OF_FORMAT_0).into(),
            storage,
        }
    }

    pub fn in_force(&self) -> u8 {
        self.in_force.load(SeqCst)
    }

    /// Which forms may be made now.
    pub fn of_protocol(&self) -> cartwheel_protocol::Level {
        cartwheel_protocol::Level::of_wire_version(self.in_force())
    }

    pub fn newest(&self) -> u8 {
        let Formats { last, .. } = self.storage.options().formats;
        last + LEVEL_OF_FORMAT_0
    }

    /// A build that cannot read the level in force gets no link.
    pub(crate) fn on_the_wire(&self) -> WireVersion {
        WireVersion {
            own: self.newest(),
            oldest_peer: self.in_force(),
        }
    }

    /// Once this succeeds, the level in force is at least `level`, for good. If it was not, this waits for the device.
    pub fn raise_to(&self, level: u8) -> io::Result<()> {
        if level > self.in_force() {
            self.storage.raise_format(level - LEVEL_OF_FORMAT_0)?;
            if self.in_force.fetch_max(level, SeqCst) < level {
                tracing::info!(
                    "the upgrade to level {level} is finished, and earlier builds now refuse this data directory"
                );
            }
        }
        Ok(())
    }

    /// For a node that has let go of its disk. It must not take that back before [`Self::label_disk`] has succeeded.
    pub(crate) fn raise_without_disk(&self, level: u8) {
        self.in_force.fetch_max(level, SeqCst);
    }

    pub(crate) fn label_disk(&self) -> io::Result<()> {
        self.storage
            .raise_format(self.in_force() - LEVEL_OF_FORMAT_0)
    }

    /// A new cluster has the newest level, unless that would shut out one of its founders.
    pub(crate) fn begin_cluster(&self, peers: &Peers) {
        if peers.all_work_with(WireVersion::only(self.newest()))
            && let Err(error) = self.raise_to(self.newest())
        {
            tracing::error!(%error, "cannot give the new cluster this release's level");
        }
    }

    /// Every message but an aside goes behind the level in force at its sender. This gives the rest, if the node may take it.
    pub(crate) fn admit<'a>(&self, message: &'a [u8]) -> io::Result<&'a [u8]> {
        let (level, rest) = message.split_first().ok_or(io::ErrorKind::InvalidData)?;
        self.raise_to(*level).map(|()| rest)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use cartwheel_storage::{Identity, OpenError, Options};

    use super::*;

    const NEXT: u8 = WIRE_VERSION + 1;

    fn open(dir: &Path, formats: Formats) -> Result<Level, OpenError> {
        let identity = Identity {
            cluster_id: "shop".into(),
            node_name: "east-1".into(),
        };
        let options = Options {
            formats,
            ..Options::default()
        };
        Storage::open(dir, identity, options).map(Level::of)
    }

    #[test]
    fn a_directory_can_go_back_until_it_has_taken_a_message_of_the_next_level() {
        let dir = tempfile::tempdir().unwrap();
        let next_release = || open(dir.path(), FORMATS.of_next_release()).unwrap();
        assert_eq!(next_release().admit(&[WIRE_VERSION, 7]).unwrap(), [7]);
        assert!(next_release().admit(&[NEXT + 1, 7]).is_err());
        assert_eq!(open(dir.path(), FORMATS).unwrap().in_force(), WIRE_VERSION);

        assert_eq!(next_release().admit(&[NEXT, 7]).unwrap(), [7]);
        assert_eq!(next_release().admit(&[WIRE_VERSION, 7]).unwrap(), [7]);
        assert_eq!(next_release().on_the_wire(), WireVersion::only(NEXT));
        let refusal = open(dir.path(), FORMATS).err();
        assert!(matches!(refusal, Some(OpenError::LaterFormat { .. })));
    }

    #[test]
    fn a_node_that_cannot_relabel_its_directory_takes_nothing_of_the_next_level() {
        let dir = tempfile::tempdir().unwrap();
        let level = open(dir.path(), FORMATS.of_next_release()).unwrap();
        let obstacle = dir.path().join("identity.partial");
        fs::create_dir(&obstacle).unwrap();
        assert!(level.admit(&[NEXT, 7]).is_err());
        assert_eq!(level.in_force(), WIRE_VERSION);
        fs::remove_dir(obstacle).unwrap();
        assert_eq!(level.admit(&[NEXT, 7]).unwrap(), [7]);
        assert_eq!(level.in_force(), NEXT);
    }
}
