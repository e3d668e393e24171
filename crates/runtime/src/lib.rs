//! Drives a node with a real clock, disk and sockets.

mod cluster_file;

pub use cluster_file::{ClusterFile, ClusterFileError, Secret, check_name};
