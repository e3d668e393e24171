//! Numbers that differ between two runs from one memory snapshot.
//!
//! A snapshot holds the state of the kernel's generator, which is seeded again only if the hypervisor gives a sign. It
//! cannot hold the processor's, which is a source of noise.

use std::time::UNIX_EPOCH;

use rand::rngs::OsRng;
use rand::{RngCore, TryRngCore};

/// From every source. It takes a system call.
pub(crate) fn seed() -> u64 {
    let wall = UNIX_EPOCH.elapsed().map_or(0, |age| age.as_nanos() as u64);
    OsRng.unwrap_err().next_u64() ^ wall ^ from_processor().unwrap_or_default()
}

/// Cheap enough for every event, where the processor has a generator.
pub(crate) fn fresh() -> u64 {
    from_processor().unwrap_or_else(seed)
}

/// With the cycle counter, in case the generator is one of those that are stuck at one value.
#[cfg(target_arch = "x86_64")]
fn from_processor() -> Option<u64> {
    use std::arch::x86_64::{_rdrand64_step, _rdtsc};

    let mut random = 0;
    // SAFETY: every such processor has the counter, and this one has just said that it has the generator.
    #[allow(unsafe_code)]
    unsafe {
        (is_x86_feature_detected!("rdrand") && _rdrand64_step(&mut random) == 1)
            .then(|| random ^ _rdtsc())
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn from_processor() -> Option<u64> {
    None
}
