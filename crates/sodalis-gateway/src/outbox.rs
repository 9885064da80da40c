//! The gateway's files about its own submissions. Every function blocks on the disk.
//!
//! `outbox-v1/` holds the header and the record of each epoch that is not final, the shards that were in
//! transit when its header was sent, and all shares of a slow upload. At finalization the record moves to `submissions-v1/`, and the rest is deleted.
//!
//! Shards and shares are not synced, so they normally never reach the disk. They must only outlive the
//! process, because a machine takes longer to restart than a group waits for a member.
//!
//! A damaged record or alarm is set aside, and then counts as absent. A change that fails stays in
//! memory until [`Outbox::retry_failed_changes`] succeeds.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use anyhow::ensure;
use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sodalis_host::{
    Disk, ignore_not_found, read_json_file, write_durably, write_json_file, write_without_sync,
};
use sodalis_protocol::ledger::Entry;
use sodalis_protocol::rpc::{decode_value, encode_value};
use sodalis_protocol::submission::{SubmissionHeader, compute_share_context};
use sodalis_protocol::{Consortium, Epoch, Signed, Statement};
use sodalis_sketch::{ShardDescriptor, ShardPosition, SplitShard};
use sodalis_submitter::{Submission, SubmissionRecord, Violation};
use tokio::sync::Semaphore;
use zeroize::Zeroizing;

const OUTBOX_DIRECTORY: &str = "outbox-v1";
const ARCHIVE_DIRECTORY: &str = "submissions-v1";
const ALARM_DIRECTORY: &str = "alarms-v1";
const FIRST_EPOCH_PATH: &str = "first-epoch-v1.json";
/// Each epoch starts several jobs, and a disk that hangs must not give each of them a thread.
const MAX_JOB_COUNT: usize = 8;
const FORMAT_TAG: &[u8] = b"sodalis outbox 3\n";

/// The evidence of a [`Violation`], which anyone with `consortium.toml` can verify.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    pub violation: Violation,
    pub submission: SubmissionRecord,
    pub entry: Entry,
}

/// The contents of an epoch's files.
#[derive(Clone)]
pub(super) enum RecordChange {
    Open(SubmissionRecord),
    Final(SubmissionRecord, Option<Box<Alarm>>),
}

impl RecordChange {
    fn get_record(&self) -> &SubmissionRecord {
        let (Self::Open(record) | Self::Final(record, _)) = self;
        record
    }
}

/// What an earlier process has left of a submission.
pub(super) enum StoredSubmission {
    Complete(Submission),
    /// The header, and by their index the shards that may not have arrived.
    Partial(Signed<SubmissionHeader>, Vec<(usize, SplitShard)>),
}

/// Precedes the blobs in a file of shards in transit.
#[derive(Serialize, Deserialize)]
struct ShardHead {
    index: usize,
    descriptor: ShardDescriptor,
    blob_lengths: Vec<usize>,
}

impl StoredSubmission {
    pub fn get_header(&self) -> &SubmissionHeader {
        let (Self::Complete(Submission { header, .. }) | Self::Partial(header, _)) = self;
        header
    }

    pub fn derive_record(&self, consortium: &Consortium) -> SubmissionRecord {
        let header = self.get_header();
        let group_count = consortium.get_configuration(header.epoch).get_groups().len();
        SubmissionRecord::from_header(header, header.compute_digest(consortium), group_count)
    }
}

/// The epoch in which a gateway first used the data directory.
#[derive(Serialize, Deserialize)]
struct FirstEpoch {
    epoch: Epoch,
}

#[derive(Default)]
struct FailedChanges {
    records: BTreeMap<Epoch, RecordChange>,
    undeleted_shares: BTreeSet<Epoch>,
    last_error: String,
}

#[derive(Clone)]
pub(super) struct Outbox {
    disk: Arc<dyn Disk>,
    damaged_files: Counter,
    failed_changes: Arc<Mutex<FailedChanges>>,
    /// Keeps a retry from overwriting a newer record. It is taken before `failed_changes`.
    record_lock: Arc<Mutex<()>>,
    /// A job that changes files holds a permit until it ends, also if its caller is cancelled.
    pub job_permits: Arc<Semaphore>,
}

impl Outbox {
    pub fn open_on_disk(disk: Arc<dyn Disk>, damaged_files: Counter) -> io::Result<Self> {
        for directory in [OUTBOX_DIRECTORY, ARCHIVE_DIRECTORY, ALARM_DIRECTORY] {
            disk.create_directory(directory)?;
            // A crash may have come between a rename and the sync that makes it durable.
            disk.sync_path(directory)?;
        }
        for name in disk.list_directory(OUTBOX_DIRECTORY)? {
            if name.ends_with(".tmp") {
                disk.remove_file(&format!("{OUTBOX_DIRECTORY}/{name}"))?;
            }
        }
        Ok(Self {
            disk,
            damaged_files,
            failed_changes: Arc::default(),
            record_lock: Arc::default(),
            job_permits: Arc::new(Semaphore::new(MAX_JOB_COUNT)),
        })
    }

    /// Has no effect if the directory has its first epoch already.
    pub fn write_first_epoch(&self, epoch: Epoch) -> io::Result<()> {
        match self.read_first_epoch() {
            Some(_) => Ok(()),
            None => write_json_file(&*self.disk, FIRST_EPOCH_PATH, &FirstEpoch { epoch }),
        }
    }

    fn read_first_epoch(&self) -> Option<Epoch> {
        let file = read_json_file(&*self.disk, FIRST_EPOCH_PATH, |_: &FirstEpoch| true);
        Some(file.ok()??.epoch)
    }

    /// Returns whether the absent record of `epoch` was never written, instead of being damaged or
    /// on an earlier disk.
    pub fn is_record_unwritten(&self, epoch: Epoch) -> io::Result<bool> {
        for directory in [OUTBOX_DIRECTORY, ARCHIVE_DIRECTORY] {
            let path = format!("{}.corrupt", get_json_path(directory, epoch));
            if ignore_not_found(self.disk.read_file(&path))?.is_some() {
                return Ok(false);
            }
        }
        Ok(self.read_first_epoch().is_some_and(|first_epoch| first_epoch <= epoch))
    }

    pub fn list_open_epochs(&self) -> io::Result<BTreeSet<Epoch>> {
        self.list_epochs(OUTBOX_DIRECTORY)
    }

    pub fn write_header(&self, header: &Signed<SubmissionHeader>) -> io::Result<()> {
        let parts = [FORMAT_TAG, &encode_value(header)];
        write_durably(&*self.disk, &get_header_path(header.epoch), &parts)
    }

    pub fn write_shares(&self, submission: &Submission) -> io::Result<()> {
        let parts = submission.encode_parts();
        let parts = Vec::from_iter([FORMAT_TAG].into_iter().chain(parts.iter().map(Bytes::as_ref)));
        write_without_sync(&*self.disk, &get_shares_path(submission.header.epoch), &parts)
    }

    pub fn write_shards_in_transit(
        &self,
        epoch: Epoch,
        shards: &[(usize, SplitShard)],
    ) -> io::Result<()> {
        let create_head = |(index, shard): &(usize, SplitShard)| ShardHead {
            index: *index,
            descriptor: shard.descriptor.clone(),
            blob_lengths: shard.blobs.iter().map(Bytes::len).collect(),
        };
        let heads = encode_value(&Vec::from_iter(shards.iter().map(create_head)));
        let heads_length = (heads.len() as u32).to_le_bytes();
        let mut parts = vec![FORMAT_TAG, &heads_length, &heads];
        parts.extend(shards.iter().flat_map(|(_, shard)| &shard.blobs).map(Bytes::as_ref));
        self.disk.write_file(&get_transit_path(epoch), &parts)
    }

    /// Returns `None` if the file is absent, or is damaged, as after a power loss.
    fn read_shards_in_transit(
        &self,
        header: &SubmissionHeader,
        consortium: &Consortium,
    ) -> Option<Vec<(usize, SplitShard)>> {
        let mut bytes = self.read_tagged_file(&get_transit_path(header.epoch)).ok()??;
        let mut take_bytes = |length| (length <= bytes.len()).then(|| bytes.split_to(length));
        let heads_length = u32::from_le_bytes(take_bytes(4)?[..].try_into().ok()?);
        let heads: Vec<ShardHead> = decode_value(&take_bytes(heads_length as usize)?).ok()?;
        let context = compute_share_context(consortium, header.epoch, &header.member);
        let configuration = consortium.get_configuration(header.epoch);
        let (layout, group_count) =
            (configuration.create_layout(header.epoch), configuration.get_groups().len());
        let read_shard = |ShardHead { index, descriptor, blob_lengths }| {
            let blobs: Vec<_> =
                blob_lengths.into_iter().map(&mut take_bytes).collect::<Option<_>>()?;
            let position = ShardPosition { layout: &layout, context, shard: index, group_count };
            let is_intact = |component: usize| {
                descriptor.check_component(&position, component, &blobs[component]).is_ok()
            };
            let is_valid = header.shard_ids.get(index)?.0 == descriptor.compute_id(&context, index)
                && blobs.len() == group_count
                && (0..group_count).all(is_intact);
            is_valid.then_some((index, SplitShard { descriptor, blobs }))
        };
        heads.into_iter().map(read_shard).collect()
    }

    pub fn read_submission(
        &self,
        epoch: Epoch,
        consortium: &Consortium,
    ) -> anyhow::Result<Option<StoredSubmission>> {
        let decode_shares = |bytes| Submission::decode_bytes(bytes, consortium);
        let shares = self.read_tagged_file(&get_shares_path(epoch));
        match shares.and_then(|bytes| bytes.map(decode_shares).transpose()) {
            Ok(Some(submission)) => return Ok(Some(StoredSubmission::Complete(submission))),
            Ok(None) => {}
            // A power loss damages the shares, and the header still obtains the receipts.
            Err(error) => tracing::warn!(epoch = epoch.0, "ignoring the stored shares: {error:#}"),
        }
        let Some(bytes) = self.read_tagged_file(&get_header_path(epoch))? else { return Ok(None) };
        let header: Signed<SubmissionHeader> = decode_value(&bytes)?;
        header.validate_header(consortium)?;
        let shards = self.read_shards_in_transit(&header, consortium).unwrap_or_default();
        Ok(Some(StoredSubmission::Partial(header, shards)))
    }

    fn read_tagged_file(&self, path: &str) -> anyhow::Result<Option<Bytes>> {
        let Some(bytes) = ignore_not_found(self.disk.read_file(path))? else { return Ok(None) };
        let bytes = Bytes::from_owner(Zeroizing::new(bytes));
        ensure!(bytes.starts_with(FORMAT_TAG), "{path} is damaged, or from another release");
        Ok(Some(bytes.slice(FORMAT_TAG.len()..)))
    }

    pub fn remove_submission(&self, epoch: Epoch) -> io::Result<()> {
        let result = ([get_shares_path(epoch), get_transit_path(epoch), get_header_path(epoch)]
            .iter())
        .try_for_each(|path| ignore_not_found(self.disk.remove_file(path)).map(drop));
        let mut failed_changes = self.failed_changes.lock();
        failed_changes.undeleted_shares.remove(&epoch);
        result.inspect_err(|error| {
            failed_changes.undeleted_shares.insert(epoch);
            failed_changes.last_error = error.to_string();
        })
    }

    pub fn write_record(&self, change: RecordChange) -> io::Result<()> {
        let _guard = self.record_lock.lock();
        self.apply_change(change)
    }

    fn apply_change(&self, change: RecordChange) -> io::Result<()> {
        let epoch = change.get_record().epoch;
        let result = match &change {
            RecordChange::Open(record) => self.write_json(OUTBOX_DIRECTORY, epoch, record),
            // An alarm stays until an administrator deletes its file.
            RecordChange::Final(record, alarm) => (alarm.iter())
                .try_for_each(|alarm| self.write_json(ALARM_DIRECTORY, epoch, alarm))
                .and_then(|()| self.write_json(ARCHIVE_DIRECTORY, epoch, record))
                .and_then(|()| self.remove_open_record(epoch)),
        };
        let mut failed_changes = self.failed_changes.lock();
        failed_changes.records.remove(&epoch);
        result.inspect_err(|error| {
            failed_changes.records.insert(epoch, change);
            failed_changes.last_error = error.to_string();
        })
    }

    /// Returns why records are in memory only, or obsolete shares on the disk. Does not block.
    pub fn get_write_error(&self) -> Option<String> {
        let FailedChanges { records, undeleted_shares, last_error } = &*self.failed_changes.lock();
        (!records.is_empty() || !undeleted_shares.is_empty()).then(|| last_error.clone())
    }

    /// Returns why the record of `epoch` is in memory only. Does not block.
    pub fn find_record_error(&self, epoch: Epoch) -> Option<String> {
        let FailedChanges { records, last_error, .. } = &*self.failed_changes.lock();
        records.contains_key(&epoch).then(|| last_error.clone())
    }

    pub fn retry_failed_changes(&self) -> io::Result<()> {
        let epochs = self.failed_changes.lock().undeleted_shares.clone();
        let deletion = epochs.into_iter().try_for_each(|epoch| self.remove_submission(epoch));
        loop {
            let _guard = self.record_lock.lock();
            let Some(change) = self.failed_changes.lock().records.values().next().cloned() else {
                return deletion;
            };
            self.apply_change(change)?;
        }
    }

    /// Returns the record of a final or open epoch.
    pub fn read_record(&self, epoch: Epoch) -> io::Result<Option<SubmissionRecord>> {
        let is_valid = |record: &SubmissionRecord| record.epoch == epoch && record.is_consistent();
        if let Some(change) = self.failed_changes.lock().records.get(&epoch) {
            return Ok(Some(change.get_record().clone()));
        }
        match self.read_json(ARCHIVE_DIRECTORY, epoch, is_valid)? {
            None => self.read_json(OUTBOX_DIRECTORY, epoch, is_valid),
            record => Ok(record),
        }
    }

    pub fn remove_open_record(&self, epoch: Epoch) -> io::Result<()> {
        ignore_not_found(self.disk.remove_file(&get_json_path(OUTBOX_DIRECTORY, epoch))).map(drop)
    }

    pub fn remove_records_before(&self, first_epoch: Epoch) -> io::Result<()> {
        let epochs = self.list_epochs(ARCHIVE_DIRECTORY)?;
        (epochs.range(..first_epoch))
            .try_for_each(|&epoch| self.disk.remove_file(&get_json_path(ARCHIVE_DIRECTORY, epoch)))
    }

    pub fn read_alarms(&self) -> io::Result<Vec<Alarm>> {
        let epochs = self.list_epochs(ALARM_DIRECTORY)?.into_iter();
        let is_valid = |alarm: &Alarm| alarm.submission.is_consistent();
        epochs
            .filter_map(|epoch| self.read_json(ALARM_DIRECTORY, epoch, is_valid).transpose())
            .collect()
    }

    fn list_epochs(&self, directory: &str) -> io::Result<BTreeSet<Epoch>> {
        let parse_epoch = |name: &String| {
            let (number, extension) = name.split_once('.')?;
            number
                .parse()
                .ok()
                .filter(|_| matches!(extension, "json" | "header" | "shares" | "transit"))
                .map(Epoch)
        };
        Ok(self.disk.list_directory(directory)?.iter().filter_map(parse_epoch).collect())
    }

    fn write_json(&self, directory: &str, epoch: Epoch, value: &impl Serialize) -> io::Result<()> {
        write_json_file(&*self.disk, &get_json_path(directory, epoch), value)
    }

    fn read_json<T: DeserializeOwned>(
        &self,
        directory: &str,
        epoch: Epoch,
        is_valid: impl FnOnce(&T) -> bool,
    ) -> io::Result<Option<T>> {
        match read_json_file(&*self.disk, &get_json_path(directory, epoch), is_valid) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::error!(epoch = epoch.0, "{error}");
                self.damaged_files.inc();
                Ok(None)
            }
            result => result,
        }
    }
}

fn get_header_path(epoch: Epoch) -> String {
    format!("{OUTBOX_DIRECTORY}/{epoch}.header")
}

fn get_transit_path(epoch: Epoch) -> String {
    format!("{OUTBOX_DIRECTORY}/{epoch}.transit")
}

fn get_shares_path(epoch: Epoch) -> String {
    format!("{OUTBOX_DIRECTORY}/{epoch}.shares")
}

fn get_json_path(directory: &str, epoch: Epoch) -> String {
    format!("{directory}/{epoch}.json")
}
