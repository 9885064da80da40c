//! Which validly signed extensions of its history a process accepts.

use anyhow::{bail, ensure};
use sodalis_protocol::{Consortium, Epoch, Party};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    InstalledFile,
    /// The process's own group, or two groups. So an honest node has accepted the extension.
    TrustedPeers,
    OtherGroup,
    /// Any party, with an entry that three groups signed under the extension.
    Proof,
    /// The installed file of a restored node that has every final entry.
    Restore,
}

pub(super) struct Change<'a> {
    pub known: &'a Consortium,
    pub extended: &'a Consortium,
    /// Whether the file of this process's administrator has the extension.
    pub is_installed: bool,
    /// The first epoch that the two histories give different versions.
    pub changed_epoch: Epoch,
    pub current_epoch: Epoch,
    /// The first epoch without an entry in this process's ledger.
    pub next_ledger_epoch: Epoch,
    /// An epoch from `changed_epoch` on that this node's group evaluates or has committed.
    pub conflicting_epoch: Option<Epoch>,
}

impl Change<'_> {
    pub fn check_admission(&self, party: &Party, source: Source) -> anyhow::Result<()> {
        let Self { known, extended, changed_epoch, current_epoch, .. } = *self;
        match (party, source) {
            (Party::Member(_), Source::InstalledFile)
            | (Party::Group(_), Source::TrustedPeers | Source::Restore) => {}
            (Party::Member(_), _) => self.check_keys(party)?,
            // All running groups must have a version before any of them uses it. If they did, a
            // node that missed it gets it from them.
            (Party::Group(_), Source::InstalledFile) => ensure!(
                current_epoch + 1 < changed_epoch,
                "it changes epoch {changed_epoch}, which is less than one epoch away; this node \
                 takes it once another group serves it; if they lack it too, {}",
                self.describe_remedy()
            ),
            // Retired keys can sign on top of an old base, and a node with an empty ledger has no
            // entry that contradicts them. If its operator has installed the extension too, the node
            // was down when that arrived, or is restored from before.
            (Party::Group(_), Source::OtherGroup | Source::Proof) => {
                let version = known.get_configuration(current_epoch).version;
                ensure!(
                    self.is_installed || extended.is_effective(version),
                    "it cancels version {version}, which has started, and only one group serves it"
                );
                // The group that signs last can withhold a version until after its start. A node that
                // accepted it without the entries since then could never verify them.
                ensure!(
                    source == Source::Proof
                        || self.is_installed
                        || current_epoch < changed_epoch
                        || self.is_ledger_current(),
                    "it changes epoch {changed_epoch}, which has started, only one group serves \
                     it, and this node's ledger ends before epoch {}",
                    self.next_ledger_epoch
                );
                // That group can also withhold its signature of a result, and give it to the third.
                if let Some(epoch) = self.conflicting_epoch.filter(|_| source != Source::Proof) {
                    bail!(
                        "epoch {epoch} may still get a result without it, and only one group serves it"
                    );
                }
            }
        }
        Ok(())
    }

    /// Returns whether the ledger has every epoch whose vote deadline passed over one epoch ago.
    fn is_ledger_current(&self) -> bool {
        let timing = self.known.get_configuration(self.current_epoch).timing;
        let open_epoch_count = timing.vote_deadline_ms.div_ceil(timing.get_epoch_millis()) + 1;
        self.next_ledger_epoch + open_epoch_count >= self.current_epoch
    }

    /// Whoever holds two groups' keys can read a member's sketches, so the member approves new ones.
    fn check_keys(&self, member: &Party) -> anyhow::Result<()> {
        let Self { known, extended, .. } = *self;
        for added in
            extended.list_effective_versions().filter(|new| !known.is_effective(new.version))
        {
            let approved = [
                known.get_latest(),
                known.get_configuration(self.current_epoch),
                // A cancellation returns to this one.
                known.get_configuration(self.changed_epoch.get_previous().unwrap_or(Epoch(0))),
            ];
            for party in known.get_groups().into_iter().map(Party::Group).chain([member.clone()]) {
                ensure!(
                    approved.iter().any(|approved| !added.has_new_keys(&party, approved)),
                    "it has new keys for {party}, or a wider network; approve it with `sodalis \
                     consortium install`"
                );
            }
        }
        Ok(())
    }

    pub fn describe_remedy(&self) -> String {
        let version = self.known.get_configuration(self.current_epoch + 1).version;
        format!("propose it again with `--base-version {version}`")
    }
}
