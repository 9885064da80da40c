//! Creating a party's certificate authority, and the certificates of its processes.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ED25519, SanType,
};
use sodalis_base::{Digest, Name};
use zeroize::Zeroizing;

/// A certificate names its process in a URI subject alternative name with this prefix.
pub(crate) const NAME_URI_PREFIX: &str = "urn:sodalis:";

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// Validity starts this long before creation, so that a verifier with a slow clock accepts it.
const BACKDATING: Duration = DAY.saturating_mul(2);
const AUTHORITY_VALIDITY: Duration = DAY.saturating_mul(20 * 365);
const CERTIFICATE_VALIDITY: Duration = DAY.saturating_mul(2 * 365);

/// A certificate and its private key.
pub struct CertificateAndKey {
    pub certificate_pem: String,
    pub key_pem: Zeroizing<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("the authority's key is not a PEM PKCS #8 private key: {0}")]
    AuthorityKey(rcgen::Error),
    #[error("cannot create a certificate: {0}")]
    Creation(#[from] rcgen::Error),
}

/// Creates a self-signed certificate authority.
pub fn create_authority() -> Result<CertificateAndKey, CertificateError> {
    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let certificate = describe_authority(&key).self_signed(&key)?;
    Ok(CertificateAndKey {
        certificate_pem: certificate.pem(),
        key_pem: key.serialize_pem().into(),
    })
}

/// Issues a client and server certificate, valid for two years, to the process `name`.
///
/// `authority_key_pem` is the key of an authority from [`create_authority`].
pub fn issue_certificate(
    authority_key_pem: &str,
    name: &Name,
) -> Result<CertificateAndKey, CertificateError> {
    issue_certificates(&[authority_key_pem], name)
}

/// Like [`issue_certificate`], with one certificate from each authority, all for one new key.
pub fn issue_certificates(
    authority_key_pems: &[&str],
    name: &Name,
) -> Result<CertificateAndKey, CertificateError> {
    issue_with_validity(authority_key_pems, name, CERTIFICATE_VALIDITY)
}

pub(crate) fn issue_with_validity(
    authority_key_pems: &[&str],
    name: &Name,
    validity: Duration,
) -> Result<CertificateAndKey, CertificateError> {
    let mut parameters = describe_subject(name.as_str(), validity);
    parameters.subject_alt_names =
        vec![SanType::URI(format!("{NAME_URI_PREFIX}{name}").try_into()?)];
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ClientAuth, ExtendedKeyUsagePurpose::ServerAuth];

    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let mut certificate_pem = String::new();
    for pem in authority_key_pems {
        let authority_key = KeyPair::from_pem(pem).map_err(CertificateError::AuthorityKey)?;
        let issuer = Issuer::new(describe_authority(&authority_key), authority_key);
        certificate_pem += &parameters.signed_by(&key, &issuer)?.pem();
    }
    Ok(CertificateAndKey { certificate_pem, key_pem: key.serialize_pem().into() })
}

/// The subject is a function of `key`, so the key alone suffices to issue certificates.
fn describe_authority(key: &KeyPair) -> CertificateParams {
    let fingerprint = Digest::hash_bytes("sodalis authority subject v1", key.public_key_raw());
    let common_name = format!("Sodalis authority {fingerprint:.16}");
    let mut parameters = describe_subject(&common_name, AUTHORITY_VALIDITY);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

fn describe_subject(common_name: &str, validity: Duration) -> CertificateParams {
    let now = rcgen::date_time_ymd(1970, 1, 1)
        + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = now - BACKDATING;
    parameters.not_after = now + validity;
    parameters
}
