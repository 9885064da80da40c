//! A party's key directory: its signing keys, authorities, public file and signed fingerprints.
//!
//! Rotation adds `signing-N.key` or `authority-N.key` with the next `N`, and never replaces a key.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_host::{IfExists, write_private_file};
use sodalis_host::{parse_file, parse_private_file, read_toml_file};
use sodalis_net::certificates::{create_authority, issue_certificates};
use sodalis_net::tls::Credentials;
use sodalis_protocol::{Configuration, Consortium, Digest, Name, Party, PublicKey, SigningKey};
use zeroize::Zeroizing;

use super::proposal::{Proposal, ProposalSignature, find_base};

/// Format 2 adds `operator_key`.
const PUBLIC_FILE_FORMAT: u32 = 2;

/// `public.toml`: everything that a party gives to the others.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicFile {
    format: u32,
    /// A group's long-term key. Members, and groups that an earlier release created, have none.
    pub operator_key: Option<PublicKey>,
    pub signing_key: PublicKey,
    /// `host:port` of some of a group's nodes; empty for a member.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub endpoints: Vec<String>,
    /// The prefixes that contain all of a group's nodes; empty for a member.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub networks: Vec<IpNet>,
    pub authorities: Vec<String>,
    pub party: Party,
}

impl PublicFile {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let file: Self = read_toml_file(path)?;
        ensure!(
            (1..=PUBLIC_FILE_FORMAT).contains(&file.format),
            "{}: unknown format {}",
            path.display(),
            file.format
        );
        Ok(file)
    }
}

pub struct KeyDirectory(pub PathBuf);

impl KeyDirectory {
    pub fn get_public_path(&self) -> PathBuf {
        self.0.join("public.toml")
    }

    pub fn read_public_file(&self) -> anyhow::Result<PublicFile> {
        PublicFile::read_file(&self.get_public_path())
    }

    /// Creates the first keys of `party`.
    pub fn create_keys(
        &self,
        party: Party,
        endpoints: Vec<String>,
        networks: Vec<IpNet>,
    ) -> anyhow::Result<()> {
        let path = self.get_public_path();
        ensure!(!path.exists(), "{} exists; use `sodalis keys rotate`", path.display());
        let (signing_key, authorities) = (self.add_signing_key()?, vec![self.add_authority()?]);
        let is_group = matches!(party, Party::Group(_));
        self.write_public_file(PublicFile {
            format: PUBLIC_FILE_FORMAT,
            operator_key: is_group.then(|| self.add_operator_key()).transpose()?,
            signing_key,
            endpoints,
            networks,
            authorities,
            party,
        })
    }

    pub fn write_public_file(&self, file: PublicFile) -> anyhow::Result<()> {
        let text = toml::to_string(&PublicFile { format: PUBLIC_FILE_FORMAT, ..file })?;
        write_private_file(&self.get_public_path(), &text, IfExists::Replace)
    }

    pub fn add_signing_key(&self) -> anyhow::Result<PublicKey> {
        self.generate_key("signing")
    }

    pub fn add_operator_key(&self) -> anyhow::Result<PublicKey> {
        self.generate_key("operator")
    }

    fn generate_key(&self, kind: &str) -> anyhow::Result<PublicKey> {
        let key = SigningKey::generate_random();
        self.add_key(kind, &key.encode_file())?;
        Ok(key.get_public_key())
    }

    /// Returns the private key of `public_key`. It is a signing key for a group that has no
    /// `operator_key` yet.
    pub fn find_operator_key(&self, public_key: PublicKey) -> anyhow::Result<SigningKey> {
        for (_, path) in [self.list_keys("operator")?, self.list_keys("signing")?].concat() {
            let key: SigningKey = parse_private_file(&path, str::parse)?;
            if key.get_public_key() == public_key {
                return Ok(key);
            }
        }
        bail!("{} lacks the operator's key {public_key}", self.0.display())
    }

    /// Returns the certificate of the new authority.
    pub fn add_authority(&self) -> anyhow::Result<String> {
        let authority = create_authority()?;
        self.add_key("authority", &authority.key_pem)?;
        Ok(authority.certificate_pem)
    }

    /// Writes a new key for the process `name` to `output_directory`, with a certificate from each
    /// authority, newest first. Its peers may not know the newest yet, or have dropped the others.
    pub fn issue_certificate(&self, name: &Name, output_directory: &Path) -> anyhow::Result<()> {
        let paths = self.list_keys("authority")?;
        let directory = self.0.display();
        ensure!(!paths.is_empty(), "{directory} has no authority-N.key; run `sodalis keys create`");
        let keys: Vec<_> =
            paths.iter().rev().map(|(_, path)| read_secret(path)).collect::<Result<_, _>>()?;
        let issued = issue_certificates(&Vec::from_iter(keys.iter().map(|key| key.as_str())), name)
            .with_context(|| format!("cannot use every authority-N.key in {directory}"))?;
        for (file_name, contents) in [
            (Credentials::KEY_FILE, issued.key_pem.as_str()),
            (Credentials::CERTIFICATE_FILE, &issued.certificate_pem),
        ] {
            write_private_file(&output_directory.join(file_name), contents, IfExists::Replace)?;
        }
        Ok(())
    }

    pub fn copy_signing_keys(&self, output_directory: &Path) -> anyhow::Result<()> {
        self.list_keys("signing")?.into_iter().try_for_each(|(number, path)| {
            let destination = output_directory.join(format!("signing-{number}.key"));
            write_private_file(&destination, &read_secret(&path)?, IfExists::Replace)
        })
    }

    /// Records that the party signs `proposal`. Fails if it has signed another version with one of
    /// its numbers: the group that signs last could complete both.
    ///
    /// An abandoned version may differ from the recorded one if two other signers of the recorded one
    /// have signed, as `signed_by_others`, proposals that differ from it too. One of them is honest,
    /// so nobody can complete the recorded one. That holds only because a record never changes.
    ///
    /// Keeps a copy of `proposal`, without which the operators could not abandon it.
    pub fn record_signed_proposal(
        &self,
        proposal: &Proposal,
        signed_by_others: &[ProposalSignature],
        history: Option<&Consortium>,
    ) -> anyhow::Result<()> {
        let mut records = Vec::new();
        for configuration in proposal.list_versions() {
            let (version, fingerprint) = (configuration.version, configuration.compute_hash());
            let path = self.0.join(format!("signed-v1/{}-{version}", configuration.consortium_id));
            let get_copy_path = |hash: Digest| self.0.join(format!("signed-v1/{hash}.toml"));
            let parse_hash = |text: &str| text.trim().parse::<Digest>().map_err(io::Error::other);
            let signed = path.exists().then(|| parse_file(&path, parse_hash)).transpose()?;
            if let Some(signed) = signed.filter(|signed| *signed != fingerprint) {
                // Release 0.2.0 kept no copy.
                let copy_path = Some(get_copy_path(signed)).filter(|path| path.exists());
                ensure!(
                    version < proposal.configuration.version,
                    "this group has signed another version {version}, {signed}, and two signatures \
                     can fork the history; propose this one again with `--abandon {}`",
                    copy_path.unwrap_or_else(|| "FILE_OF_THAT_PROPOSAL".into()).display()
                );
                let is_different =
                    |it: &Configuration| it.version == version && it.compute_hash() != signed;
                ensure!(
                    signed_by_others.len() >= configuration.get_quorums().one_honest
                        && signed_by_others
                            .iter()
                            .all(|it| it.proposal.list_versions().any(is_different)),
                    "the proposal abandons another version {version} than {signed}, which this \
                     group has signed; sign last, because `--after` needs the signatures of two \
                     other groups, on this proposal or on a `--rival` without {signed}"
                );
                let recorded = read_signed_version(&get_copy_path(signed), signed)?;
                for other in signed_by_others {
                    check_signer(other, &recorded, history)?;
                }
            }
            records.push((get_copy_path(fingerprint), proposal.encode_file()?, IfExists::Replace));
            if signed.is_none() {
                records.push((path, format!("{fingerprint}\n"), IfExists::Fail));
            }
        }
        (records.into_iter())
            .try_for_each(|(path, text, if_exists)| write_private_file(&path, &text, if_exists))
    }

    fn add_key(&self, kind: &str, contents: &str) -> anyhow::Result<()> {
        let number = self.list_keys(kind)?.pop().map_or(1, |(number, _)| number + 1);
        write_private_file(&self.0.join(format!("{kind}-{number}.key")), contents, IfExists::Fail)
    }

    /// Returns the files `<kind>-N.key` by increasing `N`.
    pub fn list_keys(&self, kind: &str) -> anyhow::Result<Vec<(u32, PathBuf)>> {
        if !self.0.exists() {
            return Ok(Vec::new());
        }
        let entries =
            self.0.read_dir().with_context(|| format!("cannot list {}", self.0.display()))?;
        let mut keys = Vec::from_iter(entries.flatten().filter_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            let number = name.strip_prefix(kind)?.strip_prefix('-')?.strip_suffix(".key")?;
            Some((number.parse().ok()?, entry.path()))
        }));
        keys.sort();
        Ok(keys)
    }
}

/// Returns the version with `fingerprint` from the copy of a signed proposal at `path`.
fn read_signed_version(path: &Path, fingerprint: Digest) -> anyhow::Result<Configuration> {
    let proposal = path.exists().then(|| Proposal::read_file(path)).transpose()?;
    let mut versions = proposal.iter().flat_map(Proposal::list_versions);
    versions.find(|it| it.compute_hash() == fingerprint).cloned().with_context(|| {
        format!("`--after` needs the signed proposal {fingerprint}; copy it to {}", path.display())
    })
}

/// Fails unless `other` is signed with the key that `recorded` needs. A group and its successor have
/// separate records, so a signature of one says nothing about what the other signs.
fn check_signer(
    other: &ProposalSignature,
    recorded: &Configuration,
    history: Option<&Consortium>,
) -> anyhow::Result<()> {
    let (group, fingerprint) = (other.group, recorded.compute_hash());
    let base = find_base(history, recorded)
        .with_context(|| format!("the history lacks the base of {fingerprint}"))?;
    let key = recorded.get_approving_key(group, Some(base));
    ensure!(
        key.is_valid_signature(other.proposal.configuration.compute_hash(), &other.signature),
        "in `--after`, the signature of group {group} is invalid for the key {key}, with which \
         {fingerprint} can be completed; an earlier key's or a successor's does not count, so \
         `--abandon` that proposal, which this group has signed"
    );
    Ok(())
}

fn read_secret(path: &Path) -> anyhow::Result<Zeroizing<String>> {
    parse_private_file(path, |text| text.parse().map(Zeroizing::new))
}
