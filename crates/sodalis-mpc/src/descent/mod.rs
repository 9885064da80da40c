//! The merge of one shard: the root cells first, then the rows under the released prefixes.
//!
//! The descent is generic over the [`Backend`], and the plaintext merge is its exact reference.
//! Every value that it opens is uniform, or follows from its [`Findings`], apart from the residual
//! of an invalid shard. Every message size follows from the layout and the opened values.

mod activity;
mod arrivals;
mod children;
mod compact_root;
mod frontier;
mod levels;
mod linear_root;
mod method;
mod plan;
mod releases;
mod root;
mod sources;
mod streaming;
mod tally;
mod thermometer;
mod validity;

use futures::FutureExt;
use sodalis_sketch::{
    Findings, Layout, Lookup, Parallelism, ShardLayout, ShardReader, Sketch, TableSeed,
};

use crate::{Backend, Kernel, MpcError, Plaintext, SecretBits};
pub use arrivals::InputEvent;
use arrivals::InputId;
use root::RootCircuit;
pub use streaming::{EvaluationParameters, evaluate_shard};

/// About a millisecond of look-ups, which pays for waking a thread.
const READ_BITS_PER_TASK: usize = 1 << 20;
/// A look-up of fewer bits takes about as long as one of this many.
const MIN_LOOKUP_BITS: usize = 16;

/// Returns what [`evaluate_shard`] returns for the shares of `sketches`, merged over all shards.
pub fn merge_plaintext(layout: &Layout, sketches: &[Sketch], min_reporters: usize) -> Findings {
    let evaluate_plaintext = |shard| {
        let outcome =
            merge_shard(&mut Plaintext, layout, shard, sketches, min_reporters).now_or_never();
        outcome.and_then(Result::ok).expect("the plaintext backend never waits or fails")
    };
    Findings::merge_shards((0..layout.get_shard_count()).map(evaluate_plaintext).collect())
}

/// Merges `shard` of `sketches` on a backend that has a single component.
pub async fn merge_shard<B: Backend>(
    backend: &mut B,
    layout: &Layout,
    shard: usize,
    sketches: &[Sketch],
    min_reporters: usize,
) -> Result<Findings, MpcError> {
    let sample_seed = layout.get_digest();
    let components: Vec<_> =
        sketches.iter().map(|sketch| sketch.shards[shard].append_witness(&sample_seed)).collect();
    let create_member = |contributor_index: usize| Member {
        contributor_index,
        id: blake3::keyed_hash(&sample_seed, &contributor_index.to_le_bytes()).into(),
        table_seed: sketches[contributor_index].shards[shard].table_seed,
        sample_seed,
        readers: vec![ShardReader::from_bytes(&components[contributor_index])],
    };
    let members = (0..sketches.len()).map(create_member).collect();
    let root = RootCircuit::new(layout, shard, min_reporters);
    Descent::new(backend, shard, min_reporters, sample_seed, sketches.len(), members)
        .merge_shard(layout, root)
        .await
}

/// One contributor's shard. See [`sodalis_sketch::ShardInput`].
struct Member<'a> {
    contributor_index: usize,
    id: InputId,
    table_seed: TableSeed,
    sample_seed: [u8; 32],
    /// One for each component.
    readers: Vec<ShardReader<'a>>,
}

impl Member<'_> {
    /// Returns the values of `lookup` in this member's table, padded with zeros to `bit_count`.
    fn read_values(&self, lookup: &mut Lookup, bit_count: usize) -> SecretBits {
        let mut values = SecretBits::new_zeroed(self.readers.len(), bit_count);
        let outputs = &mut values.list_components_mut();
        Kernel::detect_fastest().run_with_features(
            #[inline(always)]
            || lookup.read_member(&self.table_seed, &self.readers, outputs),
        );
        values
    }
}

struct Descent<'a, B> {
    backend: &'a mut B,
    shard: usize,
    min_reporters: usize,
    /// Depends on every input, so no member knows it before it has chosen its own.
    manifest_hash: [u8; 32],
    /// Includes the invalid members that were removed from `members`.
    band_contributor_count: usize,
    members: Vec<Member<'a>>,
    findings: Findings,
}

impl<'a, B: Backend> Descent<'a, B> {
    fn new(
        backend: &'a mut B,
        shard: usize,
        min_reporters: usize,
        manifest_hash: [u8; 32],
        band_contributor_count: usize,
        members: Vec<Member<'a>>,
    ) -> Self {
        let findings = Findings::default();
        Self {
            backend,
            shard,
            min_reporters,
            manifest_hash,
            band_contributor_count,
            members,
            findings,
        }
    }

    /// `root` has some of the members, and no others.
    async fn merge_shard(
        mut self,
        layout: &Layout,
        root: RootCircuit,
    ) -> Result<Findings, MpcError> {
        let root = self.open_root(layout, root).await?;
        match layout.get_shard_layout(self.shard) {
            ShardLayout::Prefixes(family, index) => self.open_levels(family, index, root).await?,
            ShardLayout::Activity(activity) => self.open_activity(activity, &root.cells).await?,
        }
        Ok(self.findings)
    }

    /// Reads `bit_count` bits at `lookup_count` positions of each member's shard, with a reader for
    /// each thread.
    fn read_members<R: FnMut(&Member) -> SecretBits>(
        &mut self,
        lookup_count: usize,
        bit_count: usize,
        create_reader: impl Fn() -> R + Sync,
    ) -> Vec<SecretBits> {
        let session = self.backend.as_session();
        let parallelism =
            session.map_or(Parallelism::SEQUENTIAL, |session| session.get_parallelism());
        let bit_count = bit_count.max(MIN_LOOKUP_BITS * lookup_count.max(1));
        let tasks = self.members.chunks(READ_BITS_PER_TASK.div_ceil(bit_count));
        let read_task = |members: &[Member]| Vec::from_iter(members.iter().map(create_reader()));
        parallelism.map_tasks(tasks, read_task).into_iter().flatten().collect()
    }
}
