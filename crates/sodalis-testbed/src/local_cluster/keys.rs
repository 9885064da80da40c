//! The keys of a test cluster's parties.

use std::path::Path;

use sodalis_host::{IfExists, write_private_file};
use sodalis_net::certificates::{CertificateAndKey, create_authority, issue_certificate};
use sodalis_net::tls::Credentials;
use sodalis_protocol::{Name, SigningKey};

/// A group's or a member's signing key and certificate authority.
pub(super) struct PartyKeys {
    pub signing_key: SigningKey,
    pub authority: CertificateAndKey,
}

impl PartyKeys {
    pub fn generate_random() -> anyhow::Result<Self> {
        Ok(Self { signing_key: SigningKey::generate_random(), authority: create_authority()? })
    }

    /// Writes the key directory of the process `name`, with a new certificate.
    pub fn write_key_directory(
        &self,
        directory: &Path,
        name: &Name,
        has_signing_key: bool,
    ) -> anyhow::Result<()> {
        let write_file = |file_name, contents: &str| {
            write_private_file(&directory.join(file_name), contents, IfExists::Fail)
        };
        let credentials = issue_certificate(&self.authority.key_pem, name)?;
        write_file(Credentials::CERTIFICATE_FILE, &credentials.certificate_pem)?;
        write_file(Credentials::KEY_FILE, &credentials.key_pem)?;
        if has_signing_key {
            write_file("signing.key", &self.signing_key.encode_file())?;
        }
        Ok(())
    }
}
