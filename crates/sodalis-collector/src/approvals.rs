//! What a member's administrator has approved, as the files of a gateway or collector state it.
//!
//! The ledger records versions without the member's consent. Its processes follow all of them, but
//! trust neither a new operator nor a new authority in the member's own name until it is approved.

use std::convert::Infallible;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use sodalis_host::{Host, IfExists, parse_file, read_toml_file, watch_files, write_private_file};
use sodalis_net::tls::{Credentials, TlsTransport};
use sodalis_protocol::config::Approvals;
use sodalis_protocol::{Consortium, Party};
use tokio::sync::watch;

const FILE_NAME: &str = "approved-operators.toml";
const FILE_FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalFile {
    format: u32,
    operators: Approvals,
}

/// Adds `added` to the approvals in `key_directory`.
pub fn store_approvals(key_directory: &Path, added: &Approvals) -> anyhow::Result<()> {
    let operators = Approvals(&read_approvals(key_directory)?.0 | &added.0);
    let text = toml::to_string(&ApprovalFile { format: FILE_FORMAT, operators })?;
    let path = key_directory.join(FILE_NAME);
    write_private_file(&path, &text, IfExists::Replace)?;
    // The file has only public keys, and the gateway may run as another user than the command.
    Ok(std::fs::set_permissions(path, Permissions::from_mode(0o644))?)
}

fn read_approvals(key_directory: &Path) -> anyhow::Result<Approvals> {
    let path = key_directory.join(FILE_NAME);
    if !path.exists() {
        return Ok(Approvals::default());
    }
    let ApprovalFile { format, operators } = read_toml_file(&path)?;
    ensure!(format == FILE_FORMAT, "{}: unknown format {format}", path.display());
    Ok(operators)
}

struct ApprovedKeys {
    installed: Consortium,
    /// Includes the operators of `installed`.
    operators: Approvals,
    credentials: Credentials,
}

impl ApprovedKeys {
    fn read_files(installed_path: &Path, key_directory: &Path) -> anyhow::Result<Self> {
        let installed = parse_file(installed_path, str::parse)?;
        let mut operators = Approvals::from_history(&installed);
        operators.0.extend(read_approvals(key_directory)?.0);
        Ok(Self { installed, operators, credentials: Credentials::load_directory(key_directory)? })
    }

    /// Whoever had an authority in the member's name could act as its collector or its gateway.
    fn covers_authority(&self, history: &Consortium, party: &Party, pem: &str) -> bool {
        let mut installed_versions = self.installed.list_effective_versions();
        installed_versions.any(|version| version.get_authorities(party).iter().any(|it| it == pem))
            || match party {
                Party::Group(group) => self.operators.covers_authority(history, *group, pem),
                Party::Member(_) => self.credentials.is_issued_by(pem),
            }
    }
}

/// Keeps a process's approvals level with its installed history and its key directory.
pub struct ApprovalFollower {
    installed_path: PathBuf,
    key_directory: PathBuf,
    approved: watch::Sender<Arc<ApprovedKeys>>,
}

impl ApprovalFollower {
    /// Reads the files, and restricts `transport` to the approved authorities of `history`.
    pub fn restrict_transport(
        transport: &TlsTransport,
        history: watch::Receiver<Arc<Consortium>>,
        installed_path: &Path,
        key_directory: &Path,
    ) -> anyhow::Result<Self> {
        let (approved, receiver) =
            watch::channel(Arc::new(ApprovedKeys::read_files(installed_path, key_directory)?));
        transport.restrict_authorities(move |party, pem| {
            let history = history.borrow().clone();
            receiver.borrow().covers_authority(&history, party, pem)
        });
        Ok(Self {
            installed_path: installed_path.into(),
            key_directory: key_directory.into(),
            approved,
        })
    }

    pub fn get_approvals(&self) -> Approvals {
        self.approved.borrow().operators.clone()
    }

    /// Reads the files again after each change, and passes the approvals to `on_change`.
    pub async fn follow_files(
        &self,
        host: Arc<dyn Host>,
        on_change: impl Fn(Approvals),
    ) -> Infallible {
        let paths =
            [FILE_NAME, Credentials::CERTIFICATE_FILE].map(|it| self.key_directory.join(it));
        let reload = async || {
            let (path, directory) = (self.installed_path.clone(), self.key_directory.clone());
            let read_files = move || ApprovedKeys::read_files(&path, &directory);
            self.approved.send_replace(Arc::new(host.run_blocking(read_files).await?));
            on_change(self.get_approvals());
            Ok(())
        };
        watch_files(&*host, &[&self.installed_path, &paths[0], &paths[1]], reload).await
    }
}
