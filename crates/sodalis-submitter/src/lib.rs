//! Creating and uploading one member's submission. It needs neither a gateway nor a disk.

mod builder;
mod record;
mod schedule;
mod scheduled_upload;
mod upload;

use std::fmt;

use bytes::Bytes;
use sodalis_protocol::rpc::{decode_value, encode_value};
use sodalis_protocol::submission::{
    SubmissionHeader, choose_sharing, compute_shard_ids, compute_share_context,
};
use sodalis_protocol::{
    Consortium, Digest, Epoch, Gap, Keyring, Name, SignatureError, Signed, Statement, Triple,
};
use sodalis_sketch::{
    ShardDescriptor, ShardPosition, Sketch, SplitShard, get_component_size, split_sketch,
};

pub use builder::{BuiltSubmission, PartSink, SubmissionBuilder, UploadPart};
pub use record::{Inclusion, SubmissionRecord, SubmissionState, Violation};
pub use schedule::{DEFAULT_NODE_MBIT_PER_SECOND, UploadSchedule, count_upload_bytes};
pub use scheduled_upload::{ScheduledUpload, UploadAction};
pub use upload::{
    UploadProgress, UploadSender, Uploader, list_configured_peers, list_current_peers,
};

/// A signed header and all components of every shard, which together disclose the sketch.
pub struct Submission {
    pub header: Signed<SubmissionHeader>,
    pub id: Digest,
    pub descriptors: Vec<ShardDescriptor>,
    /// Indexed by shard, then by component.
    pub components: Vec<Vec<Bytes>>,
}

impl fmt::Debug for Submission {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Submission({:?}, <redacted>)", self.id)
    }
}

impl Submission {
    /// Splits `sketch`, which has the layout of `epoch`, into fresh shares and signs their
    /// commitments. Fails if `member` or its key is not in the configuration of `epoch`.
    pub fn from_sketch(
        consortium: &Consortium,
        keyring: &Keyring,
        member: &Name,
        epoch: Epoch,
        sketch: &Sketch,
    ) -> Result<Self, SignatureError> {
        let sharing = choose_sharing(consortium.get_configuration(epoch), member, Triple::ABC);
        let context = compute_share_context(consortium, epoch, member);
        let shards = split_sketch(sketch, sharing, &context);
        Self::from_shards(consortium, keyring, member, epoch, shards, None)
    }

    /// Signs the header of `shards`, which are in the order of their indexes.
    fn from_shards(
        consortium: &Consortium,
        keyring: &Keyring,
        member: &Name,
        epoch: Epoch,
        shards: Vec<SplitShard>,
        gap: Option<Gap>,
    ) -> Result<Self, SignatureError> {
        let descriptors = Vec::from_iter(shards.iter().map(|shard| shard.descriptor.clone()));
        let header = SubmissionHeader {
            epoch,
            member: member.clone(),
            configuration_hash: consortium.get_configuration_hash(epoch),
            gap,
            shard_ids: compute_shard_ids(consortium, epoch, member, &descriptors),
        };
        Ok(Self {
            id: header.compute_digest(consortium),
            header: keyring.sign_statement(header, consortium)?,
            descriptors,
            components: (shards.into_iter()).map(|shard| shard.blobs).collect(),
        })
    }

    /// Returns the number of groups, which is that of each shard's components.
    pub fn get_group_count(&self) -> usize {
        self.components[0].len()
    }

    pub fn get_shard(&self, shard_index: usize) -> SplitShard {
        let blobs = self.components[shard_index].clone();
        SplitShard { descriptor: self.descriptors[shard_index].clone(), blobs }
    }

    /// Returns the parts of the stored form: a length, the header with the descriptors, the components.
    pub fn encode_parts(&self) -> Vec<Bytes> {
        let header = encode_value(&(&self.header, &self.descriptors));
        let length = (header.len() as u32).to_le_bytes().to_vec();
        let components = self.components.iter().flatten().cloned();
        [length.into(), header.into()].into_iter().chain(components).collect()
    }

    /// Decodes the stored form, and checks the signature and every commitment.
    pub fn decode_bytes(mut bytes: Bytes, consortium: &Consortium) -> anyhow::Result<Self> {
        let mut take_bytes = |length: usize| {
            anyhow::ensure!(length <= bytes.len(), "the file is truncated");
            Ok(bytes.split_to(length))
        };
        let header_length = u32::from_le_bytes(take_bytes(4)?[..].try_into()?);
        let (header, descriptors): (Signed<SubmissionHeader>, Vec<_>) =
            decode_value(&take_bytes(header_length as usize)?)?;
        let id = header.validate_header(consortium)?;
        let (epoch, member) = (header.epoch, &header.member);
        let shard_ids = compute_shard_ids(consortium, epoch, member, &descriptors);
        anyhow::ensure!(shard_ids == header.shard_ids, "a descriptor does not match the header");
        let configuration = consortium.get_configuration(epoch);
        let (layout, group_count) =
            (configuration.create_layout(epoch), configuration.get_groups().len());
        let context = compute_share_context(consortium, epoch, member);
        let mut components = vec![vec![Bytes::new(); group_count]; descriptors.len()];
        for (shard, descriptor) in descriptors.iter().enumerate() {
            let position = ShardPosition { layout: &layout, context, shard, group_count };
            for (component, blob) in components[shard].iter_mut().enumerate() {
                let is_explicit = component == descriptor.explicit_component;
                *blob = take_bytes(get_component_size(&layout, shard, is_explicit))?;
                descriptor.check_component(&position, component, blob)?;
            }
        }
        Ok(Self { header, id, descriptors, components })
    }
}
