//! A member's directory: `member.toml` and one flow file for each collector.

use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use ipnet::IpNet;
use serde::Deserialize;
use sodalis_detect::{Detector, MemberPolicy, MemberSettings};
use sodalis_flow::{ExporterSettings, is_flow_file};
use sodalis_host::read_settings_file;
use sodalis_protocol::DetectionSettings;
use sodalis_protocol::config::{Timing, deserialize_prefixes};

use super::RecordedFile;

const SETTINGS_FILE: &str = "member.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SettingsFile {
    #[serde(deserialize_with = "deserialize_prefixes")]
    address_space: Vec<IpNet>,
    #[serde(default, deserialize_with = "deserialize_prefixes")]
    unused_space: Vec<IpNet>,
    #[serde(default)]
    detection: MemberPolicy,
    #[serde(default)]
    exporters: Vec<ExporterSettings>,
}

pub struct MemberDirectory {
    pub settings: MemberSettings,
    pub exporters: Vec<ExporterSettings>,
    pub flow_files: Vec<PathBuf>,
}

impl MemberDirectory {
    /// Reads the settings and checks them against `detection`. Warns about each other entry of
    /// `path` that is not a flow file.
    pub fn open_path(path: &Path, detection: &DetectionSettings) -> anyhow::Result<Self> {
        let settings_path = path.join(SETTINGS_FILE);
        let SettingsFile { address_space, unused_space, detection: policy, exporters } =
            read_settings_file(&settings_path)?;
        let settings = MemberSettings { address_space, unused_space, detection: policy };
        settings
            .validate_fields(detection)
            .with_context(|| format!("invalid {}", settings_path.display()))?;

        let (flow_files, others): (Vec<_>, _) =
            list_entries(path)?.into_iter().partition(|entry| is_flow_file(entry));
        for other in others.iter().filter(|entry| **entry != settings_path) {
            eprintln!(
                "warning: {}: skipped, expected an .ipfix, .pcap, .pcapng, .csv or .jsonl file",
                other.display()
            );
        }
        if flow_files.is_empty() {
            eprintln!("warning: {}: no flow file", path.display());
        }
        Ok(Self { settings, exporters, flow_files })
    }

    /// Warns if `exporters` has an entry without effect that was probably meant for a file that
    /// names no exporter.
    pub(super) fn warn_about_unused_exporters(&self, files: &[RecordedFile]) {
        let has_exporter = |file: &RecordedFile, prefix: IpNet| {
            file.exporters.iter().any(|exporter| prefix.contains(&exporter.address))
        };
        let unnamed = IpAddr::from(Ipv4Addr::UNSPECIFIED).into();
        let Some(file) = files.iter().find(|file| has_exporter(file, unnamed)) else { return };
        for &ExporterSettings { address, .. } in &self.exporters {
            if !files.iter().any(|file| has_exporter(file, address)) {
                eprintln!(
                    "warning: {}: the file names no exporter, so the settings of {address} do not \
                     apply; use address = \"0.0.0.0\" for it",
                    file.path.display()
                );
            }
        }
    }

    pub fn create_detector(&self, detection: &DetectionSettings) -> anyhow::Result<Detector> {
        Ok(Detector::new(detection, &self.settings, Timing::default().epoch_seconds.try_into()?)?)
    }
}

/// Reads and checks a `detection.toml`, or returns the defaults for `None`.
pub fn read_detection_settings(path: Option<&Path>) -> anyhow::Result<DetectionSettings> {
    let Some(path) = path else { return Ok(DetectionSettings::default()) };
    let settings: DetectionSettings = read_settings_file(path)?;
    settings.validate_fields().with_context(|| format!("invalid {}", path.display()))?;
    Ok(settings)
}

/// Returns the entries of `directory` in sorted order, except for the hidden ones.
pub fn list_entries(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let entries = directory.read_dir().and_then(|entries| entries.collect::<Result<Vec<_>, _>>());
    let mut entries = entries.with_context(|| format!("cannot list {}", directory.display()))?;
    entries.retain(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    entries.sort_by_key(|entry| entry.file_name());
    Ok(entries.iter().map(|entry| entry.path()).collect())
}
