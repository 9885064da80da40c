//! Founding and disaster recovery.
//!
//! A group whose log starts empty may have signed anything for the epochs that closed before that start.
//! Unless its operator declares the consortium new, it leaves those epochs to the other groups. If they
//! are too few, the ledger stops until the operators sign a [`Checkpoint`]:
//!
//! 1. Each operator suspends its group, which then decides no further outcome.
//! 2. One operator builds the checkpoint from the groups' [`RecoveryReport`]s.
//! 3. Each group accepts it if it keeps all of that group's outcomes, and its operator signs.
//! 4. Any node turns the checkpoint and three signatures into ledger entries.

mod checkpoint;
mod proof;
mod proof_fields;
mod state;

pub use checkpoint::{Checkpoint, CheckpointError, RecoveryReport};
pub use proof::CertifiedOutcome;
pub use proof_fields::CheckpointProof;
pub use state::{RecoveryRecord, RecoveryState};
