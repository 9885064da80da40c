//! The replaced or removed operators that this node trusts because their last epoch is not final.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use sodalis_protocol::{Consortium, Epoch, GroupId, TrustSet};
use tokio::sync::watch;
use tokio::time::Instant;

/// How long the connections of an operator may take to close after its trust has ended.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct RetiringOperators {
    /// What the transport must trust beside the set that applies by the clock.
    pub trust: watch::Sender<TrustSet>,
    /// For each group whose replaced operator has been in `trust`, when that ended.
    end_times: Mutex<BTreeMap<GroupId, Option<Instant>>>,
}

impl RetiringOperators {
    /// `next_epoch` is the first epoch that this node's ledger lacks.
    pub fn update_trust(&self, history: &Consortium, next_epoch: Epoch) {
        let (groups, mut end_times) =
            (history.list_retiring_groups(next_epoch), self.end_times.lock());
        end_times.values_mut().for_each(|it| _ = it.get_or_insert_with(Instant::now));
        let has_successor = |group: &GroupId| history.get_latest().get_groups().contains(group);
        end_times.extend(groups.into_iter().filter(has_successor).map(|group| (group, None)));
        let trust = history.get_group_trust_set(groups, next_epoch);
        self.trust.send_if_modified(|known| std::mem::replace(known, trust) != *known);
    }

    /// Returns whether a caller of `group` may be its replaced operator, whatever the clock says.
    pub fn may_be_connected(&self, group: GroupId) -> bool {
        (self.end_times.lock().get(&group))
            .is_some_and(|end_time| end_time.is_none_or(|it| it.elapsed() < DISCONNECTION_TIMEOUT))
    }
}
