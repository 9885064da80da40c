//! The signed chain of configuration versions, which `consortium.toml` stores.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{Configuration, ConfigurationError};
use crate::ledger::ChainHead;
use crate::{Digest, Epoch, GroupId, Party, PerGroup, PublicKey, Signature, SigningKey};

const FILE_FORMAT: u32 = 1;

/// A configuration with each group's signature over its hash; see
/// [`Configuration::get_approving_key`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedConfiguration {
    pub signatures: PerGroup<Signature>,
    #[serde(serialize_with = "super::version1::serialize_signed_fields")]
    pub configuration: Configuration,
}

impl SignedConfiguration {
    /// Signs with all three keys, which only a test cluster has in one process.
    pub fn sign_locally(configuration: Configuration, keys: PerGroup<&SigningKey>) -> Self {
        let hash = configuration.compute_hash();
        Self { signatures: PerGroup::from_fn(|group| keys[group].sign_digest(hash)), configuration }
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
}

impl Consortium {
    pub fn new(versions: Vec<SignedConfiguration>) -> Result<Self, ConfigurationError> {
        if versions.is_empty() {
            return Err(ConfigurationError::NoVersion);
        }
        let mut consortium = Self { versions: Vec::new(), hashes: Vec::new() };
        versions.into_iter().try_for_each(|version| consortium.append_version(version))?;
        Ok(consortium)
    }

    /// Validates `version` as the successor of the latest version, and appends it.
    pub fn append_version(
        &mut self,
        version: SignedConfiguration,
    ) -> Result<(), ConfigurationError> {
        let configuration = &version.configuration;
        let previous = self.versions.last().map(|previous| &previous.configuration);
        configuration.check_successor_of(previous)?;
        let hash = configuration.compute_hash();
        for (id, signature) in version.signatures.iter_by_group() {
            if !configuration.get_approving_key(id, previous).is_valid_signature(hash, signature) {
                return Err(configuration.create_error(format!(
                    "the signature of group {id} is invalid; was the file edited after signing?"
                )));
            }
        }
        self.versions.push(version);
        self.hashes.push(hash);
        Ok(())
    }

    /// Returns the contents of `consortium.toml`, which [`FromStr`] reads.
    pub fn encode_file(&self) -> String {
        let file = ConsortiumFile { format: FILE_FORMAT, versions: self.versions.clone() };
        toml::to_string(&file).expect("a configuration is representable in TOML")
    }

    pub fn get_versions(&self) -> &[SignedConfiguration] {
        &self.versions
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
        self.versions[1..].partition_point(|version| version.configuration.first_epoch <= epoch)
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
        let later_versions = self.versions[self.find_version_index(epoch) + 1..].iter();
        (later_versions.map(|version| &version.configuration))
            .filter(move |configuration| configuration.replaced_group == Some(group))
    }

    /// Returns the keys with which `party` may sign statements about `epoch`. The successor of a
    /// group signs for the epochs that its predecessor left open.
    pub fn list_signing_keys(&self, party: &Party, epoch: Epoch) -> Vec<PublicKey> {
        let mut keys = Vec::from_iter(self.get_configuration(epoch).find_signing_key(party));
        if let Party::Group(group) = *party {
            let handovers = self.list_later_handovers(group, epoch);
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
        if file.format != FILE_FORMAT {
            return Err(ConfigurationError::UnsupportedFormat(file.format));
        }
        Self::new(file.versions)
    }
}
