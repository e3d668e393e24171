//! Drives a node with a real clock, disk and sockets.
//!
//! One thread runs the node, its peers' sockets and its clients' connections, so a request crosses no
//! thread on its way. That thread never waits for a device. Others make batches durable, read what is not
//! in memory, and scrub the disk or open it again.

mod admission;
mod barrier;
pub mod clock;
mod cluster_file;
mod context_keys;
mod directory;
mod disk;
mod door;
mod driver;
mod endpoint;
mod entropy;
pub mod files;
mod founding;
pub mod generation;
mod handle;
pub mod huge_pages;
mod key_files;
mod level;
pub mod meter;
mod notary;
mod quorum_note;
mod readers;
mod revocation;
mod rhythm;
mod seeds;
pub mod succession;
mod time_slice;
mod voucher;

pub use barrier::{Barrier, PendingCut};
pub use cartwheel_protocol::{Departure, PauseEpoch};
pub use cartwheel_transport::{
    AdmissionKey, Control, Dropped, FIRST_REMOVAL_NUMBER, Link, NodeKey, Revocation, Sent, Sockets,
    Traffic, WrongLink, removal_number,
};
pub use cluster_file::{ClusterFile, ClusterFileError, Secret, check_name};
pub use context_keys::ContextKeys;
pub use disk::Scrub;
pub use door::{Pending, Reservation, Room, Stopped};
pub use driver::{Driver, Parts};
pub use endpoint::Endpoint;
pub use founding::FoundingNote;
pub use handle::{Aside, Handle, REJECTED, Topic};
pub use key_files::{
    KeyFileError, create_credential_file, load_admission_key, load_credential_file,
};
pub use level::Level;
pub use quorum_note::QuorumNote;
pub use revocation::Readmit;
pub use rhythm::Rhythm;
