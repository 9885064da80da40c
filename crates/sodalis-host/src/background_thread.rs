//! Threads for work that yields to the rest of the process, but must not starve.

use std::io;
use std::thread::JoinHandle;

use tokio::sync::oneshot;

/// On a busy core, a thread at this niceness has the weight 110, against 335 for a gateway's compute
/// thread and 1,024 for its upload. `SCHED_IDLE` has the weight 3, with which a request waited for
/// up to 40 s. See `journal/api-limits.md`.
const BACKGROUND_NICENESS: i32 = 10;

/// Stops the thread and waits for it, so that its files are closed afterwards.
struct BackgroundThread(Option<(oneshot::Sender<()>, JoinHandle<()>)>);

impl Drop for BackgroundThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            let _ = thread.join();
        }
    }
}

/// Runs `task` on a runtime of its own at a low priority, which its blocking jobs and child
/// processes inherit. They do not preempt another thread when they wake.
pub async fn run_at_low_priority<T: Send + 'static>(
    thread_name: &'static str,
    max_blocking_thread_count: usize,
    task: impl Future<Output = T> + Send + 'static,
) -> T {
    let (stop_sender, stop_receiver) = oneshot::channel();
    let (output_sender, output_receiver) = oneshot::channel();
    let run_task = move || {
        if let Err(error) = lower_thread_priority() {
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
    let _thread = BackgroundThread(Some((stop_sender, thread.expect("cannot start a thread"))));
    output_receiver.await.unwrap_or_else(|_| panic!("the {thread_name} thread panicked"))
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "neither nix nor rustix wraps sched_setscheduler")]
fn lower_thread_priority() -> io::Result<()> {
    use nix::libc;

    rustix::process::nice(BACKGROUND_NICENESS)?;
    let priority: libc::c_int = 0;
    // SAFETY: The kernel only reads its `sched_param`, which consists of one `int`.
    let result = unsafe {
        libc::syscall(libc::SYS_sched_setscheduler, 0, libc::SCHED_BATCH, &raw const priority)
    };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}

/// On other systems, the niceness belongs to the whole process.
#[cfg(not(target_os = "linux"))]
fn lower_thread_priority() -> io::Result<()> {
    Ok(())
}
