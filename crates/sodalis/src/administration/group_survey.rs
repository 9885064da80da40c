//! The status of every group, and what follows from them together.

use anyhow::ensure;
use futures::future::join_all;
use sodalis_net::{CallError, Peer};
use sodalis_protocol::liveness::{Turn, find_silent_groups};
use sodalis_protocol::member_api::GroupStatus;
use sodalis_protocol::{Consortium, GroupId, GroupSet};

use super::connection::Connection;

pub struct GroupSurvey {
    /// Each group's first answer, with the node that gave it.
    pub answers: Vec<(GroupId, GroupAnswer)>,
}

type GroupAnswer = Result<(Peer, GroupStatus), CallError>;

impl GroupSurvey {
    pub async fn query_groups(connection: &Connection) -> Self {
        let groups = connection.get_current_groups().into_iter();
        let query = async |group| (group, connection.query_group(group).await);
        Self { answers: join_all(groups.map(query)).await }
    }

    pub fn list_statuses(&self) -> impl Iterator<Item = &(Peer, GroupStatus)> {
        self.answers.iter().flat_map(|(_, answer)| answer)
    }

    /// Returns the groups that have answered with a status for which `predicate` holds.
    pub fn select_groups(&self, predicate: impl Fn(&GroupStatus) -> bool) -> GroupSet {
        let answers = self.answers.iter();
        let selected = answers
            .filter(|(_, answer)| answer.as_ref().is_ok_and(|(_, status)| predicate(status)));
        selected.map(|(group, _)| *group).collect()
    }

    /// Returns the groups that have a leader, take part in the current epochs, and have no overdue one.
    ///
    /// A group also needs a majority of ready voters under its current operator. Other nodes still answer a
    /// query, but refuse the other groups' probes.
    pub fn list_healthy_groups(&self, consortium: &Consortium) -> GroupSet {
        let groups = self.select_groups(|status| {
            let epoch = status.head.next_epoch;
            let waited_millis =
                status.unix_millis.saturating_sub(consortium.get_close_millis(epoch));
            status.leader.is_some()
                && !status.is_fenced
                && waited_millis < consortium.get_configuration(epoch).timing.vote_deadline_ms
        });
        let reports = Vec::from_iter(self.list_statuses().map(|(_, status)| &status.liveness));
        let silent_groups = find_silent_groups(reports.into_iter(), GroupSet::FOUR);
        groups.into_iter().filter(|group| !silent_groups.contains(group)).collect()
    }

    /// Fails unless all of `groups` are healthy, and none has announced maintenance. `consequence` says why
    /// they are needed.
    pub fn check_availability(
        &self,
        groups: GroupSet,
        consortium: &Consortium,
        consequence: &str,
    ) -> anyhow::Result<()> {
        let healthy_groups = self.list_healthy_groups(consortium);
        let announcing_groups = self.select_groups(|status| status.liveness.is_in_maintenance);
        for group in groups {
            ensure!(
                healthy_groups.contains(&group),
                "group {group} is not healthy, so {consequence}; see `sodalis status`"
            );
            ensure!(
                !announcing_groups.contains(&group),
                "group {group} is in maintenance; wait until its operator ends that"
            );
        }
        Ok(())
    }

    /// Returns `None` for a consortium of three groups, and if fewer than three have answered.
    pub fn find_spare(&self, consortium: &Consortium) -> Option<GroupId> {
        let turns = Vec::from_iter(self.list_statuses().map(|(_, status)| status.liveness.turn));
        let has_quorum = turns.len() >= consortium.get_latest().get_quorums().certificate;
        Turn::adopt_turns(turns)
            .get_spare(self.answers.iter().map(|(group, _)| *group).collect())
            .filter(|_| has_quorum)
    }
}

#[cfg(test)]
mod tests {
    use sodalis_protocol::GroupId::C;
    use sodalis_protocol::ledger::{Outcome, UnsignedEntry};
    use sodalis_protocol::liveness::GroupReport;
    use sodalis_protocol::testing::{TestConsortium, create_roster};
    use sodalis_protocol::{Digest, Party};

    use super::*;

    /// Returns the answers of four groups, of which `witness_count` get no answer from group c.
    fn create_survey(consortium: &Consortium, witness_count: usize) -> GroupSurvey {
        let create_answer = |group: GroupId| {
            let suspected_groups = (group.get_index() < witness_count).then_some(C);
            let (head, roster) = (consortium.get_genesis(), create_roster(3, &[]));
            let status = GroupStatus {
                unix_millis: consortium.get_start_millis(head.next_epoch),
                error_millis: [0; 2],
                is_time_confirmed: true,
                leader: Some(roster.nodes[0].name.clone()),
                roster,
                head,
                configuration_version: consortium.get_latest().version,
                epoch_to_announce: None,
                liveness: GroupReport {
                    suspected_groups: suspected_groups.into_iter().collect(),
                    ..GroupReport::default()
                },
                silent_groups: GroupSet::default(),
                is_fenced: false,
                overload_allowance_millis: 0,
            };
            (group, Ok((Peer { party: Party::Group(group), address: String::new() }, status)))
        };
        GroupSurvey { answers: GroupSet::FOUR.into_iter().map(create_answer).collect() }
    }

    #[test]
    fn pending_successor_of_a_lost_operator_is_not_healthy() {
        let (keys, epoch) =
            (TestConsortium::with_groups(GroupSet::FOUR, 5, |_| {}), TestConsortium::FIRST_EPOCH);
        let successor_key = TestConsortium::get_rotated_key(&Party::Group(C));
        let mut version = keys.consortium.get_latest().create_successor(epoch + 1);
        version.replaced_group = Some(C);
        version.groups.c.signing_key = successor_key.get_public_key();
        let mut proposal = TestConsortium::sign_proposal(version);
        proposal.sign(&successor_key);
        let entry =
            UnsignedEntry::new(epoch, Digest::default(), Outcome::Failed, Some(proposal.into()));
        let mut history = Consortium::clone(&keys.consortium);
        history.apply_entry(&keys.sign_entry(entry)).unwrap();

        let list_healthy = |count| create_survey(&history, count).list_healthy_groups(&history);
        assert_eq!(list_healthy(1), GroupSet::FOUR, "one group's report may be false");
        assert_eq!(list_healthy(2), GroupSet::FOUR.without(C));
    }

    #[test]
    fn group_that_refuses_probes_or_is_in_maintenance_is_not_available() {
        let consortium = TestConsortium::with_groups(GroupSet::FOUR, 5, |_| {}).consortium;
        let find_error = |survey: &GroupSurvey| {
            let result = survey.check_availability(GroupSet::THREE, &consortium, "results stop");
            result.err().map(|error| error.to_string())
        };
        let mut survey = create_survey(&consortium, 1);
        assert_eq!(find_error(&survey), None);
        survey.answers[C.get_index()].1.as_mut().unwrap().1.liveness.is_in_maintenance = true;
        assert!(find_error(&survey).unwrap().contains("group c is in maintenance"));
        let error = find_error(&create_survey(&consortium, 2)).unwrap();
        assert!(error.contains("group c is not healthy"), "{error}");
    }
}
