//! Why a submission lacks records or votes. The causes stay with the member.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Name;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    pub cause: LossCause,
    /// Absent for a loss in the gateway itself.
    pub collector: Option<Name>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum LossCause {
    #[error("the gateway started during the epoch")]
    GatewayStarted,
    #[error("no collector has connected")]
    NoCollector,
    #[error("the collector started during the epoch")]
    CollectorStarted,
    #[error("the collector was down or unreachable")]
    CollectorUnreachable,
    #[error("the socket overflowed while the process was suspended")]
    CollectorSuspended,
    #[error("the kernel dropped datagrams at a full socket")]
    SocketFull,
    #[error("counts were discarded from a full queue")]
    QueueFull,
    #[error("the detector reached its memory limit")]
    MemoryLimit,
    #[error("the votes exceeded the sketch's capacity")]
    SketchCapacity,
}

impl LossCause {
    /// Returns `true` for a loss that adds a secret vote for `incomplete_reports`, and `false` for
    /// one that sets the public `is_partial` of the header.
    pub fn depends_on_traffic(self) -> bool {
        matches!(
            self,
            Self::SocketFull | Self::QueueFull | Self::MemoryLimit | Self::SketchCapacity
        )
    }
}

impl From<LossCause> for Loss {
    fn from(cause: LossCause) -> Self {
        Self { cause, collector: None }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.collector {
            Some(collector) => write!(formatter, "{collector}: {}", self.cause),
            None => self.cause.fmt(formatter),
        }
    }
}
