//! A preloaded library that records each sync for an emulated power loss, and does not perform it.
//! The checker can also stall the syncs of selected files.

// Exporting a libc symbol is unsafe. Both functions have the signatures of the originals.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::fs;
use std::path::PathBuf;

use sodalis_checker::driver::power_loss::SyncRecorder;
use sodalis_checker::driver::sync_stall::wait_while_stalled;

#[unsafe(no_mangle)]
pub extern "C" fn fsync(descriptor: c_int) -> c_int {
    let recorder = SyncRecorder::from_environment().expect("the checker sets the environment");
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&link).expect("the synced descriptor is not open");
    wait_while_stalled(&recorder, &path).expect("cannot stall a sync");
    recorder.save_contents(&link).expect("cannot record a sync");
    0
}

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
