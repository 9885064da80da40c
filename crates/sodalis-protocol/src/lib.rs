//! Messages, consortium configuration, epoch state machine and ledger entries. No I/O.
//!
//! A gateway signs a [`submission`] under the consortium's [`config`]. Each aggregator group runs
//! the [`epoch`] state machine, and the groups together sign one [`ledger`] entry per epoch.

pub mod acceptance;
pub mod agreement;
pub mod config;
pub mod epoch;
mod keys;
pub mod ledger;
pub mod liveness;
mod loss;
pub mod member_api;
pub mod quorum;
pub mod recovery;
pub mod release;
pub mod restart;
mod signing;
mod statement_error;
pub mod submission;
#[cfg(feature = "test-keys")]
pub mod testing;
mod trust;
pub mod version2;

pub use config::{Configuration, Consortium, DetectionSettings, DetectionSettingsError};
pub use ids::{Digest, Epoch, Name, NameError, Party, is_network_address};
pub use keys::{KeyError, PublicKey, Signature, SigningKey};
pub use loss::{Gap, Gaps, Loss, LossCause, count_partial_members};
pub use signing::{Keyring, SignatureError, Signed, Statement, StatementSigning};
pub use sodalis_base::groups::{GroupId, GroupSet, MAX_GROUP_COUNT, PerGroup, Triple};
use sodalis_base::ids;
pub use sodalis_base::rpc;
pub use sodalis_base::time::LedgerTime;
pub use sodalis_base::trust::TrustSet;
