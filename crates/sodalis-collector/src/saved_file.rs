//! A JSON file that follows a watched value.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sodalis_host::{Host, read_json_file, write_json_file};
use tokio::sync::watch;

const RETRY_DELAY: Duration = Duration::from_secs(10);

pub trait FileContent:
    Clone + Default + PartialEq + Serialize + DeserializeOwned + Send + 'static
{
    const PATH: &'static str;
    type Source;

    /// Returns the content that replaces `self` when the watched value is `source`.
    fn apply_source(&self, source: &Self::Source) -> Self;
}

pub struct SavedFile<T> {
    host: Arc<dyn Host>,
    /// What was last read or written.
    content: Mutex<T>,
}

impl<T: FileContent> SavedFile<T> {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { host, content: Mutex::default() }
    }

    pub fn get_content(&self) -> T {
        self.content.lock().clone()
    }

    /// Returns the default if the file is absent or damaged.
    pub async fn load_content(&self) -> T {
        let disk = self.host.get_disk();
        match self.host.run_blocking(move || read_json_file(&*disk, T::PATH, |_| true)).await {
            Ok(content) => *self.content.lock() = content.unwrap_or_default(),
            Err(error) => tracing::error!(path = T::PATH, %error, "cannot load the file"),
        }
        self.get_content()
    }

    /// Waits until `source` changes the content, and writes it.
    pub async fn save_change(&self, source: &watch::Sender<T::Source>) -> io::Result<()> {
        let (saved, disk) = (self.get_content(), self.host.get_disk());
        // The call fails only without a sender.
        let _ = source.subscribe().wait_for(|source| saved.apply_source(source) != saved).await;
        let content = saved.apply_source(&source.borrow());
        let write = move || write_json_file(&*disk, T::PATH, &content).map(|()| content);
        *self.content.lock() = self.host.run_blocking(write).await?;
        Ok(())
    }

    pub async fn save_changes(&self, source: &watch::Sender<T::Source>) -> Infallible {
        loop {
            if let Err(error) = self.save_change(source).await {
                tracing::warn!(path = T::PATH, %error, "cannot save the file");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}
