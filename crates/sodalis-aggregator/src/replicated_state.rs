//! The epoch protocol's state, as the state machine of a group's Raft log.

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use sodalis_consensus::StateMachine;
use sodalis_protocol::epoch::{GroupState, MAX_NODE_COUNT, Record, version1, version2};
use sodalis_protocol::restart::FenceRecord;
use sodalis_protocol::rpc::DecodeError;

#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicatedState(pub GroupState);

impl StateMachine for ReplicatedState {
    type Record = Record;

    const MAX_NODE_COUNT: usize = MAX_NODE_COUNT;

    fn apply(&mut self, record: Record) {
        self.0.apply_record(record);
    }

    fn begin_incarnation(&mut self, incarnation: u64) {
        self.apply(Record::Fence(FenceRecord::Begin {
            incarnation,
            is_state_empty: self.is_empty(),
        }));
    }

    fn is_urgent(record: &Record) -> bool {
        record.concerns_all_nodes()
    }

    fn decode_old_records(format: u32, bytes: &[u8]) -> Result<Vec<Record>, DecodeError> {
        if format == 1 { version1::decode_records(bytes) } else { version2::decode_records(bytes) }
    }

    fn decode_old_state(format: u32, bytes: &[u8]) -> Result<Self, DecodeError> {
        let decode_state =
            if format == 1 { version1::decode_state } else { version2::decode_state };
        decode_state(bytes).map(Self)
    }
}

impl Deref for ReplicatedState {
    type Target = GroupState;

    fn deref(&self) -> &GroupState {
        &self.0
    }
}
