//! What both ends of the link between a collector process and its gateway use.

pub use crate::frames::FrameAssembler;
pub use crate::messages::{
    CollectorState, FrameReceipt, GatewayState, GetAssignment, GetSourceChanges, GetVersions,
    Heartbeat, PushCounts, PushFrame,
};
pub use crate::progress::{ListenerWatermarks, Progress};
pub use crate::queue::BatchQueue;
pub use crate::source_changes::{ChangeLog, SourceChanges};
