//! Answers a gateway's polls with a submission's progress, with the group's acceptance, and finally
//! with a receipt. A poll also delivers the submission's certificate.

use std::sync::Arc;
use std::time::Duration;

use sodalis_net::timeouts::CATCH_UP_TIMEOUT;
use sodalis_net::{CallError, Caller};
use sodalis_protocol::acceptance::{Acceptance, AcceptanceCertificate};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::epoch::{GroupState, Record};
use sodalis_protocol::member_api::{Submit, SubmitResponse};
use sodalis_protocol::submission::{
    HeaderError, MAX_UPLOADS_PER_EPOCH, Receipt, SubmissionHeader, Verdict,
};
use sodalis_protocol::{Digest, GroupSet, Party, Signed, Statement};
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
        Submit { header, certificate, has_shares, has_acceptance, roster_generation, wait_millis }: Submit,
    ) -> Result<SubmitResponse, CallError> {
        if caller.party != Party::Member(header.member.clone()) {
            let cause = format!("{} may not submit as {}", caller.party, header.member);
            return Err(CallError::Unauthorized(cause));
        }
        let (context, state) = (&self.context, self.context.get_current_state()?);
        // Another operator's epoch is refused before the caller can learn this operator's roster.
        if !context.get_tenure().contains(header.epoch) {
            self.check_epoch_window(&state, header.epoch)?;
        }
        let id = header.compute_digest(&context.get_consortium());
        if let Some(answer) = self.find_answer(&state, &header, id, Phase::Receiving) {
            return self.create_response(&header, id, answer);
        }
        context.check_freshness()?;
        // Once the outcome is decided, a contributor's poll only waits for the entry.
        let awaits_entry = context.are_shares_obsolete(&state, header.epoch)
            && state.find_verdict(header.epoch, &header.member, id) == Some(Verdict::Accepted);
        let progress = match has_shares && !awaits_entry {
            true => self.start_acceptance(&state, &header, id)?,
            false => Arc::default(),
        };
        let mut wait_duration = Duration::from_millis(wait_millis).min(CATCH_UP_TIMEOUT);
        let is_certified =
            |state: &GroupState| state.is_certified(header.epoch, &header.member, id);
        if let Some(certificate) = certificate
            && !is_certified(&state)
            && (state.is_accepting(header.epoch) || self.can_restore_wait(&state, &header))
        {
            self.check_epoch_window(&state, header.epoch)?;
            self.commit_certificate(&header, id, certificate).await?;
            // The caller advances a logical clock once every group has confirmed the certificate.
            if context.get_consortium().get_latest().timing.clock == ClockKind::Logical {
                wait_duration = Duration::ZERO;
            }
        }

        let (mut milestones, mut phases) =
            (self.milestones.watch_changes(), progress.phase.subscribe());
        let mut expiry = std::pin::pin!(sleep(wait_duration));
        loop {
            let (phase, state) = (*phases.borrow_and_update(), context.replica.get_state());
            if let Some(answer) = self.find_answer(&state, &header, id, phase) {
                return self.create_response(&header, id, answer);
            }
            let roster = state.get_roster(context.group);
            let roster = (roster.generation > roster_generation).then(|| roster.clone());
            let has_new_acceptance =
                !has_acceptance && self.is_accepted(&state, &header, id, phase);
            if roster.is_some() || expiry.is_elapsed() || has_new_acceptance {
                return Ok(SubmitResponse::Pending {
                    acceptance: has_new_acceptance
                        .then(|| self.sign_acceptance(&header, id))
                        .transpose()?,
                    is_certified: is_certified(&state),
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

    /// After the decision, an acceptance needs no record, because it can affect no manifest.
    fn is_accepted(
        &self,
        state: &GroupState,
        header: &SubmissionHeader,
        id: Digest,
        phase: Phase,
    ) -> bool {
        state.is_accepted(header.epoch, &header.member, id)
            || phase >= Phase::Committed
                && !state.is_accepting(header.epoch)
                && !state.get_fence().covers(header.epoch)
                && self.can_restore_wait(state, header)
    }

    /// Returns whether a certificate that arrives now makes the group wait for the member in the next
    /// epoch. That is how a straggler returns, although the groups have decided this epoch without it.
    fn can_restore_wait(&self, state: &GroupState, header: &SubmissionHeader) -> bool {
        self.context.is_before_seal_deadline(header.epoch)
            && !state.has_timely_upload(header.epoch, &header.member)
    }

    async fn commit_certificate(
        &self,
        header: &SubmissionHeader,
        id: Digest,
        certificate: Arc<AcceptanceCertificate>,
    ) -> Result<(), CallError> {
        let AcceptanceCertificate { epoch, ref member, submission_id, .. } = *certificate;
        if (epoch, member, submission_id) != (header.epoch, &header.member, id) {
            return Err(CallError::Invalid(format!(
                "the certificate is for submission {submission_id} of {member} in epoch {epoch}, \
                 and not for the header's submission {id}"
            )));
        }
        let is_timely = self.context.is_before_seal_deadline(epoch);
        self.records.submit_item((), Record::Certify { certificate, is_timely }).await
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
            checks: self.checks.clone(),
            records: self.records.clone(),
            shares: self.store.get_epoch_shares(epoch),
            header: Arc::new(header.statement.clone()),
            submission_id: id,
            progress: progress.clone(),
        };
        known.push(task.spawn_task(timer));
        Ok(progress)
    }

    /// A contributor gets its receipt only once the loss of any one node cannot lose the submission:
    /// its shards, or the final result, have their durable copies.
    fn find_answer(
        &self,
        state: &GroupState,
        header: &SubmissionHeader,
        id: Digest,
        phase: Phase,
    ) -> Option<Answer> {
        let (context, epoch) = (&self.context, header.epoch);
        let verdict = state.find_verdict(epoch, &header.member, id).or_else(|| {
            let groups = context.get_consortium().get_configuration(epoch).get_groups();
            (groups == GroupSet::THREE
                && phase == Phase::Durable
                && state.has_sealed_own_acceptance(epoch, &header.member, id))
            .then_some(Verdict::Accepted)
        });
        match (verdict, state.get_final_epochs().get(&epoch)) {
            (Some(Verdict::Accepted), None) if phase < Phase::Durable => None,
            (Some(Verdict::Accepted), Some(last)) if last.lacks_body => {
                let timing = context.get_consortium().get_configuration(epoch).timing;
                let elapsed = context.compute_time_since_close(epoch).ok()?;
                (elapsed >= Duration::from_millis(timing.vote_deadline_ms))
                    .then_some(Answer::Expired)
            }
            (Some(Verdict::Accepted), _) => Some(Answer::Receipt(Verdict::Accepted)),
            // A refusal would end the upload.
            _ if self.can_restore_wait(state, header) => None,
            (Some(refusal), _) => Some(Answer::Receipt(refusal)),
            (None, _) => state.are_shares_obsolete(epoch).then_some(Answer::Expired),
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
