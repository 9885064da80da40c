//! Plays a recording into a cluster whose clock is logical, in the role of every member's gateway.
//!
//! Three stages overlap: detection builds the submissions of one epoch while those of the previous
//! epoch are uploaded and earlier epochs are evaluated.

mod results;
mod submissions;

use std::fs::File;
use std::sync::Arc;

use sodalis_detect::Detector;
use sodalis_host::{SystemHost, parse_file};
use sodalis_ledger::Ledger;
use sodalis_ledger::read_keyring;
use sodalis_net::Client;
use sodalis_net::tls::TlsTransport;
use sodalis_protocol::{Consortium, Keyring, Name};
use sodalis_submitter::{Uploader, list_configured_peers};
use sodalis_testbed::local_cluster::{ClusterDirectory, Role};
use tokio::sync::{mpsc, watch};

use crate::recording::Recording;
pub use results::StatusCounts;

/// A member's keys and connections.
struct Submitter {
    name: Name,
    keyring: Keyring,
    uploader: Uploader,
}

pub struct Replay {
    consortium: Arc<Consortium>,
    /// In the order of the recording's members.
    submitters: Vec<Submitter>,
    ledger: Ledger,
}

impl Replay {
    /// Loads the keys of the members of `cluster`.
    pub async fn open_for_cluster(cluster: &ClusterDirectory) -> anyhow::Result<Self> {
        let consortium: Arc<Consortium> =
            Arc::new(parse_file(&cluster.get_consortium_path(), str::parse)?);
        let (history, consortium_receiver) = watch::channel(consortium.clone());
        let mut submitters = Vec::new();
        for name in &cluster.get_specification().members {
            let key_directory = cluster.get_process_directory(Role::Gateway, name).join("keys");
            let client = Client::new(TlsTransport::open_with_keys(
                &key_directory,
                consortium_receiver.clone(),
                None,
            )?);
            submitters.push(Submitter {
                name: name.clone(),
                keyring: read_keyring(&key_directory)?,
                uploader: Uploader::new(client, consortium.clone()),
            });
        }
        let host = SystemHost::open_directory(&cluster.get_path().join("replay"))?;
        Ok(Self { consortium, submitters, ledger: Ledger::open_on_host(host, history).await? })
    }

    /// Submits every epoch of `recording`, and writes the verified results to `output`.
    pub async fn play_recording(
        self,
        recording: Recording,
        detectors: Vec<Detector>,
        output: File,
    ) -> anyhow::Result<StatusCounts> {
        let (replay, epochs) = (Arc::new(self), recording.epochs.clone());
        let (sender, receiver) = mpsc::channel(1);
        let builder = Arc::clone(&replay);
        let building = tokio::task::spawn_blocking(move || {
            builder.build_submissions(&recording, detectors, sender)
        });
        let uploading = async {
            replay.upload_submissions(receiver).await?;
            building.await?
        };
        let stages = async { tokio::try_join!(uploading, replay.write_results(epochs, output)) };
        let client = replay.submitters[0].uploader.client.clone();
        let (_, peers) = watch::channel(list_configured_peers(&replay.consortium));
        tokio::select! {
            outputs = stages => Ok(outputs?.1),
            never = replay.ledger.follow_peers(client, peers) => match never {},
        }
    }
}
