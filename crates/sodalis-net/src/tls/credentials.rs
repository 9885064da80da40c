//! A process's certificate and private key.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use sodalis_base::Name;
use sodalis_host::{parse_file, parse_private_file};
use webpki::{ALL_VERIFICATION_ALGS, EndEntityCert, KeyUsage};

use super::trust::{TrustError, parse_anchor, parse_expiry_seconds, parse_name};
use super::verifier::create_provider;

/// What a process authenticates itself with, as a client and as a server: one key, with a
/// certificate from each authority of its party. It presents all, and a peer needs to trust one.
#[derive(Clone)]
pub struct Credentials(pub(super) Arc<CertifiedKey>);

/// The credentials of a process's next handshakes.
#[derive(Debug)]
pub(super) struct CurrentCredentials(pub Mutex<Arc<CertifiedKey>>);

impl CurrentCredentials {
    pub fn new(credentials: &Credentials) -> Arc<Self> {
        Arc::new(Self(Mutex::new(credentials.0.clone())))
    }
}

impl ResolvesServerCert for CurrentCredentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().clone())
    }
}

impl ResolvesClientCert for CurrentCredentials {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.lock().clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl Credentials {
    pub const CERTIFICATE_FILE: &str = "tls.pem";
    pub const KEY_FILE: &str = "tls.key";

    /// Reads `tls.pem` and `tls.key`. Fails if other users have access to the key.
    pub fn load_directory(key_directory: &Path) -> anyhow::Result<Self> {
        let certificates =
            parse_file(&key_directory.join(Self::CERTIFICATE_FILE), parse_certificates)?;
        let key = parse_private_file(&key_directory.join(Self::KEY_FILE), |text| {
            // The parser's error may quote a line of the key.
            PrivateKeyDer::from_pem_slice(text.as_bytes())
                .map_err(|_| std::io::Error::other("expected a PEM private key"))
        })?;
        Self::from_der(certificates, key).with_context(|| format!("in {}", key_directory.display()))
    }

    pub fn from_pem(certificate_pem: &str, key_pem: &str) -> anyhow::Result<Self> {
        let certificates = parse_certificates(certificate_pem)?;
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).ok();
        Self::from_der(certificates, key.context("expected a PEM private key")?)
    }

    /// Returns the name of the process, without verifying the certificate.
    pub fn parse_name(&self) -> Result<Name, TrustError> {
        parse_name(
            &EndEntityCert::try_from(&self.0.cert[0]).map_err(TrustError::InvalidCertificate)?,
        )
    }

    /// Returns whether the authority `pem` issued one of the certificates, even an expired one.
    pub fn is_issued_by(&self, pem: &str) -> bool {
        let Ok(anchors) = parse_anchor(pem).map(|anchor| [anchor]) else { return false };
        let verify_certificate = |encoded| {
            let expiry = Duration::from_secs(parse_expiry_seconds(encoded).ok()?.try_into().ok()?);
            let (time, usage) = (UnixTime::since_unix_epoch(expiry), KeyUsage::client_auth());
            let certificate = EndEntityCert::try_from(encoded).ok()?;
            let path = certificate.verify_for_usage(
                ALL_VERIFICATION_ALGS,
                &anchors,
                &[],
                time,
                usage,
                None,
                None,
            );
            path.ok().map(drop)
        };
        self.0.cert.iter().any(|encoded| verify_certificate(encoded).is_some())
    }

    fn from_der(
        certificates: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> anyhow::Result<Self> {
        let key = CertifiedKey::from_der(certificates, key, &create_provider())
            .context("the private key does not belong to the certificate")?;
        Ok(Self(Arc::new(key)))
    }
}

fn parse_certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    let certificates: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    if certificates.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(certificates) }
}
