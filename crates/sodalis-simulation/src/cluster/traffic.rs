//! Bounds on the calls and bytes of an epoch, so that amplification fails a run.

use std::collections::BTreeSet;

use sodalis_net::timeouts::COUNT_FRAME_INTERVAL;
use sodalis_protocol::Party;
use sodalis_sketch::ShardLayout;

use super::Cluster;
use crate::world::{FRAME_METHOD, TRAFFIC_PERIOD, Traffic};

/// The limit for a gateway on schedule, to all three groups together.
const UPLOAD_BYTES: usize = 8_500_000;
/// A collector's frames to its own gateway have a constant rate, and so a bound of their own. This is
/// their size at the default of 40 Mbit/s, with the header and the response.
const FRAME_BYTES: usize = 100_200;

type Measure = fn(&Traffic) -> usize;

impl Cluster {
    /// Checks that no party sends more than its factor times the traffic of a healthy epoch, in any epoch.
    pub fn check_traffic(&self, group_factor: f64, member_factor: f64) {
        let epoch_seconds = self.shared.consortium.get_latest().timing.epoch_seconds;
        let epochs_per_period = TRAFFIC_PERIOD.as_secs().div_ceil(epoch_seconds) as usize;
        for ((period_index, party), mut by_method) in self.world.get_traffic() {
            let frames = by_method.remove(FRAME_METHOD).unwrap_or_default();
            // A restart sends its first frame at once.
            let max_count = TRAFFIC_PERIOD.div_duration_f32(COUNT_FRAME_INTERVAL) as usize + 5;
            if frames.call_count > max_count || frames.byte_count > max_count * FRAME_BYTES {
                let message = format!("{party} sent {frames:?} of frames in period {period_index}");
                return self.world.report_violation("traffic", message);
            }
            let healthy = self.compute_healthy_traffic(&party);
            let measures: [(_, Measure); 2] =
                [("calls", |traffic| traffic.call_count), ("bytes", |traffic| traffic.byte_count)];
            for (unit, get_amount) in measures {
                let amount: usize = by_method.values().map(get_amount).sum();
                let (role, factor) = match party {
                    Party::Group(_) => ("group", group_factor),
                    Party::Member(_) => ("member", member_factor),
                };
                let percent = 100 * amount / (epochs_per_period * get_amount(&healthy));
                self.world.record_maximum(
                    format!("{unit} of a {role}, % of a healthy epoch's bound"),
                    percent,
                );
                if percent as f64 > 100.0 * factor {
                    let amounts = by_method.iter().map(|(method, it)| (get_amount(it), method));
                    let largest =
                        Vec::from_iter(BTreeSet::from_iter(amounts).into_iter().rev().take(5));
                    self.world.report_violation(
                        "traffic",
                        format!("{party} sent {amount} {unit} in period {period_index}, {percent}% of a healthy epoch's bound; most in {largest:?}"),
                    );
                    return;
                }
            }
        }
    }

    /// Every term is linear in the members, the nodes or the shards, except each member's shards.
    fn compute_healthy_traffic(&self, party: &Party) -> Traffic {
        let configuration = self.shared.consortium.get_latest();
        let layout = configuration.create_layout(configuration.first_epoch);
        let shard_count = layout.get_shard_count();
        // A compact root adds a product of 8 bytes for each member and word.
        let count_product_bytes = |shard| match layout.get_shard_layout(shard) {
            ShardLayout::Prefixes(family, _) if family.has_compact_root() => {
                8 * family.count_root_words()
            }
            _ => 0,
        };
        let product_bytes: usize = (0..shard_count).map(count_product_bytes).sum();
        let (member_count, node_count) = (self.gateways.len(), self.nodes.a.len());
        match party {
            Party::Member(_) => Traffic {
                call_count: 3 * shard_count + 60 + 150 * usize::from(!self.collectors.is_empty()),
                byte_count: UPLOAD_BYTES,
            },
            Party::Group(_) => Traffic {
                call_count: 250 * node_count
                    + 150 * shard_count
                    + (10 + shard_count) * member_count,
                // The levels; the speed probes; and a member's gates and result.
                byte_count: 30_000_000
                    + 2_500_000 * node_count
                    + (2_500_000 + product_bytes) * member_count,
            },
        }
    }
}
