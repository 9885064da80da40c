//! Turns a report into a submission, shard by shard, in the order of the slots.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use sodalis_protocol::submission::{choose_sharing, compute_share_context};
use sodalis_protocol::{
    Consortium, Epoch, Keyring, Loss, LossCause, Name, Party, SignatureError, SigningKey, Triple,
};
use sodalis_sketch::{
    CountBaselines, Layout, Level, Overflow, Parallelism, Prefix, RecentReleases, Report,
    SecretLimits, Sharing, SketchBuilder, SplitShard, create_filler_shard, split_shard,
};

use crate::{Submission, SubmissionRecord};

/// The secret limits derive from the member's signing key, so a restart draws no new sample of them.
const LIMIT_KEY_CONTEXT: &str = "sodalis secret limits v1";

/// What one slot sends.
pub struct UploadPart {
    pub shard_index: usize,
    pub shard: SplitShard,
    /// Present in the last slot, unless the shard is filler.
    pub completion: Option<Box<BuiltSubmission>>,
}

pub struct BuiltSubmission {
    pub submission: Submission,
    pub record: SubmissionRecord,
    pub overflow: Overflow,
    pub has_out_of_scope_sources: bool,
}

/// Takes the parts of one build as they become ready.
pub trait PartSink: Sync {
    /// Returns whether the remaining parts are no longer needed.
    fn is_closed(&self) -> bool;

    fn add_part(&self, slot_index: usize, part: UploadPart);
}

/// Builds one member's shares for one epoch.
pub struct SubmissionBuilder {
    pub consortium: Arc<Consortium>,
    pub epoch: Epoch,
    /// The groups over which the upload's bytes are balanced.
    pub primaries: Triple,
    member: Name,
    pub layout: Layout,
    /// The result of [`Self::set_priority_sources`].
    prioritized_layout: OnceLock<Layout>,
    /// The argument of [`Self::set_recent_releases`].
    releases: Mutex<Arc<RecentReleases>>,
    sharing: Sharing,
    context: [u8; 32],
}

impl SubmissionBuilder {
    pub fn new(consortium: Arc<Consortium>, member: Name, epoch: Epoch, primaries: Triple) -> Self {
        Self {
            layout: consortium.get_configuration(epoch).create_layout(epoch),
            prioritized_layout: OnceLock::new(),
            releases: Mutex::default(),
            sharing: choose_sharing(consortium.get_configuration(epoch), &member, primaries),
            context: compute_share_context(&consortium, epoch, &member),
            consortium,
            epoch,
            primaries,
            member,
        }
    }

    /// Makes later builds prefer the rows of `sources`; see [`Layout::with_priority_sources`].
    pub fn set_priority_sources(&self, sources: &[Prefix]) {
        self.prioritized_layout.get_or_init(|| self.layout.clone().with_priority_sources(sources));
    }

    /// Makes later builds prefer the votes for `releases`; see [`Report::adjust_weights`].
    pub fn set_recent_releases(&self, releases: Arc<RecentReleases>) {
        *self.releases.lock() = releases;
    }

    /// Returns a part without votes for each slot. No group can tell it from a real one.
    pub fn create_filler(&self) -> Vec<UploadPart> {
        let Self { layout, sharing, context, .. } = self;
        let create_part = |shard_index| {
            let shard = create_filler_shard(layout, shard_index, *sharing, context);
            UploadPart { shard_index, shard, completion: None }
        };
        layout.list_upload_order().into_iter().map(create_part).collect()
    }

    fn find_signing_key<'a>(&self, keyring: &'a Keyring) -> Result<&'a SigningKey, SignatureError> {
        let (signer, epoch) = (Party::Member(self.member.clone()), self.epoch);
        let public_key = self.consortium.get_configuration(epoch).find_signing_key(&signer);
        let key = public_key.and_then(|public_key| keyring.find_key(public_key));
        key.ok_or(SignatureError::MissingKey { signer, epoch })
    }

    /// Adds `cause` to a submission whose header has not been sent, and signs it again.
    pub fn add_loss(
        &self,
        built: &mut BuiltSubmission,
        cause: LossCause,
        keyring: &Keyring,
    ) -> Result<(), SignatureError> {
        let Self { consortium, member, epoch, .. } = self;
        let BuiltSubmission { submission, record, .. } = built;
        let shards = (0..submission.descriptors.len()).map(|it| submission.get_shard(it)).collect();
        let gap = submission.header.gap.max(cause.get_gap());
        *submission = Submission::from_shards(consortium, keyring, member, *epoch, shards, gap)?;
        record.submission_id = submission.id;
        record.losses.insert(cause.into());
        Ok(())
    }

    /// Builds a submission of `report`, with new table seeds and shares in each call. Then
    /// updates `baselines`.
    pub fn build_parts(
        &self,
        mut report: Arc<Report>,
        mut losses: BTreeSet<Loss>,
        keyring: &Keyring,
        baselines: &Mutex<Arc<CountBaselines>>,
        parallelism: Parallelism,
        sink: &impl PartSink,
    ) -> Result<(), SignatureError> {
        let vote_count = Level::ALL.iter().map(|&level| report.count_votes(level)).sum();
        let parallelism = parallelism.limit_to_elements(vote_count);
        let limit_key = self.find_signing_key(keyring)?.derive_secret(LIMIT_KEY_CONTEXT);
        let secrets = SecretLimits::new(&self.layout, &limit_key, baselines.lock().clone());
        let layout = self.prioritized_layout.get().unwrap_or(&self.layout);
        let releases = self.releases.lock().clone();
        report.adjust_weights(&releases, &secrets, parallelism);
        let sketch = SketchBuilder::new(layout, &[&report], Some(secrets), parallelism);
        let build_shard =
            |index| split_shard(&sketch.build_shard(index), self.sharing, &self.context);
        let mut order = self.layout.list_upload_order();
        // The last shard tells whether any other overflowed.
        let last_index = order.pop().expect("a layout has shards");
        let build_part = |(slot_index, &shard_index): (usize, &usize)| {
            let shard = (!sink.is_closed()).then(|| build_shard(shard_index))?;
            let part = UploadPart { shard_index, shard: shard.clone(), completion: None };
            sink.add_part(slot_index, part);
            Some((shard_index, shard))
        };
        let shards = parallelism.map_tasks(order.iter().enumerate(), build_part);
        let Some(mut shards) = shards.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(());
        };
        let shard = build_shard(last_index);
        shards.push((last_index, shard.clone()));
        shards.sort_by_key(|(shard_index, _)| *shard_index);

        let gap = losses.iter().filter_map(|loss| loss.cause.get_gap()).max();
        let shards = shards.into_iter().map(|(_, shard)| shard).collect();
        let Self { consortium, member, epoch, .. } = self;
        let submission = Submission::from_shards(consortium, keyring, member, *epoch, shards, gap)?;
        let overflow = sketch.sum_overflow();
        losses.extend((overflow != Overflow::default()).then(|| LossCause::SketchCapacity.into()));
        let record = SubmissionRecord { losses, ..SubmissionRecord::new(&submission) };
        let has_out_of_scope_sources = sketch.count_out_of_scope_sources() > 0;
        let built = BuiltSubmission { submission, record, overflow, has_out_of_scope_sources };
        let completion = Some(Box::new(built));
        sink.add_part(order.len(), UploadPart { shard_index: last_index, shard, completion });
        let next_baselines = Arc::new(sketch.compute_next_baselines());
        *baselines.lock() = next_baselines;
        Ok(())
    }
}
