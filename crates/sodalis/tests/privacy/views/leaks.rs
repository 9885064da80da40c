//! Deliberate leaks, which show that the statistical tests can fail.

use sodalis_protocol::Epoch;
use sodalis_protocol::submission::find_explicit_component;
use sodalis_sketch::open_component;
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
    let explicit = find_explicit_component(consortium, epoch, &member.name).unwrap();
    let sketch = member.create_sketch(epoch, hosts);
    let mut submission = member.share_sketch(epoch, &sketch);
    for (shard, blobs) in submission.components.iter_mut().enumerate() {
        let first_seed = blobs[(explicit + 1) % 3].slice(SEED_RANGE);
        let mut masked = sketch.get_shard(shard).to_vec();
        for component in [(explicit + 1) % 3, (explicit + 2) % 3] {
            let mut blob = blobs[component].to_vec();
            let seed = &mut blob[SEED_RANGE];
            match leak {
                SeedLeak::Cancelling => seed.copy_from_slice(&first_seed),
                // Half of the bits are set, so only the repetition shows.
                SeedLeak::Reused => seed.fill(0x0f_u8.rotate_left((2 * shard + component) as u32)),
                SeedLeak::Biased => seed.iter_mut().for_each(|byte| *byte &= 0x0f),
            }
            let mut mask = vec![0; masked.len()];
            open_component(&layout, shard, &blob).unwrap().read_bytes(0, &mut mask);
            masked.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
            blobs[component] = blob.into();
        }
        blobs[explicit] = [&blobs[explicit][..SEED_RANGE.start], &masked].concat().into();
    }
    commit_components(member, &mut submission);
    submission
}
