//! Answers a gateway's polls with a submission's progress, and finally with a receipt.

use std::sync::Arc;
use std::time::Duration;

use sodalis_net::timeouts::CATCH_UP_TIMEOUT;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::acceptance::Acceptance;
use sodalis_protocol::epoch::GroupState;
use sodalis_protocol::member_api::{Submit, SubmitResponse};
use sodalis_protocol::submission::{
    HeaderError, MAX_UPLOADS_PER_EPOCH, Receipt, SubmissionHeader, Verdict,
};
use sodalis_protocol::{Digest, Party, Signed, Statement};
use tokio::time::sleep;

use super::Ingest;
use super::acceptance::{AcceptanceTask, Phase, Progress};

/// What a group can say about a submission for good.
enum Answer {
    Receipt(Verdict),
    Expired,
}

impl Ingest {
    pub(super) async fn serve_submit(
        self: Arc<Self>,
        caller: Caller,
        Submit { header, certificate, has_acceptance, roster_generation, wait_millis, .. }: Submit,
    ) -> Result<SubmitResponse, CallError> {
        if caller.party != Party::Member(header.member.clone()) {
            let cause = format!("{} may not submit as {}", caller.party, header.member);
            return Err(CallError::Unauthorized(cause));
        }
        let (context, state) = (&self.context, self.context.get_current_state()?);
        let id = header.compute_digest(&context.get_consortium());
        if let Some(answer) = self.find_answer(&state, &header, id, Phase::Receiving) {
            return self.create_response(&header, id, answer);
        }
        context.check_freshness()?;
        let progress = self.start_acceptance(&state, &header, id)?;

        let (mut milestones, mut phases) =
            (self.milestones.watch_changes(), progress.phase.subscribe());
        let wait_duration = Duration::from_millis(wait_millis).min(CATCH_UP_TIMEOUT);
        let mut expiry = std::pin::pin!(sleep(wait_duration));
        let is_accepted = |state: &GroupState| {
            state.find_verdict(header.epoch, &header.member, id) == Some(Verdict::Accepted)
        };
        loop {
            let (phase, state) = (*phases.borrow_and_update(), context.replica.get_state());
            if let Some(answer) = self.find_answer(&state, &header, id, phase) {
                return self.create_response(&header, id, answer);
            }
            let roster = state.get_roster(context.group);
            let roster = (roster.generation > roster_generation).then(|| roster.clone());
            let is_accepted = is_accepted(&state);
            let has_new_acceptance = is_accepted && !has_acceptance;
            if roster.is_some() || expiry.is_elapsed() || has_new_acceptance {
                return Ok(SubmitResponse::Pending {
                    acceptance: has_new_acceptance
                        .then(|| self.sign_acceptance(&header, id))
                        .transpose()?,
                    is_certified: certificate.is_some() && is_accepted,
                    missing_shards: std::mem::take(&mut *progress.missing_shards.lock()),
                    roster,
                });
            }
            tokio::select! {
                biased;
                () = &mut expiry => {}
                Ok(()) = milestones.changed() => {}
                Ok(()) = phases.changed() => {}
            }
        }
    }

    /// Returns the progress of submission `id`, and starts its task unless that is running.
    fn start_acceptance(
        &self,
        state: &GroupState,
        header: &Signed<SubmissionHeader>,
        id: Digest,
    ) -> Result<Arc<Progress>, CallError> {
        let (context, epoch, member) = (&self.context, header.epoch, &header.member);
        self.check_epoch_window(state, epoch)?;
        let mut epochs = self.acceptances.lock();
        epochs.retain(|epoch, _| self.check_epoch_window(state, *epoch).is_ok());
        let known = epochs.entry(epoch).or_default().entry(member.clone()).or_default();
        if let Some(acceptance) = known.iter().find(|known| known.submission_id == id) {
            return Ok(acceptance.progress.clone());
        }
        header.validate_header(&context.get_consortium()).map_err(|error| match error {
            // This node may be the one that lacks a configuration version.
            HeaderError::Configuration { .. } => CallError::from_unavailability(error),
            _ => CallError::from_invalid_request(error),
        })?;
        if known.len() >= MAX_UPLOADS_PER_EPOCH {
            return Err(CallError::Invalid(format!(
                "{member} already has {MAX_UPLOADS_PER_EPOCH} other submissions for epoch {epoch}"
            )));
        }
        let timer = self.stages.start_timer(epoch, member);
        timer.record_stage("upload", context.compute_time_since_close(epoch)?);
        let progress = Arc::<Progress>::default();
        let task = AcceptanceTask {
            context: context.clone(),
            milestones: self.milestones.clone(),
            shares: self.store.get_epoch_shares(epoch),
            header: Arc::new(header.statement.clone()),
            submission_id: id,
            progress: progress.clone(),
        };
        known.push(task.spawn_task(timer));
        Ok(progress)
    }

    /// An acceptance is signed only once the loss of any one node cannot lose the submission: its
    /// shards have their durable copies, or a final entry counts it.
    fn find_answer(
        &self,
        state: &GroupState,
        header: &SubmissionHeader,
        id: Digest,
        phase: Phase,
    ) -> Option<Answer> {
        let (epoch, member) = (header.epoch, &header.member);
        let Some(verdict) = state.find_verdict(epoch, member, id) else {
            return state.is_sealed(epoch).then_some(Answer::Expired);
        };
        let find_counted_id = || {
            let manifest = state.get_final_epochs().get(&epoch)?.entry.outcome.get_manifest()?;
            manifest.contributors.get(member).copied()
        };
        match verdict {
            Verdict::Accepted if phase < Phase::Durable && find_counted_id() != Some(id) => {
                state.are_shares_obsolete(epoch).then_some(Answer::Expired)
            }
            // The refusal would end an upload whose completion restores the wait for its member.
            Verdict::Late
                if phase < Phase::Committed && self.context.is_before_seal_deadline(epoch) =>
            {
                None
            }
            _ => Some(Answer::Receipt(verdict)),
        }
    }

    fn sign_acceptance(
        &self,
        header: &SubmissionHeader,
        submission_id: Digest,
    ) -> Result<Signed<Acceptance>, CallError> {
        let (context, &SubmissionHeader { epoch, gap, .. }) = (&self.context, header);
        let (group, member) = (context.group, header.member.clone());
        let acceptance = Acceptance { epoch, group, member, submission_id, gap };
        let signed = context.get_keyring().sign_statement(acceptance, &context.get_consortium());
        signed.map_err(CallError::from_unavailability)
    }

    fn create_response(
        &self,
        header: &SubmissionHeader,
        submission_id: Digest,
        answer: Answer,
    ) -> Result<SubmitResponse, CallError> {
        let Answer::Receipt(verdict) = answer else {
            return Ok(SubmitResponse::Expired);
        };
        let (context, epoch, member) = (&self.context, header.epoch, header.member.clone());
        let receipt = Receipt { epoch, group: context.group, member, submission_id, verdict };
        let signed = context.get_keyring().sign_statement(receipt, &context.get_consortium());
        Ok(SubmitResponse::Receipt(signed.map_err(CallError::from_unavailability)?))
    }
}
