//! The storage engine, on real files.

mod backup;
mod crash;
mod damage;
mod directory;
mod erasure;
mod fill;
mod fixture;
mod full;
mod memory;
mod model;
mod patches;
