//! Transport counters. They count frames, without TLS and TCP overhead.

use std::fmt;
use std::sync::Arc;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

use crate::paths::PathSelector;

#[derive(Clone, Default)]
pub struct TransportMetrics {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub forwarded_bytes: Counter,
    pub refused_requests: Counter,
    pub refused_connections: Counter,
}

impl TransportMetrics {
    pub fn register_counters(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("sent_bytes", "Bytes sent over TLS", &self.sent_bytes),
            ("received_bytes", "Bytes received over TLS", &self.received_bytes),
            ("forwarded_bytes", "Bytes of other processes' tunnels", &self.forwarded_bytes),
            ("refused_requests", "Requests over a party's limits", &self.refused_requests),
            (
                "refused_connections",
                "Connections that did not authenticate, or were over a party's limit",
                &self.refused_connections,
            ),
        ] {
            registry.register(format!("network_{name}"), help, counter.clone());
        }
    }
}

/// A gauge of the degraded paths, by `state`.
pub struct DegradedPathCounts(pub Arc<PathSelector>);

impl EncodeMetric for DegradedPathCounts {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let paths = self.0.list_degraded_paths();
        for state in ["tunnelled", "slow", "down"] {
            let path_count = paths.iter().filter(|path| path.get_state() == state).count();
            encoder.encode_family(&[("state", state)])?.encode_gauge(&(path_count as i64))?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

impl fmt::Debug for DegradedPathCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DegradedPathCounts")
    }
}
