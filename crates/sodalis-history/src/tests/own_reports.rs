use ipnet::IpNet;
use sodalis_blocklist::{Blocklist, BlocklistSettings, Evidence, Listing, PrefixSet};
use sodalis_sketch::{Attributes, Prefix, Report};

use super::*;

#[test]
fn value_matches_each_entry_of_both_families_with_its_own_source() {
    let directory = TempDir::new().unwrap();
    let disk = Arc::new(SystemDisk::open_directory(directory.path()).unwrap());
    let store = Store::new(disk, Timing::default(), Duration::from_secs(86_400));
    let mut own_reports = store.read_own_reports().unwrap();
    for (epoch, hosts) in [(1, ["11.0.0.9", "2a00:1:2::9"]), (5, ["200.0.2.9", "2400:1:1::9"])] {
        let mut report = Report::default();
        for prefix in hosts.iter().flat_map(|it| Prefix::list_containing(it.parse().unwrap())) {
            report.add_vote(prefix, 1, Attributes::default());
        }
        own_reports.add_report(Epoch(epoch), &report, Epoch(0)).unwrap();
    }
    let prefixes = [
        "11.0.0.1/32",
        "11.0.1.0/24",
        "200.0.2.1/32",
        "200.0.2.2/32",
        "2400:1:1:7::/64",
        "2a00:1:2::/48",
        "2a00:1:3::/64",
    ];
    let listings = prefixes.iter().map(|prefix| Listing {
        prefix: prefix.parse::<IpNet>().unwrap(),
        first_epoch: Epoch(2),
        last_epoch: Epoch(2),
        held_epoch_count: 0,
        evidence: Evidence::default(),
    });
    let (protected, settings) = (PrefixSet::default(), BlocklistSettings::default());
    let blocklist =
        Blocklist::from_listings(listings, std::iter::empty(), &protected, &settings, |_| {
            Timestamp::UNIX_EPOCH
        });
    let value = own_reports.compute_value(&blocklist, 10);
    assert_eq!([value.entry_count, value.unreported_count, value.listed_first_count], [7, 2, 3]);
    assert_eq!(value.median_lead_seconds, Some(30));
}
