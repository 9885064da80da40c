//! Which groups exist in an epoch, and which operator runs a group in it.

use super::{Configuration, Consortium};
use crate::{Epoch, GroupId, GroupSet, Keyring};

/// The epochs in which one operator runs a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenure {
    pub first_epoch: Epoch,
    pub end_epoch: Epoch,
    /// The end of the tenure of the group's previous operator, or 0.
    predecessor_end_epoch: Epoch,
}

impl Tenure {
    pub const UNLIMITED: Self =
        Self { first_epoch: Epoch(0), end_epoch: Epoch(u64::MAX), predecessor_end_epoch: Epoch(0) };

    pub fn contains(&self, epoch: Epoch) -> bool {
        (self.first_epoch..self.end_epoch).contains(&epoch)
    }

    /// Returns whether the operator represents its group while `next_epoch` is the first epoch that is not
    /// final. Other parties keep one roster for each group, so a successor waits for its predecessor's last entry.
    pub fn is_active(&self, next_epoch: Epoch) -> bool {
        (self.predecessor_end_epoch..self.end_epoch).contains(&next_epoch)
    }
}

impl Consortium {
    /// Returns the groups of `epoch` and of the later epochs.
    pub fn list_groups_from(&self, epoch: Epoch) -> GroupSet {
        self.list_versions_from(epoch).flat_map(Configuration::get_groups).collect()
    }

    /// Returns whether the operator with `keyring` has listed the authority `pem` for `group`.
    pub fn is_own_authority(&self, group: GroupId, keyring: &Keyring, pem: &str) -> bool {
        let tenure = self.get_tenure(group, keyring);
        let versions = self.list_effective_versions().filter(|it| tenure.contains(it.first_epoch));
        versions.flat_map(|it| &it.groups[group].authorities).any(|listed| listed == pem)
    }

    /// Returns the tenure of the last operator of `group` that has a signing key in `keyring`. If there is
    /// none, the node lacks a key or a version, and the tenure is that of the last operator.
    pub fn get_tenure(&self, group: GroupId, keyring: &Keyring) -> Tenure {
        let mut tenures = Vec::<(Tenure, bool)>::new();
        for version in self.list_effective_versions() {
            let configured = version.groups.get(group);
            let is_open = |tenure: &Tenure| tenure.end_epoch == Tenure::UNLIMITED.end_epoch;
            if let Some((last, _)) = tenures.last_mut()
                && is_open(last)
                && (configured.is_none() || version.replaced_group == Some(group))
            {
                last.end_epoch = version.first_epoch;
            }
            let Some(configured) = configured else { continue };
            let has_key = keyring.find_key(configured.signing_key).is_some();
            match tenures.last_mut() {
                Some((last, is_own)) if is_open(last) => *is_own |= has_key,
                last => {
                    let tenure = Tenure {
                        first_epoch: version.first_epoch,
                        predecessor_end_epoch: last.map_or(Epoch(0), |(it, _)| it.end_epoch),
                        ..Tenure::UNLIMITED
                    };
                    tenures.push((tenure, has_key));
                }
            }
        }
        let own = tenures.into_iter().max_by_key(|(_, is_own)| *is_own);
        own.map_or(Tenure { end_epoch: Epoch(0), ..Tenure::UNLIMITED }, |(tenure, _)| tenure)
    }
}
