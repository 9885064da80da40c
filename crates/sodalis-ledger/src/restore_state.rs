//! What a node knows of the other parties' ledgers while its own may lack results.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sodalis_protocol::{Epoch, Name, PerGroup};
use tokio::sync::watch;
use tokio::time::Instant;

/// What the tasks of one process share while groups lack results.
#[derive(Default)]
pub(crate) struct RestoreState {
    /// Whether each group claims to have reached our head, or `None` if its last poll has failed.
    pub level_groups: watch::Sender<PerGroup<Option<bool>>>,
    /// See [`crate::Ledger::list_gateway_epochs`]. Each epoch has the time at which it expires.
    pub gateway_epochs: Mutex<BTreeMap<Name, (Epoch, Instant)>>,
}
