//! The fixed-size vote sketch, its shares and the findings of its merge.
//!
//! A cell is one vote by one member. Merging adds up the votes, and only the cells that reach
//! `min_reporters` are opened. The data flows [`Report`] → [`Shard`]s → [`SplitShard`]s →
//! [`Findings`]; `FORMAT.md` specifies the formats.

mod activity;
mod attributes;
mod build;
mod density;
mod descriptor;
mod findings;
mod flags;
mod folding;
mod hash;
mod keystream;
mod layout;
mod lookup;
mod parallel;
mod parameters;
mod prefix;
mod reader;
mod report;
mod ribbon;
mod secret;
mod sharing;
mod sketch;
mod vectorized;

pub use activity::{Activity, ActivityVotes, Flood, Port, Protocol, SummaryWords};
pub use attributes::{Attributes, Kind, Measure, Role, Service, Vector};
pub use build::{
    CountBaselines, Overflow, RecentReleases, SecretLimits, SketchBuilder, build_sketch,
    build_sketch_in_parallel,
};
pub use density::DensityCheck;
pub use descriptor::{Commitment, ShardDescriptor, ShardPosition};
pub use findings::{
    Findings, FindingsError, FindingsFormat, InvalidShard, Source, get_member_band,
    list_upper_bands,
};
pub use flags::{Flag, FlagSet};
pub use folding::{GroupShares, ShardInput};
pub use layout::{ActivityLayout, FamilyLayout, Layout, RowField, ShardLayout};
pub use lookup::Lookup;
pub use parallel::Parallelism;
pub use parameters::{LayoutError, LayoutParameters, LayoutPreset, MAX_SKETCH_SIZE};
pub use prefix::{Family, Level, Prefix};
pub use reader::ShardReader;
pub use report::{Report, Vote};
pub use secret::SecretBuffer;
pub use sharing::{
    ShareError, Sharing, SplitShard, create_filler_shard, get_component_size,
    get_missing_component, list_held_components, open_component, open_folded_component,
    split_shard, split_sketch,
};
pub use sketch::{Shard, Sketch, TableSeed};
