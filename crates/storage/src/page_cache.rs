//! Reading tables from the kernel's page cache without waiting.
//!
//! RocksDB's C API has no way to change how a file is read, so this replaces `pread` for the whole process.
#![allow(unsafe_code)]

use std::cell::Cell;

use libc::{c_int, c_void, iovec, off_t};

thread_local! {
    static MAY_WAIT: Cell<bool> = const { Cell::new(true) };
}

/// Within `work`, a `pread` that would need the device fails with `EAGAIN`.
pub fn without_waiting<T>(work: impl FnOnce() -> T) -> T {
    MAY_WAIT.set(false);
    let outcome = work();
    MAY_WAIT.set(true);
    outcome
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(fd: c_int, buffer: *mut c_void, count: usize, offset: off_t) -> isize {
    let flags = if MAY_WAIT.get() { 0 } else { libc::RWF_NOWAIT };
    // SAFETY: the caller's promises are those of `pread`, and `preadv2` needs no others.
    unsafe { libc::preadv2(fd, &iovec { iov_base: buffer, iov_len: count }, 1, offset, flags) }
}
