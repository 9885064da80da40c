use std::collections::BTreeSet;

use sodalis_sketch::{
    Layout, LayoutParameters, ShardDescriptor, ShardPosition, ShareError, Sharing, Sketch,
    SplitShard, create_filler_shard, open_component, open_folded_component, split_sketch,
};

const CONTEXT: [u8; 32] = [5; 32];

fn create_sketch() -> (Layout, Sketch) {
    let layout = Layout::new(&LayoutParameters::new_minimal(), &[0; 32], 0);
    let mut sketch = Sketch::new(&layout);
    for shard in 0..layout.get_shard_count() {
        sketch.get_shard_mut(shard).iter_mut().step_by(7).for_each(|byte| *byte = 1 + shard as u8);
    }
    (layout, sketch)
}

fn create_position(layout: &Layout, shard: usize, group_count: usize) -> ShardPosition<'_> {
    ShardPosition { layout, context: CONTEXT, shard, group_count }
}

/// Returns each pair of a group count and an explicit component.
fn list_sharings() -> impl Iterator<Item = (usize, usize)> {
    (3..=4).flat_map(|group_count| (0..group_count).map(move |explicit| (group_count, explicit)))
}

fn xor_all(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let xor_pair =
        |sum: Vec<u8>, part| sum.iter().zip(&part).map(|(left, right)| left ^ right).collect();
    parts.into_iter().reduce(xor_pair).unwrap()
}

fn read_component(layout: &Layout, shard: usize, blob: &[u8], offset: usize) -> Vec<u8> {
    let mut bytes = vec![0xff; layout.get_shard_size(shard) - offset];
    open_component(layout, shard, blob).unwrap().read_bytes(offset, &mut bytes);
    bytes
}

#[test]
fn components_pass_their_checks_and_add_up_at_every_offset() {
    let (layout, sketch) = create_sketch();
    for (group_count, explicit_component) in list_sharings() {
        let sharing = Sharing::new(group_count, explicit_component);
        for (shard, split) in split_sketch(&sketch, sharing, &CONTEXT).iter().enumerate() {
            let position = create_position(&layout, shard, group_count);
            for split in [split, &create_filler_shard(&layout, shard, sharing, &CONTEXT)] {
                for group in 0..group_count {
                    let blobs = split.select_shares(group);
                    assert_eq!(
                        group == (explicit_component + 1) % group_count,
                        blobs.iter().all(|it| it.len() == 49)
                    );
                    let shares = split.descriptor.check_shares(&position, group, blobs).unwrap();
                    assert_eq!(shares.id, split.descriptor.compute_id(&CONTEXT, shard));
                }
            }
            for offset in (0..40).chain([layout.get_shard_size(shard) - 1]) {
                let parts = split.blobs.iter().map(|it| read_component(&layout, shard, it, offset));
                assert_eq!(xor_all(parts), sketch.get_shard(shard)[offset..]);
            }
        }
    }
}

#[test]
fn every_triple_folds_four_components_into_a_replicated_sharing() {
    let (layout, sketch) = create_sketch();
    for explicit_component in 0..4 {
        let split = &split_sketch(&sketch, Sharing::new(4, explicit_component), &CONTEXT)[0];
        let triples = [[0, 1, 2], [0, 1, 3], [0, 2, 3], [1, 2, 3]];
        for (triple, offset) in triples.into_iter().flat_map(|it| [(it, 0), (it, 21)]) {
            let inputs = triple.map(|group| {
                let shares =
                    split.descriptor.create_shares(&CONTEXT, 0, group, split.select_shares(group));
                shares.fold_components(triple).shares.map(|blobs| {
                    let mut bytes = vec![0xff; layout.get_shard_size(0) - offset];
                    open_folded_component(&layout, 0, &blobs)
                        .unwrap()
                        .read_bytes(offset, &mut bytes);
                    bytes
                })
            });
            assert!((0..3).all(|party| inputs[party][1] == inputs[(party + 1) % 3][0]));
            let sum = xor_all(inputs.map(|[first, _]| first));
            assert_eq!(sum, sketch.get_shard(0)[offset..], "triple={triple:?}");
        }
    }
}

#[test]
fn shares_for_another_number_of_groups_are_refused() {
    let (layout, sketch) = create_sketch();
    let [three, four] =
        [3, 4].map(|count| split_sketch(&sketch, Sharing::new(count, 2), &CONTEXT).remove(0));
    let without_explicit = ShardDescriptor { explicit_component: 4, ..four.descriptor.clone() };
    for (descriptor, blobs) in [
        (&three.descriptor, &three.blobs[..]),
        (&four.descriptor, &four.blobs[..2]),
        (&without_explicit, &four.blobs[..3]),
    ] {
        let position = create_position(&layout, 0, blobs.len() + 1);
        let outcome = descriptor.check_shares(&position, 0, blobs.to_vec());
        assert!(matches!(outcome, Err(ShareError::WrongSharing { .. })), "{outcome:?}");
    }
    let outcome = four.descriptor.check_shares(&create_position(&layout, 0, 4), 0, four.blobs);
    assert_eq!(
        outcome.err(),
        Some(ShareError::WrongBlobCount { shard: 0, expected: 3, actual: 4 })
    );
}

#[test]
fn no_salt_or_seed_repeats() {
    let (layout, sketch) = create_sketch();
    let sharing = Sharing::new(4, 0);
    let mut shards =
        [sketch, create_sketch().1].map(|sketch| split_sketch(&sketch, sharing, &CONTEXT)).concat();
    shards.extend([0, 0, 1].map(|shard| create_filler_shard(&layout, shard, sharing, &CONTEXT)));
    let blobs = shards.iter().flat_map(|shard| &shard.blobs);
    let mut blocks: Vec<&[u8]> = blobs.flat_map(|blob| blob[1..].chunks_exact(16)).collect();
    blocks.extend(shards.iter().map(|shard| &shard.descriptor.table_seed[..]));
    assert_eq!(blocks.iter().collect::<BTreeSet<_>>().len(), blocks.len());
}

#[test]
fn components_of_one_group_add_up_to_noise() {
    let (layout, sketch) = create_sketch();
    for (group_count, group) in list_sharings() {
        let split = &split_sketch(&sketch, Sharing::new(group_count, 1), &CONTEXT)[0];
        let blobs = split.select_shares(group);
        let sum = xor_all(blobs.iter().map(|blob| read_component(&layout, 0, blob, 0)));
        let set_count: u32 = sum.iter().map(|byte| byte.count_ones()).sum();
        let density = f64::from(set_count) / (8 * sum.len()) as f64;
        assert!((0.47..0.53).contains(&density), "group {group} sees density {density}");
    }
}

#[test]
fn commitment_binds_every_byte_and_the_position() {
    let (layout, sketch) = create_sketch();
    for explicit_component in [0, 1] {
        let position = create_position(&layout, 0, 4);
        let SplitShard { descriptor, blobs } =
            &split_sketch(&sketch, Sharing::new(4, explicit_component), &CONTEXT)[0];
        let blob = &blobs[1];
        let check = |position, blob: &[u8]| descriptor.check_component(&position, 1, blob);
        for index in 0..blob.len() {
            let mut altered = blob.to_vec();
            altered[index] ^= 1;
            assert!(check(position, &altered).is_err(), "byte {index} is not bound");
        }
        assert!(matches!(check(position, &blob[1..]), Err(ShareError::WrongSize { .. })));
        for other in [
            ShardPosition { context: [6; 32], ..position },
            ShardPosition { shard: 1, ..position },
            ShardPosition { shard: 99, ..position },
        ] {
            assert!(check(other, blob).is_err(), "{other:?}");
        }
        let moved = ShardDescriptor {
            commitments: vec![descriptor.commitments[1]; 4],
            ..descriptor.clone()
        };
        assert!(moved.check_component(&position, 2, blob).is_err());
    }
}

#[test]
fn id_binds_every_field_and_the_position() {
    let base = ShardDescriptor { commitments: vec![[0; 32]; 3], ..Default::default() };
    let descriptors = [
        base.clone(),
        ShardDescriptor { table_seed: [1; 16], ..base.clone() },
        ShardDescriptor { explicit_component: 1, ..base.clone() },
        ShardDescriptor { commitments: vec![[0; 32], [0; 32], [1; 32]], ..base.clone() },
        ShardDescriptor { commitments: vec![[0; 32]; 4], ..base.clone() },
        ShardDescriptor { witness_commitment: [1; 32], ..base.clone() },
    ];
    let mut ids = BTreeSet::from(descriptors.map(|descriptor| descriptor.compute_id(&CONTEXT, 0)));
    ids.extend([base.compute_id(&[6; 32], 0), base.compute_id(&CONTEXT, 1)]);
    assert_eq!(ids.len(), 8);
}

#[test]
fn committed_blob_of_an_unknown_format_is_refused() {
    let (layout, sketch) = create_sketch();
    let (position, blob) = (create_position(&layout, 0, 3), [9; 49]);
    let SplitShard { mut descriptor, blobs } =
        split_sketch(&sketch, Sharing::new(3, 0), &CONTEXT).remove(0);
    descriptor.commit_to_blobs(&position, &[&blobs[0][..], &blob, &blob]);
    let outcome = descriptor.check_component(&position, 1, &blob);
    assert_eq!(outcome, Err(ShareError::UnknownFormat { shard: 0, size: 49 }));
}

#[test]
fn one_seed_under_two_salts_shares_no_keystream_block() {
    let (layout, sketch) = create_sketch();
    let mut blob = split_sketch(&sketch, Sharing::new(3, 0), &CONTEXT)[0].blobs[1].to_vec();
    let first = read_component(&layout, 0, &blob, 0);
    blob[12] ^= 1;
    let second = read_component(&layout, 0, &blob, 0);
    let blocks: BTreeSet<_> = first.chunks_exact(16).collect();
    assert!(second.chunks_exact(16).all(|block| !blocks.contains(block)));
}
