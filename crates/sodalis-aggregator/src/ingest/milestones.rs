//! The changes of the committed state that concern every submission.
//!
//! The state also changes with each batch of `Accept`s. Waking all submissions' tasks and polls for
//! those would take time in proportion to the square of the members.

use std::sync::Arc;

use sodalis_protocol::epoch::GroupState;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::context::NodeContext;

/// Signals a change of the group's roster, fence or head, a decided manifest or outcome, and the
/// arrival of a final result's body.
#[derive(Clone)]
pub struct Milestones {
    context: Arc<NodeContext>,
    changes: watch::Sender<()>,
}

impl Milestones {
    pub fn start_task(context: &Arc<NodeContext>, tasks: &mut JoinSet<()>) -> Self {
        let milestones = Self { context: context.clone(), changes: watch::Sender::new(()) };
        tasks.spawn(milestones.clone().signal_changes());
        milestones
    }

    async fn signal_changes(self) {
        let summarize_state = |state: &GroupState| {
            let open_epochs = state.get_open_epochs().iter();
            let stages = open_epochs
                .map(|(epoch, it)| (*epoch, it.decided_manifest_hash, it.is_outcome_decided()));
            let generation = state.get_roster(self.context.group).generation;
            let missing_body_count =
                state.get_final_epochs().values().filter(|it| it.lacks_body).count();
            (
                generation,
                *state.get_fence(),
                state.get_head(),
                Vec::from_iter(stages),
                missing_body_count,
            )
        };
        let mut known = None;
        loop {
            let find_change = |state: &GroupState| {
                // This runs at every change, so no further task has to wake for it.
                self.context.uploads.record_certificates(state);
                Some(summarize_state(state)).filter(|summary| known.as_ref() != Some(summary))
            };
            known = Some(self.context.wait_for_state(find_change).await);
            self.changes.send_replace(());
        }
    }

    pub fn watch_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Waits until the committed state meets `condition`, which must change only at a milestone.
    pub async fn wait_until(&self, condition: impl Fn(&GroupState) -> bool) {
        let is_met = |(): &()| condition(&self.context.replica.get_state());
        // `self` has a sender, so the channel stays open.
        let _ = self.watch_changes().wait_for(is_met).await;
    }
}
