//! Every timeout and interval that concerns two processes, with the relations between them.
//!
//! A relation is asserted at compile time, next to the later of its constants. The deadlines of an
//! epoch are consortium settings, and are not here.

use std::time::Duration;

const fn from_millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Fails the build unless each duration is shorter than the next.
macro_rules! assert_increasing {
    ($($duration:expr),+ $(,)?) => {
        const _: () = {
            let durations = [$($duration),+];
            let mut index = 1;
            while index < durations.len() {
                assert!(
                    durations[index - 1].as_nanos() < durations[index].as_nanos(),
                    concat!("expected increasing durations: ", stringify!($($duration),+)),
                );
                index += 1;
            }
        };
    };
}

// Retries and hedging.

/// The first delay of a [`Backoff`](crate::Backoff) on the critical path.
pub const MIN_RETRY_DELAY: Duration = from_millis(20);
/// The last delay of such a backoff, and so the longest wait after a peer has recovered.
pub const MAX_RETRY_DELAY: Duration = from_millis(640);
/// No call is hedged earlier, however fast its peer has been.
pub const MIN_HEDGE_DELAY: Duration = from_millis(60);
/// The hedge delay of a small request, before any candidate has answered its procedure.
pub const INITIAL_HEDGE_DELAY: Duration = from_millis(300);
/// No small request is hedged later, however slow its peer has been.
pub const MAX_HEDGE_DELAY: Duration = from_millis(2_000);
/// A candidate that failed or was slow is tried after the others for this long.
pub const LATENCY_ESTIMATE_LIFETIME: Duration = from_millis(35_000);
assert_increasing!(MIN_RETRY_DELAY, MIN_HEDGE_DELAY, INITIAL_HEDGE_DELAY, MAX_HEDGE_DELAY);
assert_increasing!(MIN_RETRY_DELAY, MAX_RETRY_DELAY, MAX_HEDGE_DELAY, LATENCY_ESTIMATE_LIFETIME);

/// Returns how long `byte_count` bytes may be in transit before they are sent again: 40 Mbit/s.
pub const fn compute_transfer_allowance(byte_count: usize) -> Duration {
    Duration::from_nanos(byte_count as u64 * 200)
}

// Connections and paths.

/// While a request is arriving, the server shows this often that it is alive.
pub const PROGRESS_NOTICE_INTERVAL: Duration = from_millis(150);
/// A slower probe has met a queue or a retransmission, which takes Linux at least 200 ms.
pub const STALLED_PROBE_DURATION: Duration = from_millis(180);
/// The direct path is probed once a call has waited this long.
pub const CALL_OVERDUE_DELAY: Duration = from_millis(200);
pub const PATH_PROBE_INTERVAL: Duration = from_millis(250);
/// The search for a tunnel starts once a probe has waited this long.
pub const PATH_SILENCE_TIMEOUT: Duration = from_millis(400);
/// A small request in a tunnel is also sent directly after this long. It bounds the delay that a
/// faulty forwarder can add.
pub const DIRECT_ATTEMPT_DELAY: Duration = from_millis(500);
pub const PATH_PROBE_TIMEOUT: Duration = from_millis(800);
/// Covers the eleven round trips of a tunnel's three handshakes and its probes.
pub const TUNNEL_SEARCH_TIMEOUT: Duration = from_millis(1_200);
/// A bulk request that a tunnel has not answered after this long starts a search for another.
pub const TUNNEL_STALL_TIMEOUT: Duration = from_millis(850);
pub const CONNECT_TIMEOUT: Duration = from_millis(2_000);
pub const SILENCE_CHECK_INTERVAL: Duration = from_millis(500);
/// A connection whose server owes a frame for this long fails.
pub const CONNECTION_SILENCE_TIMEOUT: Duration = from_millis(2_500);
pub const HANDSHAKE_TIMEOUT: Duration = from_millis(5_000);
// A busy path is not taken for a silent one.
assert_increasing!(
    STALLED_PROBE_DURATION.saturating_add(PROGRESS_NOTICE_INTERVAL),
    PATH_SILENCE_TIMEOUT
);
// A call on a blocked path gets its tunnel before its connection fails.
assert_increasing!(
    CALL_OVERDUE_DELAY
        .saturating_add(PATH_SILENCE_TIMEOUT)
        .saturating_add(TUNNEL_SEARCH_TIMEOUT)
        .saturating_add(STALLED_PROBE_DURATION),
    CONNECT_TIMEOUT,
    CONNECTION_SILENCE_TIMEOUT,
    HANDSHAKE_TIMEOUT,
);
assert_increasing!(
    PATH_SILENCE_TIMEOUT,
    DIRECT_ATTEMPT_DELAY,
    PATH_PROBE_TIMEOUT,
    TUNNEL_STALL_TIMEOUT
);
/// While there is a tunnel, both paths are probed this often.
pub const TUNNEL_CHECK_INTERVAL: Duration = from_millis(1_000);
pub const MAX_TUNNEL_SEARCH_INTERVAL: Duration = from_millis(4_000);
/// After a padded probe has stalled and passed, the probes of its connection are empty for this long.
pub const PROBE_PADDING_INTERVAL: Duration = from_millis(4_000);
/// A link without a connection reconnects at least this often, even without a call.
pub const MAX_RECONNECT_DELAY: Duration = from_millis(4_000);
pub const TCP_KEEPALIVE_DELAY: Duration = from_millis(5_000);
pub const TCP_KEEPALIVE_INTERVAL: Duration = from_millis(1_000);
/// A peer that accepts no batch of frames for this long is disconnected.
pub const WRITE_TIMEOUT: Duration = from_millis(15_000);
pub const IDLE_PING_INTERVAL: Duration = from_millis(30_000);
/// A server closes a connection without a frame for this long.
pub const FRAME_TIMEOUT: Duration = from_millis(40_000);
/// A path counts as slow for this long after its last probe, which spans the time between epochs.
pub const PATH_REPORT_LIFETIME: Duration = from_millis(12_000);
/// A tunnel without calls ends after this long.
pub const PATH_STATE_LIFETIME: Duration = from_millis(45_000);
pub const MAX_PATH_COMPARISON_INTERVAL: Duration = from_millis(120_000);
/// A direct link without calls for this long closes.
pub const LINK_IDLE_TIMEOUT: Duration = from_millis(600_000);
assert_increasing!(
    WRITE_TIMEOUT,
    IDLE_PING_INTERVAL.saturating_add(SILENCE_CHECK_INTERVAL),
    FRAME_TIMEOUT
);

// Consensus.

/// The longest stall of a link or a process that must cause neither an election nor a new roster.
pub const TOLERATED_STALL: Duration = from_millis(250);
/// The default of `election_timeout_ms`, from which the other times of Raft are derived.
pub const ELECTION_TIMEOUT: Duration = from_millis(400);
pub const PROPOSAL_TIMEOUT: Duration = from_millis(5_000);
/// The least time between two log entries of forwarded proposals. One after a pause does not wait.
pub const PROPOSAL_BATCH_INTERVAL: Duration = from_millis(5);
// A stall may begin just before a heartbeat, which is sent every quarter of the election timeout.
assert_increasing!(TOLERATED_STALL.saturating_mul(4), ELECTION_TIMEOUT.saturating_mul(3));
assert_increasing!(PROPOSAL_BATCH_INTERVAL, ELECTION_TIMEOUT.saturating_mul(8), PROPOSAL_TIMEOUT);

// A group's control plane.

/// How often a leader probes each node while an epoch is in progress.
pub const PROBE_INTERVAL: Duration = from_millis(200);
/// The same between epochs, and for a voter's probes of the other voters.
pub const IDLE_PROBE_INTERVAL: Duration = from_millis(2_000);
pub const LEARNER_PROBE_INTERVAL: Duration = from_millis(4_000);
/// A node whose response to a probe is this late counts as dead.
pub const PROBE_TIMEOUT: Duration = from_millis(600);
/// Replaces it for the first node that is this late while an epoch is late too.
pub const LATE_PROBE_TIMEOUT: Duration = from_millis(300);
assert_increasing!(TOLERATED_STALL, LATE_PROBE_TIMEOUT, PROBE_TIMEOUT);
/// Replaces it for a new leader's predecessor, which has been silent for `ELECTION_TIMEOUT`.
pub const PREDECESSOR_PROBE_TIMEOUT: Duration = from_millis(30);
/// A node's measurement of one resource counts as taking at most this long.
pub const MEASUREMENT_TIMEOUT: Duration = from_millis(300);
assert_increasing!(PREDECESSOR_PROBE_TIMEOUT, TOLERATED_STALL, MEASUREMENT_TIMEOUT, PROBE_TIMEOUT);
assert_increasing!(PROBE_INTERVAL, IDLE_PROBE_INTERVAL, LEARNER_PROBE_INTERVAL);
/// Returns what lengthens the timeouts of probes, polls, paths and elections, and [`STALLED_SEAL_DELAY`].
/// A node's stalls and the cost of reacting to them both grow with the number of members.
pub const fn compute_load_allowance(member_count: usize) -> Duration {
    let millis = member_count.saturating_sub(100) as u64 * 2;
    from_millis(if millis < 1_600 { millis } else { 1_600 })
}
/// Limits what a group that lacks CPU time adds to that allowance, for itself and for its callers.
pub const MAX_OVERLOAD_ALLOWANCE: Duration = from_millis(1_600);
assert_increasing!(
    PROBE_TIMEOUT.saturating_add(compute_load_allowance(1_000)),
    CONNECTION_SILENCE_TIMEOUT
);

/// How often a leader repeats its statements to the other groups.
pub const STATEMENT_INTERVAL: Duration = from_millis(400);
pub const STATEMENT_TIMEOUT: Duration = from_millis(2_000);
/// Replaces `STATEMENT_INTERVAL` while no epoch is open and every voter has confirmed them.
pub const IDLE_STATEMENT_INTERVAL: Duration = from_millis(4_000);
assert_increasing!(STATEMENT_INTERVAL, STATEMENT_TIMEOUT, IDLE_STATEMENT_INTERVAL);
/// How often a node asks for the groups' times while its estimate is uncertain.
pub const CLOCK_POLL_INTERVAL: Duration = from_millis(1_000);
/// The same while it is accurate.
pub const IDLE_CLOCK_POLL_INTERVAL: Duration = from_millis(5_000);
/// How often a leader sends its report to the other groups' voters between epochs. Around a close, it
/// uses `PROBE_INTERVAL`. A voter that has not answered for `PROBE_TIMEOUT` counts as down.
pub const IDLE_REPORT_INTERVAL: Duration = from_millis(1_000);
/// A longer gap between a group's reports is an outage, which does not count towards the seal deadline.
pub const CONTACT_TIMEOUT: Duration = IDLE_REPORT_INTERVAL.saturating_add(PROBE_TIMEOUT);
/// A group's report counts for this long, which spans the replacement of its leader.
pub const REPORT_LIFETIME: Duration = from_millis(3_000);
assert_increasing!(
    IDLE_REPORT_INTERVAL.saturating_add(PROBE_TIMEOUT).saturating_add(ELECTION_TIMEOUT),
    REPORT_LIFETIME
);

// Ledger and configuration replication.

/// A poll for an entry waits until this long after its epoch's close, and at least this long.
pub const MIN_ENTRY_POLL_DURATION: Duration = from_millis(2_000);
pub const MAX_ENTRY_POLL_DURATION: Duration = from_millis(15_000);
/// How long after the end of its wait such a poll times out.
pub const ENTRY_RESPONSE_TIMEOUT: Duration = from_millis(3_000);
/// A gateway asks for an epoch's body this long before the close, to allow for a new connection.
pub const BODY_POLL_LEAD_TIME: Duration = from_millis(2_000);
/// How long a download waits for its preferred group to offer the body, or for a poll to attach it.
pub const BODY_OFFER_TIMEOUT: Duration = from_millis(30);
/// How long a request for a body waits at a server that is itself still receiving it.
pub const BODY_WAIT_DURATION: Duration = from_millis(500);
/// A download of one of the newest bodies, which must not delay the next epoch's.
pub const RECENT_BODY_TIMEOUT: Duration = from_millis(8_000);
/// A download of an older body, which also serves links that are too slow for the shorter timeout.
pub const OLD_BODY_TIMEOUT: Duration = from_millis(120_000);
assert_increasing!(MIN_ENTRY_POLL_DURATION, MAX_ENTRY_POLL_DURATION);
assert_increasing!(BODY_POLL_LEAD_TIME, MAX_ENTRY_POLL_DURATION);
assert_increasing!(BODY_WAIT_DURATION.saturating_mul(3), RECENT_BODY_TIMEOUT, OLD_BODY_TIMEOUT);

// Uploads, shares and evaluation.

/// A node answers a gateway's poll for a receipt after this long, which shows that it is alive.
pub const MIN_POLL_DURATION: Duration = from_millis(200);
/// Lengthens that poll in a large consortium, so that a group gets at most 500 polls a second. From
/// 1,000 members on, [`CATCH_UP_TIMEOUT`] limits it.
pub const POLL_DURATION_PER_MEMBER: Duration = from_millis(2);
/// After the seal deadline, that poll grows to this length.
pub const MAX_OVERDUE_POLL_DURATION: Duration = from_millis(800);
/// A gateway polls another node if the answer is this late. It doubles with each timeout.
pub const MIN_POLL_RESPONSE_TIMEOUT: Duration = from_millis(200);
pub const MAX_POLL_RESPONSE_TIMEOUT: Duration = from_millis(4_000);
/// A gateway also uploads to the spare if the third acceptance is missing this long after the second.
pub const SPARE_UPLOAD_DELAY: Duration = from_millis(500);
/// Returns that delay for a consortium in which the groups' backlogs of uploads differ by more. It
/// leaves time for that upload before the groups stop waiting, 2 s after the seal deadline.
pub const fn compute_spare_upload_delay(load_allowance: Duration) -> Duration {
    let millis = load_allowance.as_millis() as u64;
    SPARE_UPLOAD_DELAY.saturating_add(from_millis(if millis < 700 { millis } else { 700 }))
}
/// How long a handler waits for its node to get the shard, manifest or attempt that a call names.
pub const CATCH_UP_TIMEOUT: Duration = from_millis(2_000);
/// Returns the interval at which a node forwards shards, checks headers and proposes their records.
/// An upload waits for four or five such batches. It is zero in the smallest consortia.
pub const fn compute_batch_interval(member_count: usize) -> Duration {
    let millis = member_count.saturating_sub(16) as u64 / 8;
    from_millis(if millis < 50 { millis } else { 50 })
}
/// Returns the interval at which a session takes its new shards, which cost it several rounds.
pub const fn compute_arrival_interval(member_count: usize) -> Duration {
    from_millis(compute_load_allowance(member_count).as_millis() as u64 / 20)
}
/// Responses to circuit messages leave at multiples of this interval.
pub const ACKNOWLEDGEMENT_INTERVAL: Duration = from_millis(100);
assert_increasing!(
    ACKNOWLEDGEMENT_INTERVAL.saturating_mul(3),
    CALL_OVERDUE_DELAY.saturating_mul(2)
);
/// For a hello or a circuit message, after which it is sent again.
pub const COUNTERPART_TIMEOUT: Duration = from_millis(4_000);
/// For a request for shares, which normally has 8 MiB in its response at most.
pub const FETCH_TIMEOUT: Duration = from_millis(5_000);
/// For one durable copy of a shard or a result body.
pub const COPY_TIMEOUT: Duration = from_millis(6_000);
/// For an evaluator's confirmation of a submission's shards, which may wait for their copies.
pub const CHECK_TIMEOUT: Duration = from_millis(7_000);
/// For one call with shards from a gateway, including its wait behind the earlier ones. It is the
/// default endorsement deadline, because a repetition would discard the bytes that a full link has carried.
/// A silent connection fails earlier, and a new roster moves the shards of a hung node.
pub const UPLOAD_TIMEOUT: Duration = from_millis(20_000);
/// Shares count as lost only after this long, because a restarting node or gateway may have them.
pub const SHARE_LOSS_TIMEOUT: Duration = from_millis(8_000);
/// A new or returning evaluator gets this long to fetch its group's copies, which it requests again
/// after `CATCH_UP_TIMEOUT` at most. Until then, its lack of a shard is no evidence of a loss.
pub const SHARE_RELOAD_TIMEOUT: Duration = from_millis(2_500);
assert_increasing!(CATCH_UP_TIMEOUT, SHARE_RELOAD_TIMEOUT, SHARE_LOSS_TIMEOUT);
// A gateway gets a group's demand for a shard before the shard counts as lost.
assert_increasing!(CATCH_UP_TIMEOUT.saturating_add(MAX_OVERDUE_POLL_DURATION), SHARE_LOSS_TIMEOUT);
/// A shard whose durable copies have failed is copied again after this long at the earliest.
pub const COPY_RETRY_INTERVAL: Duration = from_millis(4_000);
/// An evaluator sends its findings again if the group has endorsed no outcome after this long.
pub const REPORT_TIMEOUT: Duration = from_millis(5_000);
/// Sessions start this long before their epoch's close, or half an epoch if that is shorter.
pub const SESSION_LEAD_TIME: Duration = from_millis(2_400);
/// Shares are copied once no upload has arrived for this long, and there is still no manifest. It
/// exceeds the default gap before a gateway's late slot, whose upload would compete with the copies.
pub const STALLED_SEAL_DELAY: Duration = from_millis(1_000);
/// The same with a manifest. It must exceed an outbreak's evaluation, which the copies would slow.
pub const STALLED_EVALUATION_DELAY: Duration = from_millis(3_000);
/// Added to that for each contributor.
pub const STALLED_EVALUATION_DELAY_PER_MEMBER: Duration = from_millis(12);
/// A third node gets a copy of a shard if the second has not confirmed its own after this long. With
/// [`STALLED_SEAL_DELAY`], it must end before the default seal deadline of 3 s.
pub const SHARE_COPY_HEDGE_DELAY: Duration = from_millis(1_000);
/// A standby copy that no certificate needs waits for the other copies, until none of them has
/// completed for this long.
pub const COPY_DEFERRAL_TIMEOUT: Duration = from_millis(100);
/// The time for a copy of a small result body, after which a further one starts.
pub const MIN_BODY_TRANSFER_TIME: Duration = from_millis(25);
/// How often a node looks for shares that no epoch needs any more.
pub const SHARE_DELETION_INTERVAL: Duration = from_millis(1_200);
assert_increasing!(MIN_POLL_DURATION, CATCH_UP_TIMEOUT, COUNTERPART_TIMEOUT, FETCH_TIMEOUT);
assert_increasing!(SHARE_COPY_HEDGE_DELAY, COPY_TIMEOUT, CHECK_TIMEOUT, UPLOAD_TIMEOUT);
assert_increasing!(STALLED_SEAL_DELAY, STALLED_EVALUATION_DELAY, FETCH_TIMEOUT, SHARE_LOSS_TIMEOUT);

// Gateways and collectors.

/// Between a collector's heartbeats, and before it repeats a failed request.
pub const COLLECTOR_HEARTBEAT_INTERVAL: Duration = from_millis(200);
/// A collector that is silent for this long is down or unreachable. Its gateway then submits
/// without it, in the late slot at the latest, which is 1.14 s after the close by default.
pub const COLLECTOR_TIMEOUT: Duration = from_millis(1_000);
/// Limits TCP's retransmission timeout between a collector and its gateway. It follows the smoothed
/// round trip, so a loss at the end of a long delay would stall the repaired link for seconds.
pub const MAX_COLLECTOR_RETRANSMISSION_TIMEOUT: Duration = from_millis(1_500);
assert_increasing!(
    COLLECTOR_TIMEOUT,
    MAX_COLLECTOR_RETRANSMISSION_TIMEOUT,
    CONNECTION_SILENCE_TIMEOUT
);
/// Between the frames that carry a collector's counts.
pub const COUNT_FRAME_INTERVAL: Duration = from_millis(20);
/// A frame that takes this much longer than the fastest has met a queue, and the next are smaller.
pub const MAX_FRAME_QUEUE_DELAY: Duration = from_millis(150);
/// How long a gateway waits for the rest of an epoch that a running collector has counted. One
/// heartbeat reports the count and another must follow, both before the late slot.
pub const MAX_COUNT_DELAY: Duration = from_millis(400);
/// How long after a close a gateway waits for a collector's slow or delayed link. The rest of the
/// time to the default late slot is for an ordinary backlog and the sketch.
pub const COUNT_ARRIVAL_TIMEOUT: Duration = from_millis(800);
/// After a close, the counts of that epoch precede those of the next for this long.
pub const COUNT_PRIORITY_DURATION: Duration = from_millis(1_500);
/// For one frame, and for the first attempt to fetch a collector's settings.
pub const COUNT_DELIVERY_TIMEOUT: Duration = from_millis(5_000);
assert_increasing!(COUNT_FRAME_INTERVAL, MAX_FRAME_QUEUE_DELAY, COLLECTOR_HEARTBEAT_INTERVAL);
assert_increasing!(
    MAX_COUNT_DELAY.saturating_add(COLLECTOR_HEARTBEAT_INTERVAL),
    COUNT_ARRIVAL_TIMEOUT,
    COLLECTOR_TIMEOUT,
    COUNT_PRIORITY_DURATION,
    COUNT_DELIVERY_TIMEOUT
);

// Threads.

/// An idle blocking thread exits after this long. A pool wakes its threads in turn, so with a timeout that
/// spans an epoch, the ordinary jobs would keep every thread that an overload has started.
pub const BLOCKING_THREAD_IDLE_TIMEOUT: Duration = from_millis(2_000);

// Administration commands.

/// How long `sodalis status` waits for a node's links, or its account of the last epoch.
pub const DIAGNOSTICS_TIMEOUT: Duration = from_millis(1_000);
