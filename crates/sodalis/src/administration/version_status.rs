//! The part of `sodalis status` that names pending configuration versions, and who lacks them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use jiff::Timestamp;
use sodalis_ledger::{GetVersionReport, VersionReport};
use sodalis_protocol::{Consortium, Epoch, GroupId, Party};

use super::connection::Connection;

/// A dead endpoint delays `sodalis status` by this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn print_versions(connection: &Connection) {
    let Connection { consortium, client, .. } = connection;
    let queries = consortium.get_groups().into_iter().flat_map(|group| {
        connection.list_endpoints(group).into_iter().map(move |peer| async move {
            Some((group, client.call_rpc(&peer, &GetVersionReport, REPORT_TIMEOUT).await.ok()?))
        })
    });
    let reports: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
    let current_epoch = consortium.get_epoch_at(sodalis_host::get_unix_millis());
    for line in describe_versions(consortium, &reports, current_epoch) {
        println!("{line}");
    }
}

/// Describes each pending version, the current one if a party lacks it, and each refusal.
fn describe_versions(
    consortium: &Consortium,
    reports: &[(GroupId, VersionReport)],
    current_epoch: Epoch,
) -> Vec<String> {
    let local_versions: BTreeMap<_, _> =
        consortium.list_effective_versions().map(|own| (own.version, own.first_epoch)).collect();
    // The process whose files are used may itself lack the newest version.
    let Some(versions) = (reports.iter().map(|(_, report)| &report.versions))
        .chain([&local_versions])
        .max_by_key(|versions| versions.keys().next_back())
        .filter(|_| !reports.is_empty())
    else {
        return Vec::new();
    };
    let started_count = versions.values().filter(|&&epoch| epoch <= current_epoch).count();
    let mut lines = Vec::new();
    for (&version, &first_epoch) in versions.iter().skip(started_count.saturating_sub(1)) {
        let is_pending = first_epoch > current_epoch;
        let lacking = list_lacking_parties(consortium, reports, (version, first_epoch), is_pending);
        if !is_pending && lacking.is_empty() {
            continue;
        }
        let state = if is_pending { "is pending, and starts in" } else { "was due in" };
        let start_seconds =
            first_epoch.0.saturating_mul(consortium.get_latest().timing.epoch_seconds);
        let start = Timestamp::from_second(start_seconds as i64).unwrap_or(Timestamp::MAX);
        let names = Vec::from_iter(lacking.iter().map(Party::to_string)).join(", ");
        lines.push(format!(
            "version {version} {state} epoch {first_epoch} ({start}); missing at: {}",
            if lacking.is_empty() { "none" } else { &names }
        ));
        let configuration = consortium.get_configuration(first_epoch);
        let lacking_members = lacking.iter().filter(|party| matches!(party, Party::Member(_)));
        let member_count = configuration.members.len() - lacking_members.count();
        if member_count < configuration.min_contributors {
            lines.push(format!(
                "warning: {member_count} members have version {version}, so every epoch under it \
                 is withheld until min_contributors = {} have installed it",
                configuration.min_contributors
            ));
        }
    }
    let refusals = reports.iter().filter_map(|(group, report)| {
        Some(format!("group {group}: {}", report.refusal.as_ref()?.escape_debug()))
    });
    lines.extend(BTreeSet::from_iter(refusals));
    lines
}

/// A gateway polls one endpoint of each group at a time, so the highest version that it has stated
/// counts. With `includes_silent`, a member that has polled no endpoint lacks every version.
fn list_lacking_parties(
    consortium: &Consortium,
    reports: &[(GroupId, VersionReport)],
    (version, first_epoch): (u32, Epoch),
    includes_silent: bool,
) -> BTreeSet<Party> {
    let groups = (reports.iter().filter(|(_, report)| !report.versions.contains_key(&version)))
        .map(|(group, _)| Party::Group(*group));
    let members = consortium.get_configuration(first_epoch).members.keys().filter(|member| {
        let stated = reports.iter().filter_map(|(_, report)| report.member_versions.get(member));
        stated.max().map_or(includes_silent, |&stated| stated < version)
    });
    groups.chain(members.cloned().map(Party::Member)).collect()
}
