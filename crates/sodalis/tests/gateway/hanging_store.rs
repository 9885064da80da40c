//! A host on which opening the event store hangs for as long as a marker file exists.

use std::io;
use std::sync::Arc;

use sodalis_history::Store;
use sodalis_host::{Disk, Host, Job};
use tokio::runtime::Handle;

/// In the data directory.
pub const HANG_MARKER: &str = "store-hangs";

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
        self.0.read_file_size(path)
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
        self.0.open_database(path, builder)
    }
}
