//! An allocator that counts what one thread allocates.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// The bytes that are allocated, and the most that were, since the last weighing began.
    static BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

pub struct Scales;

/// In bytes.
#[derive(Debug)]
pub struct Weight {
    pub kept: usize,
    pub peak: usize,
}

impl Scales {
    /// Runs `make`, and says how much memory it took. `Scales` must be the global allocator.
    pub fn weigh<T>(make: impl FnOnce() -> T) -> (T, Weight) {
        BYTES.set((0, 0));
        let made = make();
        let (kept, peak) = BYTES.get();
        (made, Weight { kept: kept.max(0) as usize, peak: peak as usize })
    }
}

fn count(change: isize) {
    let (bytes, peak) = BYTES.get();
    BYTES.set((bytes + change, peak.max(bytes + change)));
}

// SAFETY: every call is passed on to the system's allocator unchanged, and counting allocates nothing.
unsafe impl GlobalAlloc for Scales {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        unsafe { System.realloc(pointer, layout, size) }
    }
}
