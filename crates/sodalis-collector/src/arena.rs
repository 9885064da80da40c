//! Separate arenas of the allocator, for threads that must not wait for those of a lower priority.
//!
//! All other threads share one arena, and hold its lock also while they are preempted. See
//! `journal/bugs/allocator-lock-stalls-listener.md`.

use std::ffi::{CStr, c_uint};
use std::ptr::{from_mut, null_mut};
use std::sync::LazyLock;

/// It is created for its first thread.
pub struct Arena(LazyLock<c_uint>);

impl Arena {
    #[expect(clippy::new_without_default, reason = "each arena is a static")]
    pub const fn new() -> Self {
        Self(LazyLock::new(|| exchange_index(c"arenas.create", None)))
    }

    /// Makes the calling thread allocate from this arena.
    pub fn bind_current_thread(&self) {
        exchange_index(c"thread.arena", Some(*self.0));
    }

    /// Returns the index of the calling thread's arena.
    pub fn get_current_index() -> u32 {
        exchange_index(c"thread.arena", None)
    }
}

/// Returns the arena index that jemalloc's control `name` yields, and writes `new_index` to it.
#[expect(unsafe_code, reason = "jemalloc has only a C interface")]
fn exchange_index(name: &CStr, mut new_index: Option<c_uint>) -> c_uint {
    let (mut index, mut length): (c_uint, _) = (0, size_of::<c_uint>());
    let (input, input_length) =
        new_index.as_mut().map_or((null_mut(), 0), |it| (from_mut(it), length));
    // SAFETY: Each pointer is null or valid for the length that follows it.
    let status = unsafe {
        tikv_jemalloc_sys::mallctl(
            name.as_ptr(),
            (&raw mut index).cast(),
            &mut length,
            input.cast(),
            input_length,
        )
    };
    assert_eq!(status, 0, "mallctl({name:?}) failed");
    index
}
