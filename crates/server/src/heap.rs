//! The process's allocator: mimalloc for speed, or the C library's for a server with little memory.
//!
//! mimalloc keeps pages for each thread and each size, which cost a primary 65 to 100 MiB, and no other thread can make
//! it return them. The C library's allocator takes more of the processor, but what a cache frees serves any size.
#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::MiMalloc;

/// Never cleared. A thread that is handed a block of the system's sees it set, since the block's maker did.
static IS_FRUGAL: AtomicBool = AtomicBool::new(false);

/// A program that runs a [`Server`](crate::Server) has its global allocator draw on this.
pub struct Heap;

#[inline]
fn is_the_systems(block: *mut u8) -> bool {
    // SAFETY: this looks the address up in a table, and takes any address.
    IS_FRUGAL.load(Relaxed) && !unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each call is passed on unchanged, and a block always goes back to the allocator that made it.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if IS_FRUGAL.load(Relaxed) { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if IS_FRUGAL.load(Relaxed) { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if is_the_systems(block) {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if is_the_systems(block) {
                System.realloc(block, layout, size)
            } else {
                MiMalloc.realloc(block, layout, size)
            }
        }
    }
}

/// From now on, new blocks come from the C library.
pub(crate) fn become_frugal() {
    // SAFETY: these set integers under the allocator's lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        // What is free in one arena is of no use to the others' threads.
        libc::mallopt(libc::M_ARENA_MAX, 2);
        // Otherwise these rise with the largest block that was freed, and an arena keeps that much at its end.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 << 20);
    }
    IS_FRUGAL.store(true, Relaxed);
}

/// Gives the pages that are free back to the kernel. Keeping them is faster while there is room.
pub(crate) fn return_free_pages() {
    // SAFETY: any thread may call these at any time, and they touch only memory that is free.
    unsafe {
        mimalloc::sys::mi_collect(true);
        #[cfg(target_env = "gnu")]
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_stays_with_the_allocator_that_made_it() {
        let layouts = [8, 100_000, 50 << 20].map(|size| Layout::from_size_align(size, 8).unwrap());
        // SAFETY: each block is used within its size, and freed once, with its own layout.
        unsafe {
            let earlier = layouts.map(|layout| (Heap.alloc(layout), layout, false));
            become_frugal();
            let later = layouts.map(|layout| (Heap.alloc_zeroed(layout), layout, true));
            for (block, layout, is_later) in earlier.into_iter().chain(later) {
                block.write(7);
                let block = Heap.realloc(block, layout, 2 * layout.size());
                assert_eq!((block.read(), is_the_systems(block)), (7, is_later));
                Heap.dealloc(block, Layout::from_size_align(2 * layout.size(), 8).unwrap());
            }
        }
    }
}
