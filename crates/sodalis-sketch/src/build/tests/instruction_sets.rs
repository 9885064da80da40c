//! The builder's loops give the same bytes with every instruction set.

use super::member::*;
use crate::vectorized::MAX_VECTOR_BITS;
use crate::{Parallelism, Report, SketchBuilder};

#[test]
fn shards_do_not_depend_on_the_vector_width() {
    let (member, mut report) = (Member::new(Some(create_key(0)), IPV4_SHARD, 0), Report::default());
    let layout = &member.layout;
    for index in 0..30_000 {
        let ipv4_source = get_source(layout, IPV4_SHARD, index % 20_000);
        for source in [ipv4_source, get_scattered_source(layout, index)] {
            add_prefix(&mut report, source, get_ordinary_weight(index));
        }
    }
    let [portable, avx2, avx512] = [128, 256, 512].map(|bits| {
        MAX_VECTOR_BITS.set(bits);
        let builder = SketchBuilder::new(
            layout,
            &[&report],
            member.create_secrets(),
            Parallelism::SEQUENTIAL,
        );
        [IPV4_SHARD, IPV6_SHARD].map(|it| builder.build_shard_with_seed(it, [1; 16]).bytes.to_vec())
    });
    assert!(portable == avx2 && portable == avx512);
}
