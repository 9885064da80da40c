//! Which release each node and each member runs.

use std::collections::BTreeMap;
use std::fmt;

use futures::future::join_all;
use serde::Serialize;
use sodalis_net::Peer;
use sodalis_protocol::liveness::find_second_highest;
use sodalis_protocol::release::{KnownReleases, ListReleases, Release};
use sodalis_protocol::{Configuration, GroupId, Name, Party};

use super::connection::{Connection, QUERY_TIMEOUT};
use super::group_survey::GroupSurvey;

type NodeAnswer = (Name, Option<KnownReleases>);

/// The release of each node or member, if it is known.
#[derive(Default)]
pub struct ReleaseTable(BTreeMap<Name, Option<Release>>);

#[derive(Serialize)]
pub struct ReleaseSurvey {
    /// A group that does not answer has an empty table.
    nodes: BTreeMap<GroupId, ReleaseTable>,
    /// A member's release is the oldest among its gateway and its collectors.
    members: ReleaseTable,
}

impl ReleaseSurvey {
    pub async fn query_nodes(connection: &Connection, groups: &GroupSurvey) -> Self {
        let queries = groups.answers.iter().map(async |(group, answer)| {
            let nodes = answer.iter().flat_map(|(_, status)| &status.roster.nodes);
            let calls = nodes.map(async |node| {
                let peer = Peer { party: Party::Group(*group), address: node.address.clone() };
                let call = connection.client.call_rpc(&peer, &ListReleases, QUERY_TIMEOUT);
                (node.name.clone(), if node.is_live() { call.await.ok() } else { None })
            });
            (*group, join_all(calls).await)
        });
        let members = connection.consortium.get_latest().members.keys();
        Self::from_answers(members, &join_all(queries).await)
    }

    fn from_answers<'a>(
        members: impl Iterator<Item = &'a Name>,
        answers: &[(GroupId, Vec<NodeAnswer>)],
    ) -> Self {
        let nodes = answers.iter().map(|(group, nodes)| {
            let releases =
                nodes.iter().map(|(name, it)| (name.clone(), it.as_ref().map(|it| it.node)));
            (*group, ReleaseTable(releases.collect()))
        });
        // One group could otherwise invent an upgrade, or deny one.
        let find_release = |member: &Name| {
            find_second_highest(answers.iter().filter_map(|(_, nodes)| {
                nodes.iter().filter_map(|(_, it)| it.as_ref()?.members.get(member).copied()).min()
            }))
        };
        let members = members.map(|name| (name.clone(), find_release(name))).collect();
        Self { nodes: nodes.collect(), members: ReleaseTable(members) }
    }

    /// Fails unless every node and member of `version` is known to support it.
    pub fn check_support(&self, version: &Configuration) -> anyhow::Result<()> {
        let parties = self.list_unable_parties(version);
        anyhow::ensure!(
            parties.is_empty(),
            "feature_level {} cannot be withdrawn, and these would exit at its start: {}; wait for \
             their upgrades, or pass --ignore-releases to `sign` or `submit`",
            version.feature_level,
            parties.join(", ")
        );
        Ok(())
    }

    /// Describes each node and member of `version` that is not known to support it.
    pub fn list_unable_parties(&self, version: &Configuration) -> Vec<String> {
        let describe_unable = |party: String, release: Option<Release>| match release {
            Some(release) if release.check_support(version).is_ok() => None,
            _ => Some(format!("{party} ({})", describe_release(release))),
        };
        let mut parties = Vec::new();
        for group in version.get_groups() {
            match self.nodes.get(&group).filter(|table| !table.0.is_empty()) {
                Some(ReleaseTable(nodes)) => {
                    parties.extend(nodes.iter().filter_map(|(name, it)| {
                        describe_unable(format!("node {name} of group {group}"), *it)
                    }))
                }
                None => parties.extend(describe_unable(format!("group {group}"), None)),
            }
        }
        parties.extend(version.members.keys().filter_map(|name| {
            describe_unable(format!("member {name}"), self.members.0.get(name).copied().flatten())
        }));
        parties
    }
}

fn describe_release(release: Option<Release>) -> String {
    release.map_or("unknown".to_owned(), |release| release.to_string())
}

impl fmt::Display for ReleaseTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for (name, release) in &self.0 {
            names.entry(*release).or_default().push(name.as_str());
        }
        if names.len() <= 1 {
            return formatter.write_str(&describe_release(names.into_keys().next().flatten()));
        }
        let describe_part = |(release, names): (_, Vec<_>)| {
            format!("{} ({})", describe_release(release), names.join(" "))
        };
        formatter.write_str(&Vec::from_iter(names.into_iter().rev().map(describe_part)).join(", "))
    }
}

impl Serialize for ReleaseTable {
    fn serialize<S: serde::Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let convert_release = |it: Release| serde_json::json!({"release": it.to_string(), "max_feature_level": it.max_feature_level});
        output
            .collect_map(self.0.iter().map(|(name, release)| (name, release.map(convert_release))))
    }
}

impl fmt::Display for ReleaseSurvey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (group, table) in &self.nodes {
            writeln!(formatter, "release of group {group}: {table}")?;
        }
        writeln!(formatter, "release of the members: {}", self.members)
    }
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::testing::TestConsortium;

    use super::*;

    const OLD: Release = Release { max_feature_level: 1, number: [0, 4, 0] };
    const NEW: Release = Release { max_feature_level: 2, number: [0, 5, 0] };

    /// Returns the answer of a node that has the reports `releases` from the first members.
    fn create_answer(name: &str, node: Release, releases: &[Release]) -> NodeAnswer {
        let members = (0..).map(TestConsortium::get_member_name).zip(releases.iter().copied());
        (name.parse().unwrap(), Some(KnownReleases { node, members: members.collect() }))
    }

    #[test]
    fn parties_that_are_old_or_unknown_cannot_follow_whatever_one_group_claims() {
        let mut version = TestConsortium::new(5).consortium.get_latest().clone();
        version.feature_level = 1;
        let (honest, invented) = ([NEW, NEW, NEW, OLD], [OLD, NEW, NEW, NEW, NEW]);
        let answers = [
            (GroupId::A, vec![create_answer("a1", NEW, &honest), create_answer("a2", OLD, &[])]),
            (GroupId::B, vec![create_answer("b1", NEW, &honest), ("b2".parse().unwrap(), None)]),
            (GroupId::C, vec![create_answer("c1", NEW, &invented)]),
        ];
        let survey = ReleaseSurvey::from_answers(version.members.keys(), &answers);
        let [.., fourth, fifth] = [0, 1, 2, 3, 4].map(TestConsortium::get_member_name);
        let unknown =
            ["node b2 of group b (unknown)".to_owned(), format!("member {fifth} (unknown)")];
        assert_eq!(survey.list_unable_parties(&version), unknown);

        version.feature_level = 2;
        let [node, member] = unknown;
        let old_node = "node a2 of group a (0.4.0)".to_owned();
        let expected = [old_node, node, format!("member {fourth} (0.4.0)"), member];
        assert_eq!(survey.list_unable_parties(&version), expected);
        let text = survey.to_string();
        assert!(text.contains("group a: 0.5.0 (a1), 0.4.0 (a2)\n"), "{text}");
        assert!(text.contains("group c: 0.5.0\n"), "{text}");
    }

    #[test]
    fn level_is_refused_until_every_party_supports_it() {
        let mut version = TestConsortium::new(5).consortium.get_latest().clone();
        version.feature_level = 2;
        let check_releases = |node, member| {
            let members = [NEW, NEW, NEW, NEW, member];
            let answers = [GroupId::A, GroupId::B, GroupId::C]
                .map(|group| (group, vec![create_answer("n1", node, &members)]));
            ReleaseSurvey::from_answers(version.members.keys(), &answers).check_support(&version)
        };
        check_releases(NEW, NEW).unwrap();
        for (node, member) in [(OLD, NEW), (NEW, OLD)] {
            let error = check_releases(node, member).unwrap_err().to_string();
            assert!(error.contains("(0.4.0)") && error.contains("--ignore-releases"), "{error}");
        }
    }

    #[test]
    fn group_without_an_answer_cannot_follow() {
        let version = TestConsortium::new(5).consortium.get_latest().clone();
        let survey = ReleaseSurvey::from_answers(version.members.keys(), &[(GroupId::A, vec![])]);
        assert_eq!(survey.list_unable_parties(&version)[0], "group a (unknown)");
    }
}
