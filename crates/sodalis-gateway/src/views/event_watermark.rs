//! A file beside the store with the last id of its events. A tool that overwrites the store with an
//! old copy keeps the store's creation time, and this file shows the rollback instead.
//!
//! Each update creates a new file, which has its own creation time. So it either is ahead of an old
//! store, or has been restored too, and then has the creation time of another file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sodalis_history::EventId;

const FILE_NAME: &str = "last-event-v1.json";

/// Every function blocks on the disk.
pub(super) struct EventWatermark {
    path: PathBuf,
    written_id: Mutex<EventId>,
}

#[derive(Serialize, Deserialize)]
struct WatermarkFile {
    last_id: EventId,
    /// Not every file system stores it.
    creation_time: Option<SystemTime>,
}

impl EventWatermark {
    pub fn new(data_directory: &Path) -> Self {
        Self { path: data_directory.join(FILE_NAME), written_id: Mutex::default() }
    }

    /// Returns whether events after the store's `last_id` may have been served. The file is not
    /// synced, so one that is absent or damaged shows nothing.
    pub fn detect_rollback(&self, last_id: EventId) -> bool {
        let contents = fs::read(&self.path).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let creation_time = self.path.metadata().and_then(|metadata| metadata.created()).ok();
        contents.is_some_and(|contents: WatermarkFile| {
            contents.last_id > last_id || contents.creation_time != creation_time
        })
    }

    /// Follows the commit that has recorded the result of [`Self::detect_rollback`].
    pub fn reset_id(&self, last_id: EventId) {
        self.write_id(&mut self.written_id.lock(), last_id);
    }

    /// Follows each commit of events.
    pub fn advance_id(&self, last_id: EventId) {
        let written_id = &mut *self.written_id.lock();
        if last_id > *written_id {
            self.write_id(written_id, last_id);
        }
    }

    /// A failure stops no event, and the next commit repeats the write.
    fn write_id(&self, written_id: &mut EventId, last_id: EventId) {
        match self.replace_file(last_id) {
            Ok(()) => *written_id = last_id,
            Err(error) => tracing::warn!(%error, "cannot write {FILE_NAME}"),
        }
    }

    fn replace_file(&self, last_id: EventId) -> io::Result<()> {
        let temporary_path = self.path.with_extension("json.tmp");
        let mut options = File::options();
        let file =
            options.write(true).create(true).truncate(true).mode(0o600).open(&temporary_path)?;
        let creation_time = file.metadata()?.created().ok();
        serde_json::to_writer(file, &WatermarkFile { last_id, creation_time })?;
        fs::rename(temporary_path, &self.path)
    }
}
