//! The size of a store whose retention is short.

use ipnet::IpNet;
use sodalis_blocklist::{Blocklist, BlocklistSettings, Listings, PrefixSet};
use sodalis_sketch::{Attributes, Kind};

use super::*;
use crate::tables::ALL_TABLES;

const EPOCHS_PER_DAY: u64 = 8640;

fn count_rows(store: &Store) -> Vec<(&'static str, usize)> {
    let count_table = |table: &'static dyn crate::tables::UntypedTable| {
        let mut row_count = 0;
        let mut count_row = |_: [&[u8]; 2]| {
            row_count += 1;
            Ok(())
        };
        store.database.read_snapshot(|it| table.visit_rows(it, &mut count_row)).unwrap();
        (table.get_name(), row_count)
    };
    ALL_TABLES.map(count_table).into()
}

/// The address history is deleted by whole days, so it grows during each.
#[test]
fn only_the_trends_grow_from_one_day_to_the_next() {
    let directory = TempDir::new().unwrap();
    let disk = Arc::new(SystemDisk::open_directory(directory.path()).unwrap());
    let store = Store::new(disk, Timing::default(), Duration::from_secs(120));
    store.load_position().unwrap();
    let settings =
        BlocklistSettings { enforce: true, include_prefixes: true, ..Default::default() };
    let get_time = |epoch: Epoch| Timestamp::from_second(10 * epoch.0 as i64).unwrap();
    let mut next_epoch = Epoch(0);
    let [_, mut second_counts, mut third_counts] = [0, 1, 2].map(|day| {
        for (offset, index) in (0..EPOCHS_PER_DAY).step_by(120).zip(0..) {
            let epoch = Epoch((20_800 + day) * EPOCHS_PER_DAY + offset);
            while next_epoch > Epoch(0) && next_epoch < epoch {
                let update = create_epoch_update(next_epoch, &[]);
                store
                    .index_epoch(0, &EpochUpdate { findings: EpochFindings::Absent, ..update })
                    .unwrap();
                next_epoch = next_epoch + 1;
            }
            let prefix = IpNet::new_assert([11, day as u8, index, 0].into(), 24);
            let sources = [Source::new(prefix, 3, Attributes::default().with_kind(Kind::Scan))];
            let mut listings = Listings::default();
            listings.add_sources(epoch, &sources, Epoch(0), 0, &settings);
            let (listings, protected) =
                (listings.list_unexpired(Epoch(0), 3), PrefixSet::default());
            let blocklist = &Blocklist::from_listings(
                listings,
                std::iter::empty(),
                &protected,
                &settings,
                get_time,
            );
            let list = Some(ListUpdate { blocklist, next_epoch: epoch + 1, past_time: None });
            let update =
                EpochUpdate { expected_epoch: next_epoch, ..create_epoch_update(epoch, &sources) };
            store
                .apply_update(Update {
                    generation: 0,
                    time: get_time(epoch),
                    epoch: Some(update),
                    list,
                })
                .unwrap();
            next_epoch = epoch + 1;
        }
        count_rows(&store)
    });
    for counts in [&mut second_counts, &mut third_counts] {
        counts.retain(|&(name, _)| name != "trend_blocks");
    }
    assert_eq!(second_counts, third_counts);
    assert!(third_counts.iter().filter(|&&(_, count)| count > 0).count() >= 5, "{third_counts:?}");
}
