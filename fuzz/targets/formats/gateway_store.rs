//! The gateway's database: the stream that a backup saves, and the values in its rows.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use jiff::Timestamp;
use sodalis_blocklist::{BlocklistSettings, Enrichment};
use sodalis_history::{
    Dimension, EpochFindings, EpochUpdate, RankingOrder, Store, Subject, Update, save_snapshot,
};
use sodalis_host::Disk;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_protocol::ledger::EpochResult;
use sodalis_simulation::world::SimulatedDisk;

use crate::fixtures::{list_archived_files, read_latest, read_latest_text};

const ZSTD_MAGIC: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
/// Follows the fixture's epochs.
const LAST_EPOCH: Epoch = Epoch(180_000_400);

/// The fixture's database, with further epochs that fill the address history and the trends.
static SNAPSHOT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let archive = read_latest("history/data.tar.gz");
    let files = list_archived_files(flate2::read::GzDecoder::new(&archive[..]));
    let file = files.iter().find(|(path, _)| path.ends_with(Store::FILE_NAME)).unwrap();
    let disk = create_disk();
    disk.write_file(Store::FILE_NAME, &[&file.1]).unwrap();
    let (store, mut snapshot) = (create_store(disk), Vec::new());
    let first_epoch = store.load_position().unwrap().next_epoch.unwrap();
    (first_epoch.0..LAST_EPOCH.0).for_each(|epoch| add_epoch(&store, Epoch(epoch)).unwrap());
    store.write_snapshot(&mut snapshot).unwrap();
    snapshot
});

fn create_disk() -> Arc<dyn Disk> {
    Arc::new(SimulatedDisk { file_system: Default::default(), exited: Default::default() })
}

fn create_store(disk: Arc<dyn Disk>) -> Store {
    Store::new(disk, Timing::default(), Duration::from_secs(86_400))
}

fn get_time(epoch: Epoch) -> Timestamp {
    Timestamp::from_second(10 * epoch.0 as i64).unwrap()
}

fn add_epoch(store: &Store, epoch: Epoch) -> anyhow::Result<()> {
    static RESULT: LazyLock<EpochResult> = LazyLock::new(|| {
        let results = read_latest_text("cluster/results.jsonl");
        serde_json::from_str(results.lines().next().unwrap()).unwrap()
    });
    let findings = EpochFindings::Published {
        sources: &RESULT.sources,
        activity: &RESULT.activity,
        enrichment: &Enrichment::default(),
        own_sources: &[],
        first_unexpired_epoch: epoch,
    };
    let update = EpochUpdate { expected_epoch: epoch, epoch, findings };
    store.index_epoch(0, &update)?;
    let time = get_time(epoch);
    store.apply_update(Update { generation: 0, time, epoch: Some(update), list: None }).map(drop)
}

pub fn list_snapshot_seeds() -> Vec<Vec<u8>> {
    vec![SNAPSHOT.clone()]
}

pub fn read_snapshot(input: &[u8]) {
    let disk = create_disk();
    if save_snapshot(input, &*disk).is_err() {
        return;
    }
    let (store, now) = (create_store(disk), get_time(LAST_EPOCH));
    let (times, prefix) = (get_time(Epoch(179_990_000))..now, "11.0.0.0/8".parse().unwrap());
    _ = store.load_position();
    _ = store.list_entries(Epoch(0));
    _ = store.list_sent_bans(true, &BlocklistSettings::default(), now);
    _ = store.read_own_reports();
    _ = store.events.read_batch(0);
    _ = store.events.find_cursor_at(times.start);
    _ = store.addresses.read_history(prefix);
    _ = store.addresses.list_hosts(&[prefix], Epoch(0));
    _ = store.trends.read_series(Subject::ALL_SOURCES, times.clone(), None, now);
    for dimension in [Dimension::Port, Dimension::Service, Dimension::Vector, Dimension::Asn] {
        _ = store.trends.read_ranking(dimension, times.clone(), RankingOrder::Increase, 9, now);
    }
    _ = add_epoch(&store, LAST_EPOCH);
}

/// Splits [`SNAPSHOT`] around each value: what precedes its length, the value, and the rest.
fn list_values() -> Vec<[&'static [u8]; 3]> {
    let read_number = |offset| u32::from_le_bytes(*SNAPSHOT[offset..].first_chunk().unwrap());
    let (mut values, mut offset) = (Vec::new(), 4);
    while read_number(offset) != u32::MAX {
        let start = offset + 12 + read_number(offset + 4) as usize;
        offset = start + read_number(start - 4) as usize;
        values.push([&SNAPSHOT[..start - 4], &SNAPSHOT[start..offset], &SNAPSHOT[offset..]]);
    }
    values
}

/// Returns what precedes the last Zstandard frame of `value`, and that frame.
fn split_last_frame(value: &[u8]) -> Option<(&[u8], &[u8])> {
    Some(value.split_at(value.windows(ZSTD_MAGIC.len()).rposition(|bytes| bytes == ZSTD_MAGIC)?))
}

pub fn list_value_seeds() -> Vec<Vec<u8>> {
    let create_seed = |([_, value, _], index): ([&[u8]; 3], u8)| {
        let content = split_last_frame(value).and_then(|(_, frame)| zstd::decode_all(frame).ok());
        [vec![index], content.unwrap_or(value.to_vec())].concat()
    };
    list_values().into_iter().zip(0..=u8::MAX).map(create_seed).collect()
}

/// The input is the index of a row, and the last field of its value before the compression.
pub fn read_with_value(input: &[u8]) {
    let Some((&index, content)) = input.split_first() else { return };
    let Some(&[before, value, after]) = list_values().get(usize::from(index)) else { return };
    let value = match split_last_frame(value) {
        Some((head, _)) => [head, &zstd::bulk::compress(content, 1).unwrap()].concat(),
        None => content.to_vec(),
    };
    read_snapshot(&[before, &(value.len() as u32).to_le_bytes(), &value, after].concat());
}
