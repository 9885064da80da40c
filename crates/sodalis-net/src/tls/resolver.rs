//! Resolves peers' host names, with a limit on concurrent lookups for each group.
//!
//! A lookup cannot be cancelled, and occupies a thread of the pool that also serves the disk. A
//! group that lists names whose DNS server never answers could otherwise stall every disk write.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use sodalis_base::{GroupSet, Party, PerGroup};
use tokio::sync::Semaphore;

use crate::Peer;

const MAX_LOOKUPS_PER_GROUP: usize = 32;

pub struct Resolver {
    permits: PerGroup<Arc<Semaphore>>,
}

impl Resolver {
    pub fn new() -> Self {
        Self {
            permits: PerGroup::from_fn(GroupSet::FOUR, |_| {
                Arc::new(Semaphore::new(MAX_LOOKUPS_PER_GROUP))
            }),
        }
    }

    pub async fn resolve_peer(&self, peer: &Peer) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = peer.address.parse() {
            return Ok(vec![address]);
        }
        let permit = match peer.party {
            Party::Group(group) => self.permits[group].clone().acquire_owned().await.ok(),
            Party::Member(_) => None,
        };
        let address = peer.address.clone();
        // The job holds the permit, so a caller that times out does not release it.
        let look_up = move || {
            let _permit = permit;
            address.to_socket_addrs().map(Vec::from_iter)
        };
        tokio::task::spawn_blocking(look_up).await?
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use sodalis_base::GroupId;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unfinished_lookups_delay_only_their_own_group() {
        let resolver = Resolver::new();
        let _permits = resolver.permits.a.acquire_many(MAX_LOOKUPS_PER_GROUP as u32).await;
        for (group, is_resolved) in [(GroupId::A, false), (GroupId::B, true)] {
            let peer = Peer { party: Party::Group(group), address: "localhost:7400".to_owned() };
            let lookup = timeout(Duration::from_secs(60), resolver.resolve_peer(&peer)).await;
            assert_eq!(lookup.is_ok(), is_resolved, "group {group}");
        }
    }
}
