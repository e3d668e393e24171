//! Huge pages for the heap of a busy node.
//!
//! Much of a request's time goes to fetching rows from memory, and with huge pages each fetch needs less translation of
//! addresses. But they would add some 30 MiB to an idle node. So the program has its allocator ask for them, and has
//! the kernel ignore that until the node is busy for the first time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use nix::sys::prctl::set_thp_disable;

static ARE_WITHHELD: AtomicBool = AtomicBool::new(false);

/// For a program to call first of all. Either way it only costs memory or speed, so a failure is ignored.
pub fn withhold() {
    ARE_WITHHELD.store(set_thp_disable(true).is_ok(), Relaxed);
}

pub(crate) fn allow() {
    if ARE_WITHHELD.swap(false, Relaxed) {
        _ = set_thp_disable(false);
    }
}
