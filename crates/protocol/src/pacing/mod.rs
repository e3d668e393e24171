//! What holds background work back, so that clients do not notice it.
//!
//! - `pacer`: this node's rate, which follows how late its clients' requests run.
//! - `links`: its share of the cap on each link between data centers.
//! - `loans`: how it gets the shares that its neighbours do not use.

mod arrears;
pub(crate) mod links;
mod loans;
pub(crate) mod pacer;

pub(crate) use self::links::Links;
pub(crate) use self::pacer::Pacer;
