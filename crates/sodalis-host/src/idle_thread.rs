//! Threads for work that must never take CPU time from the rest of the process.

use std::io;
use std::thread::JoinHandle;

use tokio::sync::oneshot;

/// Stops the thread and waits for it, so that its files are closed afterwards.
struct IdleThread(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl Drop for IdleThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

/// Runs `task` on a runtime of its own with the policy `SCHED_IDLE`, which its blocking jobs and
/// child processes inherit. Any other thread preempts them when it wakes. On a busy core, each has
/// the weight 3, against 15 for a thread at nice 19.
pub async fn run_at_idle_priority<T: Send + 'static>(
    thread_name: &'static str,
    max_blocking_thread_count: usize,
    task: impl Future<Output = T> + Send + 'static,
) -> T {
    let (stop_sender, stop_receiver) = oneshot::channel();
    let (output_sender, output_receiver) = oneshot::channel();
    let run_task = move || {
        if let Err(error) = set_idle_policy() {
            tracing::warn!(%error, "cannot lower the priority of the {thread_name} thread");
        }
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.thread_name(thread_name).max_blocking_threads(max_blocking_thread_count);
        builder.enable_all().build().expect("cannot create a runtime").block_on(async {
            tokio::select! {
                output = task => drop(output_sender.send(output)),
                _ = stop_receiver => {}
            }
        });
    };
    let thread = std::thread::Builder::new().name(thread_name.to_owned()).spawn(run_task);
    let _thread = IdleThread(Some((stop_sender, thread.expect("cannot start a thread"))));
    output_receiver.await.unwrap_or_else(|_| panic!("the {thread_name} thread panicked"))
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither nix nor rustix wraps sched_setscheduler")]
fn set_idle_policy() -> io::Result<()> {
    use nix::libc;

    let priority: libc::c_int = 0;
    // SAFETY: The kernel only reads its `sched_param`, which consists of one `int`.
    let result = unsafe {
        libc::syscall(libc::SYS_sched_setscheduler, 0, libc::SCHED_IDLE, &raw const priority)
    };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}

/// Other systems have no such policy.
#[cfg(not(target_os = "linux"))]
fn set_idle_policy() -> io::Result<()> {
    Ok(())
}
