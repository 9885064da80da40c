//! Seeded synthetic flow traffic with ground truth.
//!
//! [`Traffic`] is the model. A [`Generator`] exports one member's records, to UDP or to
//! files, and [`Traffic::compute_findings`] gives the result that they must produce. Tests send
//! hand-written [`FlowRecord`]s through an [`Exporter`]. The crate depends on no other crate of
//! the workspace, so that it can check them.

mod export;
mod filler;
mod findings;
mod intent;
mod member;
mod pacing;
mod random;
mod record;
mod replay;
mod scenario;
mod site;
mod sources;
mod traffic;
mod truth;

pub use export::{DatagramSink, ExportStatistics, Exporter, FileSink, Format, UdpSink};
pub use findings::{Activity, Detail, Difference, Findings, Flood, Source};
pub use intent::{Intent, IntentTraffic, LabelledSource, SourceClass};
pub use member::{AddressPlan, MAX_MEMBER_COUNT, get_member_name};
pub use pacing::{Clock, EpochExport, Feed, Generator, LogicalClock, SystemClock};
pub use record::FlowRecord;
pub use scenario::Scenario;
pub use traffic::{ParameterError, Traffic, TrafficParameters};
