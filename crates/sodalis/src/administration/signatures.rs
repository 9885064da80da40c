//! An operator's signature on a configuration version, and the checks that precede it.

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use sodalis_protocol::config::{Proposal, SignedConfiguration, Signer};
use sodalis_protocol::{Configuration, Consortium, Digest, GroupId, Party, PerGroup, Signature};

use super::keys::{KeyDirectory, PublicFile};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignatureFile {
    group: GroupId,
    fingerprint: Digest,
    signature: Signature,
}

impl SignatureFile {
    /// Signs `proposal`, which is version 1 if it has no `parent`.
    pub fn sign_proposal(
        proposal: &Proposal,
        parent: Option<&Configuration>,
        keys: &KeyDirectory,
    ) -> anyhow::Result<Self> {
        let (own, proposed) = (keys.read_public_file()?, &proposal.configuration);
        let Party::Group(group) = own.party else {
            bail!("only groups sign a configuration, and these keys belong to {}", own.party);
        };
        let fingerprint = proposal.compute_fingerprint();
        let digest = parent.map_or(fingerprint, |_| proposal.compute_digest());
        let is_new = parent.is_none_or(|it| proposed.list_new_operators(it).contains(&group));
        let find_key = |version: &Configuration| {
            let own_group = version.groups.get(group);
            let own_group = own_group
                .with_context(|| format!("version {} omits group {group}", version.version))?;
            keys.find_operator_key(own_group.get_operator_key())
        };
        let key = match parent.map(find_key) {
            // The operator leaves, so the proposal has no key in its name.
            Some(Ok(key)) if is_new || proposed.groups.get(group).is_none() => key,
            Some(key) if !is_new => check_own_keys(proposed, parent, &own).and(key)?,
            _ => check_own_keys(proposed, None, &own).and(find_key(proposed))?,
        };
        Ok(Self { group, fingerprint, signature: key.sign_digest(digest) })
    }

    /// Returns the file of each signature that `proposal` has.
    pub fn list_signatures(proposal: &Proposal, parent: &Configuration) -> Vec<(Signer, Self)> {
        let fingerprint = proposal.compute_fingerprint();
        let create_file = |signer: Signer| {
            let (group, signature) = (signer.group, *proposal.signatures.get(&signer.key)?);
            Some((signer, Self { group, fingerprint, signature }))
        };
        proposal.list_signers(parent).into_iter().filter_map(create_file).collect()
    }

    /// Adds this signature to `proposal`, and returns whose it is.
    pub fn add_to_proposal(
        &self,
        proposal: &mut Proposal,
        parent: &Configuration,
    ) -> anyhow::Result<Signer> {
        self.check_fingerprint(&proposal.configuration)?;
        let digest = proposal.compute_digest();
        let signer = (proposal.list_signers(parent).into_iter())
            .find(|signer| signer.key.is_valid_signature(digest, &self.signature))
            .with_context(|| {
                format!("the signature of group {} is invalid; have it sign again", self.group)
            })?;
        proposal.signatures.insert(signer.key, self.signature);
        Ok(signer)
    }

    fn check_fingerprint(&self, proposed: &Configuration) -> anyhow::Result<()> {
        let Self { group, fingerprint, .. } = *self;
        ensure!(
            fingerprint == proposed.compute_hash(),
            "the file of group {group} signs another proposal, {fingerprint}"
        );
        Ok(())
    }
}

/// Returns the history of a new consortium.
pub fn assemble_first_version(
    configuration: Configuration,
    files: &[SignatureFile],
) -> anyhow::Result<Consortium> {
    files.iter().try_for_each(|file| file.check_fingerprint(&configuration))?;
    let groups = configuration.get_groups();
    let find_signature = |group| Some(files.iter().find(|file| file.group == group)?.signature);
    let signatures = PerGroup::try_from_fn(groups, find_signature)
        .with_context(|| format!("version 1 needs the signatures of groups {groups}"))?;
    Ok(Consortium::new(vec![SignedConfiguration {
        signatures: Some(signatures),
        configuration,
        record: None,
    }])?)
}

/// Fails if `version` gives the party of `own` a key that is neither in `own` nor in `known`.
/// Whoever had a key in a group's name would receive its shares, and an authority in a member's name
/// could issue a certificate for a collector.
pub fn check_own_keys(
    version: &Configuration,
    known: Option<&Configuration>,
    own: &PublicFile,
) -> anyhow::Result<()> {
    let party = &own.party;
    let find_keys = |version: &Configuration| match party {
        Party::Group(id) => {
            version.groups.get(*id).map(|group| (group.signing_key, group.operator_key))
        }
        Party::Member(_) => version.find_signing_key(party).map(|key| (key, None)),
    };
    let is_own_authority = |pem: &String| {
        own.authorities.contains(pem)
            || known.is_some_and(|known| known.get_authorities(party).contains(pem))
    };
    ensure!(
        [None, Some((own.signing_key, own.operator_key)), known.and_then(find_keys)]
            .contains(&find_keys(version))
            && version.get_authorities(party).iter().all(is_own_authority),
        "version {} gives {party} a signing key or authority that is not this operator's, according \
         to its public.toml",
        version.version
    );
    Ok(())
}
