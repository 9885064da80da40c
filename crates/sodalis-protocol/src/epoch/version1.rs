//! The records and snapshots that release 0.1.0 stored. These types never change.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::version2::{self, LegacyEntry, LegacyRecord, StoredParticipation};
use super::{GroupState, LocalEndorsement, Record, Roster, RosterNode};
use crate::ledger::{BasicManifest, ChainHead, Contributors, Entry};
use crate::rpc::{DecodeError, decode_value};
use crate::version2::PerGroup;
use crate::{Digest, Epoch, Gaps, GroupId, Name};

#[derive(Deserialize)]
enum StoredRecord {
    Accept {
        epoch: Epoch,
        member: Name,
        submission_id: Digest,
    },
    Announce {
        epoch: Epoch,
        member: Name,
    },
    Seal {
        epoch: Epoch,
    },
    Manifest(BasicManifest<'static>),
    #[serde(rename = "Vote")]
    Endorsement {
        epoch: Epoch,
        #[serde(rename = "vote")]
        endorsement: LocalEndorsement,
    },
    Finalize(LegacyEntry),
    Adopt(Entry),
    Resume(Entry),
    Compact {
        epoch: Epoch,
    },
    SetRoster {
        group: GroupId,
        roster: StoredRoster,
    },
    AdvanceClock {
        unix_millis: u64,
    },
}

#[derive(Deserialize)]
struct StoredRoster {
    generation: u64,
    /// Name, address, whether the node takes part in elections, and since when it is live.
    nodes: Vec<(Name, String, bool, Option<Epoch>)>,
}

#[derive(Deserialize)]
struct StoredEpoch {
    accepted: Contributors,
    announced: BTreeSet<Name>,
    is_sealed: bool,
    manifest: Option<BasicManifest<'static>>,
    #[serde(rename = "vote")]
    endorsement: Option<LocalEndorsement>,
    unsigned_entry: Option<LegacyEntry>,
}

#[derive(Deserialize)]
struct StoredState {
    head: ChainHead,
    open_epochs: BTreeMap<Epoch, StoredEpoch>,
    final_epochs: BTreeMap<Epoch, (Entry, Contributors)>,
    rosters: PerGroup<StoredRoster>,
    logical_millis: u64,
}

pub fn decode_records(bytes: &[u8]) -> Result<Vec<Record>, DecodeError> {
    let convert_record = |record| match record {
        StoredRecord::Accept { epoch, member, submission_id } => {
            Record::Legacy(LegacyRecord::Accept { epoch, member, submission_id })
        }
        StoredRecord::Announce { epoch, member } => Record::Announce { epoch, member },
        StoredRecord::Seal { epoch } => Record::Legacy(LegacyRecord::Seal { epoch }),
        StoredRecord::Manifest(manifest) => Record::Legacy(LegacyRecord::Manifest {
            manifest: manifest.into(),
            accepted_count: None,
        }),
        StoredRecord::Endorsement { epoch, endorsement } => {
            Record::Endorsement { epoch, endorsement }
        }
        StoredRecord::Finalize(entry) => Record::Legacy(LegacyRecord::Finalize(entry)),
        StoredRecord::Adopt(entry) => Record::Adopt(entry),
        StoredRecord::Resume(entry) => Record::Resume(entry),
        StoredRecord::Compact { epoch } => Record::Compact { epoch },
        StoredRecord::SetRoster { group, roster } => {
            Record::SetRoster { group, roster: convert_roster(&roster) }
        }
        StoredRecord::AdvanceClock { unix_millis } => Record::AdvanceClock { unix_millis },
    };
    Ok(decode_value::<Vec<_>>(bytes)?.into_iter().map(convert_record).collect())
}

pub fn decode_state(bytes: &[u8]) -> Result<GroupState, DecodeError> {
    let StoredState { head, open_epochs, final_epochs, rosters, logical_millis } =
        decode_value(bytes)?;
    let open_epochs = open_epochs.into_iter().map(|(epoch, stored)| {
        let StoredEpoch { accepted, announced, is_sealed, manifest, endorsement, unsigned_entry } =
            stored;
        let open = version2::StoredEpoch {
            accepted,
            _gaps: Gaps::new(),
            participation: StoredParticipation { announced, ..StoredParticipation::default() },
            is_sealed,
            manifest: manifest.map(Into::into),
            endorsement,
            unsigned_entry,
        };
        (epoch, open)
    });
    let final_epochs = (final_epochs.into_iter())
        .map(|(epoch, (entry, accepted))| (epoch, (entry, accepted, Default::default())));
    let [a, b, c] = [&rosters.a, &rosters.b, &rosters.c].map(convert_roster);
    Ok(version2::convert_state(version2::StoredState {
        head,
        open_epochs: open_epochs.collect(),
        final_epochs: final_epochs.collect(),
        rosters: PerGroup { a, b, c },
        logical_millis,
    }))
}

fn convert_roster(stored: &StoredRoster) -> Roster {
    let nodes = stored.nodes.iter().cloned().map(|(name, address, is_voter, live_since)| {
        RosterNode { name, address, is_voter, live_since, slow_resource: None }
    });
    Roster { generation: stored.generation, nodes: nodes.collect(), weights: BTreeMap::new() }
}
