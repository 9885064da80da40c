//! The one task that applies results to the store, each in one transaction. The blocklist does not
//! wait for it, so enforcement continues while the disk is full or hangs.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;

use ipnet::IpNet;
use jiff::Timestamp;
use sodalis_blocklist::{Blocklist, Enrichment, Evidence, StoredEntry};
use sodalis_history::{EpochFindings, EpochUpdate, ListUpdate, Position, Update};
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::{EpochResult, Status};

use super::MaterializedViews;
use super::lost_events::PendingLoss;
use super::past_lists::PastLists;
use crate::blocklist::{BlocklistVersion, Readiness};
use crate::clock::convert_to_timestamp;
use crate::results::EntryCursor;

/// The owned form of an [`EpochUpdate`].
#[derive(Clone)]
struct LoadedEpoch {
    expected_epoch: Epoch,
    epoch: Epoch,
    /// `None` if nobody retains the findings.
    result: Option<Arc<EpochResult>>,
    enrichment: Arc<Enrichment>,
    own_sources: Arc<[(IpNet, Evidence)]>,
    first_unexpired_epoch: Epoch,
}

/// The owned form of a [`ListUpdate`].
#[derive(Clone)]
struct LoadedList {
    blocklist: Arc<Blocklist>,
    next_epoch: Epoch,
    past_time: Option<Timestamp>,
}

impl LoadedEpoch {
    fn to_update(&self) -> EpochUpdate<'_> {
        let findings = match &self.result {
            Some(result) if result.status == Status::Published => EpochFindings::Published {
                sources: &result.sources,
                activity: &result.activity,
                enrichment: &self.enrichment,
                own_sources: &self.own_sources,
                first_unexpired_epoch: self.first_unexpired_epoch,
            },
            Some(_) => EpochFindings::Absent,
            None => EpochFindings::Unavailable,
        };
        EpochUpdate { expected_epoch: self.expected_epoch, epoch: self.epoch, findings }
    }
}

impl LoadedList {
    fn to_update(&self) -> ListUpdate<'_> {
        ListUpdate {
            blocklist: &self.blocklist,
            next_epoch: self.next_epoch,
            past_time: self.past_time,
        }
    }
}

impl MaterializedViews {
    /// Returns the entries before the start. It is empty if the gateway was stopped for so long that
    /// listings may have been interrupted.
    pub(super) async fn read_previous_entries(&self) -> Vec<StoredEntry> {
        let (store, window_start) =
            (self.store.clone(), self.blocklist.get_window_start(self.gateway.get_current_epoch()));
        // `update_store` reports an unreadable store.
        self.gateway
            .host
            .run_blocking(move || store.list_entries(window_start))
            .await
            .unwrap_or_default()
    }

    /// Returns the first epoch that the store awaits, or `None` until it has been compared with the ledger.
    pub fn get_next_event_epoch(&self) -> Option<Epoch> {
        *self.next_event_epoch.lock()
    }

    pub(super) async fn update_store(&self) -> Infallible {
        loop {
            let generation = self.load_position().await.generation;
            tokio::select! {
                biased;
                () = self.store.wait_for_replacement(generation) => {}
                never = self.follow_blocklist(generation) => return never,
                never = self.save_expiring_history(generation) => return never,
                never = self.report_corrupt_store() => return never,
            }
            self.is_history_loaded.send_replace(false);
            self.events.set_current(false);
            // The cancelled operations will not report their end.
            self.storage_errors.lock().clear();
        }
    }

    async fn load_position(&self) -> Position {
        let store = self.store.clone();
        self.retry_storage_job("read the events and the history", move || store.load_position())
            .await
    }

    /// Events are appended only once the ledger has caught up and the time is known. Whenever there
    /// are none to append, the address history catches up.
    async fn follow_blocklist(&self, generation: u64) -> Infallible {
        // After a start, the blocklist and the history both decode old results. Enforcement goes first.
        let mut listed_epoch = self.blocklist.wait_for_blocklist().await.summary.epoch;
        let (mut versions, mut position, mut end_epoch) =
            (self.blocklist.follow_versions(), None, Epoch(0));
        let mut history_cursor = EntryCursor::new(&self.gateway.ledger, Epoch(0));
        loop {
            let history_epoch = self.store.addresses.get_next_epoch();
            self.is_history_loaded.send_replace(listed_epoch < Some(history_epoch));
            if history_cursor.get_next_epoch() != history_epoch {
                history_cursor = EntryCursor::new(&self.gateway.ledger, history_epoch);
            }
            tokio::select! {
                biased;
                version = versions.wait_for_readiness(Readiness::Loading) => {
                    end_epoch = version.epochs.end;
                    if version.readiness == Readiness::Confirmed && self.blocklist.is_restoration_delayed() {
                        self.blocklist.complete_restoration(&self.read_previous_entries().await).await;
                    } else if version.readiness == Readiness::Confirmed {
                        let (position, loss_search) = match &mut position {
                            Some(position) => position,
                            None => {
                                listed_epoch = version.blocklist.summary.epoch;
                                self.is_history_loaded.send_replace(listed_epoch < Some(history_epoch));
                                position.insert(self.prepare_event_log(generation).await)
                            }
                        };
                        self.continue_loss_search(loss_search).await;
                        self.apply_version(position, version).await;
                    }
                }
                epoch = self.load_epoch(&mut history_cursor, "the address history"), if history_epoch < end_epoch => {
                    let store = self.store.clone();
                    let index = move || store.index_epoch(generation, &epoch.to_update());
                    self.retry_storage_job("extend the address history", index).await;
                }
            }
        }
    }

    async fn prepare_event_log(&self, generation: u64) -> (Position, Option<PendingLoss>) {
        let (store, gateway) = (self.store.clone(), self.gateway.clone());
        let import = move || store.import_events(gateway.get_time());
        let position = self.retry_storage_job("restore the events of a backup", import).await;
        self.check_misp_exit(position.next_epoch).await;
        (Position { generation, ..position }, self.check_for_lost_events(position.next_epoch).await)
    }

    /// Applies the epochs from `position` to the end of `version`, and that version's list.
    async fn apply_version(&self, position: &mut Position, version: BlocklistVersion) {
        let BlocklistVersion { blocklist, epochs, .. } = version;
        let Position { generation, next_epoch, next_listed_epoch } = *position;
        let next_epoch = next_epoch.unwrap_or_else(|| self.get_window_start());
        *self.next_event_epoch.lock() = Some(next_epoch);
        // The gateway was stopped or cut off, or could not write the store.
        let first_missed_epoch = next_listed_epoch.filter(|&epoch| {
            epoch < if self.events.is_current() { epochs.start } else { epochs.end }
        });
        let mut past_lists = match first_missed_epoch {
            Some(epoch) => Some(PastLists::load_before_epoch(self, epoch).await),
            None => None,
        };
        let mut current_list =
            Some(LoadedList { blocklist, next_epoch: epochs.end, past_time: None });
        let mut cursor = EntryCursor::new(
            &self.gateway.ledger,
            next_epoch.min(first_missed_epoch.unwrap_or(next_epoch)),
        );
        while cursor.get_next_epoch() < epochs.end {
            let loaded = self.load_epoch(&mut cursor, "the event log").await;
            let (epoch, consortium) = (loaded.epoch, self.gateway.get_consortium());
            let list = match (&mut past_lists, &loaded.result) {
                (None, _) => current_list.take_if(|_| epoch + 1 == epochs.end),
                (Some(lists), Some(result)) if epoch < epochs.end => {
                    let past_time = Some(convert_to_timestamp(consortium.get_close_millis(epoch)));
                    let blocklist = lists.derive_list(result.clone()).await;
                    blocklist.map(|blocklist| LoadedList {
                        blocklist,
                        next_epoch: epoch + 1,
                        past_time,
                    })
                }
                _ => None,
            };
            self.commit_update(generation, Some(loaded), list).await;
            *self.next_event_epoch.lock() = Some(next_epoch.max(epoch + 1));
        }
        if current_list.is_some() {
            self.commit_update(generation, None, current_list).await;
        }
        position.next_epoch = Some(next_epoch.max(cursor.get_next_epoch()));
        position.next_listed_epoch = next_listed_epoch.max(Some(epochs.end));
        self.events.set_current(true);
    }

    /// Waits for the next entry of `cursor`, and for its findings.
    async fn load_epoch(&self, cursor: &mut EntryCursor, consumer: &'static str) -> LoadedEpoch {
        let expected_epoch = cursor.get_next_epoch();
        let entry = cursor.wait_for_next().await;
        let result =
            self.wait_for_result(consumer, || self.gateway.load_result(&entry), pending()).await;
        let own_sources = result.iter().flat_map(|result| self.own_sources.list_released(result));
        LoadedEpoch {
            expected_epoch,
            epoch: entry.epoch,
            enrichment: self.blocklist.get_next_policy().enrichment.clone(),
            own_sources: own_sources.map(|(prefix, evidence, _)| (prefix, evidence)).collect(),
            first_unexpired_epoch: self.blocklist.get_window_start(entry.epoch),
            result,
        }
    }

    async fn commit_update(
        &self,
        generation: u64,
        epoch: Option<LoadedEpoch>,
        list: Option<LoadedList>,
    ) {
        let (store, gateway) = (self.store.clone(), self.gateway.clone());
        let apply = move || {
            let (epoch, list) = (
                epoch.as_ref().map(LoadedEpoch::to_update),
                list.as_ref().map(LoadedList::to_update),
            );
            store.apply_update(Update { generation, time: gateway.get_time(), epoch, list })
        };
        self.append_events("store the events and the history", apply).await;
    }
}
