//! A preloaded library that records each sync for an emulated power loss, and does not perform it.

// Exporting a libc symbol is unsafe. Both functions have the signatures of the originals.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::path::Path;

use sodalis_checker::driver::power_loss::SyncRecorder;

#[unsafe(no_mangle)]
pub extern "C" fn fsync(descriptor: c_int) -> c_int {
    let recorder = SyncRecorder::from_environment().expect("the checker sets the environment");
    let path = format!("/proc/self/fd/{descriptor}");
    recorder.save_contents(Path::new(&path)).expect("cannot record a sync");
    0
}

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
