//! A member whose submissions the test makes itself, instead of its gateway.

use std::sync::Arc;

use sodalis_ledger::read_keyring;
use sodalis_net::Client;
use sodalis_net::tls::TlsTransport;
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::{Epoch, GroupId, Keyring, Name, Party};
use sodalis_sketch::{Attributes, Kind, Measure, Report, Sketch, build_sketch};
use sodalis_submitter::{Submission, SubmissionRecord, Uploader, list_configured_peers};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::{TIMEOUT, TestCluster, wait_until};

pub struct TestMember {
    pub name: Name,
    pub keyring: Keyring,
    pub uploader: Uploader,
    pub runtime: Runtime,
}

impl TestMember {
    /// Kills the gateway `name`, and takes over its keys. The gateway may already have submitted
    /// for the epochs before the current one.
    pub fn replace_gateway(cluster: &mut TestCluster, name: &str) -> Self {
        cluster.kill_process(name);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let _context = runtime.enter();
        let key_directory = cluster.get_process_path(name, "keys");
        let consortium = Arc::new(cluster.consortium.clone());
        let transport = TlsTransport::open_with_keys(
            &key_directory,
            watch::channel(Arc::clone(&consortium)).1,
            None,
        )
        .unwrap();
        Self {
            name: name.parse().unwrap(),
            keyring: read_keyring(&key_directory).unwrap(),
            uploader: Uploader::new(Client::new(transport), consortium),
            runtime,
        }
    }

    /// Returns a sketch that reports `hosts` as scanners.
    pub fn create_sketch(&self, epoch: Epoch, hosts: &[&str]) -> Sketch {
        let attributes =
            Attributes::default().with_kind(Kind::Scan).with_measure(Measure::Packets, 5);
        let mut report = Report::default();
        hosts.iter().for_each(|host| report.add_host(host.parse().unwrap(), 1, attributes));
        let layout = self.uploader.consortium.get_configuration(epoch).create_layout(epoch);
        build_sketch(&layout, &report).0
    }

    /// Returns fresh shares of `sketch`.
    pub fn share_sketch(&self, epoch: Epoch, sketch: &Sketch) -> Submission {
        let consortium = &self.uploader.consortium;
        Submission::from_sketch(consortium, &self.keyring, &self.name, epoch, sketch).unwrap()
    }

    /// Returns fresh shares of a sketch that reports `hosts` as scanners.
    pub fn create_submission(&self, epoch: Epoch, hosts: &[&str]) -> Submission {
        self.share_sketch(epoch, &self.create_sketch(epoch, hosts))
    }

    /// Uploads `submission` until all three groups have answered.
    pub fn upload_submission(&self, submission: &Submission) -> SubmissionRecord {
        let upload = async {
            tokio::time::timeout(TIMEOUT, self.uploader.upload_submission(submission)).await
        };
        self.runtime.block_on(upload).expect("the upload timed out")
    }

    /// Returns the name of a node that leads `group`.
    pub fn find_leader(&self, group: GroupId) -> String {
        let peers = list_configured_peers(&self.uploader.consortium);
        wait_until("the group has a leader", || {
            peers.iter().filter(|peer| peer.party == Party::Group(group)).find_map(|peer| {
                let status = self.runtime.block_on(self.uploader.client.call_rpc(
                    peer,
                    &GetGroupStatus,
                    TIMEOUT,
                ));
                Some(status.ok()?.leader?.to_string())
            })
        })
    }
}
