//! A preloaded library that shifts the wall clock and delays syncs, as the checker's control file says.
//! Unlike libfaketime, it also shifts the kernel's timestamps of datagrams.

// Exporting a libc symbol is unsafe. All functions have the signatures and contracts of the originals.
#![allow(unsafe_code, clippy::missing_safety_doc)]

use std::ffi::{c_int, c_long, c_uint};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};
use std::{env, ptr, slice, thread};

use nix::libc::{self, clockid_t, mmsghdr, timespec, timeval};
use nix::sys::time::{TimeSpec, TimeVal, TimeValLike};
use sodalis_checker::driver::fault_library::{CONTROL_VARIABLE, SETTING_COUNT, Setting};

type Settings = [AtomicI64; SETTING_COUNT];

static SETTINGS: LazyLock<&Settings> = LazyLock::new(|| {
    let path = env::var_os(CONTROL_VARIABLE).expect("the checker sets the environment");
    let file = File::options().read(true).write(true).open(path).expect("no control file");
    let (length, protection) = (size_of::<Settings>(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: The file has `length` bytes, any bytes are valid `Settings`, and nothing unmaps them.
    unsafe {
        let address =
            libc::mmap(ptr::null_mut(), length, protection, libc::MAP_SHARED, file.as_raw_fd(), 0);
        assert_ne!(address, libc::MAP_FAILED, "cannot map the control file");
        &*address.cast()
    }
});

fn read_setting(setting: Setting) -> i64 {
    SETTINGS[setting as usize].load(Ordering::Relaxed)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: The caller passes a writable `timespec`.
    unsafe {
        let code = libc::syscall(libc::SYS_clock_gettime, clock, time) as c_int;
        if code == 0 && matches!(clock, libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE) {
            let offset = TimeSpec::milliseconds(read_setting(Setting::ClockOffset));
            *time = *(TimeSpec::from(*time) + offset).as_ref();
        }
        code
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn recvmmsg(
    descriptor: c_int,
    messages: *mut mmsghdr,
    max_count: c_uint,
    flags: c_int,
    timeout: *mut timespec,
) -> c_int {
    // SAFETY: The kernel fills `count` of the caller's headers, with whole control messages.
    unsafe {
        let count =
            libc::syscall(libc::SYS_recvmmsg, descriptor, messages, max_count, flags, timeout);
        for mmsghdr { msg_hdr: header, .. } in slice::from_raw_parts(messages, count.max(0) as _) {
            let mut next = libc::CMSG_FIRSTHDR(header);
            while let Some(control) = next.as_ref() {
                if (control.cmsg_level, control.cmsg_type)
                    == (libc::SOL_SOCKET, libc::SCM_TIMESTAMP)
                {
                    let time = libc::CMSG_DATA(next).cast::<timeval>();
                    let offset = TimeVal::milliseconds(read_setting(Setting::ClockOffset));
                    time.write_unaligned(*(TimeVal::from(time.read_unaligned()) + offset).as_ref());
                }
                next = libc::CMSG_NXTHDR(header, next);
            }
        }
        count as c_int
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync_after_delay(libc::SYS_fsync, descriptor)
}

#[unsafe(no_mangle)]
pub extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync_after_delay(libc::SYS_fdatasync, descriptor)
}

/// The setting is read again while the call waits, so that a repair ends the wait.
fn sync_after_delay(system_call: c_long, descriptor: c_int) -> c_int {
    let start = Instant::now();
    while (start.elapsed().as_millis() as i64) < read_setting(Setting::SyncDelay) {
        thread::sleep(Duration::from_millis(5));
    }
    // SAFETY: Both system calls take only a descriptor.
    unsafe { libc::syscall(system_call, descriptor) as c_int }
}
