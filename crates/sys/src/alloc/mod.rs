//! The allocator: mimalloc, behind a stack of each thread's last freed blocks of each size.
//!
//! mimalloc hands out all the other blocks of a page before one that has just been freed. A server
//! works in short turns, between which those leave the processor's cache, so nearly every
//! allocation missed it. The block that was freed last is still there. See `journal/decisions/warm-blocks.md`.

#[cfg(test)]
mod tests;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// Every kept block is aligned to this, and is a multiple of it.
const STEP_BYTES: usize = 16;
/// Larger blocks are not kept.
const LARGEST_BYTES: usize = 16 << 10;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).0 + 1;
/// A stack that has this much takes no more, so a thread keeps under 1 MiB.
const STACK_BYTES: usize = 16 << 10;
/// With this many, a stack takes nine lines of the cache. An odd number keeps their tops in different sets.
const STACK_BLOCKS: usize = 71;

thread_local! {
    static KEPT: Kept = const { Kept([const { Stack::new() }; CLASSES]) };
}

/// The global allocator of the `shardwright` binary.
pub struct Allocator;

/// A size of block. There are four in each doubling, as in mimalloc, so rounding up to one wastes nothing more.
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

impl Class {
    fn of(layout: Layout) -> Option<Class> {
        let fits = layout.size() <= LARGEST_BYTES && layout.align() <= STEP_BYTES;
        fits.then(|| Class::of_size(layout.size()))
    }

    const fn of_size(bytes: usize) -> Class {
        let steps = (bytes - 1) / STEP_BYTES;
        let doublings = (steps | 4).ilog2() as usize - 2;
        Class(4 * doublings + (steps >> doublings))
    }

    const fn bytes(self) -> usize {
        let doublings = (self.0 / 4).saturating_sub(1);
        ((self.0 - 4 * doublings + 1) << doublings) * STEP_BYTES
    }

    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.bytes(), STEP_BYTES) }
    }
}

struct Kept([Stack; CLASSES]);

/// Free blocks of one class. A list through the blocks themselves would read each before it is used.
#[repr(C)]
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; STACK_BLOCKS],
}

impl Stack {
    const fn new() -> Stack {
        Stack { len: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; STACK_BLOCKS] }
    }
}

impl Kept {
    fn take(&self, class: Class) -> Option<*mut u8> {
        let Stack { len, blocks } = &self.0[class.0];
        len.set(len.get().checked_sub(1)?);
        Some(blocks[len.get()].get())
    }

    /// Returns whether there was room.
    ///
    /// # Safety
    ///
    /// The caller must own the block, which mimalloc made with the class's layout.
    unsafe fn keep(&self, class: Class, block: *mut u8) -> bool {
        let Stack { len, blocks } = &self.0[class.0];
        let has_room = len.get() < STACK_BLOCKS && len.get() * class.bytes() < STACK_BYTES;
        if has_room {
            blocks[len.replace(len.get() + 1)].set(block);
        }
        has_room
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = self.take(class) {
                // SAFETY: that is the condition of `keep`.
                unsafe { MiMalloc.dealloc(block, class.layout()) }
            }
        }
    }
}

// SAFETY: a layout that has a class always gets a block of that class's layout, which is at least as large
// and as aligned. Any other is left to mimalloc. A kept block is in one stack of one thread.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        match KEPT.try_with(|kept| kept.take(class)) {
            Ok(Some(block)) => block,
            _ => unsafe { MiMalloc.alloc(class.layout()) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if KEPT.try_with(|kept| unsafe { kept.keep(class, block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, class.layout()) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        unsafe {
            let new = Layout::from_size_align_unchecked(bytes, old.align());
            match (Class::of(old), Class::of(new)) {
                (None, None) => MiMalloc.realloc(block, old, bytes),
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, bytes.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}
