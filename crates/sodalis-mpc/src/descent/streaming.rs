//! The secure evaluation of a shard, whose root gates start before the manifest is known.

use std::pin::pin;

use futures::Stream;
use sodalis_sketch::{Findings, Layout, Parallelism, ShardInput, open_folded_component};

use super::arrivals::{Arrivals, InputEvent, InputId, Manifest, batch_arrivals};
use super::method::{are_rows_linear, count_prepared_cells, is_root_linear};
use super::root::{RootCircuit, Stage};
use super::{Descent, Member};
use crate::{Channel, MpcError, PartyIndex, Session};

/// The early steps of a linear or compact root only check densities, which takes less CPU time than
/// many steps' messages do.
const DENSITY_BATCH_COUNT: usize = 4;

/// The public inputs of an evaluation that are known before the epoch closes, other than the layout.
#[derive(Clone, Copy, Debug)]
pub struct EvaluationParameters {
    /// The number of votes that releases a cell; at least 1.
    pub min_reporters: usize,
    /// The number of configured members.
    pub member_count: usize,
    /// Identifies the configuration and the epoch.
    pub context: [u8; 32],
    /// Whether the epoch is still open, so that there is time to prepare cells for the levels. They
    /// are prepared if all three parties say so.
    pub has_idle_time: bool,
    /// This party's threads for the shard.
    pub parallelism: Parallelism,
}

/// Merges `shard` with the two other parties.
///
/// Until the manifest, a peer may be silent for as long as it has no event, so `channel` must not
/// time out then. Nothing is verified or opened before all three parties have the same manifest.
pub async fn evaluate_shard(
    channel: impl Channel,
    party: PartyIndex,
    layout: &Layout,
    shard: usize,
    parameters: &EvaluationParameters,
    events: impl Stream<Item = InputEvent>,
) -> Result<Findings, MpcError> {
    let EvaluationParameters { min_reporters, member_count, context, has_idle_time, parallelism } =
        *parameters;
    let mut hasher = blake3::Hasher::new_derive_key("sodalis shard evaluation v2");
    hasher.update(&context).update(&layout.get_digest());
    for value in [shard, min_reporters, member_count] {
        hasher.update(&(value as u64).to_le_bytes());
    }
    let mut session = Session::start_on_channel(channel, party, hasher.finalize().as_bytes())?;

    session.withhold_reports();
    let cell_count =
        count_prepared_cells(&layout.get_shard_layout(shard), member_count, min_reporters);
    if cell_count > 0 && agree_on_idle_time(&mut session, has_idle_time).await? {
        let slot_count = (!are_rows_linear(member_count, min_reporters)).then_some(member_count);
        session.prepare_cells(slot_count, cell_count).await?;
    }
    // The preparation precedes the close, so more threads would only add wake-ups to it.
    let mut session = session.with_parallelism(parallelism);
    let is_linear = is_root_linear(layout, shard, member_count, min_reporters);
    let create_root =
        || RootCircuit::new(layout, shard, min_reporters).with_linear_merge(is_linear);
    let mut root = create_root();
    let arrivals = Arrivals::new(party, member_count);
    let batch_count = if root.has_tally() { member_count } else { DENSITY_BATCH_COUNT };
    let events = batch_arrivals(events, member_count, batch_count);
    let Manifest { digest, inputs, band_contributor_count } =
        run_early_steps(&mut session, &mut root, layout, shard, arrivals, events).await?;
    let members = open_inputs(layout, shard, &inputs)?;
    session.bind_inputs(&[digest]);
    if !root.can_complete(&members) {
        session.discard_unverified_gates()?;
        root = create_root();
    }
    if root.has_remaining_gates(&members) {
        // A malicious party could have announced the manifest to only one of its peers.
        session.send_announcement(&[])?;
    }
    session.release_reports();
    Descent::new(&mut session, shard, min_reporters, digest, band_contributor_count, members)
        .merge_shard(layout, root)
        .await
}

async fn agree_on_idle_time<C: Channel>(
    session: &mut Session<C>,
    has_idle_time: bool,
) -> Result<bool, MpcError> {
    session.send_announcement(&[has_idle_time.into()])?;
    let announcements = session.receive_announcements().await?;
    Ok(has_idle_time && announcements.iter().all(|payload| **payload == [1]))
}

/// Adds batches to `root` until all parties have the same manifest.
async fn run_early_steps<C: Channel>(
    session: &mut Session<C>,
    root: &mut RootCircuit,
    layout: &Layout,
    shard: usize,
    mut arrivals: Arrivals,
    events: impl Stream<Item = InputEvent>,
) -> Result<Manifest, MpcError> {
    let mut events = pin!(events);
    loop {
        let batch = arrivals.take_batch();
        let ids: Vec<InputId> = batch.iter().map(|input| input.id).collect();
        session.bind_inputs(&ids);
        let stage = if arrivals.is_complete() { Stage::Closing } else { Stage::Open };
        let has_gates = !batch.is_empty() || root.can_advance(stage);
        let announcement = arrivals.start_step(&mut events, has_gates).await?;
        session.send_announcement(&announcement)?;
        if has_gates {
            let members = open_inputs(layout, shard, &batch)?;
            root.add_members(session, &members.iter().collect::<Vec<_>>(), stage).await?;
        }
        let [next, previous] = session.receive_announcements().await?;
        arrivals.finish_step([&next, &previous], has_gates)?;
        if let Some(manifest) = arrivals.take_agreed_manifest()? {
            return Ok(manifest);
        }
    }
}

fn open_inputs<'a>(
    layout: &Layout,
    shard: usize,
    inputs: &'a [ShardInput],
) -> Result<Vec<Member<'a>>, MpcError> {
    let mut members = Vec::new();
    for (contributor_index, input) in inputs.iter().enumerate() {
        let ShardInput { id, table_seed, sample_seed, ref shares } = *input;
        let readers = shares.iter().map(|blobs| open_folded_component(layout, shard, blobs));
        let readers = readers.collect::<Result<_, _>>()?;
        members.push(Member { contributor_index, id, table_seed, sample_seed, readers });
    }
    Ok(members)
}
