//! The record of a run: one JSON event a line. Times are Unix milliseconds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use ipnet::IpNet;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::cluster::QUORUM;
use crate::workload::Workload;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// An agent started or restarted.
    Start {
        workload: Workload,
        consortium: Consortium,
        first_epoch: u64,
    },
    Traffic(Traffic),
    Submission(Submission),
    Observation(Observation),
    /// The content behind the `digest` of observations.
    Entry {
        digest: String,
        entry: Box<Entry>,
    },
    ListAnswer(ListAnswer),
    /// `/v1/events` answered 410.
    LostEvents {
        member: String,
        time_ms: u64,
    },
    /// An element of `/v1/alarms`.
    Alarm {
        member: String,
        epoch: u64,
        violation: String,
    },
    /// The agent has finished with this member's gateway.
    End {
        member: String,
        last_epoch: u64,
    },
    Fault(Fault),
    Usage(Usage),
    /// A round did not reach the state that it was to test.
    MissedWindow {
        epoch: u64,
        cause: String,
    },
}

/// The parts of the first configuration version and of the nodes' files that the checks need.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Consortium {
    pub id: String,
    pub groups: BTreeMap<String, Group>,
    /// How long after the close the groups wait if more than a tenth of the members are missing.
    pub max_seal_deadline_ms: u64,
    pub vote_deadline_ms: u64,
    pub scan_window_ms: u64,
    /// How long the gateways keep results and submissions, if `--retention` has set that.
    #[serde(default)]
    pub retention_ms: Option<u64>,
}

impl Consortium {
    /// Returns how many groups may fail without an effect on the results: 1 of 4, or none of 3.
    pub fn get_spare_count(&self) -> usize {
        self.groups.len().saturating_sub(QUORUM)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub signing_key: String,
    pub voters: BTreeSet<String>,
    /// Voters and non-voters.
    pub node_count: usize,
}

impl Group {
    /// Returns how many voters may be down or without data: 1 of 3, or 2 of 5.
    pub fn get_fault_limit(&self) -> usize {
        self.voters.len().saturating_sub(1) / 2
    }
}

/// One epoch's records for one collector of `member`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub member: String,
    pub epoch: u64,
    pub record_count: u64,
    /// The agent sent every record that decides the result within the epoch.
    pub is_complete: bool,
    /// A stall of the agent may have omitted edge probes, or moved them into the next epoch.
    #[serde(default)]
    pub has_late_edge_probes: bool,
}

/// An answer of `/v1/submissions/{epoch}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    #[serde(default)]
    pub time_ms: u64,
    pub member: String,
    pub epoch: u64,
    pub state: String,
    pub submission_id: String,
    pub receipts: BTreeMap<String, Receipt>,
    pub inclusion: Option<String>,
    pub losses: Option<Vec<Loss>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub cause: String,
}

/// The states that a submission passes as it gets receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    Pending,
    Secured,
    Acknowledged,
}

impl Submission {
    /// Returns `None` for a state outside that sequence, such as `refused`.
    pub fn get_progress(&self) -> Option<Progress> {
        match self.state.as_str() {
            "pending" => Some(Progress::Pending),
            "secured" => Some(Progress::Secured),
            "acknowledged" => Some(Progress::Acknowledged),
            _ => None,
        }
    }

    pub fn has_reached(&self, progress: Progress) -> bool {
        self.get_progress() >= Some(progress)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub statement: ReceiptStatement,
    #[serde(default)]
    pub signature: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReceiptStatement {
    pub epoch: u64,
    pub group: String,
    pub member: String,
    pub submission_id: String,
    pub verdict: serde_json::Value,
}

/// A gateway served a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Observation {
    pub time_ms: u64,
    pub member: String,
    pub endpoint: Endpoint,
    pub epoch: u64,
    pub digest: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Endpoint {
    Stream,
    Latest,
    /// `/v1/epochs?after=N`, at the end of the run.
    List,
}

/// How an answer changed a client's copy of a gateway's blocklist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAnswer {
    pub member: String,
    pub view: ListView,
    pub request_ms: u64,
    pub time_ms: u64,
    /// The gateway's `expiry_seconds`.
    pub expiry_ms: u64,
    /// Whether `changes` start from an empty list.
    pub is_first: bool,
    pub changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ListView {
    /// `/v1/blocklist`
    Blocklist,
    /// `/v1/events`
    Events,
}

/// A prefix, whether it is listed afterwards, and the id of its event. A tuple keeps the history small.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change(pub IpNet, pub bool, pub Option<u64>);

/// The checked fields of a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub epoch: u64,
    pub status: Status,
    pub reason: Option<serde_json::Value>,
    pub contributors: Vec<String>,
    #[serde(default)]
    pub partial_contributors: Vec<String>,
    #[serde(default)]
    pub window_gap_contributors: Vec<String>,
    #[serde(default)]
    pub submission_ids: Vec<String>,
    pub sources: Vec<Source>,
    #[serde(default)]
    pub intermediate_prefixes: Vec<IpNet>,
    #[serde(default)]
    pub activity: Activity,
    #[serde(default)]
    pub truncated: bool,
    #[serde(default)]
    pub invalid_shards: Vec<serde_json::Value>,
    pub previous_hash: String,
    pub hash: String,
    pub signatures: BTreeMap<String, String>,
    /// The agent's hash of all fields of the result except `signatures`.
    #[serde(default)]
    pub content_digest: Option<String>,
}

impl Entry {
    pub fn is_full_contributor(&self, member: &String) -> bool {
        self.contributors.contains(member) && !self.partial_contributors.contains(member)
    }

    /// Whether the result claims that `member` lacks no record of its whole scan window.
    pub fn is_unmarked_contributor(&self, member: &String) -> bool {
        self.is_full_contributor(member) && !self.window_gap_contributors.contains(member)
    }

    pub fn has_lost_shares(&self) -> bool {
        self.reason.as_ref().is_some_and(|reason| reason == "lost_shares")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Published,
    Withheld,
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub prefix: IpNet,
    pub min_members: usize,
    pub kinds: Vec<String>,
    pub hosts: Vec<IpNet>,
    #[serde(default)]
    pub host_roles: Vec<Vec<String>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    #[serde(default)]
    pub probed_ports: Vec<String>,
}

/// The resources that one process holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub time_ms: u64,
    pub process: String,
    pub pid: i32,
    pub resident_kib: u64,
    pub descriptor_count: u64,
    /// For each entry of the data directory.
    pub disk_kib: BTreeMap<String, u64>,
}

/// One fault of one process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// A member, a separate collector, or an aggregator node, whose name starts with its group's letter.
    pub process: String,
    pub start_ms: u64,
    /// When the cause was removed, or the process was started again.
    pub repair_ms: u64,
    /// When `/healthz` succeeded again, if it did.
    pub healthy_ms: Option<u64>,
    /// For `OldDisk`, a time at which the restored copy was complete. Without it, the fault excuses
    /// no lost receipt.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    LeaderKill,
    /// `SIGTERM`, and a later start.
    Restart,
    Pause,
    /// The process runs for a tenth of the time or less.
    Starvation,
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    FullDisk,
    SlowDisk,
    /// No sync ends before the repair.
    HungDisk,
    PowerLoss,
    Replacement,
    ClockJump,
    /// A node's clock is outside the validity of the certificates.
    DistantClock,
    Partition,
    OneWayPartition,
    PacketLoss,
    /// A low rate or a high delay.
    SlowLink,
    /// A high delay in one direction or both.
    LinkDelay,
    /// A low rate for only the connections that a node accepts.
    SlowPort,
    /// A gateway cannot reach one group.
    GroupPartition,
    /// A node can reach only the nodes of its own group.
    SitePartition,
}

impl FaultKind {
    /// Whether the process loses data that it has synced.
    pub fn loses_data(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::CorruptDisk | Self::Replacement)
    }

    /// Whether the process keeps working, at a speed for which a node is demoted.
    pub fn slows_process(self) -> bool {
        use FaultKind::{LinkDelay, PacketLoss, SlowDisk, SlowLink, SlowPort, Starvation};
        matches!(self, LinkDelay | PacketLoss | SlowDisk | SlowLink | SlowPort | Starvation)
    }

    /// Whether the process is paused or ended until the repair.
    pub fn stops_process(self) -> bool {
        use FaultKind::{
            CorruptDisk, EmptyDisk, Kill, LeaderKill, OldDisk, Pause, PowerLoss, Replacement,
            Restart,
        };
        matches!(
            self,
            Pause
                | Kill
                | LeaderKill
                | Restart
                | OldDisk
                | EmptyDisk
                | CorruptDisk
                | PowerLoss
                | Replacement
        )
    }
}

/// Appends events to a file, and keeps a time that later jumps of the system clock do not change.
pub struct Recorder {
    file: Mutex<File>,
    start_instant: Instant,
    start_ms: u64,
}

impl Recorder {
    pub fn open_file(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        Ok(Self {
            file: Mutex::new(file.with_context(|| format!("cannot open {}", path.display()))?),
            start_instant: Instant::now(),
            start_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
        })
    }

    pub fn get_time_ms(&self) -> u64 {
        self.start_ms + self.start_instant.elapsed().as_millis() as u64
    }

    pub fn sleep_until(&self, time_ms: u64) {
        std::thread::sleep(Duration::from_millis(time_ms.saturating_sub(self.get_time_ms())));
    }

    pub fn record_event(&self, event: &Event) -> Result<()> {
        let line = serde_json::to_string(event)? + "\n";
        self.file.lock().write_all(line.as_bytes()).context("cannot write the history")
    }
}

pub fn load_events(path: &Path) -> Result<Vec<Event>> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse_line = |(index, line)| {
        serde_json::from_str(line)
            .with_context(|| format!("{}, line {}", path.display(), index + 1))
    };
    text.lines().enumerate().map(parse_line).collect()
}
