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

// Connections and paths.

// Consensus.

// A group's control plane.

// Ledger and configuration replication.

// Uploads, shares and evaluation.

// Gateways and collectors.

/// Between a collector's heartbeats, and before it repeats a failed request.
pub const COLLECTOR_HEARTBEAT_INTERVAL: Duration = from_millis(200);
/// A collector that is silent for this long is down or unreachable. Its gateway then submits
/// without it, in the late slot at the latest, which is 1.6 s after the close by default.
pub const COLLECTOR_TIMEOUT: Duration = from_millis(1_000);
/// For one request with up to 5 MiB of a collector's counts.
pub const COUNT_DELIVERY_TIMEOUT: Duration = from_millis(5_000);
assert_increasing!(COLLECTOR_HEARTBEAT_INTERVAL, COLLECTOR_TIMEOUT, COUNT_DELIVERY_TIMEOUT);

// Administration commands.
