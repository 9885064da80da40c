//! The rustls configuration: TLS 1.3 only, with both ends verified against the [`TrustStore`].

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::cipher_suite;
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    ServerConfig, SignatureScheme,
};
use sodalis_base::Party;
use sodalis_base::protocols::{Protocol, list_protocol_names};

use super::credentials::CurrentCredentials;
use super::{TrustError, TrustStore};
use crate::paths::PROBE_PADDING_LENGTH;

/// An ALPN name has at most 255 bytes.
const PADDING_NAME_COUNT: usize = PROBE_PADDING_LENGTH.div_ceil(255);

pub fn create_provider() -> CryptoProvider {
    CryptoProvider {
        // Shares are masked with 128-bit seeds, so AES-256 would only cost time.
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..rustls::crypto::aws_lc_rs::default_provider()
    }
}

/// Session resumption is off, because a resumed handshake skips certificate verification.
pub fn create_configs(
    resolver: Arc<CurrentCredentials>,
    own_party: &Party,
    trust: &TrustStore,
) -> (ClientConfig, ServerConfig) {
    let provider = Arc::new(create_provider());
    let algorithms = provider.signature_verification_algorithms;
    let verifier =
        Arc::new(Verifier { trust: trust.clone(), own_party: own_party.clone(), algorithms });

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(resolver.clone());
    // No server selects the padding. With it, a path that drops large packets does not acknowledge the
    // first message, unlike a busy server.
    let padding = vec![b'-'; PROBE_PADDING_LENGTH / PADDING_NAME_COUNT];
    client.alpn_protocols =
        list_protocol_names(Protocol::list_called(own_party)).map(Vec::from).collect();
    client.alpn_protocols.extend(vec![padding; PADDING_NAME_COUNT]);
    client.resumption = Resumption::disabled();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(resolver);
    server.alpn_protocols =
        list_protocol_names(Protocol::list_served(own_party)).map(Vec::from).collect();
    server.send_tls13_tickets = 0;
    (client, server)
}

/// Accepts any party's certificate, except that a member's server accepts only that member's. A
/// client checks the server's party before it sends a request.
#[derive(Debug)]
struct Verifier {
    trust: TrustStore,
    own_party: Party,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    fn verify_certificate(
        &self,
        certificate: &CertificateDer<'_>,
        alternatives: &[CertificateDer<'_>],
    ) -> Result<Party, Error> {
        let certificates = [std::slice::from_ref(certificate), alternatives].concat();
        match self.trust.identify_certificate(&certificates, self.trust.clock.get_unix_time()) {
            Ok(owner) => Ok(owner.party),
            Err(TrustError::UnknownAuthority) => Err(CertificateError::UnknownIssuer.into()),
            Err(error) => Err(CertificateError::Other(OtherError(Arc::new(error))).into()),
        }
    }
}

/// The methods that the client and server verifier traits both declare.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            rustls::crypto::verify_tls13_signature(
                message,
                certificate,
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        alternatives: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_certificate(certificate, alternatives).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for Verifier {
    /// Empty, so that an unauthenticated client does not learn the list of authorities.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        alternatives: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let party = self.verify_certificate(certificate, alternatives)?;
        if matches!(self.own_party, Party::Member(_)) && party != self.own_party {
            let error = TrustError::OtherParty { party, expected: self.own_party.clone() };
            return Err(CertificateError::Other(OtherError(Arc::new(error))).into());
        }
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}
