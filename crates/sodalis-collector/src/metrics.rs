//! Collector health as Prometheus metrics.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::LazyLock;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::registry::Registry;
use sodalis_flow::{ExporterCounters, ExporterHealth};
use sodalis_protocol::Name;

use super::{CollectorHealth, ListenerHealth};

/// The name after `sodalis_collector_`, the help text and the value of a counter.
type Definition<T> = (&'static str, &'static str, fn(&T) -> u64);
type Labels = Vec<(&'static str, String)>;

const COLLECTOR_COUNTERS: [Definition<CollectorHealth>; 1] =
    [("discarded_batches", "Batches of counts lost before the gateway", |c| c.discarded_batches)];

const LISTENER_COUNTERS: [Definition<ListenerHealth>; 3] = [
    ("kernel_drops", "Datagrams dropped at the socket", |l| l.kernel_drops.unwrap_or(0)),
    ("rejected_datagrams", "Datagrams from unlisted senders", |l| l.rejections.datagrams),
    ("forward_failures", "Datagrams that could not be forwarded", |l| l.forward_failures),
];

const EXPORTER_COUNTERS: [Definition<ExporterCounters>; 16] = [
    ("datagrams", "Accepted datagrams", |e| e.datagrams),
    ("malformed_datagrams", "Datagrams not decoded to their end", |e| e.malformed_datagrams),
    ("sequence_gaps", "Forward jumps of the sequence number", |e| e.sequence_gaps),
    ("agent_drops", "Samples that an sFlow agent reports as dropped", |e| e.agent_drops),
    ("sets_without_template", "Skipped data sets", |e| e.sets_without_template),
    ("records", "Records that were classified", |e| e.records),
    ("filtered_records", "Records removed by exporter settings", |e| e.filtered_records),
    ("records_without_interval", "Unknown sampling interval", |e| e.records_without_interval),
    ("records_without_packets", "Unknown packet count", |e| e.records_without_packets),
    ("records_without_times", "Unknown duration", |e| e.records_without_times),
    ("evicted_flows", "Unfinished flows evicted from a full table", |e| e.evicted_flows),
    ("evicted_definitions", "Evicted templates and sampling options", |e| e.evicted_definitions),
    ("tcp_records_without_flags", "Unknown TCP flags", |e| e.tcp_records_without_flags),
    ("skipped_not_ip", "Records without IP addresses", |e| e.skipped_not_ip),
    ("skipped_truncated", "Samples with a short header", |e| e.skipped_truncated),
    ("skipped_unsupported", "Samples in an unsupported format", |e| e.skipped_unsupported),
];

/// Registers the counters of the collectors that `list_collectors` returns at each scrape.
pub fn register_health_metrics(
    registry: &mut Registry,
    list_collectors: impl Fn() -> Vec<(Name, CollectorHealth)> + Send + Sync + 'static,
) {
    registry.register_collector(Box::new(HealthMetrics(list_collectors)));
}

struct HealthMetrics<F>(F);

impl<F> fmt::Debug for HealthMetrics<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HealthMetrics")
    }
}

impl<F: Fn() -> Vec<(Name, CollectorHealth)> + Send + Sync + 'static> Collector
    for HealthMetrics<F>
{
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let healths = self.0();
        let (mut collectors, mut listeners, mut exporters) = (Vec::new(), Vec::new(), Vec::new());
        for (name, collector) in &healths {
            let labels = vec![("collector", name.to_string())];
            for listener in &collector.listeners {
                let labels = [&labels[..], &[("listener", listener.address.to_string())]].concat();
                for (exporter, counters) in list_exporter_series(listener) {
                    exporters.push(([&labels[..], &[("exporter", exporter)]].concat(), counters));
                }
                listeners.push((labels, listener));
            }
            collectors.push((labels, collector));
        }
        encode_counters(&mut encoder, &COLLECTOR_COUNTERS, &collectors)?;
        encode_counters(&mut encoder, &LISTENER_COUNTERS, &listeners)?;
        encode_counters(&mut encoder, &EXPORTER_COUNTERS, &exporters)
    }
}

/// Returns the label and the counters of each exporter's series. Each count is in only one of them.
fn list_exporter_series(listener: &ListenerHealth) -> Vec<(String, &ExporterCounters)> {
    static ZEROS: LazyLock<ExporterCounters> = LazyLock::new(Default::default);
    let others = listener.other_exporters.as_ref();
    let named = listener.exporters.iter().filter_map(
        |ExporterHealth { address, counters, .. }| match others {
            // A series that does not increase raises the alert for a silent exporter.
            Some(others) if others.silent_addresses.contains(address) => {
                Some((address.to_string(), &*ZEROS))
            }
            Some(others) if others.faulty_addresses.contains(address) => None,
            _ => Some((address.to_string(), counters)),
        },
    );
    named.chain(others.map(|others| ("other".into(), &others.counters))).collect()
}

fn encode_counters<T>(
    encoder: &mut DescriptorEncoder,
    definitions: &[Definition<T>],
    series: &[(Labels, &T)],
) -> fmt::Result {
    for (name, help, get_value) in definitions {
        // An sFlow agent that sends from two addresses has two entries with equal labels.
        let mut totals = BTreeMap::<&Labels, u64>::new();
        for (labels, source) in series {
            let total = totals.entry(labels).or_default();
            *total = total.saturating_add(get_value(source));
        }
        let name = format!("sodalis_collector_{name}");
        let mut family = encoder.encode_descriptor(&name, help, None, MetricType::Counter)?;
        for (labels, total) in totals {
            ConstCounter::new(total).encode(family.encode_family(labels)?)?;
        }
    }
    Ok(())
}
