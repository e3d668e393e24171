//! Having the processor fetch memory that is about to be used. Unlike a read, that holds up nothing, so many fetches overlap.

const LINE_BYTES: usize = 64;
/// The processor fetches the rest of a longer list by itself, as that is walked.
const MOST_LINES: usize = 24;

/// Fetches a value, or the start and the end of a long one.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for memory that the caller may not read. A wrong address does no harm.
#[inline(always)]
pub fn prefetch_at(start: *const u8, bytes: usize) {
    if bytes > 0 {
        let offsets = (0..bytes.min(MOST_LINES * LINE_BYTES)).step_by(LINE_BYTES);
        offsets.for_each(|offset| fetch_line(start.wrapping_add(offset)));
        fetch_line(start.wrapping_add(bytes - 1));
    }
}

#[inline(always)]
#[allow(unsafe_code, unused_variables)]
fn fetch_line(address: *const u8) {
    // SAFETY: these instructions are only hints, which change nothing and never fault.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}
