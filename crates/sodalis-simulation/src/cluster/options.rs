//! The size, sketch layout and capacity of a simulated cluster.

use std::sync::Arc;

use sodalis_protocol::testing::TestConsortium;
use sodalis_protocol::{Configuration, Consortium};
use sodalis_sketch::{LayoutParameters, LayoutPreset, get_component_size};

use crate::world::{Capacity, World};

/// Returns a consortium of the groups of `world`, with `change` applied to its configuration.
pub fn create_consortium(
    world: &World,
    member_count: usize,
    change: impl FnOnce(&mut Configuration),
) -> Arc<Consortium> {
    TestConsortium::with_groups(world.get_groups(), member_count, change).consortium
}

#[derive(Clone, Copy, Debug)]
pub struct ClusterShape {
    pub voter_count: usize,
    pub learner_count: usize,
    pub member_count: usize,
}

impl ClusterShape {
    pub const SMALLEST: Self = Self { voter_count: 3, learner_count: 0, member_count: 5 };

    pub fn draw_shape(world: &World) -> Self {
        let (voter_count, learner_count) =
            world.draw_item(&[(3, 0), (3, 0), (3, 1), (3, 2), (5, 0)]);
        Self { voter_count, learner_count, member_count: world.draw_number(5..=7) }
    }
}

/// What the nodes really compute. The smaller layouts are charged as the default one.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum LayoutSize {
    /// A few kilobytes in four shards.
    #[default]
    Minimal,
    /// The default number of shards, with a few kilobytes each.
    Small,
    /// The default layout.
    Full,
    /// The layout for large consortia, with the `min_reporters` for 400 members.
    Large,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterOptions {
    pub layout_size: LayoutSize,
    /// Whether flow records pass a collector process, the intake and the detector. Otherwise each
    /// gateway is given its reports.
    pub has_collectors: bool,
}

impl ClusterOptions {
    pub(super) fn create_consortium(self, world: &World, member_count: usize) -> Arc<Consortium> {
        create_consortium(world, member_count, |configuration| {
            let (minimal, full) = (LayoutParameters::new_minimal(), LayoutParameters::default());
            configuration.layout = match self.layout_size {
                LayoutSize::Minimal => minimal,
                LayoutSize::Small => LayoutParameters {
                    ipv4_scope: "11.0.0.0/8".parse().expect("the prefix is valid"),
                    ipv4_row_capacity: 256,
                    ipv4_shard_count: full.ipv4_shard_count,
                    ipv6_shard_count: full.ipv6_shard_count,
                    ..minimal
                },
                LayoutSize::Full => full,
                LayoutSize::Large => full.apply_preset(LayoutPreset::Large),
            };
            if self.layout_size == LayoutSize::Large {
                configuration.min_reporters = 4;
            }
            // A report then depends only on the records of its own epoch.
            configuration.detection.scan_window_seconds = 10;
            configuration.detection.scan_min_destinations = 1;
            configuration.detection.vote_lifetime_seconds = 0;
        })
    }

    pub(super) fn compute_capacity(self, consortium: &Consortium) -> Capacity {
        if self.layout_size == LayoutSize::Large {
            return Capacity::REFERENCE;
        }
        let mut configuration = consortium.get_latest().clone();
        let sketch_size = count_share_bytes(&configuration);
        configuration.layout = LayoutParameters::default();
        let full_size = count_share_bytes(&configuration);
        Capacity {
            extra_bytes_per_share_byte: (full_size - sketch_size) as f64 / sketch_size as f64,
            // Measured, because proofs do not shrink with the layout.
            extra_bytes_per_gate_byte: match self.layout_size {
                LayoutSize::Minimal => 350.0,
                LayoutSize::Small => 87.0,
                LayoutSize::Full | LayoutSize::Large => 0.0,
            },
            ..Capacity::REFERENCE
        }
    }
}

fn count_share_bytes(configuration: &Configuration) -> usize {
    let layout = configuration.create_layout(configuration.first_epoch);
    (0..layout.get_shard_count()).map(|shard| get_component_size(&layout, shard, true)).sum()
}
