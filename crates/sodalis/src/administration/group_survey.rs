//! The status of every group, and what follows from them together.

use futures::future::join_all;
use sodalis_net::{CallError, Peer};
use sodalis_protocol::liveness::Turn;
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
    pub fn list_healthy_groups(&self, consortium: &Consortium) -> GroupSet {
        self.select_groups(|status| {
            let epoch = status.head.next_epoch;
            let waited_millis =
                status.unix_millis.saturating_sub(consortium.get_close_millis(epoch));
            status.leader.is_some()
                && !status.is_fenced
                && waited_millis < consortium.get_configuration(epoch).timing.vote_deadline_ms
        })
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
