//! An allocator that gives a server's busiest threads the memory which they freed last.
//!
//! mimalloc reuses a freed block only after all the others of its page. So even a buffer that lives for one message is
//! seldom in the processor's cache, and waiting for such memory took a tenth of a server's time. See
//! `journal/cold-caches.md`.

#![expect(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

/// Every kept block has this alignment, and a size that is a multiple of it.
const GRAIN: usize = 16;
const LARGEST: usize = 64 * 1024;
const CLASSES: usize = 44;

/// A thread keeps blocks of one class until it has this many, or [`LARGEST`] bytes of them. That is under 2 MiB in all.
const DEPTH: usize = 31;

thread_local! {
    /// The freed blocks of each class. It has no destructor, so it can be used at any point of a thread's life.
    static KEPT: Cell<Option<&'static [Stack; CLASSES]>> = const { Cell::new(None) };
}

/// Wraps the global allocator. A process may have only one, since all would share the kept blocks.
pub struct Recycling<A>(pub A);

#[derive(Default)]
struct Stack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

/// Blocks that can stand in for each other. There are four classes for each doubling of the size, as in mimalloc.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Class {
    number: usize,
    layout: Layout,
}

/// Makes this thread keep the blocks that it frees. They are never given back, so it must last as long as the process.
pub(crate) fn recycle_on_this_thread() {
    KEPT.set(Some(Box::leak(Box::new(std::array::from_fn(|_| Stack::default())))));
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        if layout.size() > LARGEST || layout.align() > GRAIN {
            return None;
        }
        let grains = layout.size().saturating_sub(1) / GRAIN;
        let doublings = (grains | 4).ilog2() as usize - 2;
        let size = (((grains >> doublings) + 1) << doublings) * GRAIN;
        let number = 4 * doublings + (grains >> doublings);
        Some(Self { number, layout: Layout::from_size_align(size, GRAIN).ok()? })
    }

    #[inline]
    fn take(self) -> Option<*mut u8> {
        let stack = KEPT.get()?.get(self.number)?;
        stack.length.set(stack.length.get().checked_sub(1)?);
        stack.blocks.get(stack.length.get()).map(Cell::get)
    }

    /// `None` if this thread keeps no more such blocks.
    #[inline]
    fn keep(self, block: *mut u8) -> Option<()> {
        let stack = KEPT.get()?.get(self.number)?;
        let length = stack.length.get();
        stack.blocks.get(length).filter(|_| length * self.layout.size() < LARGEST)?.set(block);
        stack.length.set(length + 1);
        Some(())
    }
}

// SAFETY: a layout's class is at least as large and as aligned as the layout. On every thread, the inner allocator sees only
// the class's layout for such a block. A kept block has been freed by its owner, and is handed out once.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        let layout = class.map_or(layout, |class| class.layout);
        // SAFETY: the caller's size is not zero, and nor is a class's.
        class.and_then(Class::take).unwrap_or_else(|| unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as for `alloc`, and a new block has room for its layout.
        unsafe {
            if Class::of(layout).is_none() {
                return self.0.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        if class.and_then(|class| class.keep(block)).is_none() {
            // SAFETY: the block came from the inner allocator, with this layout.
            unsafe { self.0.dealloc(block, class.map_or(layout, |class| class.layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new layout is valid. Both blocks have room for the bytes that are copied.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            match (Class::of(layout), Class::of(wanted)) {
                (None, None) => self.0.realloc(block, layout, size),
                (before, after) if before == after => block,
                _ => {
                    let moved = self.alloc(wanted);
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::cell::RefCell;
    use std::collections::HashMap;

    use keel_proof::Hash;

    use super::*;

    /// Remembers each live block's layout.
    #[derive(Default)]
    struct Checked(RefCell<HashMap<*mut u8, Layout>>);

    unsafe impl GlobalAlloc for Checked {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            let block = unsafe { System.alloc(layout) };
            self.0.borrow_mut().insert(block, layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.borrow_mut().remove(&block), Some(layout));
            unsafe { System.dealloc(block, layout) }
        }
    }

    fn bytes(size: usize) -> Layout {
        Layout::array::<u8>(size).unwrap()
    }

    #[test]
    fn each_size_has_a_class_that_holds_it_with_little_waste() {
        let mut sizes = HashMap::new();
        for size in 1..=LARGEST {
            let Class { number, layout } = Class::of(bytes(size)).unwrap();
            assert!((size..size + GRAIN.max(size / 4)).contains(&layout.size()), "{size}");
            assert_eq!(*sizes.entry(number).or_insert(layout.size()), layout.size());
        }
        assert_eq!((sizes.len(), sizes.into_keys().max()), (CLASSES, Some(CLASSES - 1)));
    }

    #[test]
    fn only_a_thread_that_asks_keeps_blocks_and_it_gets_the_last_one_first() {
        let allocator = Recycling(Checked::default());
        unsafe {
            allocator.dealloc(allocator.alloc(bytes(100)), bytes(100));
            assert!(allocator.0.0.borrow().is_empty());
            recycle_on_this_thread();
            let blocks = [(); 2].map(|()| allocator.alloc(bytes(100)));
            blocks.into_iter().for_each(|block| allocator.dealloc(block, bytes(100)));
            assert_eq!([(); 2].map(|()| allocator.alloc(bytes(110))), [blocks[1], blocks[0]]);
        }
    }

    #[test]
    fn blocks_keep_their_bytes_and_their_alignment_and_little_is_kept() {
        recycle_on_this_thread();
        let (allocator, mut live) = (Recycling(Checked::default()), HashMap::<u8, (*mut u8, Layout)>::new());
        let holds = |block: *mut u8, size, byte| unsafe {
            std::slice::from_raw_parts(block, size) == vec![byte; size]
        };
        for step in 0..50_000 {
            let Hash([name, verb, scale, align, low, high, ..]) = Hash::of("step", &step);
            let size = 1 + ((2 * usize::from(u16::from_le_bytes([low, high]))) >> (scale % 17));
            unsafe {
                let (block, layout) = match live.remove(&name) {
                    None => {
                        let layout = Layout::from_size_align(size, 1 << (align % 7)).unwrap();
                        let block = allocator.alloc_zeroed(layout);
                        assert!(holds(block, size, 0));
                        (block, layout)
                    }
                    Some((block, layout)) if verb % 2 == 0 => {
                        assert!(holds(block, layout.size(), name));
                        allocator.dealloc(block, layout);
                        continue;
                    }
                    Some((block, layout)) => {
                        let block = allocator.realloc(block, layout, size);
                        assert!(holds(block, size.min(layout.size()), name));
                        (block, Layout::from_size_align(size, layout.align()).unwrap())
                    }
                };
                assert!(block.addr() % layout.align() == 0 && allocator.0.0.borrow()[&block].size() >= size);
                block.write_bytes(name, size);
                live.insert(name, (block, layout));
            }
        }
        let many =
            (1..=LARGEST).step_by(7).map(|size| (unsafe { allocator.alloc(bytes(size)) }, bytes(size)));
        for (block, layout) in Vec::from_iter(many.chain(live.into_values())) {
            unsafe { allocator.dealloc(block, layout) };
        }
        assert!(allocator.0.0.borrow().values().map(Layout::size).sum::<usize>() < 2 << 20);
    }
}
