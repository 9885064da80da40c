//! What all groups and members agree on: keys, thresholds, layout and timing.

mod approvals;
mod detection;
mod hashing;
mod history;
mod layout_key;
mod pool;
mod proposal;
mod schedule;
mod tenure;
mod timing;
mod version1;
mod version2;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_sketch::{Layout, LayoutParameters};

pub use approvals::{
    Approvals, ListApprovingMembers, Operator, ReportApprovals, ReportRetiredApprovals,
};
pub use detection::{DetectionSettings, DetectionSettingsError, deserialize_prefixes};
use hashing::HASH_VERSION;
pub use history::{Consortium, SignedConfiguration, VersionRecord};
pub use pool::{
    ListProposals, MAX_PROPOSAL_BYTES, MAX_PROPOSAL_COUNT, ProposalPool, SubmitProposal,
    merge_proposal, select_signed_proposal, select_valid_proposals,
};
pub use proposal::{Proposal, Signer};
pub use tenure::Tenure;
pub use timing::{ClockKind, Timing};

use crate::ids::generate_random_bytes;
use crate::ids::is_network_address;
use crate::quorum::Quorums;
use crate::release::{FULL_CONTRIBUTOR_BANDS_LEVEL, MAX_FEATURE_LEVEL};
use crate::{Digest, Epoch, GroupId, GroupSet, Name, Party, PerGroup, PublicKey};
pub use layout_key::LayoutKey;

/// The largest supported consortium.
pub const MAX_MEMBER_COUNT: usize = 5000;
/// The lowest `min_reporters` that a configuration may set.
pub const MIN_REPORTERS: usize = 3;
/// The lowest `min_contributors` that a configuration may set.
pub const MIN_CONTRIBUTORS: usize = 5;
/// The largest total of a group's `networks`. It admits the ranges of a cloud provider, but not a
/// default route, which would let the group name any address.
const MIN_NETWORK_LENGTH_IPV4: i32 = 6;
const MIN_NETWORK_LENGTH_IPV6: i32 = 16;

/// One version of the consortium's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    /// Selects the settings that the hash covers. Those added later have their defaults.
    #[serde(default = "hashing::get_first_hash_version")]
    pub hash_version: u32,
    /// Random, and the same in every version. Every signature covers it.
    pub consortium_id: Digest,
    /// Counts from 1.
    pub version: u32,
    /// The hash of the preceding version; all zeros in version 1.
    pub previous_hash: Digest,
    /// The version that this one changes, if not the preceding one. The versions in between are
    /// cancelled: they stay in the history, and govern no epoch.
    pub base_version: Option<u32>,
    /// The first epoch that this version governs.
    pub first_epoch: Epoch,
    /// The group that gets a new operator, whose keys `groups` names.
    pub replaced_group: Option<GroupId>,
    /// How many /24s of IPv4, and /48s of IPv6, each member draws from its unused space.
    pub monitored_prefix_count: usize,
    /// How many members must report a prefix before it is released.
    pub min_reporters: usize,
    /// An epoch with fewer contributors is withheld.
    pub min_contributors: usize,
    /// Turns on the changes of later releases that all parties must share; see [`crate::release`].
    #[serde(default = "crate::release::get_first_feature_level")]
    pub feature_level: u32,
    pub layout_key: LayoutKey,
    pub timing: Timing,
    pub layout: LayoutParameters,
    pub detection: DetectionSettings,
    pub groups: PerGroup<GroupConfiguration>,
    pub members: BTreeMap<Name, MemberConfiguration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupConfiguration {
    /// See [`Self::get_operator_key`].
    pub operator_key: Option<PublicKey>,
    pub signing_key: PublicKey,
    /// The PEM certificates of the authorities that issue the group's TLS certificates.
    pub authorities: Vec<String>,
    /// `host:port` of some nodes. Any of them supplies the addresses of all live nodes.
    pub endpoints: Vec<String>,
    /// The prefixes that contain all of the group's nodes. Nobody connects to another address that
    /// the group names, so it cannot make a member probe the member's own network.
    pub networks: Vec<IpNet>,
}

impl GroupConfiguration {
    /// Returns the long-term key, which signs proposals and checkpoints, and which members approve.
    /// Until a group has an `operator_key`, its `signing_key` has that role too.
    pub fn get_operator_key(&self) -> PublicKey {
        self.operator_key.unwrap_or(self.signing_key)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfiguration {
    pub signing_key: PublicKey,
    /// The PEM certificates of the authorities that issue the member's TLS certificates.
    pub authorities: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigurationError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("format {0} is not supported; this release reads formats 1 to 3")]
    UnsupportedFormat(u32),
    #[error(
        "configuration version {0} has no signatures, so a later one must cancel it; if the nodes \
         use it, install the consortium.toml from a node's data directory"
    )]
    Unsigned(u32),
    #[error("the consortium has no configuration version")]
    NoVersion,
    #[error(
        "the history contradicts version {version} as known here, with fingerprint {fingerprint}"
    )]
    Contradiction { version: usize, fingerprint: Digest },
    #[error("configuration version {version}: {cause}")]
    Invalid { version: u32, cause: String },
}

impl Configuration {
    /// Returns version 1 of a new consortium, with default settings and a fresh id and layout key.
    pub fn create_initial(
        first_epoch: Epoch,
        groups: PerGroup<GroupConfiguration>,
        members: BTreeMap<Name, MemberConfiguration>,
    ) -> Self {
        Self {
            hash_version: HASH_VERSION,
            consortium_id: Digest::generate_random(),
            version: 1,
            previous_hash: Digest::default(),
            base_version: None,
            first_epoch,
            replaced_group: None,
            monitored_prefix_count: 64,
            min_reporters: MIN_REPORTERS,
            min_contributors: MIN_CONTRIBUTORS,
            feature_level: MAX_FEATURE_LEVEL,
            layout_key: LayoutKey(generate_random_bytes()),
            timing: Timing::default(),
            layout: LayoutParameters::default(),
            detection: DetectionSettings::default(),
            groups,
            members,
        }
    }

    /// Returns the next version, unchanged apart from its position in the history.
    pub fn create_successor(&self, first_epoch: Epoch) -> Self {
        let (version, previous_hash) = (self.version + 1, self.compute_hash());
        Self {
            hash_version: HASH_VERSION,
            version,
            previous_hash,
            base_version: None,
            first_epoch,
            replaced_group: None,
            ..self.clone()
        }
    }

    /// Returns the key with which `group` signs this version: its key in `base`, unless this
    /// version is the first or replaces the group.
    pub fn get_approving_key(&self, group: GroupId, base: Option<&Self>) -> PublicKey {
        let base = base.filter(|_| self.replaced_group != Some(group));
        base.unwrap_or(self).groups[group].get_operator_key()
    }

    /// Returns the groups that this version adds to `parent`, or hands over to a successor.
    pub fn list_new_operators(&self, parent: &Self) -> GroupSet {
        let is_new =
            |&id: &GroupId| self.replaced_group == Some(id) || parent.groups.get(id).is_none();
        self.get_groups().into_iter().filter(is_new).collect()
    }

    /// Returns the fingerprint that the groups sign.
    pub fn compute_hash(&self) -> Digest {
        hashing::compute_hash(self)
    }

    /// Returns the consortium's three or four groups.
    pub fn get_groups(&self) -> GroupSet {
        self.groups.get_groups()
    }

    pub fn get_quorums(&self) -> Quorums {
        Quorums::new(self.get_groups())
    }

    /// Returns how many of `contributor_count` contributors count towards the bands of `min_members`.
    /// The `partial_count` partial ones may have no votes, so that a band would name all the others.
    pub fn count_band_contributors(&self, contributor_count: usize, partial_count: usize) -> usize {
        match self.feature_level >= FULL_CONTRIBUTOR_BANDS_LEVEL {
            true => contributor_count.saturating_sub(partial_count),
            false => contributor_count,
        }
    }

    pub fn create_layout(&self, epoch: Epoch) -> Layout {
        Layout::new(&self.layout.adapt_to_members(self.members.len()), &self.layout_key.0, epoch.0)
    }

    pub fn find_signing_key(&self, party: &Party) -> Option<PublicKey> {
        match party {
            Party::Group(group) => self.groups.get(*group).map(|group| group.signing_key),
            Party::Member(name) => self.members.get(name).map(|member| member.signing_key),
        }
    }

    /// Returns the certificate authorities of `party`, in PEM. An unknown party has none.
    pub fn get_authorities(&self, party: &Party) -> &[String] {
        match party {
            Party::Group(group) => self.groups.get(*group).map_or(&[], |group| &group.authorities),
            Party::Member(name) => self.members.get(name).map_or(&[], |member| &member.authorities),
        }
    }

    /// Returns every certificate authority, in PEM, with its party.
    pub fn list_authorities(&self) -> impl Iterator<Item = (Party, &str)> {
        let groups =
            self.groups.iter_by_group().map(|(id, group)| (Party::Group(id), &group.authorities));
        let members = self.members.iter();
        groups
            .chain(members.map(|(name, member)| (Party::Member(name.clone()), &member.authorities)))
            .flat_map(|(party, pems)| pems.iter().map(move |pem| (party.clone(), pem.as_str())))
    }

    fn check_parent(&self, previous: Option<&Self>) -> Result<(), String> {
        let expected_version = previous.map_or(1, |previous| previous.version + 1);
        if self.version != expected_version {
            return Err(format!("expected version {expected_version}"));
        }
        let expected_hash = previous.map(Self::compute_hash).unwrap_or_default();
        if self.previous_hash != expected_hash {
            return Err(format!("previous_hash must be {expected_hash}"));
        }
        Ok(())
    }

    fn check_changes(&self, base: &Self) -> Result<(), String> {
        let get_fixed_fields = |Self { consortium_id, timing, .. }: &Self| {
            (*consortium_id, timing.clock, timing.epoch_seconds)
        };
        if get_fixed_fields(self) != get_fixed_fields(base) {
            return Err("consortium_id, clock and epoch_seconds cannot change".to_owned());
        }
        let Some(id) = self.replaced_group else { return Ok(()) };
        match (base.groups.get(id), &self.groups[id]) {
            (None, _) => Err(format!("group {id} is new, so it cannot be replaced")),
            (Some(old), new) if old.signing_key == new.signing_key => {
                Err(format!("the successor of group {id} needs its own signing_key"))
            }
            (Some(old), new) if old.get_operator_key() == new.get_operator_key() => {
                Err(format!("the successor of group {id} needs its own operator_key"))
            }
            _ => Ok(()),
        }
    }

    fn create_error(&self, cause: String) -> ConfigurationError {
        ConfigurationError::Invalid { version: self.version, cause }
    }

    fn check_settings(&self) -> Result<(), String> {
        if !hashing::is_covered_by_hash(self) {
            return Err(format!(
                "hash_version is {}, but its settings need {HASH_VERSION}; was the file edited \
                 after signing, or written by a later release?",
                self.hash_version
            ));
        }
        for (name, value, minimum) in [
            ("min_reporters", self.min_reporters, MIN_REPORTERS),
            ("min_contributors", self.min_contributors, MIN_CONTRIBUTORS.max(self.min_reporters)),
        ] {
            if !(minimum..=MAX_MEMBER_COUNT).contains(&value) {
                return Err(format!("{name} = {value} must be {minimum} to {MAX_MEMBER_COUNT}"));
            }
        }
        self.timing.validate_fields()?;
        self.layout.validate_fields().map_err(|error| format!("layout: {error}"))?;
        // Release 0.1.0 signed layouts of any size, and they stay in the history.
        if self.hash_version != hashing::get_first_hash_version() {
            self.layout.check_sketch_size().map_err(|error| format!("layout: {error}"))?;
        }
        self.detection.validate_fields().map_err(|error| format!("detection: {error}"))
    }

    fn check_parties(&self) -> Result<(), String> {
        if self.members.len() > MAX_MEMBER_COUNT {
            let member_count = self.members.len();
            return Err(format!("{member_count} members exceed the limit of {MAX_MEMBER_COUNT}"));
        }
        if let Some(id) = self.replaced_group.filter(|id| !self.get_groups().contains(id)) {
            return Err(format!(
                "replaced_group is {id}, but the groups are {}",
                self.get_groups()
            ));
        }
        if let Some((id, _)) =
            self.groups.iter_by_group().find(|(_, group)| group.endpoints.is_empty())
        {
            return Err(format!("group {id} has no endpoints"));
        }
        let mut endpoints = self.groups.iter_by_group().flat_map(|(_, group)| &group.endpoints);
        if let Some(endpoint) = endpoints.find(|endpoint| !is_network_address(endpoint)) {
            return Err(format!("the endpoint {endpoint:?} is not host:port"));
        }
        for (id, GroupConfiguration { endpoints, networks, .. }) in self.groups.iter_by_group() {
            let is_outside = |address: SocketAddr| {
                !networks.iter().any(|network| network.contains(&address.ip()))
            };
            if networks.is_empty()
                || endpoints.iter().flat_map(|endpoint| endpoint.parse()).any(is_outside)
            {
                return Err(format!("the networks of group {id} do not contain its endpoints"));
            }
            if networks.iter().map(get_network_share).sum::<f64>() > 1.0 {
                return Err(format!(
                    "the networks of group {id} are larger than an IPv4 /{MIN_NETWORK_LENGTH_IPV4} \
                     or an IPv6 /{MIN_NETWORK_LENGTH_IPV6} in total; list only the prefixes of its \
                     nodes"
                ));
            }
        }
        let mut signing_keys = BTreeSet::new();
        let members = self.members.keys().cloned().map(Party::Member);
        for party in self.get_groups().into_iter().map(Party::Group).chain(members) {
            if !signing_keys.insert(self.find_signing_key(&party).map(|key| key.0)) {
                return Err(format!("{party} has the signing_key of another party"));
            }
        }
        for (id, group) in self.groups.iter_by_group() {
            if group.operator_key.is_some_and(|key| !signing_keys.insert(Some(key.0))) {
                return Err(format!("the operator_key of group {id} is listed twice"));
            }
        }
        let mut authorities = BTreeSet::new();
        match self.list_authorities().find(|(_, pem)| !authorities.insert(pem.trim())) {
            Some((party, _)) => Err(format!("{party} has an authority that is listed twice")),
            None => Ok(()),
        }
    }
}

/// Returns the size of `network` as a fraction of the largest total of a group's `networks`.
fn get_network_share(network: &IpNet) -> f64 {
    let min_length =
        if network.addr().is_ipv4() { MIN_NETWORK_LENGTH_IPV4 } else { MIN_NETWORK_LENGTH_IPV6 };
    2f64.powi(min_length - i32::from(network.prefix_len()))
}
