//! Maps a certificate to the party whose authority issued it.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ipnet::IpNet;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use sodalis_base::trust::{TrustSet, TrustSource};
use sodalis_base::{GroupId, Name, Party};
use tokio::sync::watch;
use tokio::time::timeout;
use webpki::{EndEntityCert, KeyUsage};

use super::TrustClock;
use crate::Caller;
use crate::certificates::NAME_URI_PREFIX;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds how long an expired certificate keeps a connection after a clock step or a suspension.
const MAX_VERIFICATION_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum TrustError {
    #[error("the certificate authority of {party} is not a PEM certificate: {cause}")]
    MalformedAuthority { party: Party, cause: String },
    #[error("{0} and {1} have certificate authorities with the same key or subject")]
    SharedAuthority(Party, Party),
    #[error("the certificate was not issued by an authority in the consortium configuration")]
    UnknownAuthority,
    #[error("invalid certificate: {0}")]
    InvalidCertificate(webpki::Error),
    #[error("the certificate has no subject alternative name URI:{NAME_URI_PREFIX}<name>")]
    MissingName,
    #[error("the client's certificate belongs to {party}, expected {expected}")]
    OtherParty { party: Party, expected: Party },
}

/// The certificate authorities of the consortium. Clones share their contents.
#[derive(Clone, Debug)]
pub struct TrustStore {
    authorities: watch::Sender<Authorities>,
    filter: Arc<OnceLock<AuthorityFilter>>,
    upload_bytes: Arc<AtomicUsize>,
    /// Adds to the trust set of the consortium that the store follows.
    additional: watch::Sender<TrustSet>,
    pub(super) clock: Arc<TrustClock>,
}

type AuthorityPredicate = dyn Fn(&Party, &str) -> bool + Send + Sync;

/// Decides from an authority's party and PEM certificate whether it counts.
struct AuthorityFilter(Box<AuthorityPredicate>);

impl std::fmt::Debug for AuthorityFilter {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("AuthorityFilter")
    }
}

/// `anchors[index]` belongs to `parties[index]`, and is parsed from `pems[index]`.
#[derive(Debug, Default)]
struct Authorities {
    parties: Vec<Party>,
    pems: Vec<String>,
    anchors: Vec<TrustAnchor<'static>>,
    /// Where the nodes of each group may be. A group without an entry may be anywhere.
    networks: BTreeMap<GroupId, Vec<IpNet>>,
}

impl TrustStore {
    /// Trusts each PEM certificate in `authorities` for its party. A party may have several.
    pub fn new(
        authorities: impl IntoIterator<Item = (Party, impl AsRef<str>)>,
    ) -> Result<Self, TrustError> {
        let mut parsed = Authorities::default();
        for (party, pem) in authorities {
            parsed.add_authority(party, pem.as_ref())?;
        }
        Ok(Self {
            authorities: watch::Sender::new(parsed),
            filter: Arc::default(),
            upload_bytes: Arc::default(),
            additional: watch::Sender::default(),
            clock: Arc::default(),
        })
    }

    /// Follows the trust set of `consortium`. When an authority drops out, its connections close.
    ///
    /// Starts a task on the current runtime.
    pub fn follow_consortium(mut consortium: watch::Receiver<Arc<impl TrustSource>>) -> Self {
        let clock = Arc::new(TrustClock::default());
        let mut trusted = consortium.borrow().get_trust_set(clock.get_unix_millis());
        let sender = watch::Sender::new(Authorities::parse_set(&trusted));
        let upload_bytes = Arc::new(AtomicUsize::new(trusted.upload_bytes));
        let trust = Self {
            authorities: sender.clone(),
            filter: Arc::default(),
            upload_bytes: upload_bytes.clone(),
            additional: watch::Sender::default(),
            clock: clock.clone(),
        };
        let mut additional = trust.additional.subscribe();
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    Ok(()) = consortium.changed() => {}
                    Ok(()) = additional.changed() => {}
                    () = tokio::time::sleep(REFRESH_INTERVAL) => {}
                }
                let mut current = consortium.borrow().get_trust_set(clock.get_unix_millis());
                merge_trust_set(&mut current, &additional.borrow());
                if current != trusted {
                    sender.send_replace(Authorities::parse_set(&current));
                    upload_bytes.store(current.upload_bytes, Ordering::Relaxed);
                    trusted = current;
                }
            }
        });
        trust
    }

    pub(super) fn add_source(&self, mut source: watch::Receiver<TrustSet>) {
        let additional = self.additional.clone();
        source.mark_changed();
        tokio::spawn(async move {
            while source.changed().await.is_ok() {
                additional.send_replace(source.borrow_and_update().clone());
            }
        });
    }

    pub(super) fn restrict_authorities(&self, is_trusted: Box<AuthorityPredicate>) {
        self.filter.set(AuthorityFilter(is_trusted)).expect("the authorities are restricted once");
    }

    /// Returns the current [`TrustSet::upload_bytes`], which follows later changes.
    pub(super) fn share_upload_size(&self) -> Arc<AtomicUsize> {
        self.upload_bytes.clone()
    }

    /// Verifies that an authority directly issued one of `certificates`, and returns its owner.
    pub(super) fn identify_certificate(
        &self,
        certificates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<Caller, TrustError> {
        self.select_certificate(certificates, now).map(|(_, owner)| owner)
    }

    /// Returns the index and owner of the first certificate that names a known authority. It needs
    /// the key of `certificates[0]`, the only one whose possession a handshake proves. Later ones are
    /// not tried if it is invalid, which bounds the signature checks.
    fn select_certificate(
        &self,
        certificates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(usize, Caller), TrustError> {
        let mut first_key = None;
        for (index, certificate) in certificates.iter().enumerate() {
            let certificate =
                EndEntityCert::try_from(certificate).map_err(TrustError::InvalidCertificate)?;
            let key = certificate.subject_public_key_info();
            if *first_key.get_or_insert_with(|| key.clone()) != key {
                break;
            }
            match self.verify_certificate(&certificate, now) {
                Err(TrustError::UnknownAuthority) => {}
                verified => return verified.map(|owner| (index, owner)),
            }
        }
        Err(TrustError::UnknownAuthority)
    }

    fn verify_certificate(
        &self,
        certificate: &EndEntityCert<'_>,
        now: UnixTime,
    ) -> Result<Caller, TrustError> {
        let authorities = self.authorities.borrow();
        let anchors = &authorities.anchors;
        let (algorithms, usage) = (webpki::ALL_VERIFICATION_ALGS, KeyUsage::client_auth());
        let path = certificate
            .verify_for_usage(algorithms, anchors, &[], now, usage, None, None)
            .map_err(|error| match error {
            webpki::Error::UnknownIssuer => TrustError::UnknownAuthority,
            error => TrustError::InvalidCertificate(error),
        })?;
        let (party, _) = (authorities.find_authority(path.anchor()))
            .filter(|(party, pem)| self.filter.get().is_none_or(|filter| filter.0(party, pem)))
            .ok_or(TrustError::UnknownAuthority)?;
        Ok(Caller { party: party.clone(), name: parse_name(certificate)? })
    }

    /// Returns whether the configuration allows a server of `party` at `address`.
    pub(super) fn is_allowed_address(&self, party: &Party, address: IpAddr) -> bool {
        let Party::Group(group) = party else { return true };
        (self.authorities.borrow().networks.get(group)).is_none_or(|networks| {
            networks.iter().any(|network| network.contains(&address.to_canonical()))
        })
    }

    /// Returns once `certificates` no longer identify `owner`: they expired, or their authorities left.
    pub(super) async fn wait_for_revocation(
        &self,
        certificates: &[CertificateDer<'_>],
        owner: &Caller,
    ) {
        let mut changes = self.authorities.subscribe();
        loop {
            let now = self.clock.get_unix_time();
            let selected = self.select_certificate(certificates, now).ok();
            let Some((index, _)) = selected.filter(|(_, caller)| caller == owner) else { return };
            let Ok(expiry_seconds) = parse_expiry_seconds(&certificates[index]) else { return };
            // The certificate is valid throughout the second `expiry_seconds`.
            let validity = Duration::from_secs(expiry_seconds.abs_diff(now.as_secs() as i64) + 1);
            let _ = timeout(validity.min(MAX_VERIFICATION_INTERVAL), changes.changed()).await;
        }
    }
}

/// Adds the authorities and networks of `additional` that `trusted` lacks.
fn merge_trust_set(trusted: &mut TrustSet, additional: &TrustSet) {
    fn add_missing<T: Clone + PartialEq>(known: &mut Vec<T>, items: &[T]) {
        known.extend(Vec::from_iter(items.iter().filter(|it| !known.contains(it)).cloned()));
    }
    add_missing(&mut trusted.authorities, &additional.authorities);
    for (&group, networks) in &additional.networks {
        add_missing(trusted.networks.entry(group).or_default(), networks);
    }
}

/// Returns the Unix time at which `certificate` expires.
pub(super) fn parse_expiry_seconds(certificate: &CertificateDer<'_>) -> Result<i64, TrustError> {
    let (_, certificate) = x509_parser::parse_x509_certificate(certificate)
        .map_err(|_| TrustError::InvalidCertificate(webpki::Error::BadDer))?;
    Ok(certificate.validity().not_after.timestamp())
}

pub(super) fn parse_name(certificate: &EndEntityCert<'_>) -> Result<Name, TrustError> {
    (certificate.valid_uri_names())
        .find_map(|uri| uri.strip_prefix(NAME_URI_PREFIX)?.parse().ok())
        .ok_or(TrustError::MissingName)
}

impl Authorities {
    /// Skips an unusable authority, so that one party's mistake does not lock out the others.
    fn parse_set(trusted: &TrustSet) -> Self {
        let mut authorities = Self { networks: trusted.networks.clone(), ..Self::default() };
        for (party, pem) in &trusted.authorities {
            if let Err(error) = authorities.add_authority(party.clone(), pem) {
                tracing::error!(%error, "ignoring a certificate authority");
            }
        }
        authorities
    }

    fn add_authority(&mut self, party: Party, pem: &str) -> Result<(), TrustError> {
        let anchor = parse_anchor(pem).map_err(|cause| TrustError::MalformedAuthority {
            party: party.clone(),
            cause: cause.to_string(),
        })?;
        // Verification tries each authority with the issuer's subject, up to a limit, so copies of
        // a subject could lock its owner out.
        let is_conflicting = |(other, known): &(&Party, &TrustAnchor<'_>)| {
            **other != party
                && (known.subject_public_key_info == anchor.subject_public_key_info
                    || known.subject == anchor.subject)
        };
        if let Some((other, _)) = self.parties.iter().zip(&self.anchors).find(is_conflicting) {
            return Err(TrustError::SharedAuthority(other.clone(), party));
        }
        self.parties.push(party);
        self.pems.push(pem.to_owned());
        self.anchors.push(anchor);
        Ok(())
    }

    fn find_authority(&self, anchor: &TrustAnchor<'_>) -> Option<(&Party, &str)> {
        let key = &anchor.subject_public_key_info;
        let index = self.anchors.iter().position(|known| known.subject_public_key_info == *key)?;
        Some((&self.parties[index], &self.pems[index]))
    }
}

pub(super) fn parse_anchor(pem: &str) -> anyhow::Result<TrustAnchor<'static>> {
    let certificate = CertificateDer::from_pem_slice(pem.as_bytes())?;
    Ok(webpki::anchor_from_trusted_cert(&certificate)?.to_owned())
}

#[cfg(test)]
mod tests {
    use std::slice::from_ref;

    use sodalis_base::rpc::Lane;

    use super::*;
    use crate::Peer;
    use crate::certificates::{
        create_authority, issue_certificate, issue_certificates, issue_with_validity,
    };
    use crate::paths::Route;
    use crate::tls::{Credentials, Endpoint};

    const PARTY: Party = Party::Group(GroupId::A);

    #[test]
    fn fresh_certificate_tolerates_clock_offset_and_later_expires() {
        let authority = create_authority().unwrap();
        let name = "node_1.".parse().unwrap();
        let issued = issue_certificate(&authority.key_pem, &name).unwrap();
        let certificate =
            CertificateDer::from_pem_slice(issued.certificate_pem.as_bytes()).unwrap();
        let trust = TrustStore::new([(PARTY, &authority.certificate_pem)]).unwrap();
        let identify_with_offset = |hours: i64| {
            let seconds = UnixTime::now().as_secs().saturating_add_signed(hours * 3600);
            let now = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            trust.identify_certificate(from_ref(&certificate), now)
        };
        for hours in [-24, -1, 0, 1, 24] {
            assert_eq!(
                identify_with_offset(hours),
                Ok(Caller { party: PARTY, name: name.clone() })
            );
        }
        assert!(matches!(
            identify_with_offset(-30 * 24),
            Err(TrustError::InvalidCertificate(webpki::Error::CertNotValidYet { .. }))
        ));
        assert!(matches!(
            identify_with_offset(3 * 365 * 24),
            Err(TrustError::InvalidCertificate(webpki::Error::CertExpired { .. }))
        ));
    }

    #[tokio::test]
    async fn expiry_revokes_a_certificate_without_a_change_of_authorities() {
        let authority = create_authority().unwrap();
        let owner = Caller { party: PARTY, name: "node".parse().unwrap() };
        let trust = TrustStore::new([(PARTY, &authority.certificate_pem)]).unwrap();
        let issued =
            issue_with_validity(&[&authority.key_pem], &owner.name, Duration::from_secs(1))
                .unwrap();
        let certificate =
            CertificateDer::from_pem_slice(issued.certificate_pem.as_bytes()).unwrap();
        let revocation = trust.wait_for_revocation(from_ref(&certificate), &owner);
        timeout(Duration::from_secs(30), revocation)
            .await
            .expect("the certificate is still in use");
        assert!(UnixTime::now().as_secs() as i64 > parse_expiry_seconds(&certificate).unwrap());
    }

    #[test]
    fn later_certificate_counts_only_with_the_key_of_the_first() {
        let [known, unknown] = [(); 2].map(|()| create_authority().unwrap());
        let owner = Caller { party: PARTY, name: "node".parse().unwrap() };
        let trust = TrustStore::new([(PARTY, &known.certificate_pem)]).unwrap();
        let [own, foreign] = [(); 2].map(|()| {
            let issued =
                issue_certificates(&[&unknown.key_pem, &known.key_pem], &owner.name).unwrap();
            Credentials::from_pem(&issued.certificate_pem, &issued.key_pem).unwrap().0.cert.clone()
        });
        let identify_owner =
            |certificates: &[_]| trust.identify_certificate(certificates, UnixTime::now());
        assert_eq!(identify_owner(&own), Ok(owner));
        assert_eq!(identify_owner(&own[..1]), Err(TrustError::UnknownAuthority));
        assert_eq!(
            identify_owner(&[own[0].clone(), foreign[1].clone()]),
            Err(TrustError::UnknownAuthority)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn authority_of_an_added_source_is_trusted_until_it_leaves_that_source() {
        let authority = create_authority().unwrap();
        let issued = issue_certificate(&authority.key_pem, &"node".parse().unwrap()).unwrap();
        let certificate =
            CertificateDer::from_pem_slice(issued.certificate_pem.as_bytes()).unwrap();
        let trust = TrustStore::follow_consortium(watch::channel(Arc::new(TrustSet::default())).1);
        let source = watch::Sender::default();
        trust.add_source(source.subscribe());
        for authorities in [vec![(PARTY, authority.certificate_pem)], Vec::new()] {
            let is_trusted = !authorities.is_empty();
            source.send_replace(TrustSet { authorities, ..TrustSet::default() });
            tokio::time::sleep(Duration::from_millis(1)).await;
            let owner = trust.identify_certificate(from_ref(&certificate), UnixTime::now());
            assert_eq!(owner.is_ok(), is_trusted);
        }
    }

    #[test]
    fn two_parties_cannot_share_an_authority() {
        let pem = create_authority().unwrap().certificate_pem;
        let other = Party::Group(GroupId::B);
        let error = TrustStore::new([(PARTY, &pem), (other.clone(), &pem)]).unwrap_err();
        assert_eq!(error, TrustError::SharedAuthority(PARTY, other));
    }

    #[test]
    fn two_parties_cannot_share_a_subject() {
        let other = Party::Group(GroupId::B);
        let authorities = [PARTY, other.clone()].map(|party| {
            let key = rcgen::KeyPair::generate().unwrap();
            (party, rcgen::CertificateParams::default().self_signed(&key).unwrap().pem())
        });
        let error = TrustStore::new(authorities).unwrap_err();
        assert_eq!(error, TrustError::SharedAuthority(PARTY, other));
    }

    #[tokio::test]
    async fn client_opens_no_connection_outside_the_networks_of_a_group() {
        let authority = create_authority().unwrap();
        let issued = issue_certificate(&authority.key_pem, &"node".parse().unwrap()).unwrap();
        let trusted = TrustSet {
            authorities: vec![(PARTY, authority.certificate_pem)],
            networks: [(GroupId::A, vec!["127.0.9.0/24".parse().unwrap()])].into(),
            ..TrustSet::default()
        };
        let trust = TrustStore::follow_consortium(watch::channel(Arc::new(trusted)).1);
        let credentials = Credentials::from_pem(&issued.certificate_pem, &issued.key_pem).unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let endpoint = Endpoint::new(&credentials, PARTY, trust, None);
        for host in ["127.0.0.1", "localhost"] {
            let address = format!("{host}:{}", listener.local_addr().unwrap().port());
            let route = Route::create_direct(&Peer { party: PARTY, address });
            let error = endpoint.connect_on_route(&route, Lane::Control).await.err().unwrap();
            assert!(error.to_string().contains("outside the networks"), "{error}");
        }
        assert!(listener.accept().is_err());
    }

    #[test]
    fn malformed_authority_error_names_its_party() {
        let error = TrustStore::new([(PARTY, "not PEM")]).unwrap_err();
        assert!(error.to_string().contains("group a"), "{error}");
    }
}
