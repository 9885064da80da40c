//! Derives the network layer's trust from the configuration history.

use std::collections::BTreeSet;
use std::sync::Arc;

use sodalis_base::trust::{TrustSet, TrustSource};

use crate::config::deduplicate_addresses;
use crate::{Consortium, Epoch, GroupId, Party};

/// How long a superseded configuration stays trusted, so that its last epochs can finish.
const GRACE_MILLIS: u64 = 60_000;

impl TrustSource for Consortium {
    /// Trusts the authorities of the configuration in effect, of later ones, and for
    /// `GRACE_MILLIS` those of its predecessor, but none of a replaced group.
    fn get_trust_set(&self, unix_millis: u64) -> TrustSet {
        let oldest_epoch = self.get_epoch_at(unix_millis.saturating_sub(GRACE_MILLIS));
        let mut trusted = TrustSet::default();
        for configuration in self.list_versions_from(oldest_epoch) {
            let is_replaced = |party: &Party| {
                matches!(party, Party::Group(group)
                    if self.list_later_handovers(*group, configuration.first_epoch).next().is_some())
            };
            for (id, group) in configuration.groups.iter_by_group() {
                if !is_replaced(&Party::Group(id)) {
                    trusted.networks.entry(id).or_default().extend(&group.networks);
                }
            }
            let sketch_bytes =
                configuration.create_layout(configuration.first_epoch).get_sketch_size();
            trusted.upload_bytes = trusted.upload_bytes.max(sketch_bytes);
            let listed = configuration.list_authorities().filter(|(party, _)| !is_replaced(party));
            trusted.authorities.extend(listed.map(|(party, pem)| (party, pem.to_owned())));
        }
        trusted
    }
}

/// The histories whose parties a process connects to.
///
/// A process that was down may reach nobody under the history that it has accepted. So it also
/// connects to the parties of its installed file, which can then tell it what the consortium uses.
#[derive(Clone)]
pub struct TrustedHistories {
    pub accepted: Arc<Consortium>,
    /// Counts only while it extends `accepted`. An older one may have revoked authorities.
    pub installed: Arc<Consortium>,
}

impl TrustedHistories {
    /// Returns `installed` if it extends `accepted`.
    pub fn find_extension(&self) -> Option<&Arc<Consortium>> {
        let Self { accepted, installed } = self;
        let is_longer = installed.get_latest().version > accepted.get_latest().version;
        (is_longer && accepted.check_consistency(installed).is_ok()).then_some(installed)
    }

    pub fn list_endpoints(&self, group: GroupId, epoch: Epoch) -> Vec<String> {
        let histories = [&self.accepted].into_iter().chain(self.find_extension());
        deduplicate_addresses(histories.flat_map(|history| history.list_endpoints(group, epoch)))
    }
}

impl TrustSource for TrustedHistories {
    /// The consortium may have refused the installed versions. So an authority that `accepted` has
    /// revoked can serve them at its group's addresses, but cannot call this process.
    fn get_trust_set(&self, unix_millis: u64) -> TrustSet {
        let mut trusted = self.accepted.get_trust_set(unix_millis);
        if let Some(installed) = self.find_extension() {
            let added = installed.get_trust_set(unix_millis);
            let signed_versions =
                self.accepted.get_versions().iter().filter(|it| it.signatures.is_some());
            let known: BTreeSet<_> = signed_versions
                .flat_map(|it| it.configuration.list_authorities().map(|(_, pem)| pem))
                .collect();
            for (party, pem) in added.authorities {
                if !known.contains(pem.as_str()) {
                    trusted.authorities.push((party, pem));
                } else if trusted.authorities.iter().all(|(_, current)| *current != pem) {
                    trusted.server_authorities.push((party, pem));
                }
            }
            for (group, networks) in added.networks {
                trusted.networks.entry(group).or_default().extend(networks);
            }
        }
        trusted
    }
}
