//! Small histories made by hand, in a file for each promise: each anomaly beside the nearest history that is innocent.

mod availability;
mod contexts;
mod durability;
mod expiry;
mod lowering;
mod reach;
mod reads;
mod retries;
mod script;
mod sets;
