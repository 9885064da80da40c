//! The process's memory allocator. `journal/share-storage.md` has the measurements.

use libmimalloc_sys::{mi_collect, mi_option_purge_delay, mi_option_set_default};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
