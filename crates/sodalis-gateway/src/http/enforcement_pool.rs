//! The threads that answer firewalls and bouncers. Other requests may occupy all of the API's
//! blocking threads for as long as a disk hangs.

use std::sync::Arc;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use crate::api_pause::ApiPause;

/// One may wait for a disk, to read the bans of an earlier process.
const THREAD_COUNT: usize = 3;

/// Its threads start on demand, and have the priority of the thread that submits a job.
pub struct EnforcementPool(Option<Runtime>, Arc<ApiPause>);

impl EnforcementPool {
    pub fn new(pause: Arc<ApiPause>) -> std::io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        Ok(Self(
            Some(builder.thread_name("api").max_blocking_threads(THREAD_COUNT).build()?),
            pause,
        ))
    }

    pub fn spawn_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let pause = self.1.clone();
        self.0.as_ref().expect("only `drop` takes the runtime").spawn_blocking(move || {
            pause.wait_until_resumed();
            job()
        })
    }

    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.spawn_job(job).await.expect("a job of the API panicked")
    }
}

impl Drop for EnforcementPool {
    /// A runtime must not wait for its threads inside another one.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
