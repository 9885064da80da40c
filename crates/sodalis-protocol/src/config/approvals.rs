//! The operators that a member has approved.
//!
//! Any two operators can read a member's submissions, so the member approves each operator once, by
//! the long-term key with which it joins. The approval covers the operator's later keys, because a
//! version changes a group only with its own operator's signature.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Configuration, Consortium};
use crate::rpc::{Access, Lane, Rpc};
use crate::{Epoch, GroupId, Name, PublicKey};

/// An operator, by its first long-term key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    pub group: GroupId,
    pub key: PublicKey,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Approvals(pub BTreeSet<Operator>);

impl Approvals {
    /// Returns the operators that `version` introduces; all of them if it has no `parent`.
    pub fn from_version(version: &Configuration, parent: Option<&Configuration>) -> Self {
        let groups =
            parent.map_or(version.get_groups(), |parent| version.list_new_operators(parent));
        let create_operator =
            |group| Operator { group, key: version.groups[group].get_operator_key() };
        Self(groups.into_iter().map(create_operator).collect())
    }

    /// Returns every operator of `history`.
    pub fn from_history(history: &Consortium) -> Self {
        Self(list_operators(history).map(|(operator, _)| operator).collect())
    }

    /// Returns the groups of `version` with an unapproved operator, each with the version that
    /// introduced that operator.
    pub fn list_unapproved<'a>(
        &self,
        history: &'a Consortium,
        version: &Configuration,
    ) -> BTreeMap<GroupId, &'a Configuration> {
        let mut unapproved = BTreeMap::new();
        let operators = list_operators(history).take_while(|(_, it)| it.version <= version.version);
        for (operator, introduction) in operators {
            if self.0.contains(&operator) || version.groups.get(operator.group).is_none() {
                unapproved.remove(&operator.group);
            } else {
                unapproved.insert(operator.group, introduction);
            }
        }
        unapproved
    }

    /// Returns whether an approved operator of `group` has listed the authority `pem`.
    pub fn covers_authority(&self, history: &Consortium, group: GroupId, pem: &str) -> bool {
        history.list_effective_versions().any(|version| {
            version.groups.get(group).is_some_and(|it| it.authorities.iter().any(|it| it == pem))
                && !self.list_unapproved(history, version).contains_key(&group)
        })
    }

    /// Returns the approvals of operators that have not started by `epoch`.
    pub fn select_pending(&self, history: &Consortium, epoch: Epoch) -> Self {
        let current_version = history.get_configuration(epoch).version;
        let started = list_operators(history).filter(|(_, it)| it.version <= current_version);
        Self(&self.0 - &started.map(|(operator, _)| operator).collect())
    }

    /// Returns the approvals of operators that have started by `epoch`, and that a version retires. Such an
    /// operator can return.
    pub fn select_retired(&self, history: &Consortium, epoch: Epoch) -> Self {
        let current_version = history.get_configuration(epoch).version;
        let latest = BTreeMap::from_iter(list_operators(history).map(|it| (it.0.group, it)));
        let remaining = latest.into_values().filter(|(operator, introduction)| {
            introduction.version <= current_version
                && history.get_groups().contains(&operator.group)
        });
        let started = &self.0 - &self.select_pending(history, epoch).0;
        Self(&started - &remaining.map(|(operator, _)| operator).collect())
    }
}

/// Returns each operator of `history` with the version that introduced it, oldest first.
fn list_operators(history: &Consortium) -> impl Iterator<Item = (Operator, &Configuration)> {
    let parents = [None].into_iter().chain(history.list_effective_versions().map(Some));
    history.list_effective_versions().zip(parents).flat_map(|(version, parent)| {
        let Approvals(operators) = Approvals::from_version(version, parent);
        operators.into_iter().map(move |operator| (operator, version))
    })
}

/// Tells a node which future operators the calling member has approved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportApprovals(pub Approvals);

impl Rpc for ReportApprovals {
    const METHOD: &'static str = "consortium.report_approvals.v1";
    const ACCESS: Access = Access::Members;
    const LANE: Lane = Lane::LongPoll;
    type Response = ();
}

/// Like [`ReportApprovals`], for retired operators. A checkpoint would take one of those in that report for a
/// rival successor, also at a node of release 0.4.0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportRetiredApprovals(pub Approvals);

impl Rpc for ReportRetiredApprovals {
    const METHOD: &'static str = "consortium.report_retired_approvals.v1";
    const ACCESS: Access = Access::Members;
    const LANE: Lane = Lane::LongPoll;
    type Response = ();
}

/// Returns the members whose last reports to a node include all of these approvals.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListApprovingMembers(pub Approvals);

impl Rpc for ListApprovingMembers {
    const METHOD: &'static str = "consortium.list_approving_members.v1";
    const ACCESS: Access = Access::Consortium;
    const LANE: Lane = Lane::LongPoll;
    type Response = BTreeSet<Name>;
}
