//! Founding and disaster recovery.
//!
//! A group whose log starts empty may have signed anything for the epochs that closed before that start.
//! Unless its operator declares the consortium new, it leaves those epochs to the other groups. If they
//! are too few, the ledger stops until the operators sign a checkpoint.

mod state;

pub use state::{RecoveryRecord, RecoveryState};
