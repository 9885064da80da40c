//! NetFlow v5 and v9, IPFIX and sFlow v5 decoding, and flow files.
//!
//! A [`Decoder`] turns export datagrams into [`FlowRecord`]s without I/O. A [`FlowFile`] streams
//! the records of a file. Both apply an [`ExporterPolicy`] and keep an [`ExporterHealth`] for each
//! exporter.

mod address_space;
mod agent_drops;
mod bounded_map;
mod byte_layers;
mod cursor;
mod datagram;
mod decoder;
mod double_metering;
mod durations;
mod error;
mod exporter;
mod file;
mod health;
mod identity;
mod interleaving;
mod netflow5;
mod packet;
mod policy;
mod record;
mod record_times;
mod selection;
mod sequence;
mod sflow;
mod shared_flows;
mod templated;
#[cfg(feature = "test-encoders")]
pub mod testing;
mod unmetered_fields;
mod uptime;

pub use byte_layers::is_video_length;
pub use decoder::Decoder;
pub use error::DatagramError;
pub use file::{BatchDetails, FileError, FileFormat, FlowFile, RecordOrigin, is_flow_file};
pub use health::{Coverage, ExporterCounters, ExporterHealth, Rejections};
pub use identity::{ExporterId, SavedPorts, StreamKey};
pub use policy::{DirectionFilter, ExporterPolicy, ExporterSettings};
pub use record::{Direction, FlowRecord, protocol, visit_matching_records};
pub use selection::{
    KeyTests, OmittedRecords, OmittedTotals, RecordKey, RecordKeys, RecordSelector,
};
pub use templated::SavedTemplates;
