//! What a node has observed about itself and its peers. The tasks of the control plane record it, and
//! every part of the node reads it through the context.

mod disk_probe;
mod liveness;
mod probes;
mod progress;
mod retirement;
mod speed;
mod uploads;
mod voter_clocks;

pub use disk_probe::{DiskError, DiskProbe};
pub use liveness::Liveness;
pub use probes::{NodeCondition, Probes};
pub use progress::EvaluationProgress;
pub use retirement::RetiringOperators;
pub use speed::OwnSpeed;
pub use uploads::UploadLog;
pub use voter_clocks::VoterClocks;
