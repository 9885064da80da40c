//! The declaration that a consortium is new, which lets its groups fail the epochs before their start.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sodalis_net::{CallError, Caller};
use sodalis_protocol::epoch::Record;
use sodalis_protocol::recovery::RecoveryRecord;
use sodalis_protocol::rpc::{Access, Rpc};
use tokio::time::sleep;

use crate::context::NodeContext;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// An operator's statement that its group has never signed anything.
#[derive(Serialize, Deserialize)]
pub struct FoundGroup;

impl Rpc for FoundGroup {
    const METHOD: &'static str = "group.found.v1";
    const ACCESS: Access = Access::OwnParty;
    type Response = ();
}

pub async fn receive_founding(
    context: Arc<NodeContext>,
    _: Caller,
    _: FoundGroup,
) -> Result<(), CallError> {
    found_group(&context).await
}

async fn found_group(context: &NodeContext) -> Result<(), CallError> {
    let head = context.ledger.get_head();
    let state = context.get_current_state()?;
    if state.get_recovery().is_logged(head.next_epoch) {
        // After a restart, only this statement tells a new consortium from an early snapshot.
        if !state.get_fence().covers(head.next_epoch) || context.ledger.has_published_entry() {
            return Ok(());
        }
    } else if head != context.get_consortium().get_genesis() {
        return Err(CallError::Invalid(format!(
            "the consortium is not new: it has results before epoch {}. This group joins it once \
             the other groups have finalized the closed epochs, or after `sodalis recovery`",
            head.next_epoch
        )));
    }
    context.commit_record(Record::Recovery(RecoveryRecord::Found)).await.map(drop)
}

/// Repeats [`FoundGroup`] until it has succeeded, or the consortium has results.
pub async fn found_when_available(context: &NodeContext) {
    while found_group(context).await.is_err_and(|error| error.is_retryable()) {
        sleep(RETRY_INTERVAL).await;
    }
}
