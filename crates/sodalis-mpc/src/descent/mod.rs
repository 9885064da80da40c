//! The merge of one shard: the root cells first, then the rows under the released prefixes.
//!
//! The descent is generic over the [`Backend`], so the secure and the plaintext merge run the same
//! circuits. Every value that it opens is in its [`Findings`] or follows from them, and every
//! message size follows from the layout and the opened values.

mod activity;
mod bits;
mod frontier;
mod levels;
mod plan;
mod query;
mod root;
mod sources;
mod thermometer;

use bytes::Bytes;
use futures::FutureExt;
use sodalis_sketch::{Findings, Layout, ShardLayout, ShardReader, Sketch, open_component};

use crate::{Backend, Channel, MpcError, PartyIndex, Plaintext, Session};

/// The public inputs of an epoch's evaluation, other than the layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EvaluationParameters {
    /// The number of votes that releases a cell; at least 1.
    pub min_reporters: usize,
    /// Identifies the epoch, the configuration and the submissions. It selects the cells of the
    /// density check, so a member must not know it before it has submitted.
    pub manifest_hash: [u8; 32],
}

/// Merges `shard` with the two other parties.
///
/// `contributors` holds each contributor's blobs of components `party` and `party + 1`, in the
/// order of the manifest. They must have passed [`sodalis_sketch::check_component`].
pub async fn evaluate_shard(
    channel: impl Channel,
    party: PartyIndex,
    layout: &Layout,
    shard: usize,
    parameters: &EvaluationParameters,
    contributors: &[[Bytes; 2]],
) -> Result<Findings, MpcError> {
    let mut context = blake3::Hasher::new_derive_key("sodalis shard evaluation v1");
    context.update(&parameters.manifest_hash);
    for value in [shard, parameters.min_reporters, contributors.len()] {
        context.update(&(value as u64).to_le_bytes());
    }
    let mut session = Session::start_on_channel(channel, party, context.finalize().as_bytes())?;
    let open_blobs = |blobs| open_components(layout, shard, blobs);
    let members = contributors.iter().map(open_blobs).collect::<Result<_, _>>()?;
    merge_shard(&mut session, layout, shard, parameters, members).await
}

fn open_components<'a>(
    layout: &Layout,
    shard: usize,
    blobs: &'a [Bytes; 2],
) -> Result<Vec<ShardReader<'a>>, MpcError> {
    blobs.iter().map(|blob| Ok(open_component(layout, shard, blob)?)).collect()
}

/// Returns what [`evaluate_shard`] returns for the shares of `sketches`, merged over all shards.
pub fn merge_plaintext(
    layout: &Layout,
    sketches: &[Sketch],
    parameters: &EvaluationParameters,
) -> Findings {
    let evaluate_plaintext = |shard| {
        let members =
            sketches.iter().map(|sketch| vec![ShardReader::from_bytes(sketch.get_shard(shard))]);
        let mut backend = Plaintext;
        let outcome =
            merge_shard(&mut backend, layout, shard, parameters, members.collect()).now_or_never();
        outcome.and_then(Result::ok).expect("the plaintext backend never waits or fails")
    };
    Findings::merge_shards((0..layout.get_shard_count()).map(evaluate_plaintext).collect())
}

/// Merges `shard` on any backend. `members` holds [`Backend::COMPONENT_COUNT`] readers for each
/// contributor.
pub async fn merge_shard<B: Backend>(
    backend: &mut B,
    layout: &Layout,
    shard: usize,
    parameters: &EvaluationParameters,
    members: Vec<Vec<ShardReader<'_>>>,
) -> Result<Findings, MpcError> {
    assert!(parameters.min_reporters > 0, "min_reporters is 0, which would release every cell");
    let mut descent = Descent {
        backend,
        min_reporters: parameters.min_reporters,
        manifest_hash: parameters.manifest_hash,
        contributor_count: members.len(),
        members,
        findings: Findings::default(),
    };
    match layout.get_shard_layout(shard) {
        ShardLayout::Prefixes(family, shard_index) => {
            let cells =
                descent.open_root(shard, family.cell_count, family.root_vote_capacity).await?;
            descent.open_levels(family, shard_index, &cells).await?;
        }
        ShardLayout::Activity(activity) => {
            let cells = descent
                .open_root(shard, activity.get_cell_count(), activity.get_vote_capacity())
                .await?;
            descent.open_activity(activity, &cells).await?;
        }
    }
    Ok(descent.findings)
}

struct Descent<'a, B> {
    backend: &'a mut B,
    min_reporters: usize,
    manifest_hash: [u8; 32],
    /// Includes the members that the density check removed from `members`.
    contributor_count: usize,
    /// Indexed by member, then by component.
    members: Vec<Vec<ShardReader<'a>>>,
    findings: Findings,
}
