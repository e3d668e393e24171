//! The storage engine, on real files.

mod backup;
mod crash;
mod damage;
mod directory;
mod fixture;
mod full;
mod model;
