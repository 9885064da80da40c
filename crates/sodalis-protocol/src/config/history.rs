//! The signed chain of configuration versions, which `consortium.toml` stores.
//!
//! The founders sign version 1. Each later version exists because a ledger entry records it, and the
//! history keeps that entry as its proof, also after the ledger has deleted it.
//!
//! Releases 0.1.0 to 0.3.0 added *unrecorded* versions, which only the operators signed. They precede all
//! recorded ones. Such a version may name an earlier `base_version`, which *cancels* the versions in
//! between, and those may be *abandoned*, that is unsigned. All other versions are *effective*.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Configuration, ConfigurationError, Proposal};
use crate::ledger::{ChainHead, Entry};
use crate::{Digest, Epoch, GroupId, GroupSet, Party, PerGroup, PublicKey, Signature, SigningKey};

const MAX_FILE_FORMAT: u32 = 3;

/// A configuration with the proof that it is a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedConfiguration {
    /// Each group's signature over the hash of an unrecorded version, unless it is abandoned; see
    /// [`Configuration::get_approving_key`].
    pub signatures: Option<PerGroup<Signature>>,
    #[serde(serialize_with = "super::hashing::serialize_signed_fields")]
    pub configuration: Configuration,
    pub record: Option<VersionRecord>,
}

/// The entry that has recorded a version, without a second copy of the configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VersionRecord {
    /// The `first_epoch` of the proposal.
    earliest_epoch: Epoch,
    operator_signatures: BTreeMap<PublicKey, Signature>,
    entry: Entry,
}

impl SignedConfiguration {
    /// Signs with every group's key, which only a test cluster has in one process.
    pub fn sign_locally(configuration: Configuration, keys: PerGroup<&SigningKey>) -> Self {
        let hash = configuration.compute_hash();
        let signatures = keys.map_values(|key| key.sign_digest(hash));
        Self { signatures: Some(signatures), configuration, record: None }
    }

    /// Returns the entry that has recorded this version.
    pub fn find_entry(&self) -> Option<Entry> {
        let VersionRecord { earliest_epoch, operator_signatures, entry } = self.record.clone()?;
        let configuration =
            Configuration { first_epoch: earliest_epoch, ..self.configuration.clone() };
        let proposal = Proposal { configuration, signatures: operator_signatures };
        Some(Entry { proposal: Some(Arc::new(proposal)), ..entry })
    }

    fn is_abandoned(&self) -> bool {
        self.signatures.is_none() && self.record.is_none()
    }

    /// Returns the first file format that can store this version.
    fn get_file_format(&self) -> u32 {
        if self.record.is_some() { 3 } else { 1 + u32::from(self.is_abandoned()) }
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

    /// Returns this history with those of `versions` that it lacks. The caller must trust the source of
    /// unrecorded ones, because retired keys can sign those.
    pub fn create_extension(
        &self,
        versions: &[SignedConfiguration],
    ) -> Result<Self, ConfigurationError> {
        let mut extended = self.clone();
        for offered in versions {
            if extended.find_version(offered.configuration.version) != Some(&offered.configuration)
            {
                extended.push_version(offered.clone())?;
            }
        }
        extended.check_signed(extended.get_latest().version)?;
        Ok(extended)
    }

    /// Returns this history with the further versions of an administrator's file. Ignores a file that ends
    /// in an unrecorded version, because the groups may have refused that one.
    pub fn merge_file(&self, file: &Self) -> Result<Self, ConfigurationError> {
        if file.get_fingerprint() == self.get_fingerprint() && !file.has_recorded_version() {
            return Ok(self.clone());
        }
        self.check_consistency(file)?;
        self.create_extension(&file.versions)
    }

    pub fn has_recorded_version(&self) -> bool {
        self.versions.last().is_some_and(|latest| latest.record.is_some())
    }

    /// Appends the version that `entry` records, unless it has none or this history has it already.
    pub fn apply_entry(&mut self, entry: &Entry) -> Result<(), ConfigurationError> {
        let Some(Proposal { configuration, signatures }) = entry.proposal.as_deref().cloned()
        else {
            return Ok(());
        };
        let record = VersionRecord {
            earliest_epoch: configuration.first_epoch,
            operator_signatures: signatures,
            entry: Entry { proposal: None, ..entry.clone() },
        };
        let first_epoch = self.get_window_end(entry.epoch);
        let configuration = Configuration { first_epoch, ..configuration };
        self.append_version(SignedConfiguration {
            signatures: None,
            configuration,
            record: Some(record),
        })
    }

    /// Returns the first epoch of a version that the entry of `epoch` records. A ledger that ends before
    /// that entry determines the configuration of all earlier epochs.
    pub fn get_window_end(&self, epoch: Epoch) -> Epoch {
        epoch + self.get_latest().timing.get_window_length()
    }

    /// Returns whether the entry of `epoch` can record `proposal` as the next version, if its contents
    /// and signatures are valid.
    ///
    /// The new version cancels pending unrecorded ones that would start no earlier. It waits for a
    /// handover, because members approve a new operator by the version that introduces it.
    ///
    /// A new operator waits until no retired one is trusted. They may be the same party, which would
    /// then count as two groups and could receive every component of a share.
    pub fn can_record(&self, proposal: &Proposal, epoch: Epoch) -> bool {
        let (proposed, first_epoch) = (&proposal.configuration, self.get_window_end(epoch));
        let mut later = self.list_effective_versions().filter(|it| it.first_epoch >= first_epoch);
        self.hashes.last() == Some(&proposed.previous_hash)
            && proposed.first_epoch <= first_epoch
            && (proposed.list_new_operators(self.get_latest()).is_empty()
                || !self.trusts_retired_operator(epoch))
            && later.all(|it| {
                it.version > 1 && it.replaced_group.is_none() && !self.is_recorded(it.version)
            })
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
        let hash = if let Some(entry) = version.find_entry() {
            self.verify_record(&version, &entry).map_err(|it| configuration.create_error(it))?;
            configuration.compute_hash()
        } else if self.has_recorded_version() {
            return Err(configuration.create_error("no ledger entry records it".to_owned()));
        } else {
            configuration.check_successor_of((!self.versions.is_empty()).then_some(self))?;
            match version.signatures {
                Some(_) => self.verify_signatures(&version)?,
                None => {
                    self.find_signed_base(configuration).map(|_| configuration.compute_hash())?
                }
            }
        };
        self.versions.push(version);
        self.hashes.push(hash);
        let mut bases = Vec::from_iter(self.list_bases(self.get_latest().version));
        bases.dedup_by(|base, successor| base.first_epoch >= successor.first_epoch);
        self.effective = bases.iter().rev().map(|base| base.version as usize - 1).collect();
        Ok(())
    }

    fn verify_record(&self, version: &SignedConfiguration, entry: &Entry) -> Result<(), String> {
        let SignedConfiguration { signatures, configuration, record } = version;
        // No signature covers these fields, so a peer could fill them.
        if signatures.is_some() || record.as_ref().is_some_and(|it| it.entry.proposal.is_some()) {
            return Err("signatures and record.entry.proposal must be absent".to_owned());
        }
        if self.versions.is_empty() {
            return Err("the founders must sign the first version".to_owned());
        }
        entry.verify_signatures(self).map_err(|error| error.to_string())?;
        if configuration.first_epoch != self.get_window_end(entry.epoch) {
            return Err(format!("first_epoch must be {}", self.get_window_end(entry.epoch)));
        }
        if !entry.proposal.as_ref().is_some_and(|it| self.can_record(it, entry.epoch)) {
            let (epoch, latest) = (entry.epoch, self.get_latest().version);
            return Err(format!(
                "the entry of epoch {epoch} cannot record it after version {latest}"
            ));
        }
        Ok(())
    }

    /// Verifies the unrecorded `version` under the keys of its base, and returns its hash.
    fn verify_signatures(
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
        self.versions[version as usize - 1].is_abandoned()
    }

    fn is_recorded(&self, version: u32) -> bool {
        self.versions[version as usize - 1].record.is_some()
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
        let endpoints = versions.filter_map(|it| it.groups.get(group)).flat_map(|it| &it.endpoints);
        let mut seen = BTreeSet::new();
        endpoints.filter(|address| seen.insert(*address)).cloned().collect()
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

    /// Returns the contents of `consortium.toml`, which [`FromStr`] reads.
    pub fn encode_file(&self) -> String {
        let format =
            self.versions.iter().map(SignedConfiguration::get_file_format).fold(1, u32::max);
        let file = ConsortiumFile { format, versions: self.versions.clone() };
        toml::to_string(&file).expect("a configuration is representable in TOML")
    }

    pub fn get_versions(&self) -> &[SignedConfiguration] {
        &self.versions
    }

    /// Returns the three or four groups of the newest version.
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

    /// Returns the unrecorded versions that replace `group` and take effect after `epoch`. Unlike the
    /// successor in a recorded version, theirs also takes over the earlier epochs.
    pub fn list_later_handovers(
        &self,
        group: GroupId,
        epoch: Epoch,
    ) -> impl Iterator<Item = &Configuration> {
        self.list_effective_versions().skip(1).filter(move |configuration| {
            configuration.replaced_group == Some(group)
                && configuration.first_epoch > epoch
                && !self.is_recorded(configuration.version)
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

    /// Returns the keys with which `party` may sign new statements about `epoch`.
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

impl FromStr for Consortium {
    type Err = ConfigurationError;

    fn from_str(text: &str) -> Result<Self, ConfigurationError> {
        let file: ConsortiumFile = toml::from_str(text)?;
        if !(1..=MAX_FILE_FORMAT).contains(&file.format) {
            return Err(ConfigurationError::UnsupportedFormat(file.format));
        }
        Self::new(file.versions)
    }
}

impl Configuration {
    /// Checks this version's contents, and that it can follow `history` or else be the first.
    pub fn check_successor_of(
        &self,
        history: Option<&Consortium>,
    ) -> Result<(), ConfigurationError> {
        (self.check_settings().and_then(|()| self.check_parties()))
            .and_then(|()| self.check_position(history))
            .map_err(|cause| self.create_error(cause))
    }

    pub(crate) fn check_position(&self, history: Option<&Consortium>) -> Result<(), String> {
        self.check_parent(history.map(Consortium::get_latest))?;
        if let Some(base) = self.base_version.filter(|base| !(1..self.version).contains(base)) {
            return Err(format!("base_version {base} is not an earlier version"));
        }
        let Some(base) = history.and_then(|history| history.find_base(self)) else {
            return Ok(());
        };
        if self.first_epoch <= base.first_epoch {
            let Self { first_epoch, version, .. } = base;
            return Err(format!(
                "first_epoch must be after {first_epoch}, that of version {version}"
            ));
        }
        if self.get_groups() != base.get_groups() {
            return Err(format!(
                "the groups must remain {}, unless the ledger records the version",
                base.get_groups()
            ));
        }
        self.check_changes(base)
    }
}
