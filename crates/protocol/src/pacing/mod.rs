//! What holds background work back, so that clients do not notice it.
//!
//! - `pacer`: this node's rate, which follows how late its clients' requests run.
//! - `links`: its share of the cap on each link between data centers.
//! - `markers`: tells a request that is lost from one that is only late, so that nothing is sent twice for being slow.

mod arrears;
pub(crate) mod links;
pub(crate) mod markers;
pub(crate) mod pacer;

pub(crate) use self::links::Links;
pub(crate) use self::markers::Markers;
pub(crate) use self::pacer::Pacer;
