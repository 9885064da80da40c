//! A short scheduler time slice, for threads that must wake on time.
//!
//! A thread that wakes on a busy core can otherwise wait for the next scheduler tick, up to 4 ms.
//! From Linux 6.12 on, one with a shorter slice than the running thread preempts it at once. It gets
//! no larger share of the core, so this needs no privilege. See `journal/upload-timing.md`.

use std::io;

/// Gives the calling thread, and the threads that it starts, the shortest slice that Linux allows.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither nix nor rustix wraps sched_setattr")]
pub fn shorten_time_slice() -> io::Result<()> {
    use nix::libc;

    const SLICE_NANOSECONDS: u64 = 100_000;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: SLICE_NANOSECONDS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The kernel only reads `attributes`, which is initialized and has the stated size.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}

/// Other systems have no such setting.
#[cfg(not(target_os = "linux"))]
pub fn shorten_time_slice() -> io::Result<()> {
    Ok(())
}
