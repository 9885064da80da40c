//! Deliberate leaks, which show that the statistical tests can fail.

use sodalis_protocol::Epoch;
use sodalis_protocol::submission::compute_share_context;
use sodalis_sketch::{ShardPosition, open_component};
use sodalis_submitter::Submission;

use crate::fixtures::{SEED_RANGE, commit_components};
use crate::support::TestMember;

#[derive(Clone, Copy)]
pub enum SeedLeak {
    /// The two seeds of a shard are equal, so its explicit component is unmasked.
    Cancelling,
    /// Every epoch has the same seeds.
    Reused,
    /// Four bits of every seed byte are zero.
    Biased,
}

/// Returns a valid submission of `hosts` whose seeds have `leak`.
pub fn create_leaking_submission(
    member: &TestMember,
    epoch: Epoch,
    hosts: &[&str],
    leak: SeedLeak,
) -> Submission {
    let consortium = &member.uploader.consortium;
    let layout = consortium.get_configuration(epoch).create_layout(epoch);
    let context = compute_share_context(consortium, epoch, &member.name);
    let sketch = member.create_sketch(epoch, hosts);
    let mut submission = member.share_sketch(epoch, &sketch);
    for (shard, blobs) in submission.components.iter_mut().enumerate() {
        let descriptor = &mut submission.descriptors[shard];
        let explicit = descriptor.explicit_component;
        let group_count = blobs.len();
        let first_seed_blob = blobs[(explicit + 1) % group_count].clone();
        let mut masks = vec![0; blobs[explicit].len() - SEED_RANGE.start];
        for component in (0..group_count).filter(|&component| component != explicit) {
            let mut blob = blobs[component].to_vec();
            let seed = &mut blob[SEED_RANGE];
            match leak {
                // The salt selects the counters, so it must be equal too.
                SeedLeak::Cancelling => blob.copy_from_slice(&first_seed_blob),
                // Half of the bits are set, so only the repetition shows.
                SeedLeak::Reused => seed.fill(0x0f_u8.rotate_left((2 * shard + component) as u32)),
                SeedLeak::Biased => seed.iter_mut().for_each(|byte| *byte &= 0x0f),
            }
            let mut mask = vec![0; masks.len()];
            open_component(&layout, shard, &blob).unwrap().read_bytes(0, &mut mask);
            masks.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
            blobs[component] = blob.into();
        }
        let position = ShardPosition { layout: &layout, context, shard, group_count };
        // The first pass fixes the commitments, on which the density witness depends.
        for _ in 0..2 {
            descriptor.commit_to_blobs(&position, blobs);
            let sample_seed = descriptor.create_shares(&context, shard, 0, Vec::new()).sample_seed;
            let bytes = sketch.shards[shard].append_witness(&sample_seed);
            let masked = bytes.iter().zip(&masks).map(|(byte, mask)| byte ^ mask);
            blobs[explicit] =
                blobs[explicit][..SEED_RANGE.start].iter().copied().chain(masked).collect();
        }
    }
    commit_components(member, &mut submission);
    submission
}
