//! The process's memory allocator. `journal/share-storage.md` has the measurements.

use std::alloc::{GlobalAlloc, Layout, System};

use libmimalloc_sys::{mi_collect, mi_option_purge_delay, mi_option_set_default};
use mimalloc::MiMalloc;

/// Only the lists and results of a large outbreak need such blocks. Their sizes change in every
/// epoch, so retaining their pages wastes hundreds of MiB; see `journal/outbreak-memory.md`.
const MIN_UNRETAINED_BYTES: usize = 40 << 20;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// mimalloc, except that the system's allocator maps and unmaps each very large block.
struct Allocator;

#[inline]
fn is_retained(size: usize) -> bool {
    size < MIN_UNRETAINED_BYTES
}

// SAFETY: A block's size selects its allocator, and the caller passes the same size to each call.
#[expect(unsafe_code, reason = "an allocator has no safe interface")]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: Both allocators have the contract of this function.
        unsafe {
            if is_retained(layout.size()) { MiMalloc.alloc(layout) } else { System.alloc(layout) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: Both allocators have the contract of this function.
        unsafe {
            if is_retained(layout.size()) {
                MiMalloc.alloc_zeroed(layout)
            } else {
                System.alloc_zeroed(layout)
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `block` is from the allocator that `layout` selects.
        unsafe {
            if is_retained(layout.size()) {
                MiMalloc.dealloc(block, layout)
            } else {
                System.dealloc(block, layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: `block` is from the allocator that `layout` selects, and the caller guarantees that
        // `new_size` is valid for its alignment.
        unsafe {
            match (is_retained(layout.size()), is_retained(new_size)) {
                (true, true) => MiMalloc.realloc(block, layout, new_size),
                (false, false) => System.realloc(block, layout, new_size),
                _ => {
                    let new_block =
                        self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                    if !new_block.is_null() {
                        block.copy_to_nonoverlapping(new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Keeps freed pages for four hours instead of four seconds, unless `MIMALLOC_PURGE_DELAY` is set.
/// mimalloc multiplies that delay by 4.
///
/// An aggregator or a gateway needs the same hundreds of megabytes in every epoch, and the kernel
/// would otherwise zero them again each time. Call it before the process starts a thread.
#[expect(unsafe_code, reason = "the mimalloc crate has no safe setter for options")]
pub fn retain_freed_pages() {
    // SAFETY: The call stores one integer in mimalloc's option table, and takes no pointer.
    unsafe { mi_option_set_default(mi_option_purge_delay, 3_600_000) }
    // An earlier free has scheduled a purge with the old delay, which would take all free pages.
    // SAFETY: The call releases only free memory, and takes no pointer.
    unsafe { mi_collect(true) }
}

/// Writes and frees `size_mib` of the heap on a thread of its own.
///
/// A virtual machine's host can take 6 ms for each MiB that is written for the first time. A new
/// node's first epoch would wait for that; see `journal/fault-check.md`.
pub fn prefault_heap(size_mib: usize) {
    std::thread::spawn(move || drop(std::hint::black_box(vec![vec![1u8; 1 << 20]; size_mib])));
}
