//! Which nodes own which keys: partitioning and placement, by consistent hashing.
//!
//! A [`Key`] falls in a fixed [`Partition`]. The [`Members`] are a list that any two nodes can merge,
//! and the [`Ring`] is a pure function of that list, so nodes that have heard the same news agree on
//! every partition's owners with no leader to tell them.

mod absence;
mod awaits;
mod datacenters;
mod hashing;
mod key;
mod location;
mod members;
mod numbering;
mod orders;
mod owner_sets;
mod placement;
mod ring;

pub use absence::{Absence, Cause};
pub use awaits::Awaits;
pub use datacenters::{
    Change, Datacenters, Extra, MAX_DATACENTERS, MAX_REPLICAS, Role, Step, Terms, Verb, quorums,
};
pub use hashing::{ClusterHasher, Domain, Map, TableHasher, TablesInUse, set_table_key, tighten};
pub use key::{Key, KeyHash, MAX_KEY_BYTES, Partition, SLOTS, Space, WrongKeyLength, slot_of};
pub use members::{BUCKETS, Incarnation, Member, Members, NodeId, Phase};
pub use numbering::NumberClaim;
pub use orders::{Order, Orders, SignedOrder};
pub use owner_sets::OwnerSet;
pub use ring::{Layout, Owners, Ring};
