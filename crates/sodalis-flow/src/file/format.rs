//! The formats of flow files, and their extensions.

use std::path::Path;

pub(super) const COMPRESSION_EXTENSIONS: [&str; 5] = ["bz2", "gz", "gzip", "zst", "zstd"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    /// RFC 5655.
    Ipfix,
    /// Export datagrams in pcap or pcapng.
    Capture,
    NfdumpCsv,
    Goflow2Json,
}

impl FileFormat {
    /// Returns the format that the extension names, before any compression extension.
    pub fn identify_path(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_string_lossy().to_ascii_lowercase();
        let mut extensions = name.split_once('.')?.1.rsplit('.');
        match extensions.find(|extension| !COMPRESSION_EXTENSIONS.contains(extension))? {
            "ipfix" => Some(Self::Ipfix),
            "pcap" | "pcapng" | "cap" => Some(Self::Capture),
            "csv" | "tsv" => Some(Self::NfdumpCsv),
            "jsonl" | "ndjson" | "json" => Some(Self::Goflow2Json),
            _ => None,
        }
    }
}
