//! A proposed configuration version, and its differences from the current one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use sodalis_net::tls::TrustStore;
use sodalis_protocol::config::{GroupConfiguration, MemberConfiguration};
use sodalis_protocol::{
    Configuration, Consortium, Digest, Epoch, GroupId, GroupSet, Name, Party, PerGroup, Signature,
};
use toml::{Table, Value};

use super::keys::PublicFile;

/// The keys of [`Configuration`] that a settings file may set.
const SETTINGS: [&str; 6] = [
    "min_reporters",
    "min_contributors",
    "monitored_prefix_count",
    "timing",
    "layout",
    "detection",
];

/// The key of [`Proposal::abandoned`] in a proposal's file, whose other keys are the version's.
const ABANDONED_KEY: &str = "abandoned";

pub struct Proposal {
    /// The incompletely signed proposals between the history and `configuration`.
    pub abandoned: Vec<Configuration>,
    pub configuration: Configuration,
}

impl Proposal {
    /// Returns the versions that it adds to the history.
    pub fn list_versions(&self) -> impl Iterator<Item = &Configuration> {
        self.abandoned.iter().chain([&self.configuration])
    }

    /// Reads a proposal without checking it against a history.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut table: Table = sodalis_host::read_toml_file(path)?;
        let abandoned = table.remove(ABANDONED_KEY).map_or(Ok(Vec::new()), Value::try_into);
        let describe_error = || format!("{} is not a proposal", path.display());
        Ok(Self {
            abandoned: abandoned.with_context(describe_error)?,
            configuration: table.try_into().with_context(describe_error)?,
        })
    }

    pub fn encode_file(&self) -> anyhow::Result<String> {
        #[derive(serde::Serialize)]
        struct ProposalFile<'a> {
            #[serde(flatten)]
            configuration: &'a Configuration,
            #[serde(skip_serializing_if = "<[_]>::is_empty")]
            abandoned: &'a [Configuration],
        }
        let Self { abandoned, configuration } = self;
        Ok(toml::to_string(&ProposalFile { configuration, abandoned })?)
    }

    fn check_successor_of(&self, history: Option<&Consortium>) -> anyhow::Result<()> {
        if let Some(history) = history {
            return Ok(history.check_proposal(&self.abandoned, &self.configuration)?);
        }
        ensure!(self.abandoned.is_empty(), "version 1 abandons no proposal; propose it again");
        Ok(self.configuration.check_successor_of(None)?)
    }

    pub fn print_differences(&self, history: Option<&Consortium>) -> anyhow::Result<()> {
        for abandoned in &self.abandoned {
            println!("abandons version {}, {}", abandoned.version, abandoned.compute_hash());
        }
        print_differences(&self.configuration, history)
    }
}

/// A group's unverified signature on a proposal, from `sign --after`.
#[derive(Clone, Copy)]
pub struct ProposalSignature<'a> {
    pub group: GroupId,
    pub proposal: &'a Proposal,
    pub signature: Signature,
}

/// What a proposal changes.
pub struct Changes {
    /// Parties to add, or whose keys and endpoints to replace.
    pub parties: Vec<PublicFile>,
    pub removed_members: Vec<Name>,
    pub replaced_group: Option<GroupId>,
    pub settings: Table,
    /// The version takes effect with the first epoch that starts after this time.
    pub start: Timestamp,
    /// The version to change; see [`select_base`] for the default.
    pub base_version: Option<u32>,
    /// See [`Proposal::abandoned`].
    pub abandoned: Vec<Configuration>,
}

/// Returns the next version of `history`, or else the first.
pub fn create_proposal(
    history: Option<&Consortium>,
    changes: &Changes,
) -> anyhow::Result<Proposal> {
    let base = history.map(|history| select_base(history, changes)).transpose()?;
    let mut proposal = apply_changes(base, changes)?;
    proposal.first_epoch = compute_first_epoch(&proposal, changes.start)?;
    let latest = changes.abandoned.last().or(history.map(Consortium::get_latest));
    if let Some((latest, base)) = latest.zip(base) {
        (proposal.version, proposal.previous_hash) = (latest.version + 1, latest.compute_hash());
        proposal.base_version = (base.version != latest.version).then_some(base.version);
    }
    let proposal = Proposal { abandoned: changes.abandoned.clone(), configuration: proposal };
    proposal.check_successor_of(history)?;
    check_authorities(&proposal.configuration)?;
    if let Some(history) = history.filter(|_| changes.base_version.is_none())
        && let Some(party) = list_parties_losing_authorities(&proposal.configuration, history)
            .find(|party| !changes.parties.iter().any(|file| file.party == *party))
    {
        bail!(
            "the proposal cancels a version with a new authority of {party}, whose certificates may \
             be in use already; name the public file of {party} to keep it, or drop it with \
             `--base-version {}`",
            proposal.configuration.base_version.unwrap_or_default()
        );
    }
    Ok(proposal)
}

/// Returns the parties of `proposal` with an authority that only the versions have which it
/// cancels. A pending version's authorities are trusted, and a cancelled one's are not.
fn list_parties_losing_authorities(
    proposal: &Configuration,
    history: &Consortium,
) -> impl Iterator<Item = Party> {
    let base = history.find_base(proposal);
    let is_lost = move |(party, pem): &(Party, &str)| {
        let has_authority =
            |version: &Configuration| version.get_authorities(party).iter().any(|it| it == pem);
        let is_successor = matches!(*party, Party::Group(group) if base.is_some_and(|base| {
            history.list_later_handovers(group, base.first_epoch).next().is_some()
        }));
        proposal.find_signing_key(party).is_some()
            && !(is_successor || has_authority(proposal) || base.is_some_and(has_authority))
    };
    history.get_latest().list_authorities().filter(is_lost).map(|(party, _)| party)
}

/// Fails if `proposal` cancels the authority with which the party of `own` issues certificates.
pub fn check_issuing_authority(
    proposal: &Configuration,
    history: &Consortium,
    own: &PublicFile,
) -> anyhow::Result<()> {
    let party = &own.party;
    let is_dropped = own.authorities.last().is_some_and(|pem| {
        history.get_latest().get_authorities(party).contains(pem)
            && !proposal.get_authorities(party).contains(pem)
    });
    ensure!(
        !is_dropped || list_parties_losing_authorities(proposal, history).all(|it| it != *party),
        "version {} cancels the newest authority of {party}, whose certificates would stop working \
         at once; have public.toml proposed with it, or first remove that authority from \
         public.toml, delete its authority-N.key and renew its certificates",
        proposal.version
    );
    Ok(())
}

fn compute_first_epoch(configuration: &Configuration, start: Timestamp) -> anyhow::Result<Epoch> {
    let start_millis = u64::try_from(start.as_millisecond()).context("the start is before 1970")?;
    Ok(Epoch(start_millis.checked_div(configuration.timing.get_epoch_millis()).unwrap_or(0)) + 1)
}

/// By default, returns the newest version that starts before the proposal. If that version made the
/// same changes, it is being proposed again, so its own base is returned.
fn select_base<'a>(
    history: &'a Consortium,
    changes: &Changes,
) -> anyhow::Result<&'a Configuration> {
    if let Some(version) = changes.base_version {
        return history
            .find_version(version)
            .with_context(|| format!("the history has no version {version}"));
    }
    let first_epoch = compute_first_epoch(history.get_latest(), changes.start)?;
    let newest = history.list_effective_versions().rfind(|old| old.first_epoch < first_epoch);
    let newest = newest.context(
        "version 1 starts after --start-in, and cannot be replaced; to start earlier, every party \
         deletes consortium.toml and its data directories, and version 1 is proposed again",
    )?;
    let is_repeated = |base: &&Configuration| {
        let values = [Some(newest), Some(*base), apply_changes(Some(base), changes).ok().as_ref()]
            .map(|configuration| flatten_configuration(configuration?).ok());
        let [newest, base, repeated] = values;
        repeated == newest && repeated != base
    };
    Ok(history.find_base(newest).filter(is_repeated).unwrap_or(newest))
}

fn apply_changes(
    current: Option<&Configuration>,
    changes: &Changes,
) -> anyhow::Result<Configuration> {
    let mut groups = PerGroup::from_fn(GroupSet::FOUR, |id| current?.groups.get(id).cloned());
    let mut members = current.map(|current| current.members.clone()).unwrap_or_default();
    let mut seen_parties = BTreeSet::new();
    for PublicFile { party, operator_key, signing_key, authorities, endpoints, networks, .. } in
        changes.parties.clone()
    {
        ensure!(seen_parties.insert(party.clone()), "two public files are for {party}");
        match party {
            Party::Group(id) => {
                groups[id] = Some(GroupConfiguration {
                    operator_key,
                    signing_key,
                    authorities,
                    endpoints,
                    networks,
                })
            }
            Party::Member(name) => {
                drop(members.insert(name, MemberConfiguration { signing_key, authorities }))
            }
        }
    }
    for name in &changes.removed_members {
        members.remove(name).with_context(|| format!("{name} is not a member"))?;
    }
    let PerGroup { a: Some(a), b: Some(b), c: Some(c), d } = groups else {
        bail!("the first version needs the public files of groups a, b and c, and optionally d");
    };
    let groups = PerGroup { a, b, c, d: d.flatten() };
    let base = match current {
        Some(current) => Configuration { groups, members, ..current.create_successor(Epoch(0)) },
        None => Configuration::create_initial(Epoch(0), groups, members),
    };
    let proposal = apply_settings(&base, changes.settings.clone())?;
    Ok(Configuration { replaced_group: changes.replaced_group, ..proposal })
}

fn apply_settings(configuration: &Configuration, settings: Table) -> anyhow::Result<Configuration> {
    let mut table = Table::try_from(configuration)?;
    for (key, value) in settings {
        ensure!(
            SETTINGS.contains(&key.as_str()),
            "unknown setting {key:?}; expected one of {SETTINGS:?}"
        );
        match (&mut table[&key], value) {
            (Value::Table(section), Value::Table(changed)) => section.extend(changed),
            (current, value) => *current = value,
        }
    }
    table.try_into().context("invalid settings")
}

/// Reads a proposal, and checks that it can follow `history`.
pub fn read_proposal(path: &Path, history: Option<&Consortium>) -> anyhow::Result<Proposal> {
    let mut proposal = Proposal::read_file(path)?;
    // An abandoned proposal may have been completed and installed since.
    proposal
        .abandoned
        .retain(|it| history.and_then(|own| own.find_version(it.version)) != Some(it));
    proposal.check_successor_of(history).with_context(|| {
        format!("{} does not continue the history that --consortium names", path.display())
    })?;
    check_authorities(&proposal.configuration)?;
    Ok(proposal)
}

/// A party that lists a copy of another party's authority would lock that party out.
fn check_authorities(proposal: &Configuration) -> anyhow::Result<()> {
    TrustStore::new(proposal.list_authorities())
        .context("the proposal's authorities are invalid")?;
    Ok(())
}

pub fn find_base<'a>(
    history: Option<&'a Consortium>,
    proposal: &Configuration,
) -> Option<&'a Configuration> {
    let history = history?;
    history.find_base(proposal).or(Some(history.get_latest()))
}

/// Prints the fingerprint of `proposal`, its start, the versions of `history` that it cancels, and
/// each value that differs from its base, or from the version that it repeats.
pub fn print_differences(
    proposal: &Configuration,
    history: Option<&Consortium>,
) -> anyhow::Result<()> {
    let start_millis = proposal.timing.get_start_millis(proposal.first_epoch);
    let start = Timestamp::from_millisecond(start_millis.try_into()?)?;
    print!("version {}, from epoch {} ({start})", proposal.version, proposal.first_epoch);
    let new_values = flatten_configuration(proposal)?;
    let mut current = find_base(history, proposal);
    if let Some(history) = history {
        while let Some(base) = current.filter(|base| !history.is_effective(base.version)) {
            print!(", restores version {} from epoch {}", base.version, base.first_epoch);
            current = history.find_base(base);
        }
        let versions = current.map_or(0, |base| base.version) + 1..proposal.version;
        for cancelled in
            history.list_effective_versions().filter(|old| versions.contains(&old.version))
        {
            print!(", cancels version {}", cancelled.version);
            if flatten_configuration(cancelled)? == new_values {
                print!(" and repeats its changes");
                current = Some(cancelled);
            }
        }
    }
    println!();
    let old_values = current.map(flatten_configuration).transpose()?.unwrap_or_default();
    for key in old_values.keys().chain(new_values.keys()).collect::<BTreeSet<_>>() {
        match (old_values.get(key), new_values.get(key)) {
            (old, new) if old == new => {}
            (Some(old), Some(new)) => println!("  ~ {key} = {new} (was {old})"),
            (Some(old), None) => println!("  - {key} = {old}"),
            (None, new) => println!("  + {key} = {}", new.map_or("", String::as_str)),
        }
    }
    if let Some(history) = history {
        for party in list_parties_losing_authorities(proposal, history) {
            println!(
                "warning: certificates of the cancelled authority of {party} stop working at once"
            );
        }
        let has_new_keys = |base: &Configuration| {
            proposal
                .get_groups()
                .into_iter()
                .any(|group| proposal.has_new_keys(&Party::Group(group), base))
        };
        // A gateway also takes the keys of its newest version without approval.
        if history.find_base(proposal).is_some_and(has_new_keys)
            && has_new_keys(history.get_latest())
        {
            println!("every member must install this version: a group has new keys or networks");
        }
    }
    println!("fingerprint {}", proposal.compute_hash());
    Ok(())
}

/// Returns each value by its dotted key. Certificates and the layout key appear as hashes.
fn flatten_configuration(
    configuration: &Configuration,
) -> anyhow::Result<BTreeMap<String, String>> {
    flatten_table(Table::try_from(configuration)?)
}

/// Returns the values of `file` as [`print_differences`] shows them.
pub fn flatten_public_file(file: &PublicFile) -> anyhow::Result<BTreeMap<String, String>> {
    let mut table = Table::try_from(file)?;
    table.retain(|key, _| !["format", "party"].contains(&key));
    let key = match &file.party {
        Party::Group(group) => format!("groups.{group}"),
        Party::Member(member) => format!("members.{member}"),
    };
    flatten_table(Table::from_iter([(key, table.into())]))
}

fn flatten_table(table: Table) -> anyhow::Result<BTreeMap<String, String>> {
    let mut pending = Vec::from_iter(table);
    let mut values = BTreeMap::new();
    while let Some((key, value)) = pending.pop() {
        match value {
            Value::Table(table) => pending
                .extend(table.into_iter().map(|(child, value)| (format!("{key}.{child}"), value))),
            _ if ["version", "hash_version", "previous_hash", "base_version", "first_epoch"]
                .contains(&key.as_str()) => {}
            value if key == "layout_key" || key.ends_with(".authorities") => {
                let hash =
                    Digest::hash_bytes("sodalis displayed value v1", value.to_string().as_bytes());
                values.insert(key, format!("hash {hash:.32}"));
            }
            value => drop(values.insert(key, serde_json::to_string(&value)?)),
        }
    }
    Ok(values)
}
