//! Decides what one upload sends to one group, and when. No I/O.
//!
//! Each shard goes to its evaluator, once, and those that are due together share a call. The header goes to one node as a long poll, whose
//! responses bring a newer roster or name the shards that an evaluator has lost. Only then is a
//! shard sent again, so a slow group never gets additional bytes. If just one connection has stalled,
//! another node relays its shards.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sodalis_net::timeouts::{MAX_POLL_RESPONSE_TIMEOUT, MIN_POLL_RESPONSE_TIMEOUT};
use sodalis_net::{Backoff, CallError, ErrorClass};
use sodalis_protocol::epoch::{Placement, Roster, RosterNode};
use sodalis_protocol::{Epoch, GroupId, Name};
use sodalis_sketch::Layout;
use tokio::time::Instant;

/// The retry budget: a group gets each shard at most this often, whatever the cause. That bounds the
/// bytes that a faulty or stopped group can draw from a gateway, whose link all uploads share. A group
/// that loses a contributor's shard once more fetches it from the other groups.
const MAX_TRANSMISSION_COUNT: u32 = 4;

/// Errors alone cause at most this many transmissions. The last one waits for the group's demand,
/// which shows that it can store the shard.
const MAX_UNREQUESTED_TRANSMISSION_COUNT: u32 = MAX_TRANSMISSION_COUNT - 1;

/// The longest delay of a retry after an error.
const MAX_SHARD_RETRY_DELAY: Duration = Duration::from_secs(4);

/// A group counts as unreachable once this many polls in a row have failed, each at another node.
const MIN_FAILED_POLL_COUNT: u32 = 3;

/// The header moves to another node after this many polls. A node that cannot apply its group's log
/// keeps answering, but never with a newer roster or a receipt.
const MAX_POLLS_PER_NODE: u64 = 5;

/// A connection counts as stalled once its group's other evaluators have had all their shards, and it
/// has delivered none, for this long. On a slow link, the connections take turns.
const CONNECTION_STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A call to make after `delay`. It replaces the previous call for the same shards or header.
#[derive(Debug, PartialEq)]
pub enum Action {
    SendShards {
        shards: Vec<usize>,
        address: String,
        /// Whether the node at `address` is to forward the shards to their evaluator.
        is_relayed: bool,
        delay: Duration,
    },
    /// `response_timeout` is in addition to the time for which the node may hold the poll.
    SendHeader { address: String, delay: Duration, response_timeout: Duration },
}

#[derive(Clone, Debug, PartialEq)]
enum ShardState {
    NotBuilt,
    /// Built, and not on its way to any node.
    Unsent,
    InFlight {
        node: Name,
        send_time: Instant,
    },
    /// Acknowledged, or failed without a retry, during the poll with this index.
    Sent {
        node: Name,
        poll_index: u64,
    },
    /// Refused for good, or its transmissions are used up.
    Abandoned,
}

struct ShardUpload {
    state: ShardState,
    evaluator: Option<RosterNode>,
    transmission_count: u32,
    /// Whether the last call to the current node ended with [`CallError::Connection`].
    is_disconnected: bool,
    backoff: Backoff,
}

impl ShardUpload {
    /// Counts the call in flight, unless it is cancelled during its delay.
    fn count_transmission(&mut self) {
        if let ShardState::InFlight { send_time, .. } = self.state
            && send_time <= Instant::now()
        {
            self.transmission_count += 1;
        }
    }
}

pub struct GroupUpload {
    group: GroupId,
    epoch: Epoch,
    layout: Arc<Layout>,
    roster: Arc<Roster>,
    /// The group's configured endpoints, in case every node of `roster` is gone.
    endpoints: Vec<String>,
    /// Spreads the members' headers over the evaluators.
    member_index: usize,
    shards: Vec<ShardUpload>,
    /// When a node last acknowledged a shard.
    acknowledgement_time: Option<Instant>,
    has_relayed: bool,
    poll_index: u64,
    /// Whether the group has accepted the submission, so that two of its nodes have each shard.
    is_accepted: bool,
    /// The polls that ended with any error since the last that succeeded.
    failed_poll_count: u32,
    /// The node that gets the header, once there is one.
    header_address: Option<String>,
    tried_addresses: BTreeSet<String>,
    response_timeout: Duration,
    backoff: Backoff,
    actions: VecDeque<Action>,
}

impl GroupUpload {
    pub fn new(
        group: GroupId,
        epoch: Epoch,
        layout: Arc<Layout>,
        endpoints: Vec<String>,
        backoff: Backoff,
    ) -> Self {
        let create_shard = |_| ShardUpload {
            state: ShardState::NotBuilt,
            evaluator: None,
            transmission_count: 0,
            is_disconnected: false,
            backoff: backoff.clone(),
        };
        Self {
            shards: (0..layout.get_shard_count()).map(create_shard).collect(),
            group,
            epoch,
            layout,
            roster: Arc::default(),
            endpoints,
            member_index: 0,
            acknowledgement_time: None,
            has_relayed: false,
            poll_index: 0,
            is_accepted: false,
            failed_poll_count: 0,
            header_address: None,
            tried_addresses: BTreeSet::new(),
            response_timeout: MIN_POLL_RESPONSE_TIMEOUT,
            backoff,
            actions: VecDeque::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn get_roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// Returns whether shards wait for the next successful poll.
    pub fn has_waiting_shards(&self) -> bool {
        self.shards.iter().any(|it| it.state == ShardState::Unsent && it.transmission_count > 0)
    }

    pub fn handle_acceptance(&mut self) {
        self.is_accepted = true;
    }

    pub fn is_group_unreachable(&self) -> bool {
        self.failed_poll_count >= MIN_FAILED_POLL_COUNT
    }

    /// Follows a newer roster, and redirects the shards that it moves.
    pub fn handle_roster(&mut self, roster: Arc<Roster>) {
        if roster.generation <= self.roster.generation {
            return;
        }
        self.roster = roster.clone();
        let placement = Placement::new(self.group, &roster, &self.layout, self.epoch);
        for shard in 0..self.shards.len() {
            self.shards[shard].evaluator = placement.find_evaluator(shard).cloned();
            self.route_shard(shard, Duration::ZERO);
        }
    }

    pub fn handle_built_shards(&mut self, shards: &[usize]) {
        shards.iter().for_each(|&shard| self.send_shard(shard));
    }

    fn send_shard(&mut self, shard: usize) {
        self.shards[shard].state = ShardState::Unsent;
        self.route_shard(shard, Duration::ZERO);
    }

    /// `result` names the node that has the shard.
    pub fn handle_shard_result(&mut self, shard: usize, result: Result<Name, CallError>) {
        let upload = &mut self.shards[shard];
        // Of consecutive failures to connect, only the first may have carried the shard.
        let is_disconnected = matches!(result, Err(CallError::Connection(_)));
        let is_reset = matches!(&result, Err(CallError::Connection(it)) if it.was_established);
        if is_reset || !(is_disconnected && upload.is_disconnected) {
            upload.count_transmission();
        }
        upload.is_disconnected = is_disconnected;
        match result {
            Ok(node) => {
                upload.state = ShardState::Sent { node, poll_index: self.poll_index };
                self.acknowledgement_time = Some(Instant::now());
            }
            Err(error) if !error.is_retryable() => upload.state = ShardState::Abandoned,
            Err(_) if upload.transmission_count >= MAX_UNREQUESTED_TRANSMISSION_COUNT => {
                if let ShardState::InFlight { node, .. } = upload.state.clone() {
                    upload.state = ShardState::Sent { node, poll_index: self.poll_index };
                }
            }
            // The first refusal may concern only its instant. The next waits for a successful poll.
            Err(CallError::Unavailable(_))
                if upload.transmission_count > 1 || self.failed_poll_count > 0 =>
            {
                upload.state = ShardState::Unsent;
            }
            // A group that returns would refuse the shards of every open epoch while it catches up.
            Err(CallError::Connection(_)) if self.failed_poll_count >= MIN_FAILED_POLL_COUNT => {
                upload.state = ShardState::Unsent;
            }
            Err(_) => {
                upload.state = ShardState::Unsent;
                let exponent = upload.transmission_count.saturating_sub(is_disconnected.into());
                let delay = upload.backoff.draw_delay() * 4_u32.pow(exponent);
                self.route_shard(shard, delay.min(MAX_SHARD_RETRY_DELAY));
            }
        }
    }

    /// `delay` precedes the first poll.
    pub fn handle_header(&mut self, member_index: usize, delay: Duration) {
        self.member_index = member_index;
        self.send_header(delay);
    }

    /// Replaces the poll in flight, if there is one, because its request is outdated.
    pub fn restart_poll(&mut self) {
        if self.header_address.is_some() {
            self.send_header(Duration::ZERO);
        }
    }

    /// Handles a poll's response that is not final. `delay` precedes the next poll.
    pub fn handle_progress(
        &mut self,
        missing_shards: &BTreeSet<usize>,
        roster: Option<Arc<Roster>>,
        delay: Duration,
    ) {
        roster.into_iter().for_each(|roster| self.handle_roster(roster));
        self.failed_poll_count = 0;
        for shard in 0..self.shards.len() {
            if self.shards[shard].state == ShardState::Unsent {
                self.route_shard(shard, Duration::ZERO);
            }
        }
        for &shard in missing_shards.range(..self.shards.len()) {
            // An acknowledgement during this poll may be newer than the evaluator's report.
            if let ShardState::Sent { poll_index, .. } = self.shards[shard].state
                && poll_index < self.poll_index
            {
                self.send_shard(shard);
            }
        }
        self.relay_stalled_shards();
        if self.poll_index.is_multiple_of(MAX_POLLS_PER_NODE) {
            self.tried_addresses.extend(self.header_address.take());
        }
        self.send_header(delay);
    }

    /// Sends the shards of a stalled connection to a node that has acknowledged its own, once.
    fn relay_stalled_shards(&mut self) {
        let is_overdue = |time: Instant| time.elapsed() >= CONNECTION_STALL_TIMEOUT;
        if self.has_relayed || !self.acknowledgement_time.is_some_and(is_overdue) {
            return;
        }
        let (mut stalled_nodes, mut stalled_shards) = (BTreeSet::new(), Vec::new());
        for (shard, upload) in self.shards.iter().enumerate() {
            match &upload.state {
                ShardState::InFlight { node, send_time } if is_overdue(*send_time) => {
                    stalled_nodes.insert(node);
                    let can_repeat = upload.transmission_count + 1 < MAX_TRANSMISSION_COUNT;
                    stalled_shards.extend(can_repeat.then_some(shard));
                }
                ShardState::Sent { .. } => {}
                _ => return,
            }
        }
        let mut evaluators = self.shards.iter().filter_map(|upload| upload.evaluator.as_ref());
        let relay = evaluators.find(|node| !stalled_nodes.contains(&node.name));
        let Some(relay) = relay.filter(|_| stalled_nodes.len() == 1).cloned() else { return };
        self.has_relayed = true;
        for shard in stalled_shards {
            self.shards[shard].count_transmission();
            self.add_to_call(shard, relay.address.clone(), true, Duration::ZERO);
        }
    }

    /// Adds `shard` to an equal call that has not been polled yet, or else to a new one.
    fn add_to_call(&mut self, shard: usize, address: String, is_relayed: bool, delay: Duration) {
        let mut is_added = false;
        self.actions.retain_mut(|action| {
            let Action::SendShards {
                shards,
                address: other,
                is_relayed: is_other_relayed,
                delay: other_delay,
            } = action
            else {
                return true;
            };
            shards.retain(|&it| it != shard);
            if (&address, is_relayed, delay) == (other, *is_other_relayed, *other_delay) {
                shards.push(shard);
                is_added = true;
            }
            !shards.is_empty()
        });
        if !is_added {
            let shards = vec![shard];
            self.actions.push_back(Action::SendShards { shards, address, is_relayed, delay });
        }
    }

    /// Moves the header to another node. Returns `false` if no node will accept it.
    pub fn handle_header_error(&mut self, error: &CallError) -> bool {
        if error.get_class() == ErrorClass::Refused {
            return false;
        }
        self.failed_poll_count += 1;
        self.tried_addresses.extend(self.header_address.take());
        let mut delay = self.backoff.draw_delay();
        if matches!(error, CallError::Timeout(_)) {
            self.response_timeout = MAX_POLL_RESPONSE_TIMEOUT.min(2 * self.response_timeout);
            delay = Duration::ZERO;
        }
        self.send_header(delay);
        true
    }

    /// Sends `shard` unless its evaluator has it, or is about to.
    fn route_shard(&mut self, shard: usize, delay: Duration) {
        let upload = &mut self.shards[shard];
        let Some(RosterNode { name, address, .. }) = upload.evaluator.clone() else { return };
        match &upload.state {
            ShardState::NotBuilt | ShardState::Abandoned => return,
            // The new evaluator is normally the standby, and otherwise demands the shard.
            ShardState::Sent { .. } if self.is_accepted => return,
            ShardState::InFlight { node, .. } | ShardState::Sent { node, .. } if *node == name => {
                return;
            }
            ShardState::Unsent | ShardState::Sent { .. } => {}
            ShardState::InFlight { .. } => {
                if !std::mem::take(&mut upload.is_disconnected) {
                    upload.count_transmission();
                }
            }
        }
        if upload.transmission_count >= MAX_TRANSMISSION_COUNT {
            upload.state = ShardState::Abandoned;
            return;
        }
        upload.state = ShardState::InFlight { node: name, send_time: Instant::now() + delay };
        self.add_to_call(shard, address, false, delay);
    }

    /// Prefers evaluators, which are neither dead nor demoted, and stays with one that answers.
    fn send_header(&mut self, delay: Duration) {
        let evaluators = self.shards.iter().filter_map(|upload| upload.evaluator.as_ref());
        let evaluators = BTreeSet::from_iter(evaluators.map(|node| &node.address));
        let current = self.header_address.as_ref().filter(|address| evaluators.contains(address));
        let mut candidates = Vec::from_iter(evaluators.iter().copied());
        candidates.rotate_left(self.member_index % evaluators.len().max(1));
        candidates.extend(self.roster.list_live_nodes().map(|node| &node.address));
        candidates.extend(&self.endpoints);
        if candidates.iter().all(|address| self.tried_addresses.contains(*address)) {
            self.tried_addresses.clear();
        }
        candidates.retain(|address| !self.tried_addresses.contains(*address));
        let address = current.unwrap_or(candidates[0]).clone();
        (self.header_address, self.poll_index) = (Some(address.clone()), self.poll_index + 1);
        let response_timeout = self.response_timeout;
        self.actions.push_back(Action::SendHeader { address, delay, response_timeout });
    }
}

#[cfg(test)]
mod tests {
    use sodalis_net::ConnectionFailure;
    use sodalis_net::timeouts::{MAX_RETRY_DELAY, MIN_RETRY_DELAY};
    use sodalis_protocol::testing::{TestConsortium, create_roster};
    use sodalis_sketch::LayoutParameters;

    use super::*;

    /// Returns an upload to a group of three nodes.
    fn create_upload(parameters: LayoutParameters) -> GroupUpload {
        let keys = TestConsortium::with_changes(5, |it| it.layout = parameters.clone());
        let epoch = TestConsortium::FIRST_EPOCH;
        let layout = keys.consortium.get_latest().create_layout(epoch);
        let backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY, 0);
        let endpoints = vec!["endpoint.invalid:1".to_owned()];
        let mut upload = GroupUpload::new(GroupId::A, epoch, layout.into(), endpoints, backoff);
        upload.handle_roster(create_roster(3, &[]).into());
        upload
    }

    /// Returns an upload whose shards are built, and whose first poll is in flight.
    fn start_upload() -> GroupUpload {
        let mut upload = create_upload(LayoutParameters::new_minimal());
        upload.handle_built_shards(&Vec::from_iter(0..upload.shards.len()));
        upload.handle_header(0, Duration::ZERO);
        upload
    }

    /// Acknowledges every shard that is sent, and returns their indices.
    fn deliver_shards(upload: &mut GroupUpload) -> Vec<usize> {
        let mut sent_shards = Vec::new();
        while let Some(action) = upload.poll_action() {
            if let Action::SendShards { shards, address, .. } = action {
                let node = upload.roster.nodes.iter().find(|node| node.address == address);
                let name = node.unwrap().name.clone();
                shards.iter().for_each(|&it| upload.handle_shard_result(it, Ok(name.clone())));
                sent_shards.extend(shards);
            }
        }
        sent_shards.sort();
        sent_shards
    }

    fn report_missing(upload: &mut GroupUpload, shard: usize) -> Vec<usize> {
        upload.handle_progress(&[shard, usize::MAX].into(), None, Duration::ZERO);
        deliver_shards(upload)
    }

    #[test]
    fn shards_that_are_built_together_take_one_call_for_each_evaluator() {
        let mut upload = create_upload(LayoutParameters::default());
        let shard_count = upload.shards.len();
        upload.handle_built_shards(&Vec::from_iter(0..shard_count));
        assert!(shard_count > 6 && upload.actions.len() == 3, "{:?}", upload.actions);
        assert_eq!(deliver_shards(&mut upload), Vec::from_iter(0..shard_count));
    }

    #[test]
    fn node_loss_resends_only_its_shards() {
        let mut upload = start_upload();
        assert_eq!(deliver_shards(&mut upload).len(), upload.shards.len());
        let is_lost =
            |shard: &usize| upload.shards[*shard].evaluator.as_ref() == upload.roster.nodes.first();
        let expected = Vec::from_iter((0..upload.shards.len()).filter(is_lost));
        let roster = Roster { generation: u64::MAX, ..create_roster(3, &[0]) };
        upload.handle_progress(&BTreeSet::new(), Some(roster.into()), Duration::ZERO);
        assert!(!expected.is_empty());
        assert_eq!(deliver_shards(&mut upload), expected);
    }

    #[test]
    fn missing_shard_is_resent_only_if_it_was_acknowledged_before_the_poll() {
        let mut upload = start_upload();
        let actions = std::mem::take(&mut upload.actions);
        assert!(report_missing(&mut upload, 1).is_empty(), "the shard is in flight");
        upload.actions = actions;
        deliver_shards(&mut upload);
        assert!(report_missing(&mut upload, 1).is_empty(), "the report may be outdated");
        assert_eq!(report_missing(&mut upload, 1), [1]);
    }

    /// Marks the evaluator of `shard` as dead. Returns the delays of the calls that send it again.
    fn change_roster(upload: &mut GroupUpload, shard: usize) -> Vec<Duration> {
        let evaluator = upload.shards[shard].evaluator.as_ref();
        let dead_index = upload.roster.nodes.iter().position(|node| Some(node) == evaluator);
        let generation = upload.roster.generation + 1;
        upload.handle_roster(
            Roster { generation, ..create_roster(3, &[dead_index.unwrap()]) }.into(),
        );
        take_delays(upload, shard)
    }

    fn take_delays(upload: &mut GroupUpload, expected_shard: usize) -> Vec<Duration> {
        let find_delay = |action| match action {
            Action::SendShards { shards, delay, .. } if shards.contains(&expected_shard) => {
                Some(delay)
            }
            _ => None,
        };
        upload.actions.drain(..).filter_map(find_delay).collect()
    }

    #[test]
    fn accepted_shard_is_sent_to_a_new_evaluator_only_on_demand() {
        let mut upload = start_upload();
        deliver_shards(&mut upload);
        upload.handle_acceptance();
        assert!(change_roster(&mut upload, 1).is_empty());
        report_missing(&mut upload, 1);
        assert_eq!(report_missing(&mut upload, 1), [1]);
    }

    #[tokio::test(start_paused = true)]
    async fn errors_roster_changes_and_demands_share_one_budget() {
        let mut upload = start_upload();
        upload.actions.clear();
        upload.handle_shard_result(1, Err(CallError::Timeout(1)));
        tokio::time::advance(take_delays(&mut upload, 1)[0]).await;
        assert_eq!(change_roster(&mut upload, 1), [Duration::ZERO]);
        upload.handle_shard_result(1, Ok(upload.shards[1].evaluator.clone().unwrap().name));
        let mut transmission_count = 3;
        for _ in 0..60 {
            transmission_count += report_missing(&mut upload, 1).len();
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(transmission_count, 4);
        assert!(change_roster(&mut upload, 1).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn group_whose_roster_keeps_changing_gets_four_transmissions_in_an_epoch() {
        let mut upload = start_upload();
        deliver_shards(&mut upload);
        let (deadline, mut transmission_count) = (Instant::now() + Duration::from_secs(10), 1);
        while let Some(&delay) = change_roster(&mut upload, 1).first()
            && Instant::now() + delay < deadline
        {
            tokio::time::advance(delay).await;
            transmission_count += 1;
        }
        assert!(transmission_count <= 4, "the gateway sends over 4 times its upload");
    }

    #[tokio::test(start_paused = true)]
    async fn consecutive_connection_errors_count_as_one_transmission() {
        let mut upload = start_upload();
        for _ in 0..100 {
            tokio::time::advance(take_delays(&mut upload, 0)[0]).await;
            upload.handle_shard_result(0, Err(CallError::Connection("refused".into())));
        }
        assert!(take_delays(&mut upload, 0)[0] <= MAX_RETRY_DELAY);
        assert_eq!(upload.shards[0].transmission_count, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn group_that_resets_each_connection_gets_a_bounded_number_of_transmissions() {
        let mut upload = start_upload();
        let deadline = Instant::now() + Duration::from_secs(60);
        let mut transmission_count = 0;
        while let Some(&delay) = take_delays(&mut upload, 0).first()
            && Instant::now() + delay < deadline
        {
            tokio::time::advance(delay).await;
            // The group reads the whole shard, and then resets the connection.
            transmission_count += 1;
            let failure = ConnectionFailure { cause: "reset".to_owned(), was_established: true };
            upload.handle_shard_result(0, Err(CallError::Connection(failure)));
        }
        assert!(
            transmission_count <= MAX_TRANSMISSION_COUNT,
            "the group draws the shard beyond its limit: transmission_count={transmission_count}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn failing_shard_keeps_one_transmission_for_a_demand() {
        let mut upload = start_upload();
        for _ in 1..MAX_TRANSMISSION_COUNT {
            tokio::time::advance(take_delays(&mut upload, 0)[0]).await;
            upload.handle_shard_result(0, Err(CallError::Timeout(1)));
        }
        assert!(take_delays(&mut upload, 0).is_empty());
        for _ in 0..2 {
            upload.handle_progress(&[0].into(), None, Duration::ZERO);
        }
        assert_eq!(take_delays(&mut upload, 0), [Duration::ZERO]);
    }

    #[test]
    fn unavailable_group_gets_no_shard_again_until_a_poll_succeeds() {
        let error = CallError::from_unavailability("past the vote deadline");
        for (failed_poll_count, expected_counts) in [(0, [1, 0]), (1, [0, 1])] {
            let mut upload = start_upload();
            for _ in 0..failed_poll_count {
                upload.handle_header_error(&error);
            }
            upload.actions.clear();
            upload.handle_shard_result(0, Err(error.clone()));
            let retry_count = take_delays(&mut upload, 0).len();
            upload.handle_progress(&BTreeSet::new(), None, Duration::ZERO);
            assert_eq!([retry_count, take_delays(&mut upload, 0).len()], expected_counts);
        }
    }

    #[test]
    fn unreachable_group_gets_no_shard_again_until_a_poll_succeeds() {
        let failure = ConnectionFailure { cause: "refused".to_owned(), was_established: false };
        let error = CallError::Connection(failure);
        for (failed_poll_count, expected_counts) in [(1, [1, 0]), (MIN_FAILED_POLL_COUNT, [0, 1])] {
            let mut upload = start_upload();
            (0..failed_poll_count).for_each(|_| _ = upload.handle_header_error(&error));
            upload.actions.clear();
            upload.handle_shard_result(0, Err(error.clone()));
            let retry_count = take_delays(&mut upload, 0).len();
            upload.handle_progress(&BTreeSet::new(), None, Duration::ZERO);
            assert_eq!([retry_count, take_delays(&mut upload, 0).len()], expected_counts);
        }
    }

    #[test]
    fn header_leaves_a_node_that_answers_without_progress() {
        let mut upload = start_upload();
        deliver_shards(&mut upload);
        let first_address = upload.header_address.clone();
        for _ in 0..MAX_POLLS_PER_NODE {
            assert_eq!(upload.header_address, first_address);
            assert!(report_missing(&mut upload, usize::MAX).is_empty());
        }
        assert_ne!(upload.header_address, first_address);
    }

    #[test]
    fn permanent_errors_are_not_retried() {
        let mut upload = start_upload();
        upload.actions.clear();
        let error = CallError::from_invalid_request("too large");
        upload.handle_shard_result(0, Err(error.clone()));
        assert!(!upload.handle_header_error(&error));
        assert_eq!(upload.poll_action(), None);
    }

    #[test]
    fn header_tries_every_node_and_endpoint_before_it_repeats_one() {
        let mut upload = start_upload();
        let mut addresses = BTreeSet::new();
        for _ in 0..4 {
            assert!(addresses.insert(upload.header_address.clone().unwrap()));
            assert!(upload.handle_header_error(&CallError::Timeout(1)));
        }
        assert!(addresses.contains("endpoint.invalid:1"));
    }
}
