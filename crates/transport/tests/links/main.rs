//! Transports talking over loopback, each behind a relay that can record, delay, narrow and cut.

mod attacks;
mod delivery;
mod hellos;
mod network;
mod paths;
mod recovery;
mod resuming;
mod revocation;
mod versions;
