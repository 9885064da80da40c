//! A party's key directory: its private keys and its public file.
//!
//! Rotation adds `operator-N.key`, `signing-N.key` or `authority-N.key` with the next `N`, and never
//! replaces a key.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_host::{IfExists, parse_private_file, read_toml_file, write_private_file};
use sodalis_net::certificates::{create_authority, issue_certificates};
use sodalis_net::tls::Credentials;
use sodalis_protocol::{Name, Party, PublicKey, SigningKey};
use zeroize::Zeroizing;

use super::service_files::write_service_file;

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
        // A test cluster's key has no number.
        let unnumbered = Some(self.0.join("signing.key")).filter(|path| path.exists());
        let numbered = [self.list_keys("operator")?, self.list_keys("signing")?].concat();
        for path in numbered.into_iter().map(|(_, path)| path).chain(unnumbered) {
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
            write_service_file(&output_directory.join(file_name), contents)?;
        }
        Ok(())
    }

    pub fn copy_signing_keys(&self, output_directory: &Path) -> anyhow::Result<()> {
        self.list_keys("signing")?.into_iter().try_for_each(|(number, path)| {
            let destination = output_directory.join(format!("signing-{number}.key"));
            write_service_file(&destination, &read_secret(&path)?)
        })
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

fn read_secret(path: &Path) -> anyhow::Result<Zeroizing<String>> {
    parse_private_file(path, |text| text.parse().map(Zeroizing::new))
}
