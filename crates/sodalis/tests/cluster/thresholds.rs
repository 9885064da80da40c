//! What is released, from flow records over UDP to a gateway's API.

use sodalis_protocol::ledger::Status;

use crate::support::{TestCluster, create_flood, create_probes, format_all, list_prefixes};

#[test]
fn a_source_needs_three_members_at_the_count_threshold() {
    let cluster = TestCluster::start_processes("");
    // The counts of each source at m01 to m05.
    let probe_counts = [
        ("11.0.2.7", [50, 50, 0, 0, 0]),
        ("11.0.3.7", [5, 0, 4, 0, 3]),
        ("11.0.4.7", [5, 5, 2, 2, 2]),
        ("2a00:2::7", [0, 0, 0, 5, 5]),
        ("2a00:3::7", [0, 5, 5, 5, 0]),
    ];
    let flood_counts = [
        ("11.1.2.7", [0, 0, 500, 500, 0]),
        ("11.1.3.7", [2, 2, 2, 0, 0]),
        ("11.1.4.7", [2, 2, 1, 1, 1]),
    ];
    let create_records = |index: usize| {
        let probes =
            probe_counts.map(|(source, counts)| create_probes(index, source, counts[index]));
        let floods = flood_counts.into_iter().filter(|(_, counts)| counts[index] > 0);
        let floods = floods.flat_map(|(source, counts)| create_flood(index, source, counts[index]));
        let own_attacker = create_flood(index, &format!("11.2.{index}.7"), 200);
        probes.concat().into_iter().chain(floods).chain(own_attacker).collect()
    };

    let result = cluster.publish_records(&(0..5).map(create_records).collect::<Vec<_>>());

    assert_eq!(list_prefixes(&result), ["11.0.3.0/24", "11.1.3.0/24", "2a00:3::/48"]);
    let hosts = result.sources.iter().flat_map(|source| &source.hosts);
    assert_eq!(format_all(hosts), ["11.0.3.7/32", "11.1.3.7/32", "2a00:3::/64"]);
    assert_eq!(format_all(result.sources[0].services.iter_flags()), ["telnet"]);
    assert_eq!(format_all(result.sources[1].vectors.iter_flags()), ["ntp"]);
}

#[test]
fn four_contributors_are_withheld_and_five_are_published() {
    let mut cluster = TestCluster::start_processes("");
    let records: Vec<_> = (0..4).map(|index| create_probes(index, "11.0.3.7", 5)).collect();
    cluster.kill_process("m05");

    let named_records: Vec<_> =
        ["m01", "m02", "m03", "m04"].into_iter().zip(records.clone()).collect();
    let withheld = cluster.send_continuously(&named_records, || cluster.wait_for_contributors(4));
    assert_eq!(withheld.status, Status::Withheld);
    assert_eq!(format_all(&withheld.contributors), ["m01", "m02", "m03", "m04"]);
    assert!(withheld.sources.is_empty() && withheld.intermediate_prefixes.is_empty());
    assert_eq!(withheld.activity, Default::default());

    cluster.restart_process("m05");
    let published = cluster.publish_records(&records);
    assert_eq!((published.status, published.contributors.len()), (Status::Published, 5));
    assert_eq!(list_prefixes(&published), ["11.0.3.0/24"]);
}
