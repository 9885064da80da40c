//! Takes up a process's renewed certificate without a restart.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use sodalis_host::{Host, watch_files};
use sodalis_net::tls::{Credentials, TlsTransport, TrustStore};
use sodalis_protocol::Consortium;
use tokio::sync::watch;

/// Makes `transport` present each new certificate in `key_directory`. It waits until the version in
/// effect has one of the certificate's authorities, because peers may lack a pending one.
pub async fn follow_certificate(
    host: &dyn Host,
    key_directory: &Path,
    transport: &TlsTransport,
    history: watch::Receiver<Arc<Consortium>>,
) -> Infallible {
    let renew_certificate = async || {
        let key_directory = key_directory.to_owned();
        let credentials =
            host.run_blocking(move || Credentials::load_directory(&key_directory)).await?;
        let history = history.borrow().clone();
        let epoch = history.get_epoch_at(transport.get_clock().get_unix_millis());
        let version = history.get_configuration(epoch);
        let party = &transport.get_identity().party;
        let trust =
            TrustStore::new(version.get_authorities(party).iter().map(|pem| (party.clone(), pem)))?;
        let is_new = transport.renew_credentials(&credentials, &trust).with_context(|| {
            format!("cannot use the new certificate yet: version {} is in effect", version.version)
        })?;
        if is_new {
            tracing::info!("using the renewed certificate");
        }
        Ok(())
    };
    watch_files(host, &[&key_directory.join(Credentials::CERTIFICATE_FILE)], renew_certificate)
        .await
}
