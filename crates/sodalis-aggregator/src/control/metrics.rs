//! The control plane's metrics, read from the replicated state at each scrape.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;
use sodalis_protocol::epoch::Resource;
use sodalis_protocol::ledger::Status;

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
        let wall_millis = context.host.get_unix_millis();
        let median_millis =
            group_millis.clone().map(|_| context.time.lock().compute_median(wall_millis));
        let weight = roster.weights.values().next_back().and_then(|last| last.get(&context.name));
        let gauges = [
            ("raft_is_leader", "Whether this node leads its group", f64::from(status.is_leader)),
            ("raft_is_caught_up", "Whether this node may answer", f64::from(status.is_caught_up)),
            ("raft_term", "The Raft term", status.term as f64),
            (
                "group_is_fenced",
                "Whether a restart keeps this group out of the manifest of the next epoch",
                f64::from(state.get_fence().covers(next_epoch)),
            ),
            (
                "group_is_in_maintenance",
                "Whether this group has announced maintenance",
                f64::from(state.is_in_maintenance()),
            ),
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
                "How far this node's clock is ahead of the median of the groups'",
                compute_seconds_since(Ok(wall_millis), median_millis),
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
        let (groups, view) = (
            context.get_consortium().get_configuration(next_epoch).get_groups(),
            context.liveness.get_view(),
        );
        encode_gauges(
            &mut encoder,
            ["group_is_silent", "Whether two groups report that a group does not answer", "group"],
            groups.into_iter().map(|group| (group, view.silent_groups.contains(&group).into())),
        )?;
        encode_gauges(
            &mut encoder,
            ["group_is_spare", "Whether a group is the spare", "group"],
            groups.into_iter().map(|it| (it, (view.get_spare(next_epoch + 1) == Some(it)).into())),
        )?;
        let slow_resource = context.find_slow_resource();
        encode_gauges(
            &mut encoder,
            ["node_is_slow", "Whether this node is demoted because of a resource", "resource"],
            Resource::ALL.map(|resource| (resource, (slow_resource == Some(resource)).into())),
        )?;
        let speed = context.speed.history.borrow().clone();
        let get_seconds = |resource| {
            speed.find_latest().map_or(f64::NAN, |latest| latest[resource].as_secs_f64())
        };
        encode_gauges(
            &mut encoder,
            ["node_probe_seconds", "The duration of this node's last probe", "resource"],
            Resource::ALL.map(|resource| (resource, get_seconds(resource))),
        )?;
        let last_status = state
            .get_final_epochs()
            .values()
            .next_back()
            .map(|last| last.entry.outcome.get_status());
        encode_gauges(
            &mut encoder,
            ["group_last_epoch_status", "Whether the last final epoch has a status", "status"],
            [Status::Published, Status::Withheld, Status::Failed]
                .map(|status| (status, (last_status == Some(status)).into())),
        )
    }
}

fn encode_gauges(
    encoder: &mut DescriptorEncoder<'_>,
    [name, help, label_name]: [&str; 3],
    values: impl IntoIterator<Item = (impl fmt::Display, f64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
    values.into_iter().try_for_each(|(label, value)| {
        ConstGauge::new(value).encode(family.encode_family(&[(label_name, label.to_string())])?)
    })
}
