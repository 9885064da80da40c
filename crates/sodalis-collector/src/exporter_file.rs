//! Keeps a listener's exporters across a restart, so that a silent one still raises its alert, false durations
//! are not believed again, and none gets another warm-up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sodalis_flow::{ExporterHealth, SavedPorts};
use sodalis_host::{Host, read_json_file, write_json_file};

/// An exporter that has been silent for this long at a start counts as retired.
const MAX_SILENCE_MILLIS: u64 = 24 * 3_600_000;
const REWRITE_INTERVAL_MILLIS: u64 = 3_600_000;
/// As many as a listener keeps exporters.
const MAX_RESTORED_COUNT: usize = 16_384;

#[derive(Clone, Default, Serialize, Deserialize)]
struct SavedExporters {
    last_arrival_unix_millis: BTreeMap<IpAddr, u64>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    untimed_exporters: BTreeSet<IpAddr>,
    #[serde(default, skip_serializing_if = "SavedPorts::is_empty")]
    ports: SavedPorts,
}

pub(super) struct ExporterFile {
    host: Arc<dyn Host>,
    path: String,
    /// The exporters of an earlier process that have sent nothing to this one.
    silent: BTreeMap<IpAddr, u64>,
    /// The time and the number of exporters of the last write.
    saved: (u64, usize),
    /// The exporters without real durations, as of the last write.
    pub untimed_exporters: BTreeSet<IpAddr>,
    pub ports: SavedPorts,
}

impl ExporterFile {
    pub fn load_exporters(host: Arc<dyn Host>, listener: SocketAddr) -> Self {
        let path = format!("exporters-v1-{}-{}.json", listener.ip(), listener.port());
        let saved: SavedExporters = read_json_file(&*host.get_disk(), &path, |_| true)
            .inspect_err(|error| tracing::warn!(path, %error, "ignoring the saved exporters"))
            .unwrap_or_default()
            .unwrap_or_default();
        let min_millis = host.get_unix_millis().saturating_sub(MAX_SILENCE_MILLIS);
        let recent = saved.last_arrival_unix_millis.into_iter().filter(|it| it.1 >= min_millis);
        let silent = BTreeMap::from_iter(recent.take(MAX_RESTORED_COUNT));
        let mut untimed_exporters = saved.untimed_exporters;
        untimed_exporters.retain(|address| silent.contains_key(address));
        Self { host, path, silent, saved: (0, 0), untimed_exporters, ports: saved.ports }
    }

    /// Adds the silent exporters to `exporters`, with counters of zero.
    pub fn add_silent_exporters(&mut self, exporters: &mut Vec<ExporterHealth>) {
        exporters.iter().for_each(|exporter| _ = self.silent.remove(&exporter.address));
        exporters.extend(self.silent.iter().map(|(&address, &last_arrival_unix_millis)| {
            ExporterHealth { last_arrival_unix_millis, ..ExporterHealth::new(address) }
        }));
        exporters.sort_by_key(|exporter| exporter.address);
    }

    /// Makes the next [`Self::save_exporters`] write `addresses`, if they have changed.
    pub fn set_untimed_exporters(&mut self, addresses: BTreeSet<IpAddr>) {
        if addresses != self.untimed_exporters {
            (self.untimed_exporters, self.saved) = (addresses, (0, 0));
        }
    }

    /// Makes the next [`Self::save_exporters`] write `ports`, if they have changed.
    pub fn set_ports(&mut self, ports: SavedPorts) {
        if ports != self.ports {
            (self.ports, self.saved) = (ports, (0, 0));
        }
    }

    /// Writes `exporters` if there is a new one, or to renew their times.
    pub async fn save_exporters(&mut self, exporters: &[ExporterHealth]) {
        let now = self.host.get_unix_millis();
        let is_renewal_due = self.saved.0.abs_diff(now) >= REWRITE_INTERVAL_MILLIS;
        if exporters.is_empty() || exporters.len() == self.saved.1 && !is_renewal_due {
            return;
        }
        self.saved = (now, exporters.len());
        let entries = exporters.iter().map(|it| (it.address, it.last_arrival_unix_millis));
        let content = SavedExporters {
            last_arrival_unix_millis: entries.collect(),
            untimed_exporters: self.untimed_exporters.clone(),
            ports: self.ports.clone(),
        };
        let (disk, path) = (self.host.get_disk(), self.path.clone());
        let write = move || write_json_file(&*disk, &path, &content);
        if let Err(error) = self.host.run_blocking(write).await {
            tracing::warn!(%error, "cannot save the exporters");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use sodalis_flow::Decoder;
    use sodalis_host::SystemHost;

    use super::*;

    const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");

    fn open_file(directory: &Path) -> ExporterFile {
        let host = SystemHost::open_directory(directory).unwrap();
        ExporterFile::load_exporters(host, ([127, 0, 0, 1], 2055).into())
    }

    fn create_exporter(index: u8, last_arrival_unix_millis: u64) -> ExporterHealth {
        ExporterHealth {
            last_arrival_unix_millis,
            ..ExporterHealth::new([192, 0, 2, index].into())
        }
    }

    #[tokio::test]
    async fn start_restores_the_exporters_of_the_last_day_once() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = open_file(directory.path());
        let now = file.host.get_unix_millis();
        let saved = [(1, 1), (2, 1), (3, 25)]
            .map(|(index, hours)| create_exporter(index, now - hours * 3_600_000));
        file.save_exporters(&saved).await;
        drop(file);
        let mut exporters = vec![create_exporter(2, now)];
        open_file(directory.path()).add_silent_exporters(&mut exporters);
        assert_eq!(exporters, [saved[0].clone(), create_exporter(2, now)]);
    }

    #[tokio::test]
    async fn routers_behind_a_relay_keep_their_ids_in_any_order_after_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        // Runs a process in which each port starts at its second, and returns their IDs.
        let run_process = async |first_seconds: [u64; 3]| {
            let (mut file, mut decoder) =
                (open_file(directory.path()), Decoder::new(Default::default()));
            decoder.restore_ports(file.ports.clone());
            let mut ids = [None; 3];
            for (seconds, index) in (0..30).flat_map(|it| [0, 1, 2].map(|index| (it, index))) {
                if seconds >= first_seconds[index] {
                    let number = 100_000 * index as u32 + seconds as u32;
                    let datagram = [9 << 16, 0, 0, number, 1].map(u32::to_be_bytes).concat();
                    let source = ([192, 0, 2, 1], 1 + index as u16).into();
                    decoder
                        .decode_datagram(source, 1000 * seconds, &datagram, &mut Vec::new())
                        .unwrap();
                    ids[index] = Some(decoder.get_last_exporter_id());
                }
            }
            file.set_ports(decoder.save_ports());
            file.save_exporters(&[create_exporter(1, file.host.get_unix_millis())]).await;
            ids
        };
        let expected = run_process([0, 0, 10]).await;
        assert_ne!(expected[0], expected[2]);
        assert_eq!(run_process([5, 0, 0]).await, expected);
        assert_eq!(run_process([99, 99, 0]).await[2], expected[2]);
        assert_eq!(run_process([20, 10, 0]).await, expected);
    }

    #[test]
    fn exporter_fixture_of_every_release_is_restored() {
        const FILE_NAME: &str = "exporters-v1-127.0.0.1-2055.json";
        let paths = std::fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
        let has_format =
            |path: &Path| path.is_dir() && !["0.1.0", "0.2.0"].iter().any(|it| path.ends_with(it));
        let releases: Vec<_> = paths.filter(|path| has_format(path)).collect();
        assert!(!releases.is_empty());
        for release in releases {
            let directory = tempfile::tempdir().unwrap();
            std::fs::copy(
                release.join("exporters").join(FILE_NAME),
                directory.path().join(FILE_NAME),
            )
            .unwrap();
            let mut exporters = Vec::new();
            open_file(directory.path()).add_silent_exporters(&mut exporters);
            assert_eq!(exporters, [create_exporter(1, u64::MAX)], "{release:?}");
        }
    }

    #[tokio::test]
    #[ignore = "writes this version's fixture, unless it exists"]
    async fn write_fixture() {
        let directory = Path::new(FIXTURES).join(env!("CARGO_PKG_VERSION")).join("exporters");
        if !directory.exists() {
            open_file(&directory).save_exporters(&[create_exporter(1, u64::MAX)]).await;
        }
    }
}
