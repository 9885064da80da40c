//! The signed chain of configuration versions, which `consortium.toml` stores.
//!
//! The chain only grows, so two valid copies never fork. A version replaces others by naming an
//! earlier `base_version`. The newest version and its bases are *effective*, the rest *cancelled*.
//!
//! An operator signs one proposal for each number. One that does not get all signatures is
//! *abandoned*: it takes its place in the chain unsigned, and a later version cancels it.

use std::collections::BTreeSet;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{Configuration, ConfigurationError};
use crate::ledger::ChainHead;
use crate::{Digest, Epoch, GroupId, GroupSet, Party, PerGroup, PublicKey, Signature, SigningKey};

const FILE_FORMAT: u32 = 2;
/// The format of a history without abandoned versions.
const SIGNED_FILE_FORMAT: u32 = 1;

/// A configuration with each group's signature over its hash; see
/// [`Configuration::get_approving_key`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedConfiguration {
    /// `None` for an abandoned version, which the next one covers with its `previous_hash`.
    pub signatures: Option<PerGroup<Signature>>,
    #[serde(serialize_with = "super::hashing::serialize_signed_fields")]
    pub configuration: Configuration,
}

impl SignedConfiguration {
    /// Signs with every group's key, which only a test cluster has in one process.
    pub fn sign_locally(configuration: Configuration, keys: PerGroup<&SigningKey>) -> Self {
        let hash = configuration.compute_hash();
        let signatures = keys.map_values(|key| key.sign_digest(hash));
        Self { signatures: Some(signatures), configuration }
    }

    pub fn create_abandoned(configuration: Configuration) -> Self {
        Self { signatures: None, configuration }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ConsortiumFile {
    format: u32,
    versions: Vec<SignedConfiguration>,
}

/// Every configuration version of a consortium, validated.
#[derive(Clone, Debug, PartialEq)]
pub struct Consortium {
    versions: Vec<SignedConfiguration>,
    hashes: Vec<Digest>,
    /// The indexes of the effective versions, whose first epochs ascend.
    effective: Vec<usize>,
}

impl Consortium {
    pub fn new(versions: Vec<SignedConfiguration>) -> Result<Self, ConfigurationError> {
        if versions.is_empty() {
            return Err(ConfigurationError::NoVersion);
        }
        let mut consortium =
            Self { versions: Vec::new(), hashes: Vec::new(), effective: Vec::new() };
        versions.into_iter().try_for_each(|version| consortium.push_version(version))?;
        consortium.check_signed(consortium.get_latest().version)?;
        Ok(consortium)
    }

    /// Returns this history with those of `versions` that it lacks, and with their signatures for
    /// its abandoned versions.
    pub fn create_extension(
        &self,
        versions: &[SignedConfiguration],
    ) -> Result<Self, ConfigurationError> {
        let mut extended = self.clone();
        for offered in versions {
            let version = offered.configuration.version;
            if extended.find_version(version) != Some(&offered.configuration) {
                extended.push_version(offered.clone())?;
            } else if offered.signatures.is_some() && extended.is_abandoned(version) {
                extended.verify_signatures(offered)?;
                extended.versions[version as usize - 1] = offered.clone();
            }
        }
        extended.check_signed(extended.get_latest().version)?;
        Ok(extended)
    }

    /// Checks that `proposal` can follow this history and `abandoned`.
    pub fn check_proposal(
        &self,
        abandoned: &[Configuration],
        proposal: &Configuration,
    ) -> Result<(), ConfigurationError> {
        let mut extended = self.clone();
        (abandoned.iter().chain([proposal]).cloned())
            .try_for_each(|it| extended.push_version(SignedConfiguration::create_abandoned(it)))
    }

    /// Validates `version` as the successor of the latest version, and appends it.
    pub fn append_version(
        &mut self,
        version: SignedConfiguration,
    ) -> Result<(), ConfigurationError> {
        *self = self.create_extension(&[version])?;
        Ok(())
    }

    /// Also accepts an abandoned version, in which no history may end.
    fn push_version(&mut self, version: SignedConfiguration) -> Result<(), ConfigurationError> {
        let configuration = &version.configuration;
        configuration.check_successor_of((!self.versions.is_empty()).then_some(self))?;
        let hash = match version.signatures {
            Some(_) => self.verify_signatures(&version)?,
            None => self.find_signed_base(configuration).map(|_| configuration.compute_hash())?,
        };
        self.versions.push(version);
        self.hashes.push(hash);
        let bases = self.list_bases(self.get_latest().version);
        self.effective = bases.map(|base| base.version as usize - 1).collect();
        self.effective.reverse();
        Ok(())
    }

    /// Verifies `version` under the keys of its base in this history, and returns its hash.
    pub fn verify_signatures(
        &self,
        version: &SignedConfiguration,
    ) -> Result<Digest, ConfigurationError> {
        let configuration = &version.configuration;
        let (base, hash) = (self.find_signed_base(configuration)?, configuration.compute_hash());
        let signatures = version.signatures.as_ref();
        let signatures = signatures.ok_or(ConfigurationError::Unsigned(configuration.version))?;
        let groups = configuration.get_groups();
        if signatures.get_groups() != groups {
            return Err(
                configuration.create_error(format!("expected the signatures of groups {groups}"))
            );
        }
        for (id, signature) in signatures.iter_by_group() {
            if !configuration.get_approving_key(id, base).is_valid_signature(hash, signature) {
                return Err(configuration.create_error(format!(
                    "the signature of group {id} is invalid; was the file edited after signing?"
                )));
            }
        }
        Ok(hash)
    }

    /// Fails for an abandoned base, whose keys nobody may have approved.
    fn find_signed_base(
        &self,
        configuration: &Configuration,
    ) -> Result<Option<&Configuration>, ConfigurationError> {
        let base = self.find_base(configuration);
        base.map_or(Ok(()), |base| self.check_signed(base.version))?;
        Ok(base)
    }

    fn check_signed(&self, version: u32) -> Result<(), ConfigurationError> {
        if self.is_abandoned(version) { Err(ConfigurationError::Unsigned(version)) } else { Ok(()) }
    }

    fn is_abandoned(&self, version: u32) -> bool {
        self.versions[version as usize - 1].signatures.is_none()
    }

    pub fn find_hash(&self, version: u32) -> Option<Digest> {
        self.hashes.get((version as usize).checked_sub(1)?).copied()
    }

    pub fn find_version(&self, version: u32) -> Option<&Configuration> {
        Some(&self.versions.get((version as usize).checked_sub(1)?)?.configuration)
    }

    /// Returns the version that `configuration` changes, unless it is the first.
    pub fn find_base(&self, configuration: &Configuration) -> Option<&Configuration> {
        self.find_version(configuration.base_version.or(configuration.version.checked_sub(1))?)
    }

    /// Returns `version`, its base, and so on to version 1.
    fn list_bases(&self, version: u32) -> impl Iterator<Item = &Configuration> {
        std::iter::successors(self.find_version(version), |later| self.find_base(later))
    }

    /// Returns the versions that are not cancelled, oldest first.
    pub fn list_effective_versions(&self) -> impl DoubleEndedIterator<Item = &Configuration> {
        self.effective.iter().map(|&index| &self.versions[index].configuration)
    }

    /// Returns the version that governs `epoch`, and the later ones.
    pub fn list_versions_from(&self, epoch: Epoch) -> impl Iterator<Item = &Configuration> {
        let first_version = self.get_configuration(epoch).version;
        self.list_effective_versions().skip_while(move |old| old.version < first_version)
    }

    /// Returns the versions from `epoch` on, except those before a later handover of `group`.
    pub fn list_group_versions(
        &self,
        group: GroupId,
        epoch: Epoch,
    ) -> impl Iterator<Item = &Configuration> {
        let handover = self.list_later_handovers(group, epoch).last();
        self.list_versions_from(handover.map_or(epoch, |handover| handover.first_epoch))
    }

    /// Returns the endpoints of `group` in `epoch`, followed by those that later versions add.
    pub fn list_endpoints(&self, group: GroupId, epoch: Epoch) -> Vec<String> {
        let versions = self.list_group_versions(group, epoch);
        deduplicate_addresses(versions.flat_map(|version| version.groups[group].endpoints.clone()))
    }

    /// Returns the largest number of members in `epoch` or later.
    pub fn get_max_member_count(&self, epoch: Epoch) -> usize {
        self.list_versions_from(epoch).map(|version| version.members.len()).fold(0, usize::max)
    }

    pub fn is_effective(&self, version: u32) -> bool {
        self.effective.binary_search(&(version as usize).wrapping_sub(1)).is_ok()
    }

    /// Returns the versions after `known_version`, up to the next effective one. A process adopts
    /// them together, so that it never runs under a cancelled one.
    pub fn get_next_versions(&self, known_version: u32) -> &[SignedConfiguration] {
        let start_index = known_version as usize;
        let last_index = self.effective.iter().find(|&&index| index >= start_index);
        last_index.map_or(&[], |&last_index| &self.versions[start_index..=last_index])
    }

    /// Returns the first epoch that another version governs than when `known_version` was the
    /// newest. That is true of every later epoch too.
    pub fn find_first_changed_epoch(&self, known_version: u32) -> Option<Epoch> {
        let known: Vec<_> = self.list_bases(known_version).collect();
        let is_known = |version| known.iter().any(|known| known.version == version);
        let added = self.list_effective_versions().filter(|new| !is_known(new.version));
        let cancelled = known.iter().copied().filter(|old| !self.is_effective(old.version));
        added.chain(cancelled).map(|configuration| configuration.first_epoch).min()
    }

    /// Returns the contents of `consortium.toml`, which [`FromStr`] reads.
    pub fn encode_file(&self) -> String {
        let is_signed = self.versions.iter().all(|version| version.signatures.is_some());
        let format = if is_signed { SIGNED_FILE_FORMAT } else { FILE_FORMAT };
        let file = ConsortiumFile { format, versions: self.versions.clone() };
        toml::to_string(&file).expect("a configuration is representable in TOML")
    }

    pub fn get_versions(&self) -> &[SignedConfiguration] {
        &self.versions
    }

    /// Returns the three or four groups, which are the same in every version.
    pub fn get_groups(&self) -> GroupSet {
        self.get_latest().get_groups()
    }

    pub fn get_id(&self) -> Digest {
        self.get_latest().consortium_id
    }

    /// Returns the hash of version 1, which identifies the consortium and its first keys.
    pub fn get_fingerprint(&self) -> Digest {
        self.hashes[0]
    }

    /// Returns the newest version, which may not be in effect yet.
    pub fn get_latest(&self) -> &Configuration {
        &self.versions[self.versions.len() - 1].configuration
    }

    /// Returns the version that governs `epoch`; version 1 for epochs before the first.
    pub fn get_configuration(&self, epoch: Epoch) -> &Configuration {
        &self.versions[self.find_version_index(epoch)].configuration
    }

    pub fn get_configuration_hash(&self, epoch: Epoch) -> Digest {
        self.hashes[self.find_version_index(epoch)]
    }

    fn find_version_index(&self, epoch: Epoch) -> usize {
        let has_started = |&index: &usize| self.versions[index].configuration.first_epoch <= epoch;
        self.effective[self.effective[1..].partition_point(has_started)]
    }

    /// Checks that one of the two histories continues the other.
    pub fn check_consistency(&self, other: &Self) -> Result<(), ConfigurationError> {
        match self.hashes.iter().zip(&other.hashes).position(|(own, other)| own != other) {
            Some(index) => Err(ConfigurationError::Contradiction {
                version: index + 1,
                fingerprint: self.hashes[index],
            }),
            None => Ok(()),
        }
    }

    /// Returns the versions that replace `group` and take effect after `epoch`.
    pub fn list_later_handovers(
        &self,
        group: GroupId,
        epoch: Epoch,
    ) -> impl Iterator<Item = &Configuration> {
        self.list_effective_versions().skip(1).filter(move |configuration| {
            configuration.replaced_group == Some(group) && configuration.first_epoch > epoch
        })
    }

    /// Returns the cancelled handovers of `group` whose successor may have signed for `epoch` before
    /// they were cancelled. Those signatures must stay valid.
    fn list_cancelled_handovers(
        &self,
        group: GroupId,
        epoch: Epoch,
    ) -> impl Iterator<Item = &Configuration> {
        let later_versions = self.versions[self.find_version_index(epoch) + 1..].iter();
        later_versions.map(|version| &version.configuration).filter(move |configuration| {
            configuration.replaced_group == Some(group)
                && configuration.first_epoch > epoch
                && !self.is_effective(configuration.version)
                && !self.is_abandoned(configuration.version)
        })
    }

    /// Returns the keys with which `party` may sign new statements about `epoch`. The successor of a
    /// group signs for the epochs that its predecessor left open.
    pub fn list_effective_keys(&self, party: &Party, epoch: Epoch) -> Vec<PublicKey> {
        let mut keys = Vec::from_iter(self.get_configuration(epoch).find_signing_key(party));
        if let Party::Group(group) = *party {
            let handovers = self.list_later_handovers(group, epoch);
            keys.extend(handovers.map(|handover| handover.groups[group].signing_key));
        }
        keys
    }

    /// Returns the keys under which a statement of `party` about `epoch` is valid.
    pub fn list_signing_keys(&self, party: &Party, epoch: Epoch) -> Vec<PublicKey> {
        let mut keys = self.list_effective_keys(party, epoch);
        if let Party::Group(group) = *party {
            let handovers = self.list_cancelled_handovers(group, epoch);
            keys.extend(handovers.map(|handover| handover.groups[group].signing_key));
        }
        keys
    }

    /// Returns the head of the empty ledger.
    pub fn get_genesis(&self) -> ChainHead {
        ChainHead {
            next_epoch: self.versions[0].configuration.first_epoch,
            hash: self.get_fingerprint(),
        }
    }

    /// Returns the epoch that contains `unix_millis`.
    pub fn get_epoch_at(&self, unix_millis: u64) -> Epoch {
        self.get_latest().timing.get_epoch_at(unix_millis)
    }

    pub fn get_start_millis(&self, epoch: Epoch) -> u64 {
        self.get_latest().timing.get_start_millis(epoch)
    }

    pub fn get_close_millis(&self, epoch: Epoch) -> u64 {
        self.get_latest().timing.get_close_millis(epoch)
    }
}

/// Keeps the first occurrence of each address.
pub(crate) fn deduplicate_addresses(addresses: impl Iterator<Item = String>) -> Vec<String> {
    let mut seen = BTreeSet::new();
    addresses.filter(|address| seen.insert(address.clone())).collect()
}

impl FromStr for Consortium {
    type Err = ConfigurationError;

    fn from_str(text: &str) -> Result<Self, ConfigurationError> {
        let file: ConsortiumFile = toml::from_str(text)?;
        if !(SIGNED_FILE_FORMAT..=FILE_FORMAT).contains(&file.format) {
            return Err(ConfigurationError::UnsupportedFormat(file.format));
        }
        Self::new(file.versions)
    }
}
