//! The process's memory allocator. `journal/allocator.md` has the measurements.

use std::ffi::CStr;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// An aggregator or a gateway needs the same hundreds of megabytes in every epoch. So freed pages
/// are kept in one arena that all threads reuse. jemalloc purges even reused pages once in each decay
/// time, which is therefore long. Only an outbreak needs blocks of over 32 MiB, which return to the
/// kernel at once. `_RJEM_MALLOC_CONF` overrides these options.
const OPTIONS: &CStr = c"narenas:1,dirty_decay_ms:900000,oversize_threshold:33554432,thp:always";

// SAFETY: jemalloc reads this symbol as a pointer to a C string, and defines it only weakly.
#[expect(unsafe_code, reason = "jemalloc takes its options from a symbol")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS_POINTER: &u8 = &OPTIONS.to_bytes_with_nul()[0];

/// Writes and frees `size_mib` of the heap on a thread of its own.
///
/// A virtual machine's host can take 6 ms for each MiB that is written for the first time. A new
/// node's first epoch would wait for that; see `journal/fault-check.md`.
pub fn prefault_heap(size_mib: usize) {
    std::thread::spawn(move || drop(std::hint::black_box(vec![vec![1u8; 1 << 20]; size_mib])));
}
