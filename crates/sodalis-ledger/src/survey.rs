//! Decides that results are unavailable, by asking every peer. Each operator chooses its own
//! retention, so a result may be left on a single node.

use std::time::Duration;

use futures::future::join_all;
use sodalis_net::timeouts::ENTRY_RESPONSE_TIMEOUT;
use sodalis_net::{Client, Peer};
use sodalis_protocol::{Epoch, GroupSet, Party};

use crate::Ledger;
use crate::follower::Follower;
use crate::service::{GetInventory, Inventory};
use crate::versions::{VersionReport, fetch_reported_versions};

/// A peer that does not answer may have any result, and one whose ledger ends earlier may still get
/// it, until a download has stalled for this long.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(20);
/// The same for a peer that offers a result without delivering it. It must exceed
/// `SILENT_PEER_TIMEOUT`, so that an offer is taken up before a silent peer causes it to be ignored.
pub(crate) const UNDELIVERED_OFFER_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Clone, Copy)]
pub(crate) enum ResultPart {
    Entry,
    Body,
}

/// What the peers say that they have of one [`ResultPart`], from `first_epoch` on.
pub(crate) struct Survey {
    part: ResultPart,
    first_epoch: Epoch,
    answers: Vec<Answer>,
    has_silent_peer: bool,
}

struct Answer {
    peer: Peer,
    /// The first epoch whose part the peer has.
    offered_epoch: Option<Epoch>,
    /// The end of the peer's ledger.
    next_epoch: Epoch,
}

impl Follower {
    pub(crate) async fn survey_peers(&self, part: ResultPart, first_epoch: Epoch) -> Survey {
        let peers = self.peers.borrow().clone();
        Survey::query_peers(&self.ledger, &self.client, &peers, part, first_epoch).await
    }
}

impl Survey {
    /// An answer counts only once `ledger` has the peer's versions, which skipped entries may record.
    pub async fn query_peers(
        ledger: &Ledger,
        client: &Client,
        peers: &[Peer],
        part: ResultPart,
        first_epoch: Epoch,
    ) -> Self {
        let query = async |peer: Peer| {
            let request = GetInventory { first_epoch };
            let inventory = client.call_rpc(&peer, &request, ENTRY_RESPONSE_TIMEOUT).await.ok()?;
            Some((peer, inventory))
        };
        let inventories = join_all(peers.iter().cloned().map(query)).await;
        let mut inventories = Vec::from_iter(inventories.into_iter().flatten());
        let reports = inventories.iter().map(|(peer, it)| VersionReport::from_inventory(peer, it));
        fetch_reported_versions(client, &Vec::from_iter(reports), ledger).await;
        let known_version = ledger.storage.consortium.borrow().get_latest().version;
        inventories.retain(|(_, inventory)| inventory.version <= known_version);
        let create_answer = |(peer, inventory): (Peer, Inventory)| {
            let offered_epoch = match part {
                ResultPart::Entry => inventory.first_entry_epoch,
                ResultPart::Body => inventory.first_body_epoch,
            };
            let offered_epoch = offered_epoch.map(|epoch| epoch.max(first_epoch));
            Answer { peer, offered_epoch, next_epoch: inventory.next_epoch }
        };
        let has_silent_peer = inventories.len() < peers.len();
        let answers = inventories.into_iter().map(create_answer).collect();
        Self { part, first_epoch, answers, has_silent_peer }
    }

    /// Returns each peer that has answered, with the end of its ledger.
    pub fn list_ledger_ends(&self) -> impl Iterator<Item = (Epoch, &Peer)> {
        self.answers.iter().map(|answer| (answer.next_epoch, &answer.peer))
    }

    /// Returns each peer that has anything, with the first epoch that it has, earliest first.
    pub fn list_offers(&self) -> Vec<(Epoch, &Peer)> {
        let offers = self.answers.iter().filter_map(|it| Some((it.offered_epoch?, &it.peer)));
        let mut offers = Vec::from_iter(offers);
        offers.sort_by_key(|(epoch, _)| *epoch);
        offers
    }

    /// Returns the end of the epochs from `first_epoch` on that no peer has. All `groups` but one
    /// must confirm it, however long the download has stalled, so one group cannot hide a result.
    pub fn find_unavailable_end(&self, groups: GroupSet, stall_duration: Duration) -> Epoch {
        if self.has_silent_peer && stall_duration < SILENT_PEER_TIMEOUT {
            return self.first_epoch;
        }
        // A group that was restored with a short ledger waits at the same gap, so it never passes it.
        let ignores_ledger_ends =
            matches!(self.part, ResultPart::Entry) && stall_duration >= SILENT_PEER_TIMEOUT;
        let mut group_ends = Vec::from_iter(groups.into_iter().map(|group| {
            let answers = || self.answers.iter().filter(|it| it.peer.party == Party::Group(group));
            let first_offer = answers().filter_map(|answer| answer.offered_epoch).min();
            let ledger_end = answers().map(|answer| answer.next_epoch).max();
            let ledger_end =
                ledger_end.map(|end| if ignores_ledger_ends { Epoch(u64::MAX) } else { end });
            first_offer.or(ledger_end).unwrap_or(self.first_epoch).max(self.first_epoch)
        }));
        group_ends.sort();
        let confirmed_end = group_ends[1];
        match self.list_offers().first() {
            Some(&(epoch, _)) if stall_duration < UNDELIVERED_OFFER_TIMEOUT => {
                confirmed_end.min(epoch)
            }
            _ => confirmed_end,
        }
    }
}
