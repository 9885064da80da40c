//! The gateway's store against a model of the results, under kills and power loss at any write, and
//! with full, old, corrupt and restored disks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ipnet::IpNet;
use jiff::Timestamp;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_blocklist::{Action, Blocklist, BlocklistSettings, Listings, PrefixSet};
use sodalis_history::*;
use sodalis_protocol::Epoch;
use sodalis_protocol::config::Timing;
use sodalis_simulation::world::{FileSystem, SimulatedDisk};
use sodalis_sketch::{Activity, Attributes, Kind, Source, Vector};

const HOST_COUNT: u8 = 24;
const WINDOW_EPOCH_COUNT: u64 = 4;
/// Short, so that a run has compactions and history segments.
const RETENTION: Duration = Duration::from_secs(200);
const FIRST_EPOCH: u64 = 180_000_000;

fn get_host(index: u8) -> IpNet {
    IpNet::new_assert([11, 0, index, 1].into(), 32)
}

/// Returns the action that the result of `epoch` states for a host, if it releases the host.
fn find_release(epoch: u64, index: u8) -> Option<Action> {
    let mut random = StdRng::seed_from_u64(epoch << 8 | u64::from(index));
    let is_released = epoch >= FIRST_EPOCH && random.random_ratio(u32::from(index) + 1, 30);
    is_released.then(|| if random.random_ratio(1, 8) { Action::RateLimit } else { Action::Block })
}

fn list_sources(epoch: u64) -> Vec<Source> {
    let create_source = |index| {
        let attributes = match find_release(epoch, index)? {
            Action::Block => Attributes::default().with_kind(Kind::Scan),
            _ => Attributes::default()
                .with_kind(Kind::Flood)
                .with_vectors([Vector::Ntp].into_iter().collect()),
        };
        Some(
            Source::new(IpNet::new_assert([11, 0, index, 0].into(), 24), 3, attributes)
                .with_hosts([get_host(index)]),
        )
    };
    (0..HOST_COUNT).filter_map(create_source).collect()
}

fn get_close_time(epoch: Epoch) -> Timestamp {
    Timestamp::from_second(10 * (epoch.0 as i64 + 1)).unwrap()
}

/// One run of the gateway. Each has another policy, so that a rollback changes the events.
struct Process {
    store: Store,
    disk: SimulatedDisk,
    protected_host: IpNet,
}

impl Process {
    fn start_on(file_system: Arc<Mutex<FileSystem>>, random: &mut StdRng) -> Self {
        let disk = SimulatedDisk { file_system, exited: Default::default() };
        disk.file_system.lock().operations_until_crash = None;
        let store = Store::new(Arc::new(disk.clone()), Timing::default(), RETENTION);
        Self { store, disk, protected_host: get_host(random.random_range(0..HOST_COUNT)) }
    }

    fn create_list(&self, epoch: u64) -> Blocklist {
        let (mut listings, settings) =
            (Listings::default(), BlocklistSettings { enforce: true, ..Default::default() });
        for epoch in epoch + 1 - WINDOW_EPOCH_COUNT..=epoch {
            listings.add_sources(Epoch(epoch), &list_sources(epoch), Epoch(0), 0, &settings);
        }
        let protected = PrefixSet::new([self.protected_host]);
        Blocklist::from_listings(
            listings.list_unexpired(Epoch(0), 3),
            std::iter::empty(),
            &protected,
            &settings,
            get_close_time,
        )
    }

    /// Applies the results up to `last_epoch`. `confirmed_epoch` follows the last successful update.
    fn apply_results(&self, last_epoch: u64, confirmed_epoch: &mut u64) -> Result<()> {
        let Position { generation, next_epoch, .. } = self.store.load_position()?;
        let next_epoch = next_epoch.map_or(FIRST_EPOCH, |epoch| epoch.0);
        assert!(next_epoch >= *confirmed_epoch, "a confirmed update is lost");
        for epoch in
            (self.store.addresses.get_next_epoch().0.max(FIRST_EPOCH)..=last_epoch).map(Epoch)
        {
            let (sources, activity) = (&list_sources(epoch.0), &Activity::default());
            let findings = EpochFindings::Published {
                sources,
                activity,
                enrichment: &Default::default(),
                own_sources: &[],
                first_unexpired_epoch: epoch,
            };
            let update = EpochUpdate {
                expected_epoch: if epoch.0 == FIRST_EPOCH { Epoch(0) } else { epoch },
                epoch,
                findings,
            };
            if epoch.0 < next_epoch {
                self.store.index_epoch(generation, &update)?;
            } else {
                let list = ListUpdate {
                    blocklist: &self.create_list(epoch.0),
                    next_epoch: epoch + 1,
                    past_time: None,
                };
                let time = get_close_time(Epoch(last_epoch));
                self.store.apply_update(Update {
                    generation,
                    time,
                    epoch: Some(update),
                    list: Some(list),
                })?;
                *confirmed_epoch = epoch.0 + 1;
            }
        }
        Ok(())
    }

    fn check_against_model(&self, last_epoch: u64, consumer: &Consumer) {
        let now = get_close_time(Epoch(last_epoch));
        let series =
            self.store.trends.read_series(Subject::ALL_SOURCES, Timestamp::MIN..now, None, now);
        let totals = series.unwrap().points.pop().unwrap().totals;
        let source_counts =
            (FIRST_EPOCH..=last_epoch).map(|epoch| list_sources(epoch).len() as u64);
        assert_eq!(
            (totals.epochs, totals.releases),
            (last_epoch + 1 - FIRST_EPOCH, source_counts.sum())
        );
        for (index, host) in (0..HOST_COUNT).map(|index| (index, get_host(index))) {
            let list_releases =
                |first| (first..=last_epoch).filter_map(|epoch| find_release(epoch, index));
            let action = list_releases(last_epoch + 1 - WINDOW_EPOCH_COUNT)
                .max_by_key(|&it| it == Action::RateLimit);
            assert_eq!(
                consumer.actions.get(&host).copied(),
                action.filter(|_| host != self.protected_host),
                "{host}"
            );
            let total = self.store.addresses.read_history(host).unwrap().total;
            assert_eq!(
                total.map_or(0, |it| it.counts.epoch_count as usize),
                list_releases(FIRST_EPOCH).count(),
                "{host}"
            );
        }
    }
}

/// Resumes after its last id, and starts again when the log refuses that.
#[derive(Default)]
struct Consumer {
    cursor: EventCursor,
    actions: BTreeMap<IpNet, Action>,
    served_lines: BTreeMap<EventId, String>,
}

impl Consumer {
    /// Returns whether it had to start again.
    fn read_events(&mut self, log: &EventLog) -> bool {
        let mut has_restarted = false;
        loop {
            let batch = log.read_batch(self.cursor.after_id).unwrap();
            if !self.cursor.advance_past(&batch) {
                (self.cursor, self.actions, has_restarted) =
                    (EventCursor::default(), BTreeMap::new(), true);
            } else if batch.lines.is_empty() {
                return has_restarted;
            } else {
                batch.lines.lines().for_each(|line| self.apply_event(line));
            }
        }
    }

    fn apply_event(&mut self, line: &str) {
        let Event { id, change, .. } = serde_json::from_str(line).unwrap();
        let highest_id = self.served_lines.keys().next_back().copied();
        match self.served_lines.insert(id, line.to_owned()) {
            Some(earlier_line) => assert_eq!(line, earlier_line, "one id names two events"),
            None => assert!(Some(id) > highest_id, "the ids do not increase"),
        }
        match change {
            Change::SourceListed(entry) | Change::SourceChanged(entry) => {
                self.actions.insert(entry.prefix, entry.action)
            }
            Change::SourceExpired { prefix, .. } => self.actions.remove(&prefix),
            change => panic!("unexpected event {change:?}"),
        };
    }
}

fn run_seed(seed: u64) {
    println!("seed={seed}");
    let random = &mut StdRng::seed_from_u64(seed);
    let (mut process, mut consumer) =
        (Process::start_on(Arc::default(), random), Consumer::default());
    let (file_system, mut old_disk) = (process.disk.file_system.clone(), FileSystem::default());
    let (mut confirmed_epoch, mut has_lost_data) = (0, false);
    for epoch in FIRST_EPOCH..FIRST_EPOCH + 120 {
        let fault = random.random_range(0..40);
        match fault {
            0..8 => file_system.lock().operations_until_crash = Some(random.random_range(0..30)),
            8 => old_disk = file_system.lock().take_backup(),
            9 => {
                let mut stream = Vec::new();
                if process.store.write_snapshot(&mut stream).is_ok() {
                    let disk =
                        SimulatedDisk { file_system: Arc::default(), exited: Default::default() };
                    save_snapshot(&stream[..], &disk).unwrap();
                    old_disk = disk.file_system.lock().take_backup();
                }
            }
            10 | 11 => {
                process.disk.exited.cancel();
                match fault {
                    10 => *file_system.lock() = old_disk.take_backup(),
                    _ => file_system.lock().corrupt_files(random),
                }
                (process, confirmed_epoch, has_lost_data) =
                    (Process::start_on(file_system.clone(), random), 0, true);
            }
            _ => {}
        }
        let is_full = (12..18).contains(&fault);
        file_system.lock().is_full = is_full;
        let outcome = process.apply_results(epoch, &mut confirmed_epoch);
        if process.disk.exited.is_cancelled() {
            if random.random() {
                file_system.lock().lose_power(random);
            }
            process = Process::start_on(file_system.clone(), random);
        } else if outcome.is_ok() || !is_full {
            outcome.unwrap();
            let has_restarted = consumer.read_events(&process.store.events);
            assert!(std::mem::take(&mut has_lost_data) || !has_restarted, "epoch={epoch}");
            process.check_against_model(epoch, &consumer);
        }
    }
}

#[test]
fn events_and_history_equal_the_results_under_disk_faults() {
    (0..12).for_each(run_seed);
}

#[test]
#[ignore = "a long sweep: cargo test -p sodalis-simulation --test gateway store -- --ignored"]
fn events_and_history_equal_the_results_for_many_seeds() {
    use rayon::prelude::*;
    (12..300).into_par_iter().for_each(run_seed);
}
