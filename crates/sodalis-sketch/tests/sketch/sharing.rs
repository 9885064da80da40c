use std::collections::BTreeSet;

use sodalis_sketch::{
    Component, ComponentId, Layout, LayoutParameters, ShareError, Sketch, check_component,
    compute_commitment, open_component, split_sketch,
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

fn read_component(layout: &Layout, shard: usize, component: &Component, offset: usize) -> Vec<u8> {
    let mut bytes = vec![0xff; layout.get_shard_size(shard) - offset];
    open_component(layout, shard, &component.blob).unwrap().read_bytes(offset, &mut bytes);
    bytes
}

#[test]
fn components_pass_their_checks_and_add_up_at_every_offset() {
    let (layout, sketch) = create_sketch();
    for explicit_component in 0..3 {
        for (shard, components) in
            split_sketch(&sketch, explicit_component, &CONTEXT).iter().enumerate()
        {
            for (component, Component { blob, commitment }) in components.iter().enumerate() {
                let id = ComponentId { context: CONTEXT, shard, component };
                assert_eq!(
                    check_component(&layout, &id, explicit_component, blob, commitment),
                    Ok(())
                );
            }
            for offset in (0..40).chain([layout.get_shard_size(shard) - 1]) {
                let [first, second, third] =
                    components.each_ref().map(|part| read_component(&layout, shard, part, offset));
                let sum = (0..first.len()).map(|index| first[index] ^ second[index] ^ third[index]);
                assert_eq!(sum.collect::<Vec<u8>>(), sketch.get_shard(shard)[offset..]);
            }
        }
    }
}

#[test]
fn no_salt_or_seed_repeats() {
    let (_, sketch) = create_sketch();
    let shares = [(); 2].map(|()| split_sketch(&sketch, 0, &CONTEXT));
    let blobs = shares.iter().flatten().flatten().map(|component| &component.blob);
    let blocks: Vec<&[u8]> = blobs.flat_map(|blob| blob[1..].chunks_exact(16)).collect();
    assert_eq!(blocks.iter().collect::<BTreeSet<_>>().len(), blocks.len());
}

#[test]
fn two_components_of_a_sparse_shard_add_up_to_noise() {
    let (layout, sketch) = create_sketch();
    let components = &split_sketch(&sketch, 1, &CONTEXT)[0];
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
    let id = ComponentId { context: CONTEXT, shard: 0, component: 1 };
    for explicit_component in [0, 1] {
        let Component { blob, commitment } =
            &split_sketch(&sketch, explicit_component, &CONTEXT)[0][1];
        let check =
            |id, blob: &[u8]| check_component(&layout, &id, explicit_component, blob, commitment);
        for index in 0..blob.len() {
            let mut altered = blob.to_vec();
            altered[index] ^= 1;
            assert!(check(id, &altered).is_err(), "byte {index} is not bound");
        }
        assert!(matches!(check(id, &blob[1..]), Err(ShareError::WrongSize { .. })));
        for other_id in [
            ComponentId { context: [6; 32], ..id },
            ComponentId { shard: 1, ..id },
            ComponentId { shard: 99, ..id },
            ComponentId { component: 2, ..id },
        ] {
            assert_ne!(compute_commitment(&other_id, blob), *commitment, "{other_id:?}");
            assert!(check(other_id, blob).is_err(), "{other_id:?}");
        }
    }
}

#[test]
fn committed_blob_of_an_unknown_format_is_refused() {
    let (layout, _) = create_sketch();
    let (id, blob) = (ComponentId { context: CONTEXT, shard: 0, component: 1 }, [9; 49]);
    let outcome = check_component(&layout, &id, 0, &blob, &compute_commitment(&id, &blob));
    assert_eq!(outcome, Err(ShareError::UnknownFormat { shard: 0, size: 49 }));
}
