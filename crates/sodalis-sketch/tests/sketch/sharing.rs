use std::collections::BTreeSet;

use sodalis_sketch::{
    Layout, LayoutParameters, ShardDescriptor, ShardPosition, ShareError, Sketch, SplitShard,
    create_filler_shard, open_component, split_sketch,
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

fn create_position(layout: &Layout, shard: usize, explicit_component: usize) -> ShardPosition<'_> {
    ShardPosition { layout, context: CONTEXT, shard, explicit_component }
}

fn read_component(layout: &Layout, shard: usize, blob: &[u8], offset: usize) -> Vec<u8> {
    let mut bytes = vec![0xff; layout.get_shard_size(shard) - offset];
    open_component(layout, shard, blob).unwrap().read_bytes(offset, &mut bytes);
    bytes
}

#[test]
fn components_pass_their_checks_and_add_up_at_every_offset() {
    let (layout, sketch) = create_sketch();
    for explicit_component in 0..3 {
        for (shard, split) in split_sketch(&sketch, explicit_component, &CONTEXT).iter().enumerate()
        {
            let position = create_position(&layout, shard, explicit_component);
            let filler = create_filler_shard(&layout, shard, explicit_component, &CONTEXT);
            for (split, group) in [split, &filler].into_iter().cycle().zip([0, 0, 1, 1, 2, 2]) {
                let input =
                    split.descriptor.check_shares(&position, group, split.select_shares(group));
                assert_eq!(input.unwrap().id, split.descriptor.compute_id(&CONTEXT, shard));
            }
            for offset in (0..40).chain([layout.get_shard_size(shard) - 1]) {
                let [first, second, third] =
                    split.blobs.each_ref().map(|part| read_component(&layout, shard, part, offset));
                let sum = (0..first.len()).map(|index| first[index] ^ second[index] ^ third[index]);
                assert_eq!(sum.collect::<Vec<u8>>(), sketch.get_shard(shard)[offset..]);
            }
        }
    }
}

#[test]
fn no_salt_or_seed_repeats() {
    let (layout, sketch) = create_sketch();
    let mut shards =
        [sketch, create_sketch().1].map(|sketch| split_sketch(&sketch, 0, &CONTEXT)).concat();
    shards.extend([0, 0, 1].map(|shard| create_filler_shard(&layout, shard, 0, &CONTEXT)));
    let blobs = shards.iter().flat_map(|shard| &shard.blobs);
    let mut blocks: Vec<&[u8]> = blobs.flat_map(|blob| blob[1..].chunks_exact(16)).collect();
    blocks.extend(shards.iter().map(|shard| &shard.descriptor.table_seed[..]));
    assert_eq!(blocks.iter().collect::<BTreeSet<_>>().len(), blocks.len());
}

#[test]
fn two_components_of_a_sparse_shard_add_up_to_noise() {
    let (layout, sketch) = create_sketch();
    let components = &split_sketch(&sketch, 1, &CONTEXT)[0].blobs;
    for party in 0..3 {
        let [first, second] =
            [party, (party + 1) % 3].map(|index| read_component(&layout, 0, &components[index], 0));
        let set_count: u32 = first.iter().zip(&second).map(|(a, b)| (a ^ b).count_ones()).sum();
        let density = f64::from(set_count) / (8 * first.len()) as f64;
        assert!((0.47..0.53).contains(&density), "party {party} sees density {density}");
    }
}

#[test]
fn commitment_binds_every_byte_and_the_position() {
    let (layout, sketch) = create_sketch();
    for explicit_component in [0, 1] {
        let position = create_position(&layout, 0, explicit_component);
        let SplitShard { descriptor, blobs: [_, blob, _] } =
            &split_sketch(&sketch, explicit_component, &CONTEXT)[0];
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
        let moved = ShardDescriptor { commitments: [descriptor.commitments[1]; 3], ..*descriptor };
        assert!(moved.check_component(&position, 2, blob).is_err());
    }
}

#[test]
fn id_binds_every_field_and_the_position() {
    let base = ShardDescriptor::default();
    let descriptors = [
        base,
        ShardDescriptor { table_seed: [1; 16], ..base },
        ShardDescriptor { commitments: [[0; 32], [0; 32], [1; 32]], ..base },
        ShardDescriptor { witness_commitment: [1; 32], ..base },
    ];
    let mut ids = BTreeSet::from(descriptors.map(|descriptor| descriptor.compute_id(&CONTEXT, 0)));
    ids.extend([base.compute_id(&[6; 32], 0), base.compute_id(&CONTEXT, 1)]);
    assert_eq!(ids.len(), 6);
}

#[test]
fn committed_blob_of_an_unknown_format_is_refused() {
    let (layout, sketch) = create_sketch();
    let (position, blob) = (create_position(&layout, 0, 0), [9; 49]);
    let [explicit_blob, ..] = &split_sketch(&sketch, 0, &CONTEXT)[0].blobs;
    let descriptor = ShardDescriptor::from_blobs(&position, [0; 16], [explicit_blob, &blob, &blob]);
    let outcome = descriptor.check_component(&position, 1, &blob);
    assert_eq!(outcome, Err(ShareError::UnknownFormat { shard: 0, size: 49 }));
}

#[test]
fn one_seed_under_two_salts_shares_no_keystream_block() {
    let (layout, sketch) = create_sketch();
    let mut blob = split_sketch(&sketch, 0, &CONTEXT)[0].blobs[1].to_vec();
    let first = read_component(&layout, 0, &blob, 0);
    blob[12] ^= 1;
    let second = read_component(&layout, 0, &blob, 0);
    let blocks: BTreeSet<_> = first.chunks_exact(16).collect();
    assert!(second.chunks_exact(16).all(|block| !blocks.contains(block)));
}
