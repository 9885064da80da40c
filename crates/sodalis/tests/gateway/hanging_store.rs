//! A host on which opening the event store hangs for as long as a marker file exists, or whose
//! databases seem large.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use sodalis_history::Store;
use sodalis_host::{Disk, Host, Job};
use tokio::runtime::Handle;

/// In the data directory.
pub const HANG_MARKER: &str = "store-hangs";

/// With it, each database has the size of 1 GiB, and counts in [`LARGE_OPEN_COUNT`] when it is opened.
pub const LARGE_MARKER: &str = "databases-are-large";
pub static LARGE_OPEN_COUNT: AtomicUsize = AtomicUsize::new(0);

pub struct HangingStoreHost(pub Arc<dyn Host>);

impl Host for HangingStoreHost {
    fn get_disk(&self) -> Arc<dyn Disk> {
        Arc::new(HangingStoreDisk(self.0.get_disk()))
    }

    fn get_unix_millis(&self) -> u64 {
        self.0.get_unix_millis()
    }

    fn generate_public_random(&self) -> u64 {
        self.0.generate_public_random()
    }

    fn get_compute_runtime(&self) -> Handle {
        self.0.get_compute_runtime()
    }

    fn spawn_blocking(&self, job: Job) {
        self.0.spawn_blocking(job);
    }
}

struct HangingStoreDisk(Arc<dyn Disk>);

impl Disk for HangingStoreDisk {
    fn create_directory(&self, directory: &str) -> io::Result<()> {
        self.0.create_directory(directory)
    }

    fn write_file(&self, path: &str, parts: &[&[u8]]) -> io::Result<()> {
        self.0.write_file(path, parts)
    }

    fn sync_path(&self, path: &str) -> io::Result<()> {
        self.0.sync_path(path)
    }

    fn rename_file(&self, source: &str, destination: &str) -> io::Result<()> {
        self.0.rename_file(source, destination)
    }

    fn read_file(&self, path: &str) -> io::Result<Vec<u8>> {
        self.0.read_file(path)
    }

    fn read_file_at(&self, path: &str, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.0.read_file_at(path, offset, output)
    }

    fn read_file_size(&self, path: &str) -> io::Result<u64> {
        let is_large = path.ends_with(".redb") && self.0.read_file(LARGE_MARKER).is_ok();
        self.0.read_file_size(path).map(|size| if is_large { 1 << 30 } else { size })
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn list_directory(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list_directory(directory)
    }

    fn open_database(
        &self,
        path: &str,
        builder: &redb::Builder,
    ) -> Result<redb::Database, redb::DatabaseError> {
        while path == Store::FILE_NAME && self.0.read_file(HANG_MARKER).is_ok() {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        if self.0.read_file(LARGE_MARKER).is_ok() {
            LARGE_OPEN_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        self.0.open_database(path, builder)
    }
}
