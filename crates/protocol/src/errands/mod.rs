//! Clients' requests that take several reads and writes. The front doors run them, and so does the simulator.

pub mod checkout;
mod holds;
pub mod merge;
mod remainder;
pub mod take;
