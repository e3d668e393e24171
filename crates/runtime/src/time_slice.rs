//! The node's thread shares its core with those that flush and compact. However nice they are, the kernel lets each finish a
//! slice of several milliseconds, and a read meets a waking node three times. A thread that asks for shorter slices cuts in at
//! once, and gets no larger share for it. Linux has done that since 6.12, and earlier versions ignore the request.

use std::io;
use std::time::Duration;

use nix::errno::Errno;
use nix::libc::{SCHED_OTHER, SYS_sched_getattr, SYS_sched_setattr, sched_attr, syscall};

const SLICE: Duration = Duration::from_micros(300);

/// For the calling thread. It keeps the niceness and the policy that the operator has given it.
#[allow(unsafe_code)]
pub(crate) fn shorten() -> io::Result<()> {
    // SAFETY: the record has only integers, and the kernel touches no more of it than the size that it is given.
    unsafe {
        let mut now: sched_attr = std::mem::zeroed();
        let size = size_of_val(&now);
        Errno::result(syscall(SYS_sched_getattr, 0, &raw mut now, size, 0))?;
        if now.sched_policy == SCHED_OTHER as u32 {
            now.sched_runtime = SLICE.as_nanos() as u64;
            Errno::result(syscall(SYS_sched_setattr, 0, &raw const now, 0))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use nix::libc::{PRIO_PROCESS, getpriority, setpriority};

    #[test]
    #[allow(unsafe_code)]
    fn a_thread_stays_as_nice_as_it_was() {
        // SAFETY: neither call takes a pointer.
        unsafe {
            assert_eq!(setpriority(PRIO_PROCESS, 0, 19), 0);
            super::shorten().unwrap();
            assert_eq!(getpriority(PRIO_PROCESS, 0), 19);
        }
    }
}
