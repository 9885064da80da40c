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
    /// Returns the format that the extension names, before any compression extension, and before
    /// the number or date that `tcpdump -C` or logrotate appends.
    pub fn identify_path(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_string_lossy().to_ascii_lowercase();
        let extensions = name.split_once('.')?.1.rsplit('.');
        let mut stems = (extensions
            .filter(|extension| !COMPRESSION_EXTENSIONS.contains(extension)))
        .map(strip_rotation_suffix);
        match stems.find(|stem| !stem.is_empty() && !COMPRESSION_EXTENSIONS.contains(stem))? {
            "ipfix" => Some(Self::Ipfix),
            "pcap" | "pcapng" | "cap" => Some(Self::Capture),
            "csv" | "tsv" => Some(Self::NfdumpCsv),
            "jsonl" | "ndjson" | "json" => Some(Self::Goflow2Json),
            _ => None,
        }
    }
}

/// Removes a final number or ISO 8601 time from `extension`, which is in lower case.
fn strip_rotation_suffix(extension: &str) -> &str {
    let is_separator = |character| "-_:+".contains(character);
    let Some(index) = extension.find(|it: char| it.is_ascii_digit()) else { return extension };
    let (stem, mut suffix) = extension.split_at(index);
    if suffix.contains('t') {
        suffix = suffix.trim_end_matches('z');
    }
    match suffix.chars().all(|it| it.is_ascii_digit() || is_separator(it) || it == 't') {
        true => stem.trim_end_matches(is_separator),
        false => extension,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rotated_file_has_the_format_of_its_original_name() {
        let suffixes = ["", "1", "007.zst", ".1", ".2.gz", ".bz2.1", "-20270105", "-20270105.bz2"];
        let dates = [".2027-01-05", "_2027-01-05_12:00:00.gz", ".2027-01-05T12:00:00Z"];
        for (name, expected) in [
            ("edge.pcap", Some(FileFormat::Capture)),
            ("edge.1.PCAPNG", Some(FileFormat::Capture)),
            ("edge.ipfix", Some(FileFormat::Ipfix)),
            ("edge.csv", Some(FileFormat::NfdumpCsv)),
            ("edge.jsonl", Some(FileFormat::Goflow2Json)),
            ("nfcapd", None),
            ("pcap", None),
            ("edge.pcap.sha256", None),
            ("edge.pcap.7z", None),
            ("edge.pcap.lz4", None),
        ] {
            for name in suffixes.iter().chain(&dates).map(|suffix| format!("{name}{suffix}")) {
                assert_eq!(FileFormat::identify_path(Path::new(&name)), expected, "{name}");
            }
        }
    }
}
