//! Spreads a member's records over the time of an epoch.

use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::filler::append_filler;
use crate::random::Key;
use crate::{DatagramSink, ExportStatistics, Exporter, Traffic};

/// At 5M records a second, one step's burst is about a quarter of a 4 MiB socket buffer.
const STEP_MILLIS: u32 = 5;
/// The least time from one step's datagrams to the next step's. After a stall the generator
/// catches up at 2.5 times its rate, instead of in one burst that could overflow a socket buffer.
const MIN_STEP_GAP_MILLIS: u64 = 2;
/// A step that is later than this part of an epoch sends no filler, so that a generator which
/// cannot keep its rate still sends its evidence in time.
const MAX_FILLER_LAG_PERCENT: u64 = 10;
/// Evidence is sent in this part of the epoch, so that it cannot arrive in another.
const EVIDENCE_START_PERCENT: u32 = 10;
const EVIDENCE_END_PERCENT: u32 = 60;

/// The time at which records are exported.
pub trait Clock {
    /// Blocks until `unix_millis` at least, and returns the time.
    fn wait_until(&mut self, unix_millis: u64) -> u64;
}

/// The wall clock, for live collectors.
pub struct SystemClock;

impl Clock for SystemClock {
    fn wait_until(&mut self, unix_millis: u64) -> u64 {
        let get_time = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        std::thread::sleep(Duration::from_millis(unix_millis).saturating_sub(get_time()));
        get_time().as_millis() as u64
    }
}

/// A clock that never waits, for files.
pub struct LogicalClock;

impl Clock for LogicalClock {
    fn wait_until(&mut self, unix_millis: u64) -> u64 {
        unix_millis
    }
}

/// What one generator sent in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochExport {
    pub epoch: u64,
    pub statistics: ExportStatistics,
    /// Whether the epoch closed before all evidence was sent, which invalidates the ground truth.
    pub is_late: bool,
}

/// One of a member's collectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub member_index: usize,
    pub collector_index: usize,
    /// The member's records are dealt evenly to this many collectors.
    pub collector_count: usize,
}

/// The router that exports one [`Feed`].
pub struct Generator<'a, S> {
    traffic: &'a Traffic,
    feed: Feed,
    exporter: Exporter<S>,
}

impl<'a, S: DatagramSink> Generator<'a, S> {
    pub fn new(traffic: &'a Traffic, feed: Feed, sink: S) -> Self {
        assert!(feed.collector_index < feed.collector_count, "{feed:?} has no such collector");
        let member = &traffic.members[feed.member_index];
        Self {
            traffic,
            feed,
            exporter: Exporter::new(sink, member.format, member.sampling_interval),
        }
    }

    /// Exports the records of `epoch`, which is at least `first_epoch`, paced by `clock`. Records
    /// that are not sent by its close are omitted, so none counts in another epoch.
    pub fn export_epoch(&mut self, epoch: u64, clock: &mut impl Clock) -> io::Result<EpochExport> {
        let Self { traffic, feed, exporter } = self;
        let member = &traffic.members[feed.member_index];
        let records_per_second = member.records_per_second / feed.collector_count as u64;
        let epoch_millis = u64::from(traffic.get_epoch_millis());
        let step_count = traffic.get_epoch_millis() / STEP_MILLIS;
        let evidence_steps =
            step_count * EVIDENCE_START_PERCENT / 100..step_count * EVIDENCE_END_PERCENT / 100;
        let filler_key = [feed.member_index as u64, feed.collector_index as u64, epoch]
            .into_iter()
            .fold(traffic.address_key, Key::derive_key);
        let mut export = EpochExport { epoch, statistics: Default::default(), is_late: false };
        let mut collector_indices = (0..feed.collector_count).cycle();
        let (mut scheduled_count, mut min_start_millis) = (0, 0);
        let mut records = Vec::new();
        for step in 0..step_count {
            let elapsed_millis = u64::from(step * STEP_MILLIS);
            let due_millis = epoch * epoch_millis + elapsed_millis;
            let now_millis = clock.wait_until(due_millis.max(min_start_millis));
            if now_millis / epoch_millis > epoch {
                export.is_late = step < evidence_steps.end;
                break;
            }
            records.clear();
            if evidence_steps.contains(&step) {
                let slice = (step - evidence_steps.start, evidence_steps.len() as u32);
                traffic.append_evidence(member, epoch, slice, &mut records);
                records.retain(|_| collector_indices.next() == Some(feed.collector_index));
            }
            scheduled_count += records.len() as u64;
            let due_count = records_per_second * (elapsed_millis + u64::from(STEP_MILLIS)) / 1000;
            let filler_count = due_count.saturating_sub(scheduled_count);
            scheduled_count += filler_count;
            if now_millis <= due_millis + epoch_millis * MAX_FILLER_LAG_PERCENT / 100 {
                let key = filler_key.derive_key(step.into());
                append_filler(traffic, member, key, filler_count as usize, &mut records);
            }
            if !records.is_empty() {
                min_start_millis = now_millis + MIN_STEP_GAP_MILLIS;
            }
            export.statistics += exporter.export_records(&records, now_millis)?;
        }
        Ok(export)
    }

    pub fn into_sink(self) -> S {
        self.exporter.into_sink()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Format, Scenario, TrafficParameters};

    const EPOCH: u64 = 1000;
    const START_MILLIS: u64 = EPOCH * 10_000;

    /// A clock that stands still during `stall`.
    struct StallingClock {
        stall: std::ops::Range<u64>,
    }

    impl Clock for StallingClock {
        fn wait_until(&mut self, unix_millis: u64) -> u64 {
            if self.stall.contains(&unix_millis) { self.stall.end } else { unix_millis }
        }
    }

    /// The time and size of each batch.
    impl DatagramSink for Vec<(u64, usize)> {
        fn write_batch(&mut self, batch: &[u8], _: usize, unix_millis: u64) -> io::Result<()> {
            self.push((unix_millis, batch.len()));
            Ok(())
        }
    }

    fn export_with_stall(stall_millis: u64) -> (EpochExport, Vec<(u64, usize)>) {
        let parameters = TrafficParameters {
            seed: 1,
            scenario: Scenario::Light,
            member_count: 1,
            epoch_seconds: 10,
            first_epoch: EPOCH,
            records_per_second: 200_000,
            formats: vec![Format::Ipfix],
            is_stateless: false,
        };
        let traffic = Traffic::new(parameters).unwrap();
        let feed = Feed { member_index: 0, collector_index: 0, collector_count: 1 };
        let mut generator = Generator::new(&traffic, feed, Vec::new());
        let stall = START_MILLIS + 3000..START_MILLIS + 3000 + stall_millis;
        let export = generator.export_epoch(EPOCH, &mut StallingClock { stall }).unwrap();
        (export, generator.into_sink())
    }

    #[test]
    fn short_stall_loses_no_record_and_causes_no_burst() {
        let get_burst_bytes = |batches: &[(u64, usize)]| {
            let bursts = batches.chunk_by(|a, b| a.0 == b.0);
            bursts.map(|burst| burst.iter().map(|batch| batch.1).sum::<usize>()).max().unwrap()
        };
        let ((steady, steady_batches), (stalled, stalled_batches)) =
            (export_with_stall(0), export_with_stall(900));
        assert_eq!(stalled.statistics.record_count, steady.statistics.record_count);
        assert!(get_burst_bytes(&stalled_batches) < 2 * get_burst_bytes(&steady_batches));
    }

    #[test]
    fn no_record_is_sent_after_the_close() {
        for (stall_millis, is_late) in [(5000, false), (7000, true), (20_000, true)] {
            let (export, batches) = export_with_stall(stall_millis);
            assert_eq!(export.is_late, is_late, "stall_millis={stall_millis}");
            assert!(batches.iter().all(|batch| batch.0 / 10_000 == EPOCH));
        }
    }
}
