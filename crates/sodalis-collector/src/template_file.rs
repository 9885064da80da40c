//! Keeps a listener's templates across a restart, so that it need not wait for their refresh.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use sodalis_flow::SavedTemplates;
use sodalis_host::{Host, write_durably};
use sodalis_protocol::Digest;
use sodalis_protocol::rpc::{decode_value, encode_value};
use tokio::time::Instant;

use crate::loss_monitor::MAX_SKIPPED_DATA_INTERVAL;

/// Precedes a hash with `HASH_CONTEXT` of the rest: the encoded time of writing and the templates.
const FORMAT_TAG: &[u8] = b"sodalis templates 3\n";
const HASH_CONTEXT: &str = "sodalis templates v3";
/// Format 2 lacks the hash, and the last list, the properties of the sampling options.
const FORMAT_2_TAG: &[u8] = b"sodalis templates 2\n";
/// Format 1 also lacks the list before it, the options of each source port.
const FORMAT_1_TAG: &[u8] = b"sodalis templates 1\n";
/// During a longer outage an exporter may have redefined its templates.
const MAX_AGE_MILLIS: u64 = 30 * 60_000;
const REWRITE_INTERVAL_MILLIS: u64 = 60_000;
/// An exporter that uses templates sends data or a template within this time of a listener's start.
const MAX_EXPORT_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct TemplateFile {
    host: Arc<dyn Host>,
    path: String,
    /// The time and content of the last write.
    saved: (u64, SavedTemplates),
    /// The data sets that have lacked their template, and the time of the last one.
    skipped: (u64, Instant),
    is_complete: bool,
}

impl TemplateFile {
    pub fn new(host: Arc<dyn Host>, listener: SocketAddr) -> Self {
        let path = format!("templates-{}-{}", listener.ip(), listener.port());
        Self {
            host,
            path,
            saved: Default::default(),
            skipped: (0, Instant::now()),
            is_complete: false,
        }
    }

    /// Returns whether the listener has the templates that its exporters use, which may be none.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// `skipped_count` data sets have lacked their template since the start. Such data may be forged,
    /// so it counts only for as long as it does for `template_lost`.
    pub fn update_completeness(&mut self, skipped_count: u64) {
        if skipped_count != self.skipped.0 {
            self.skipped = (skipped_count, Instant::now());
        }
        let interval =
            if skipped_count == 0 { MAX_EXPORT_INTERVAL } else { MAX_SKIPPED_DATA_INTERVAL };
        self.is_complete |= self.skipped.1.elapsed() >= interval;
    }

    /// Returns nothing if the file is absent or unreadable, and only the sampling intervals if it is
    /// old: exporters resend the rest.
    pub fn load_templates(&mut self) -> SavedTemplates {
        let bytes = match self.host.get_disk().read_file(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return SavedTemplates::default(),
            result => result.map_err(anyhow::Error::from),
        };
        let saved = bytes.and_then(|bytes| decode_file(&bytes));
        let log_error = |error: &_| tracing::warn!(path = self.path, %error, "ignoring templates");
        let Ok((saved_millis, mut templates)) = saved.inspect_err(log_error) else {
            return SavedTemplates::default();
        };
        let now = self.host.get_unix_millis();
        let (is_stale, is_empty) =
            (saved_millis.abs_diff(now) > MAX_AGE_MILLIS, templates == SavedTemplates::default());
        if is_stale {
            templates.mark_stale(now);
        }
        // Sampling intervals alone remain of an old file.
        self.is_complete = templates.has_templates() || is_empty;
        templates
    }

    /// Writes `templates` if they changed, or to renew the time of the file. An empty file tells the
    /// next process that it lacks no template.
    pub async fn save_templates(&mut self, templates: SavedTemplates) {
        let now = self.host.get_unix_millis();
        let is_renewal_due = self.saved.0.abs_diff(now) >= REWRITE_INTERVAL_MILLIS
            && (self.is_complete || templates != SavedTemplates::default());
        if templates == self.saved.1 && !is_renewal_due {
            return;
        }
        self.saved = (now, templates);
        let (disk, path, bytes) =
            (self.host.get_disk(), self.path.clone(), encode_file(&self.saved));
        let write = move || write_durably(&*disk, &path, &[&bytes]);
        if let Err(error) = self.host.run_blocking(write).await {
            tracing::warn!(%error, "cannot save templates");
        }
    }
}

fn encode_file(saved: &(u64, SavedTemplates)) -> Vec<u8> {
    let body = encode_value(saved);
    [FORMAT_TAG, &Digest::hash_bytes(HASH_CONTEXT, &body).0, &body].concat()
}

fn decode_file(bytes: &[u8]) -> anyhow::Result<(u64, SavedTemplates)> {
    for (tag, missing_list_count) in [(FORMAT_1_TAG, 2), (FORMAT_2_TAG, 1)] {
        if let Some(body) = bytes.strip_prefix(tag) {
            let empty_lists = encode_value::<[()]>(&[]).repeat(missing_list_count);
            return Ok(decode_value(&[body, &empty_lists].concat())?);
        }
    }
    let content = bytes.strip_prefix(FORMAT_TAG).context("unknown format")?;
    let (hash, body) = content.split_first_chunk().context("the file is truncated")?;
    anyhow::ensure!(Digest::hash_bytes(HASH_CONTEXT, body).0 == *hash, "the file is corrupt");
    Ok(decode_value(body)?)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use sodalis_flow::{Decoder, ExporterPolicy, FlowRecord};
    use sodalis_host::SystemHost;

    use super::*;

    const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
    const FILE_NAME: &str = "templates-127.0.0.1-2055";
    /// IPFIX template 256: `sourceIPv4Address` and `destinationIPv4Address`.
    const TEMPLATE_SET: &[u8] = &[0, 2, 0, 16, 1, 0, 0, 2, 0, 8, 0, 4, 0, 12, 0, 4];
    /// Options template 257, `observationDomainId` and `samplingInterval`, and a record of 1 in 100.
    const OPTIONS_SETS: &[u8] = &[
        0, 3, 0, 18, 1, 1, 0, 2, 0, 1, 0, 149, 0, 4, 0, 34, 0, 4, //
        1, 1, 0, 12, 0, 0, 0, 0, 0, 0, 0, 100,
    ];
    const DATA_SET: &[u8] = &[1, 0, 0, 12, 11, 0, 0, 7, 10, 0, 0, 1];

    fn decode_sets(decoder: &mut Decoder, sets: &[u8]) -> Vec<FlowRecord> {
        let message = [&[0, 10, 0, 16 + sets.len() as u8][..], &[0; 12], sets].concat();
        let (exporter, mut records) = (([192, 0, 2, 1], 50_000).into(), Vec::new());
        decoder.decode_datagram(exporter, 0, &message, &mut records).unwrap();
        records
    }

    #[test]
    fn template_fixture_of_every_release_decodes_a_data_set() {
        let paths = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
        let releases: Vec<_> = paths.filter(|path| path.is_dir()).collect();
        assert!(!releases.is_empty());
        for release in releases {
            let bytes = fs::read(release.join("collector").join(FILE_NAME)).unwrap();
            let mut decoder = Decoder::new(ExporterPolicy::default());
            decoder.restore_templates(decode_file(&bytes).unwrap().1);
            let [record] = decode_sets(&mut decoder, DATA_SET)[..] else { panic!("{release:?}") };
            assert_eq!(record.src_addr.to_string(), "11.0.0.7", "{release:?}");
            assert_eq!(record.sampling_interval.map(u32::from), Some(100), "{release:?}");
        }
    }

    #[test]
    fn old_file_supplies_the_sampling_interval_but_no_template() {
        let mut decoder = Decoder::new(ExporterPolicy::default());
        decode_sets(&mut decoder, &[TEMPLATE_SET, OPTIONS_SETS].concat());
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(FILE_NAME), encode_file(&(0, decoder.save_templates())))
            .unwrap();

        let host = SystemHost::open_directory(directory.path()).unwrap();
        let mut decoder = Decoder::new(ExporterPolicy::default());
        let mut file = TemplateFile::new(host, ([127, 0, 0, 1], 2055).into());
        decoder.restore_templates(file.load_templates());
        assert!(!file.is_complete());
        assert_eq!(decode_sets(&mut decoder, DATA_SET), []);
        let records = decode_sets(&mut decoder, &[TEMPLATE_SET, DATA_SET].concat());
        assert_eq!(records[0].sampling_interval.map(u32::from), Some(100));
    }

    #[tokio::test(start_paused = true)]
    async fn listener_whose_exporters_use_no_templates_lacks_none_after_a_restart() {
        for (uptime_seconds, has_skipped_data, expected) in
            [(60, false, true), (60, true, false), (5, false, false)]
        {
            let directory = tempfile::tempdir().unwrap();
            let host = SystemHost::open_directory(directory.path()).unwrap();
            let open_file = || {
                let mut file = TemplateFile::new(host.clone(), ([127, 0, 0, 1], 2055).into());
                file.load_templates();
                file
            };
            let mut file = open_file();
            assert!(!file.is_complete());
            tokio::time::advance(Duration::from_secs(uptime_seconds)).await;
            file.update_completeness(has_skipped_data.into());
            file.save_templates(SavedTemplates::default()).await;
            assert_eq!(
                open_file().is_complete(),
                expected,
                "uptime_seconds={uptime_seconds} has_skipped_data={has_skipped_data}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn forged_datagram_after_the_first_start_does_not_affect_later_starts() {
        for (skipped_counts, expected) in [([1, 1, 1], true), ([1, 2, 3], false)] {
            let directory = tempfile::tempdir().unwrap();
            let host = SystemHost::open_directory(directory.path()).unwrap();
            let open_file = || TemplateFile::new(host.clone(), ([127, 0, 0, 1], 2055).into());
            let mut file = open_file();
            for skipped_count in skipped_counts {
                tokio::time::advance(Duration::from_secs(50)).await;
                file.update_completeness(skipped_count);
                file.save_templates(SavedTemplates::default()).await;
            }
            let mut file = open_file();
            file.load_templates();
            assert_eq!(file.is_complete(), expected, "skipped_counts={skipped_counts:?}");
        }
    }

    #[test]
    fn old_empty_file_shows_that_no_template_was_lost_and_a_corrupt_one_does_not() {
        let directory = tempfile::tempdir().unwrap();
        let host = SystemHost::open_directory(directory.path()).unwrap();
        let bytes = encode_file(&Default::default());
        for (content, expected) in [(&bytes[..], true), (&bytes[1..], false)] {
            fs::write(directory.path().join(FILE_NAME), content).unwrap();
            let mut file = TemplateFile::new(host.clone(), ([127, 0, 0, 1], 2055).into());
            file.load_templates();
            assert_eq!(file.is_complete(), expected);
        }
    }

    #[test]
    fn file_with_any_flipped_bit_is_refused() {
        let mut decoder = Decoder::new(ExporterPolicy::default());
        decode_sets(&mut decoder, &[TEMPLATE_SET, OPTIONS_SETS].concat());
        let bytes = encode_file(&(0, decoder.save_templates()));
        assert!(decode_file(&bytes).is_ok());
        for index in 0..8 * bytes.len() {
            let mut corrupt = bytes.clone();
            corrupt[index / 8] ^= 1 << (index % 8);
            assert!(decode_file(&corrupt).is_err(), "bit {index}");
        }
    }

    #[tokio::test]
    #[ignore = "writes this version's fixture, unless it exists"]
    async fn write_fixture() {
        let directory = Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")).join("collector");
        if !directory.exists() {
            let mut decoder = Decoder::new(ExporterPolicy::default());
            decode_sets(&mut decoder, &[TEMPLATE_SET, OPTIONS_SETS].concat());
            let host = SystemHost::open_directory(&directory).unwrap();
            let mut file = TemplateFile::new(host, ([127, 0, 0, 1], 2055).into());
            file.save_templates(decoder.save_templates()).await;
        }
    }
}
