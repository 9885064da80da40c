//! A member that votes for whole ranges, to expose what two others report, is named first.

use std::net::{IpAddr, Ipv6Addr};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_sketch::{
    Attributes, Findings, InvalidShard, LayoutParameters, Level, Prefix, Report, Sketch,
    build_sketch,
};

use crate::support::{Consortium, get_ipv4_host};

const IPV6_SHARD: usize = 16;

/// Returns 200 hosts in 2a00::/13.
fn draw_hosts() -> Vec<IpAddr> {
    let rng = &mut StdRng::seed_from_u64(0);
    (0..200)
        .map(|_| Ipv6Addr::from_bits(0x2a00 << 112 | rng.random::<u128>() >> 13).into())
        .collect()
}

/// Merges `sweep`, as contributor 0, with two members that report `hosts`.
fn merge_with_two_reporters(consortium: &Consortium, sweep: Sketch, hosts: &[IpAddr]) -> Findings {
    let mut reports = vec![Report::default(); 4];
    for report in &mut reports[..2] {
        hosts.iter().for_each(|&host| report.add_host(host, 5, Attributes::default()));
    }
    let mut sketches = consortium.build_sketches(&reports);
    sketches.insert(0, sweep);
    consortium.merge_both_ways(&sketches)
}

fn name_sweeper(shard: usize) -> Vec<InvalidShard> {
    vec![InvalidShard { contributor_index: 0, shard }]
}

#[test]
fn sweep_of_allocated_ipv6_space_opens_nothing() {
    // Each case has the indices of the swept /12s in the root.
    let cases: [(_, &[usize]); 3] = [
        (None, &[1, 2, 3, 6, 7, 8, 9, 10]),
        (None, &[8]),
        (Some("2000::/3".parse().unwrap()), &[0x40, 0x41, 0x60, 0x63, 0x80, 0xa0, 0xa1, 0xc0]),
    ];
    for (ipv6_scope, blocks) in cases {
        let parameters = LayoutParameters { ipv6_scope, ..LayoutParameters::default() };
        let consortium = Consortium::new(&parameters, 3, 0);
        let mut sweep = Sketch::new(&consortium.layout);
        let bytes = sweep.get_shard_mut(IPV6_SHARD);
        bytes[consortium.layout.get_cell_count(IPV6_SHARD) / 8..].fill(0xff);
        blocks.iter().for_each(|block| bytes[block * 512..][..512].fill(0xff));
        let expected = Findings { invalid_shards: name_sweeper(IPV6_SHARD), ..Findings::default() };
        assert_eq!(merge_with_two_reporters(&consortium, sweep, &draw_hosts()), expected);
    }
}

#[test]
fn ipv6_sweep_under_a_sparse_root_opens_no_lower_level() {
    let consortium = Consortium::new(&LayoutParameters::default(), 3, 0);
    let mut report = Report::default();
    for index in 0x2a_0000..0x2a_0800 {
        report.add_vote(Prefix { level: Level::V6Slash24, index }, 1, Attributes::default());
    }
    let fillers: [fn(&mut [u8]); 2] =
        [|tables| tables.fill(0xff), |tables| StdRng::seed_from_u64(0).fill(tables)];
    for fill_tables in fillers {
        let (mut sweep, _) = build_sketch(&consortium.layout, &report);
        let root_size = consortium.layout.get_cell_count(IPV6_SHARD) / 8;
        fill_tables(&mut sweep.get_shard_mut(IPV6_SHARD)[root_size..]);
        let findings = merge_with_two_reporters(&consortium, sweep, &draw_hosts());
        assert_eq!(findings.invalid_shards, name_sweeper(IPV6_SHARD));
        assert!(findings.intermediate_prefixes.iter().all(|prefix| prefix.prefix_len() == 24));
        assert_eq!(findings.sources, []);
    }
}

/// The sweeper stores valid rows down to a level, as if earlier epochs had disclosed those prefixes.
#[test]
fn ipv6_sweep_is_named_at_the_first_level_without_rows() {
    const SLOT_COUNT: usize = 8704;
    let consortium = Consortium::new(&LayoutParameters::default(), 3, 0);
    let hosts = draw_hosts();
    for (known_length, opened_length) in [(24, 32), (32, 40), (48, 56)] {
        let mut report = Report::default();
        let prefixes = hosts.iter().flat_map(|&host| Prefix::list_containing(host));
        for prefix in prefixes.filter(|prefix| prefix.level.get_length() <= known_length) {
            report.add_vote(prefix, 1, Attributes::default());
        }
        let (mut sweep, _) = build_sketch(&consortium.layout, &report);
        // The table ends with 32 bytes of children, 8 of attributes and 1 of fingerprint a slot.
        let children_start = consortium.layout.get_shard_size(IPV6_SHARD) - 41 * SLOT_COUNT;
        sweep.get_shard_mut(IPV6_SHARD)[children_start..][..32 * SLOT_COUNT].fill(0xff);
        let findings = merge_with_two_reporters(&consortium, sweep, &hosts);
        assert_eq!(findings.invalid_shards, name_sweeper(IPV6_SHARD));
        let lengths = findings.intermediate_prefixes.iter().map(|prefix| prefix.prefix_len());
        assert_eq!(lengths.max(), Some(opened_length));
        assert!(findings.sources.iter().all(|source| source.hosts.is_empty()));
    }
}

#[test]
fn ipv4_sweep_under_a_sparse_root_exposes_no_host() {
    let parameters =
        LayoutParameters { ipv4_shard_count: Some(1), ..LayoutParameters::new_minimal() };
    let consortium = Consortium::new(&parameters, 3, 0);
    let mut sweep = Sketch::new(&consortium.layout);
    sweep.get_shard_mut(0)[..4].fill(0xff);
    sweep.get_shard_mut(0)[consortium.layout.get_cell_count(0) / 8..].fill(0xff);
    let hosts: Vec<_> = (0..32).map(|offset| get_ipv4_host(offset, 7 * offset as u8)).collect();
    let findings = merge_with_two_reporters(&consortium, sweep, &hosts);
    assert_eq!((findings.invalid_shards, findings.sources.len()), (name_sweeper(0), 32));
    assert!(findings.sources.iter().all(|source| source.hosts.is_empty()));
}
