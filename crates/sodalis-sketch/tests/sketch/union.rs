//! A sketch of several reports.

use sodalis_sketch::{
    Attributes, Kind, Layout, LayoutParameters, Parallelism, Report, Sketch, SketchBuilder, Vector,
    build_sketch,
};

#[test]
fn sketch_of_two_reports_has_the_votes_and_highest_levels_of_both() {
    let [mut first, mut second, mut union] = <[Report; 3]>::default();
    for (report, own_host, kind, port, vector) in [
        (&mut first, "11.0.1.1", Kind::Scan, "tcp/23", Vector::Syn),
        (&mut second, "2a00:1::", Kind::Flood, "udp/53", Vector::Udp),
    ] {
        for report in [report, &mut union] {
            for host in [own_host, "11.0.0.7"] {
                report.add_host(host.parse().unwrap(), 1, Attributes::default().with_kind(kind));
            }
            report.activity.probed_ports.push((port.parse().unwrap(), 1));
            report.activity.spoofed_floods.insert_flag(vector);
        }
    }
    // Each sum would reach the next level.
    for (report, rate, count) in
        [(&mut first, 900_000, 3), (&mut second, 100_000, 15), (&mut union, 900_000, 15)]
    {
        let activity = &mut report.activity;
        activity.flood_rates.insert(Vector::Syn, rate);
        (activity.flooded_destination_count, activity.probed_address_count) = (count, count);
        activity.probed_port_count = count;
    }

    let layout = Layout::new(&LayoutParameters::new_minimal(), &[7; 32], 1);
    let expected = build_sketch(&layout, &union).0;
    let builder = SketchBuilder::new(&layout, &[&first, &second], None, Parallelism::SEQUENTIAL);
    let seeds = expected.shards.iter().map(|shard| shard.table_seed).enumerate();
    let actual = Sketch {
        shards: seeds.map(|(shard, seed)| builder.build_shard_with_seed(shard, seed)).collect(),
    };
    for shard in 0..layout.get_shard_count() {
        assert!(actual.get_shard(shard) == expected.get_shard(shard), "shard {shard} differs");
    }
}
