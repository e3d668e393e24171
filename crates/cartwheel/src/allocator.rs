//! jemalloc, as a node needs it. `journal/cheaper-writes.md` has what each part gains.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use tikv_jemallocator::Jemalloc;

/// jemalloc serves blocks up to this size from each thread's cache, and never grows one in place beyond its size class.
const SMALL_BYTES: usize = 14 << 10;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// `MALLOC_CONF` in the environment overrides any of these.
///
/// - It asks for [huge pages](cartwheel_runtime::huge_pages).
/// - A thread's cache holds all that a turn frees and the next takes again.
/// - What one flush frees is kept for the next, since a fresh huge page can stop a virtual machine for milliseconds.
// SAFETY: jemalloc defines this symbol weakly, as a pointer to a C string, for programs to override.
#[unsafe(export_name = "malloc_conf")]
static OPTIONS: &u8 = &c"thp:always,\
    lg_tcache_nslots_mul:3,tcache_nslots_small_max:1024,tcache_gc_incr_bytes:16777216,\
    oversize_threshold:0,dirty_decay_ms:60000"
    .to_bytes_with_nul()[0];

struct Allocator;

// SAFETY: every block comes from jemalloc, and goes back to it with the layout that it was asked for.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    /// jemalloc's own looks the block's size up in main memory, which takes far longer than to copy a small one.
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if layout.size() > SMALL_BYTES {
            return unsafe { Jemalloc.realloc(block, layout, size) };
        }
        // SAFETY: the caller vouches for the new size, and two live blocks do not overlap.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_block_keeps_its_bytes_as_it_grows_and_shrinks() {
        let mut bytes = Vec::new();
        for length in (0..3 * super::SMALL_BYTES).step_by(997).chain([5000, 9, 1]) {
            let byte = |place| (place % 251) as u8;
            bytes.extend((bytes.len()..length).map(byte));
            bytes.truncate(length);
            bytes.shrink_to_fit();
            assert!(bytes.iter().copied().eq((0..length).map(byte)));
        }
    }
}
