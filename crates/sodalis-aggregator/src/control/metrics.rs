//! The control plane's metrics, read from the replicated state at each scrape.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use sodalis_protocol::epoch::Resource;

use crate::context::NodeContext;

pub struct ControlMetrics(pub Arc<NodeContext>);

impl fmt::Debug for ControlMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ControlMetrics")
    }
}

impl Collector for ControlMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let context = &self.0;
        let (state, status) = (context.replica.get_state(), context.replica.get_status());
        let roster = state.get_roster(context.group);
        let next_epoch = state.get_head().next_epoch;
        let last_close_millis = context.get_consortium().get_start_millis(next_epoch);
        let compute_seconds_since = |millis: Result<u64, _>, earlier: Result<u64, _>| {
            millis
                .and_then(|millis| Ok((millis as f64 - earlier? as f64) / 1e3))
                .unwrap_or(f64::NAN)
        };
        let group_millis = context.get_group_millis();
        let weight = roster.weights.values().next_back().and_then(|last| last.get(&context.name));
        let gauges = [
            ("raft_is_leader", "Whether this node leads its group", f64::from(status.is_leader)),
            ("raft_is_caught_up", "Whether this node may answer", f64::from(status.is_caught_up)),
            ("raft_term", "The Raft term", status.term as f64),
            ("group_nodes", "Nodes in this group", roster.nodes.len() as f64),
            ("group_live_nodes", "Live nodes in this group", context.count_live_nodes() as f64),
            (
                "group_slow_nodes",
                "Demoted nodes in this group",
                roster.nodes.iter().filter(|node| node.slow_resource.is_some()).count() as f64,
            ),
            (
                "node_weight",
                "This node's share of the shards; 8 at the median speed",
                weight.map_or(0.0, |weight| weight.get().into()),
            ),
            ("group_next_epoch", "The first epoch that is not final", next_epoch.0 as f64),
            (
                "group_result_age_seconds",
                "Time since the close of the last final epoch",
                compute_seconds_since(group_millis.clone(), Ok(last_close_millis)),
            ),
            (
                "clock_skew_seconds",
                "How far this node's clock is ahead of its group's",
                compute_seconds_since(Ok(context.host.get_unix_millis()), group_millis),
            ),
            (
                "ledger_missing_bodies",
                "Stored entries whose findings this node lacks",
                context.ledger.count_missing_bodies() as f64,
            ),
        ];
        for (name, help, value) in gauges {
            let gauge = ConstGauge::new(value);
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
        let (speed, slow_resource) =
            (context.probes.own_speed.borrow().clone(), context.find_slow_resource());
        let find_seconds =
            |resource| speed.list_durations(resource).next().map(|last| last.as_secs_f64());
        let families = [
            (
                "node_is_slow",
                "Whether this node is demoted because of a resource",
                Resource::ALL.map(|resource| f64::from(slow_resource == Some(resource))),
            ),
            (
                "node_probe_seconds",
                "The duration of this node's last probe of a resource",
                Resource::ALL.map(|resource| find_seconds(resource).unwrap_or(f64::NAN)),
            ),
        ];
        for (name, help, values) in families {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (resource, value) in Resource::ALL.into_iter().zip(values) {
                let labels = [("resource", resource.to_string())];
                ConstGauge::new(value).encode(family.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }
}
