//! Derives the network layer's trust from the configuration history.

use sodalis_base::trust::{TrustSet, TrustSource};

use crate::{Consortium, GroupId, Party};

/// How long a superseded configuration stays trusted, so that its last epochs can finish.
const GRACE_MILLIS: u64 = 60_000;

impl Consortium {
    /// Returns whether both an operator of `group` and its successor are trusted at `unix_millis`.
    pub fn has_two_operators(&self, group: GroupId, unix_millis: u64) -> bool {
        let oldest_epoch = self.get_epoch_at(unix_millis.saturating_sub(GRACE_MILLIS));
        self.list_versions_from(oldest_epoch).skip(1).any(|it| it.replaced_group == Some(group))
    }
}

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
