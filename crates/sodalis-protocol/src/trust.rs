//! Derives the network layer's trust from the configuration history.

use sodalis_base::trust::{TrustSet, TrustSource};

use crate::{Configuration, Consortium, Epoch, GroupId, GroupSet, Party};

/// How long a superseded configuration stays trusted, so that its last epochs can finish.
const GRACE_MILLIS: u64 = 60_000;

/// Covers the interval at which a process refreshes its trust set.
const REVOCATION_LEAD_MILLIS: u64 = 5_000;

impl Consortium {
    /// Returns whether both an operator of `group` and its successor are trusted after the close of `epoch`.
    pub fn has_two_operators(&self, group: GroupId, epoch: Epoch) -> bool {
        let unix_millis = self.get_close_millis(epoch).saturating_sub(REVOCATION_LEAD_MILLIS);
        let oldest_epoch = self.get_epoch_at(unix_millis.saturating_sub(GRACE_MILLIS));
        let trusted = self
            .list_versions_from(oldest_epoch)
            .filter(|it| !self.is_operator_revoked(group, it, unix_millis));
        trusted.skip(1).any(|it| it.replaced_group == Some(group))
    }

    /// Returns whether a version has retired, or will retire, an operator that may be trusted in `epoch`.
    pub(crate) fn trusts_retired_operator(&self, epoch: Epoch) -> bool {
        let oldest_millis = self.get_start_millis(epoch).saturating_sub(GRACE_MILLIS);
        let list_trusted = || self.list_versions_from(self.get_epoch_at(oldest_millis));
        list_trusted().zip(list_trusted().skip(1)).any(|(parent, version)| {
            version.replaced_group.is_some()
                || version.get_groups().len() < parent.get_groups().len()
        })
    }

    /// Returns the groups whose operator in `next_epoch` is replaced or removed by a recorded version that
    /// starts within the window. A ledger that ends there may need that operator, whatever the time.
    pub fn list_retiring_groups(&self, next_epoch: Epoch) -> GroupSet {
        let is_retiring = |group: &GroupId| {
            let mut pending = (self.list_versions_from(next_epoch).skip(1))
                .filter(|it| it.first_epoch <= self.get_window_end(next_epoch));
            pending.any(|it| it.replaced_group == Some(*group) || !it.get_groups().contains(group))
                && self.list_later_handovers(*group, next_epoch).next().is_none()
        };
        self.get_configuration(next_epoch).get_groups().into_iter().filter(is_retiring).collect()
    }

    /// Returns the authorities and networks that `groups` have in `epoch`.
    pub fn get_group_trust_set(&self, groups: GroupSet, epoch: Epoch) -> TrustSet {
        let mut trusted = TrustSet::default();
        for id in groups {
            let group = &self.get_configuration(epoch).groups[id];
            trusted.networks.insert(id, group.networks.to_vec());
            let authorities = group.authorities.iter().map(|pem| (Party::Group(id), pem.clone()));
            trusted.authorities.extend(authorities);
        }
        trusted
    }

    /// Returns whether the operator that `group` has in `configuration` is replaced and gets no more uploads.
    ///
    /// Among four groups, it is revoked before the first upload to its successor. Among three, it has
    /// `GRACE_MILLIS`. Nodes also trust it while it is [retiring](Self::list_retiring_groups).
    pub(crate) fn is_operator_revoked(
        &self,
        group: GroupId,
        configuration: &Configuration,
        unix_millis: u64,
    ) -> bool {
        let is_due = |later: &Configuration| {
            later.replaced_group == Some(group)
                && self.get_close_millis(later.first_epoch)
                    <= unix_millis.saturating_add(REVOCATION_LEAD_MILLIS)
        };
        self.list_later_handovers(group, configuration.first_epoch).next().is_some()
            || configuration.get_groups() == GroupSet::FOUR
                && self.list_versions_from(configuration.first_epoch).skip(1).any(is_due)
    }
}

impl TrustSource for Consortium {
    /// Trusts the authorities of the configuration in effect, of later ones, and for
    /// `GRACE_MILLIS` those of its predecessor, but none of a revoked operator.
    fn get_trust_set(&self, unix_millis: u64) -> TrustSet {
        let oldest_epoch = self.get_epoch_at(unix_millis.saturating_sub(GRACE_MILLIS));
        let mut trusted = TrustSet::default();
        for configuration in self.list_versions_from(oldest_epoch) {
            let is_replaced = |party: &Party| {
                matches!(party, Party::Group(group)
                    if self.is_operator_revoked(*group, configuration, unix_millis))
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
