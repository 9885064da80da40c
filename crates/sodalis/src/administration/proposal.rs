//! Builds the next configuration version from an operator's changes.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use sodalis_detect::canonicalize_prefix;
use sodalis_host::read_settings_file;
use sodalis_net::tls::TrustStore;
use sodalis_protocol::config::{
    ClockKind, GroupConfiguration, MemberConfiguration, Proposal, Timing,
};
use sodalis_protocol::release::Release;
use sodalis_protocol::{Configuration, Epoch, GroupId, GroupSet, Name, Party, PerGroup};
use sodalis_sketch::LayoutPreset;
use toml::{Table, Value};

use super::keys::PublicFile;
use super::recommendations::{recommend_min_contributors, recommend_min_reporters};

/// The keys of [`Configuration`] that a settings file may set.
const SETTINGS: [&str; 7] = [
    "feature_level",
    "min_reporters",
    "min_contributors",
    "monitored_prefix_count",
    "timing",
    "layout",
    "detection",
];

/// Version 1 starts no sooner, so that a script can start the nodes before the first close.
const MIN_FOUNDING_DELAY_MILLIS: u64 = 15_000;

/// What a proposal changes.
#[derive(clap::Args)]
pub struct Changes {
    /// The public.toml of each party that is new or has changed
    public_files: Vec<PathBuf>,
    /// Remove a member
    #[arg(long, value_name = "MEMBER")]
    remove: Vec<Name>,
    /// Remove the fourth group, d
    #[arg(long, value_name = "GROUP")]
    remove_group: Option<GroupId>,
    /// Hand this group over to the new operator in the public files
    #[arg(long, value_name = "GROUP")]
    replace_group: Option<GroupId>,
    /// Set the sketch's capacities: default, or large for an upload of 3 MB
    #[arg(long, value_name = "NAME")]
    layout: Option<LayoutPreset>,
    /// A TOML file of settings to change
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    /// The least time from now until the version takes effect, such as 30m or 48h
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = sodalis_host::parse_duration)]
    start_in: Duration,
    /// Propose although min_reporters is too low for the number of members
    #[arg(long)]
    ignore_min_reporters: bool,
}

impl Changes {
    /// Returns the unsigned successor of `parent`, or else version 1.
    pub fn create_proposal(&self, parent: Option<&Configuration>) -> anyhow::Result<Proposal> {
        let settings = self.settings.as_deref().map(read_settings_file).transpose()?;
        let mut changed = self.change_parties(parent)?;
        if let Some(preset) = self.layout {
            changed.layout = changed.layout.apply_preset(preset);
        }
        let changed = apply_settings(&changed, settings.unwrap_or_default())?;
        // No recorded version starts sooner.
        let window_millis = parent.map_or(MIN_FOUNDING_DELAY_MILLIS, |it| {
            it.timing.get_window_length() * it.timing.get_epoch_millis()
        });
        let start_in = self.start_in.max(Duration::from_millis(window_millis));
        let start_millis = u64::try_from(Timestamp::now().checked_add(start_in)?.as_millisecond())?;
        let start_epoch = start_millis.checked_div(changed.timing.get_epoch_millis()).unwrap_or(0);
        let (first_epoch, replaced_group) = (Epoch(start_epoch) + 1, self.replace_group);
        let proposal = Proposal::new(Configuration { first_epoch, replaced_group, ..changed });
        check_proposal(&proposal, parent)?;
        if !self.ignore_min_reporters {
            check_min_reporters(&proposal.configuration, parent)?;
        }
        Ok(proposal)
    }

    fn change_parties(&self, parent: Option<&Configuration>) -> anyhow::Result<Configuration> {
        let mut groups = PerGroup::from_fn(GroupSet::FOUR, |id| parent?.groups.get(id).cloned());
        let mut members = parent.map(|parent| parent.members.clone()).unwrap_or_default();
        let mut seen_parties = BTreeSet::new();
        for path in &self.public_files {
            let PublicFile {
                party,
                operator_key,
                signing_key,
                authorities,
                endpoints,
                networks,
                ..
            } = PublicFile::read_file(path)?;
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
        for name in &self.remove {
            members.remove(name).with_context(|| format!("{name} is not a member"))?;
        }
        if let Some(id) = self.remove_group {
            ensure!(
                id == GroupId::D,
                "only group d can be removed; to remove the operator of group {id}, name a \
                 successor with `--replace-group {id}`"
            );
            groups[id].take().context("the consortium has no group d")?;
        }
        let PerGroup { a: Some(a), b: Some(b), c: Some(c), d } = groups else {
            bail!(
                "the first version needs the public files of groups a, b and c, and optionally d"
            );
        };
        let groups = PerGroup { a, b, c, d: d.flatten() };
        Ok(match parent {
            Some(parent) => Configuration { groups, members, ..parent.create_successor(Epoch(0)) },
            None => Configuration::create_initial(Epoch(0), groups, members),
        })
    }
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

/// Checks that `proposal` can follow `parent`, or else be version 1.
pub fn check_proposal(proposal: &Proposal, parent: Option<&Configuration>) -> anyhow::Result<()> {
    match parent {
        Some(parent) => proposal.verify_incomplete(parent)?,
        None => proposal.configuration.check_successor_of(None)?,
    }
    // Every process would exit at the start of a level that no release implements.
    Release::get_own().check_support(&proposal.configuration)?;
    let (level, least_level) =
        (proposal.configuration.feature_level, parent.map_or(1, |it| it.feature_level));
    ensure!(
        level >= least_level,
        "feature_level = {level}, expected at least {least_level}, because earlier releases cannot \
         read what a higher level has stored"
    );
    check_guards(&proposal.configuration, parent)?;
    // A party that lists a copy of another party's authority would lock that party out.
    TrustStore::new(proposal.configuration.list_authorities())
        .context("the proposal's authorities are invalid")?;
    Ok(())
}

/// Refuses settings that defeat a guard. A history may have them, and must still verify.
fn check_guards(proposed: &Configuration, parent: Option<&Configuration>) -> anyhow::Result<()> {
    let Configuration { min_reporters, min_contributors, .. } = *proposed;
    ensure!(
        min_contributors > min_reporters,
        "min_contributors = {min_contributors} must exceed min_reporters = {min_reporters}, because \
         a result with that many contributors shows that each of them has reported every source; \
         set min_contributors = {} in a --settings file",
        recommend_min_contributors(min_reporters)
    );
    if parent.is_none_or(|parent| parent.timing != proposed.timing) {
        check_deadlines(&proposed.timing)?;
    }
    for (id, group) in proposed.groups.iter_by_group() {
        // Only its operator can correct a group's networks, and that operator may be absent.
        let previous = parent.and_then(|parent| parent.groups.get(id));
        for network in &group.networks {
            let canonical = canonicalize_prefix(*network);
            ensure!(
                canonical == *network || previous.is_some_and(|it| it.networks.contains(network)),
                "the network {network} of group {id} is IPv4-mapped; write it as {canonical}"
            );
        }
    }
    Ok(())
}

/// Refuses a `min_reporters` below the recommendation, unless `parent` has no fewer members and no higher
/// threshold. So an urgent change, such as a revocation, never has to change the threshold too.
fn check_min_reporters(
    proposed: &Configuration,
    parent: Option<&Configuration>,
) -> anyhow::Result<()> {
    let (member_count, min_reporters) = (proposed.members.len(), proposed.min_reporters);
    let expected = recommend_min_reporters(member_count);
    let is_inherited = parent
        .is_some_and(|it| it.members.len() >= member_count && it.min_reporters <= min_reporters);
    ensure!(
        min_reporters >= expected || is_inherited,
        "min_reporters = {min_reporters} is too low for {member_count} members, because so few vote for \
         an innocent source too often by chance; set min_reporters = {expected} and min_contributors = {} \
         in a --settings file, or pass --ignore-min-reporters",
        recommend_min_contributors(expected).max(proposed.min_contributors)
    );
    Ok(())
}

/// Refuses deadlines with which every epoch would fail, or a failed one could record no version.
fn check_deadlines(timing: &Timing) -> anyhow::Result<()> {
    let Timing { upload_offset_ms, seal_deadline_ms, vote_deadline_ms, .. } = *timing;
    if timing.clock == ClockKind::Logical {
        return Ok(());
    }
    ensure!(
        upload_offset_ms < seal_deadline_ms && seal_deadline_ms < vote_deadline_ms,
        "upload_offset_ms = {upload_offset_ms}, seal_deadline_ms = {seal_deadline_ms} and \
         vote_deadline_ms = {vote_deadline_ms} must increase, because uploads and their evaluation take time"
    );
    let limit_ms = (timing.get_window_length() - 1) * timing.get_epoch_millis();
    ensure!(
        vote_deadline_ms < limit_ms,
        "vote_deadline_ms = {vote_deadline_ms}, expected less than {limit_ms}, because gateways \
         abstain while the ledger is that far behind"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    /// Returns the error for a successor that has `change`, and for one that inherits it.
    fn check_change(change: impl Fn(&mut Configuration)) -> [Option<String>; 2] {
        [TestConsortium::new(5), TestConsortium::with_changes(5, &change)].map(|keys| {
            let parent = keys.consortium.get_latest();
            let mut successor = parent.create_successor(parent.first_epoch + 100);
            change(&mut successor);
            check_proposal(&Proposal::new(successor), Some(parent)).err().map(|it| it.to_string())
        })
    }

    #[test]
    fn proposal_needs_more_contributors_than_reporters() {
        for count in 5..=7 {
            let check_counts =
                |counts| check_change(|it| (it.min_reporters, it.min_contributors) = counts);
            assert_eq!(check_counts((count, count + 1)), [None, None]);
            for error in check_counts((count, count)) {
                assert!(error.unwrap().contains("must exceed min_reporters"));
            }
        }
    }

    #[test]
    fn new_proposal_cannot_worsen_a_min_reporters_that_is_too_low() {
        #[derive(clap::Parser)]
        struct Arguments {
            #[command(flatten)]
            changes: Changes,
        }
        let initial = TestConsortium::new(202).consortium.get_latest().clone();
        let create_version = |(member_count, min_reporters)| {
            let members = initial.members.clone().into_iter().take(member_count).collect();
            Configuration { members, min_reporters, ..initial.clone() }
        };
        // The members and `min_reporters` of the parent, and those of the proposal.
        for (parent, proposed, is_valid) in [
            (None, (200, 3), true),
            (None, (201, 3), false),
            (Some((200, 3)), (201, 3), false),
            (Some((200, 3)), (201, 4), true),
            (Some((201, 3)), (202, 3), false),
            (Some((202, 3)), (202, 3), true),
            (Some((202, 3)), (201, 3), true),
            (Some((202, 4)), (201, 3), false),
            (Some((202, 4)), (200, 3), true),
        ] {
            let result =
                check_min_reporters(&create_version(proposed), parent.map(create_version).as_ref());
            assert_eq!(result.is_ok(), is_valid, "parent={parent:?} proposed={proposed:?}");
        }

        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "min_reporters = 3").unwrap();
        let create_proposal = |options: &[&str]| {
            let arguments =
                [&["propose", "--settings", file.path().to_str().unwrap()], options].concat();
            let Arguments { changes } = clap::Parser::parse_from(arguments);
            changes.create_proposal(Some(&create_version((202, 4))))
        };
        let error = create_proposal(&[]).unwrap_err().to_string();
        assert!(error.contains("set min_reporters = 4 and min_contributors = 7"), "{error}");
        create_proposal(&["--ignore-min-reporters"]).unwrap();
    }

    #[test]
    fn proposal_cannot_set_deadlines_that_stop_the_results() {
        for (offsets, cause) in [
            ([150, 3_000, 3_000, 149_999], None),
            ([150, 3_000, 10_000, 150_000], Some("expected less than 150000")),
            ([0, 0, 0, 0], Some("must increase")),
            ([3_000, 3_000, 10_000, 20_000], Some("must increase")),
            ([150, 3_000, 3_000, 3_000], Some("must increase")),
        ] {
            let [changed, inherited] = check_change(|Configuration { timing, .. }| {
                [
                    timing.upload_offset_ms,
                    timing.seal_deadline_ms,
                    timing.max_seal_deadline_ms,
                    timing.vote_deadline_ms,
                ] = offsets;
            });
            assert_eq!((changed.is_some(), inherited), (cause.is_some(), None), "{offsets:?}");
            assert!(changed.unwrap_or_default().contains(cause.unwrap_or_default()), "{offsets:?}");
        }
    }

    #[test]
    fn proposal_cannot_add_a_mapped_network() {
        for network in ["::ffff:0.0.0.0/96", "::ffff:45.1.2.0/120"] {
            let [added, inherited] =
                check_change(|it| it.groups.a.networks.push(network.parse().unwrap()));
            assert!(added.unwrap().contains("is IPv4-mapped"));
            assert_eq!(inherited, None);
        }
    }
}
