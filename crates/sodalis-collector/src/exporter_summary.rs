//! Bounds the size of a listener's status and metrics, however many exporters it has.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use sodalis_flow::{ExporterCounters, ExporterHealth};

use crate::ListenerHealth;

/// The first exporters of a listener are always listed, and have their own metrics.
const MAX_DETAILED_COUNT: usize = 128;
/// Of the others, up to this many silent ones are listed, and as many that have a warning.
const MAX_FAULTY_COUNT: usize = 64;
/// Twice the longest supported active timeout.
const MIN_SILENCE_MILLIS: u64 = 120_000;

/// A listener's exporters beyond the first 128.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OtherExporters {
    pub count: usize,
    pub silent_count: usize,
    /// The number of those that are not silent, and have a warning.
    pub faulty_count: usize,
    /// The totals of all of them. They keep the counts of an exporter that the decoder has evicted.
    pub counters: ExporterCounters,
    /// The silent ones that [`ListenerHealth::exporters`] lists too.
    pub silent_addresses: BTreeSet<IpAddr>,
    /// The same for those with a warning.
    pub faulty_addresses: BTreeSet<IpAddr>,
}

#[derive(Default)]
pub(crate) struct ExporterSummarizer {
    detailed_addresses: BTreeSet<IpAddr>,
    /// The counters of each other exporter at the previous call.
    previous_counters: BTreeMap<IpAddr, ExporterCounters>,
    totals: ExporterCounters,
}

impl ExporterSummarizer {
    /// Moves the surplus of `health.exporters` to `health.other_exporters`.
    pub fn summarize_health(
        &mut self,
        mut health: ListenerHealth,
        now_millis: u64,
    ) -> ListenerHealth {
        health.other_exporters = self.remove_other_exporters(&mut health.exporters, now_millis);
        health.exporters.shrink_to_fit();
        health
    }

    fn remove_other_exporters(
        &mut self,
        exporters: &mut Vec<ExporterHealth>,
        now_millis: u64,
    ) -> Option<OtherExporters> {
        let mut others = OtherExporters::default();
        let mut counters = BTreeMap::<_, ExporterCounters>::new();
        exporters.retain(|exporter| {
            if self.detailed_addresses.len() < MAX_DETAILED_COUNT {
                self.detailed_addresses.insert(exporter.address);
            }
            if self.detailed_addresses.contains(&exporter.address) {
                return true;
            }
            counters
                .entry(exporter.address)
                .or_default()
                .add_increase(&Default::default(), &exporter.counters);
            let silent_millis = now_millis.saturating_sub(exporter.last_arrival_unix_millis);
            let (count, addresses) = if silent_millis >= MIN_SILENCE_MILLIS {
                (&mut others.silent_count, &mut others.silent_addresses)
            } else if !exporter.list_warnings().is_empty() {
                (&mut others.faulty_count, &mut others.faulty_addresses)
            } else {
                return false;
            };
            *count += 1;
            *count <= MAX_FAULTY_COUNT && addresses.insert(exporter.address)
        });
        for (address, current) in &counters {
            // An exporter that was evicted and has returned starts from zero.
            let previous =
                self.previous_counters.get(address).filter(|it| it.datagrams <= current.datagrams);
            self.totals.add_increase(&previous.copied().unwrap_or_default(), current);
        }
        (others.count, others.counters) = (counters.len(), self.totals);
        self.previous_counters = counters;
        (others != OtherExporters::default()).then_some(others)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::ops::Range;

    use prometheus_client::registry::Registry;

    use super::*;
    use crate::{CollectorHealth, register_health_metrics};

    const NOW_MILLIS: u64 = 1_800_000_000_000;

    fn create_health(indices: Range<u32>, datagram_count: u64) -> ListenerHealth {
        let create_exporter = |index| {
            let mut exporter = ExporterHealth::new(Ipv4Addr::from_bits((10 << 24) + index).into());
            (exporter.last_arrival_unix_millis, exporter.counters.datagrams) =
                (NOW_MILLIS, datagram_count);
            exporter
        };
        ListenerHealth {
            address: ([127, 0, 0, 1], 2055).into(),
            requested_buffer_bytes: 0,
            granted_buffer_bytes: 0,
            kernel_drops: None,
            rejections: Default::default(),
            forward_failures: 0,
            exporters: indices.map(create_exporter).collect(),
            other_exporters: None,
        }
    }

    #[test]
    fn status_and_metrics_of_many_exporters_are_small_and_name_the_faulty_ones() {
        let mut health = create_health(0..4000, 7);
        health.exporters[1000..].iter_mut().for_each(|it| it.counters.records_without_interval = 1);
        health.exporters[3999].last_arrival_unix_millis = 0;
        let health = ExporterSummarizer::default().summarize_health(health, NOW_MILLIS);
        assert_eq!(health.exporters.len(), MAX_DETAILED_COUNT + MAX_FAULTY_COUNT + 1);
        let warnings = health.list_warnings().join("\n");
        assert!(warnings.contains("exporter 10.0.3.232: 1 records without"), "{warnings}");
        assert!(warnings.contains("2935 further exporters"), "{warnings}");

        let (mut registry, mut text) = (Registry::default(), String::new());
        let collector = CollectorHealth { listeners: vec![health], ..Default::default() };
        register_health_metrics(&mut registry, move || {
            vec![("edge".parse().unwrap(), collector.clone())]
        });
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        assert!(text.len() < 300_000, "{} bytes", text.len());
        let series = Vec::from_iter(
            text.lines().filter(|it| it.starts_with("sodalis_collector_datagrams_total")),
        );
        assert!(
            series.iter().any(|line| line.contains("10.0.15.159")),
            "the silent exporter has no series"
        );
        let values =
            series.iter().map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap());
        assert_eq!(values.sum::<u64>(), 4000 * 7);
    }

    #[test]
    fn totals_keep_the_counts_of_evicted_exporters() {
        let mut summarizer = ExporterSummarizer::default();
        let totals = [(0..138, 5), (133..140, 8), (128..130, 1), (128..129, 3), (128..129, 2)].map(
            |(indices, count)| {
                let health = summarizer.summarize_health(create_health(indices, count), NOW_MILLIS);
                health.other_exporters.unwrap().counters.datagrams
            },
        );
        assert_eq!(totals, [50, 81, 83, 85, 87]);
    }
}
