//! The input of one transaction of the store.

use ipnet::IpNet;
use jiff::Timestamp;
use sodalis_blocklist::{Blocklist, Enrichment, Evidence};
use sodalis_protocol::Epoch;
use sodalis_sketch::{Activity, Source};

#[derive(Clone, Copy)]
pub struct EpochUpdate<'a> {
    /// The epoch after the previous update's. If it precedes `epoch`, the ledger has a gap.
    pub expected_epoch: Epoch,
    pub epoch: Epoch,
    pub findings: EpochFindings<'a>,
}

#[derive(Clone, Copy)]
pub enum EpochFindings<'a> {
    Published {
        sources: &'a [Source],
        activity: &'a Activity,
        enrichment: &'a Enrichment,
        own_sources: &'a [(IpNet, Evidence)],
        first_unexpired_epoch: Epoch,
    },
    /// The epoch is published, but nobody retains its findings.
    Unavailable,
    /// The epoch is failed or withheld.
    Absent,
}

#[derive(Clone, Copy)]
pub struct ListUpdate<'a> {
    pub blocklist: &'a Blocklist,
    /// The first epoch that `blocklist` does not cover.
    pub next_epoch: Epoch,
    /// `None` for the current list. For the list of a missed epoch, it is that epoch's close.
    pub past_time: Option<Timestamp>,
}
