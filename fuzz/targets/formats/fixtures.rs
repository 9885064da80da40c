//! Reads the seed inputs from `fixtures/`.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../fixtures");

/// Returns the file `path` of each release that has it, oldest first.
pub fn read_all_releases(path: &str) -> Vec<Vec<u8>> {
    let releases = fs::read_dir(Path::new(FIXTURES)).unwrap().map(|entry| entry.unwrap().path());
    let mut releases: Vec<PathBuf> = releases.collect();
    releases.sort();
    releases.iter().filter_map(|release| fs::read(release.join(path)).ok()).collect()
}

pub fn read_latest(path: &str) -> Vec<u8> {
    read_all_releases(path).pop().unwrap_or_else(|| panic!("no fixture has {path}"))
}

pub fn read_latest_text(path: &str) -> String {
    String::from_utf8(read_latest(path)).unwrap()
}

/// Returns the path and the contents of each file in a tar archive.
pub fn list_archived_files(archive: impl Read) -> Vec<(String, Vec<u8>)> {
    let mut files = Vec::new();
    for entry in tar::Archive::new(archive).entries().unwrap() {
        let (mut entry, mut contents) = (entry.unwrap(), Vec::new());
        entry.read_to_end(&mut contents).unwrap();
        files.push((entry.path().unwrap().display().to_string(), contents));
    }
    files
}

/// Returns the files of a simulated cluster. Each path starts with the name of a machine.
pub fn list_cluster_files() -> Vec<(String, Vec<u8>)> {
    list_archived_files(zstd::Decoder::new(&read_latest("cluster/disks.tar.zst")[..]).unwrap())
}
