//! The records and snapshots that release 0.1.0 stored. These types never change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Deserialize;

use super::{
    EpochState, FinalEpoch, GroupState, LocalVote, Participation, Record, Roster, RosterNode,
    UnsignedEntry,
};
use crate::ledger::{BasicManifest, ChainHead, Contributors, Entry};
use crate::rpc::{DecodeError, decode_value};
use crate::{Digest, Epoch, Gaps, GroupId, Name, PerGroup};

#[derive(Deserialize)]
enum StoredRecord {
    Accept { epoch: Epoch, member: Name, submission_id: Digest },
    Announce { epoch: Epoch, member: Name },
    Seal { epoch: Epoch },
    Manifest(BasicManifest<'static>),
    Vote { epoch: Epoch, vote: LocalVote },
    Finalize(UnsignedEntry),
    Adopt(Entry),
    Resume(Entry),
    Compact { epoch: Epoch },
    SetRoster { group: GroupId, roster: StoredRoster },
    AdvanceClock { unix_millis: u64 },
}

#[derive(Deserialize)]
struct StoredRoster {
    generation: u64,
    /// Name, address, whether the node votes, and since when it is live.
    nodes: Vec<(Name, String, bool, Option<Epoch>)>,
}

#[derive(Deserialize)]
struct StoredEpoch {
    accepted: Contributors,
    announced: BTreeSet<Name>,
    is_sealed: bool,
    manifest: Option<BasicManifest<'static>>,
    vote: Option<LocalVote>,
    unsigned_entry: Option<UnsignedEntry>,
}

#[derive(Deserialize)]
struct StoredState {
    head: ChainHead,
    open_epochs: BTreeMap<Epoch, StoredEpoch>,
    final_epochs: BTreeMap<Epoch, (Entry, Contributors)>,
    rosters: crate::version2::PerGroup<StoredRoster>,
    logical_millis: u64,
}

pub fn decode_records(bytes: &[u8]) -> Result<Vec<Record>, DecodeError> {
    let convert_record = |record| match record {
        StoredRecord::Accept { epoch, member, submission_id } => {
            Record::Accept { epoch, member, submission_id, gap: None }
        }
        StoredRecord::Announce { epoch, member } => Record::Announce { epoch, member },
        StoredRecord::Seal { epoch } => Record::Seal { epoch },
        StoredRecord::Manifest(manifest) => Record::Manifest(manifest.into()),
        StoredRecord::Vote { epoch, vote } => Record::Vote { epoch, vote },
        StoredRecord::Finalize(unsigned_entry) => Record::Finalize(unsigned_entry),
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
        let StoredEpoch { accepted, announced, is_sealed, manifest, vote, unsigned_entry } = stored;
        let participation = Participation { announced, ..Participation::default() };
        let (manifest, gaps) = (manifest.map(Into::into), Gaps::new());
        let state =
            EpochState { accepted, gaps, participation, is_sealed, manifest, vote, unsigned_entry };
        (epoch, Arc::new(state))
    });
    let final_epochs = final_epochs.into_iter().map(|(epoch, (entry, accepted))| {
        (epoch, Arc::new(FinalEpoch { entry, accepted, participation: Participation::default() }))
    });
    Ok(GroupState {
        head,
        open_epochs: open_epochs.collect(),
        final_epochs: final_epochs.collect(),
        rosters: PerGroup {
            d: Some(Arc::default()),
            ..PerGroup::from(rosters).map_values(|roster| Arc::new(convert_roster(roster)))
        },
        logical_millis,
        ..GroupState::new(head)
    })
}

fn convert_roster(stored: &StoredRoster) -> Roster {
    let nodes = stored.nodes.iter().cloned().map(|(name, address, is_voter, live_since)| {
        RosterNode { name, address, is_voter, live_since, slow_resource: None }
    });
    Roster { generation: stored.generation, nodes: nodes.collect(), weights: BTreeMap::new() }
}
