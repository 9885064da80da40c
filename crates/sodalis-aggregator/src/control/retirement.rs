//! Keeps a replaced or removed operator trusted until its last epoch is final, because the other groups
//! may be no quorum without it.

use std::sync::Arc;

use crate::context::NodeContext;

pub async fn follow_retiring_operators(context: Arc<NodeContext>) {
    let mut histories = context.consortium.clone();
    loop {
        let history = histories.borrow_and_update().clone();
        let next_epoch = context.ledger.get_head().next_epoch;
        context.retiring_operators.update_trust(&history, next_epoch);
        tokio::select! {
            biased;
            Ok(()) = histories.changed() => {}
            () = context.ledger.wait_for_epoch(next_epoch) => {}
        }
    }
}
