//! Calls any one of several equivalent peers: selection, hedging and retries.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sodalis_base::Party;
use sodalis_base::rpc::Rpc;
use tokio::time::{Instant, sleep_until};

use crate::latency::LatencyEstimate;
use crate::message::{compute_deadline, count_bytes};
use crate::rate_limiter::RateLimiter;
use crate::timeouts::{
    INITIAL_HEDGE_DELAY, LATENCY_ESTIMATE_LIFETIME, MAX_HEDGE_DELAY, MAX_RETRY_DELAY,
    MIN_HEDGE_DELAY, MIN_RETRY_DELAY, compute_transfer_allowance,
};
use crate::{CallError, Client, ErrorClass, Peer};

/// The retry budget of one procedure and party, over all concurrent calls.
const RETRIES_PER_SECOND: f64 = 8.0;
const RETRY_BURST_COUNT: f64 = 32.0;
/// Expired estimates are removed once there are this many.
const MAX_ESTIMATE_COUNT: usize = 8192;

/// The first successful response to [`Client::call_any`].
pub struct AnyResponse<T> {
    pub peer: Peer,
    pub response: T,
    pub attachments: Vec<Bytes>,
}

/// What the calls of one [`Client`] have observed, for each procedure.
#[derive(Default)]
pub(crate) struct CallStatistics {
    latencies: BTreeMap<(&'static str, Peer), (LatencyEstimate, Instant)>,
    retry_budgets: BTreeMap<(&'static str, Party), RateLimiter>,
}

impl CallStatistics {
    fn find_estimate(&self, method: &'static str, peer: &Peer) -> Option<LatencyEstimate> {
        let (estimate, time) = self.latencies.get(&(method, peer.clone()))?;
        (time.elapsed() < LATENCY_ESTIMATE_LIFETIME).then_some(*estimate)
    }

    fn record_latency(&mut self, method: &'static str, peer: &Peer, latency: Duration) {
        if self.latencies.len() >= MAX_ESTIMATE_COUNT {
            self.latencies.retain(|_, (_, time)| time.elapsed() < LATENCY_ESTIMATE_LIFETIME);
        }
        let estimate = LatencyEstimate::add_sample(self.find_estimate(method, peer), latency);
        self.latencies.insert((method, peer.clone()), (estimate, Instant::now()));
    }

    fn get_retry_budget(&mut self, method: &'static str, peer: &Peer) -> &mut RateLimiter {
        (self.retry_budgets.entry((method, peer.party.clone())))
            .or_insert_with(|| RateLimiter::new(RETRIES_PER_SECOND, RETRY_BURST_COUNT))
    }
}

/// One peer during one call.
struct Candidate<'a> {
    peer: &'a Peer,
    is_slow: bool,
    is_excluded: bool,
    attempt_count: usize,
    /// Attempts at all candidates of the same party.
    party_attempt_count: usize,
    running_since: Option<Instant>,
}

/// Alternates between parties, so that a faulty one cannot take every attempt.
fn select_candidate(candidates: &[Candidate<'_>]) -> Option<usize> {
    (candidates.iter().enumerate())
        .filter(|(_, candidate)| !candidate.is_excluded && candidate.running_since.is_none())
        .min_by_key(|(_, it)| (it.party_attempt_count, it.attempt_count, it.is_slow))
        .map(|(index, _)| index)
}

impl Client {
    /// Returns the first successful response of any of `candidates`, within `timeout`.
    ///
    /// Candidates are tried in the given order, except that recently slow or failed ones go last.
    /// Another is called as soon as one fails, or in addition once one takes longer than the
    /// fastest candidate usually does. A [retryable](CallError::is_retryable) error is retried
    /// with backoff. A refusal excludes its party, and misbehavior its peer. Attempts after the
    /// first draw on a budget that all calls share, so they cannot multiply an overload.
    pub async fn call_any<R: Rpc>(
        &self,
        candidates: &[Peer],
        request: &R,
        attachments: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<AnyResponse<R::Response>, CallError> {
        let attachments = &attachments;
        let attempt = |peer: Peer, timeout| async move {
            let (response, attachments) =
                self.call_with_attachments(&peer, request, attachments.clone(), timeout).await?;
            Ok(AnyResponse { peer, response, attachments })
        };
        self.try_candidates(candidates, R::METHOD, count_bytes(attachments), timeout, attempt).await
    }

    /// [`Self::call_any`] for a caller that verifies the response: `attempt` gets a peer and the
    /// remaining timeout, and returns [`CallError::Misbehaved`] for a wrong response.
    /// `byte_count` is the size of one attempt's transfer, as far as it is known.
    pub async fn try_candidates<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        candidates: &[Peer],
        method: &'static str,
        byte_count: usize,
        timeout: Duration,
        attempt: impl Fn(Peer, Duration) -> F,
    ) -> Result<T, CallError> {
        let (mut candidates, usual_latency) = self.rank_candidates(candidates, method);
        let mut hedge_delay = usual_latency.clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
            + compute_transfer_allowance(byte_count);
        let mut backoff = self.create_backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let (deadline, mut next_time) = (compute_deadline(timeout), Instant::now());
        let mut attempts = FuturesUnordered::new();
        let mut last_error = None;
        let mut needs_budget = false;
        loop {
            let mut next_index = select_candidate(&candidates);
            if let Some(index) = next_index
                && next_time <= Instant::now()
            {
                let peer = candidates[index].peer;
                let take_retry =
                    || self.statistics.lock().get_retry_budget(method, peer).try_consume(1.0);
                if needs_budget && let Err(resume_time) = take_retry() {
                    next_time = resume_time + backoff.draw_delay();
                } else {
                    candidates[index].running_since = Some(Instant::now());
                    candidates[index].attempt_count += 1;
                    for other in candidates.iter_mut().filter(|it| it.peer.party == peer.party) {
                        other.party_attempt_count += 1;
                    }
                    let call = attempt(peer.clone(), deadline - Instant::now());
                    attempts.push(async move { (index, call.await) });
                    (next_time, needs_budget) = (Instant::now() + hedge_delay, true);
                    next_index = select_candidate(&candidates);
                    if attempts.len() > 1 {
                        hedge_delay *= 2;
                    }
                }
            }
            if next_index.is_none() && attempts.is_empty() {
                return Err(last_error.unwrap_or(CallError::from_unavailability("no candidate")));
            }
            let (index, result) = tokio::select! {
                biased;
                Some(finished) = attempts.next() => finished,
                () = sleep_until(deadline) => {
                    self.record_running_attempts(&candidates, method, deadline - usual_latency.min(timeout));
                    return Err(last_error.unwrap_or(CallError::from_timeout(timeout)));
                }
                () = sleep_until(next_time), if next_index.is_some() => continue,
            };
            let Err(error) = result else {
                let start_time = candidates[index].running_since.expect("the attempt was running");
                self.record_running_attempts(&candidates, method, start_time);
                return result;
            };
            let peer = candidates[index].peer;
            candidates[index].running_since = None;
            self.statistics.lock().record_latency(method, peer, MAX_HEDGE_DELAY);
            for other in &mut candidates {
                other.is_excluded |= match error.get_class() {
                    ErrorClass::Retryable => false,
                    ErrorClass::Refused => other.peer.party == peer.party,
                    ErrorClass::PeerMisbehaved => other.peer == peer,
                };
            }
            let is_next_untried = select_candidate(&candidates)
                .is_some_and(|next| candidates[next].attempt_count == 0);
            // A failed connection has put no load on its peer.
            needs_budget = !(is_next_untried && matches!(error, CallError::Connection(_)));
            next_time = Instant::now();
            if !is_next_untried {
                next_time += backoff.draw_delay();
            }
            if Instant::now() >= deadline {
                return Err(last_error.unwrap_or(error));
            }
            last_error = Some(error);
        }
    }

    /// Also returns the latency that the fastest candidate rarely exceeds.
    fn rank_candidates<'a>(
        &self,
        peers: &'a [Peer],
        method: &'static str,
    ) -> (Vec<Candidate<'a>>, Duration) {
        let statistics = self.statistics.lock();
        let estimates = Vec::from_iter(peers.iter().map(|it| statistics.find_estimate(method, it)));
        let bounds = (estimates.iter())
            .map(|estimate| estimate.map_or(INITIAL_HEDGE_DELAY, LatencyEstimate::get_upper_bound));
        let usual_latency = bounds.min().unwrap_or_default();
        let candidates = peers.iter().zip(estimates).map(|(peer, estimate)| Candidate {
            peer,
            is_slow: estimate.is_some_and(|it| it.get_mean() > usual_latency.max(MIN_HEDGE_DELAY)),
            is_excluded: false,
            attempt_count: 0,
            party_attempt_count: 0,
            running_since: None,
        });
        (candidates.collect(), usual_latency)
    }

    /// The duration of an abandoned attempt is a lower bound. That demotes a slow peer, but says
    /// nothing about one that was called after `latest_start_time`.
    fn record_running_attempts(
        &self,
        candidates: &[Candidate<'_>],
        method: &'static str,
        latest_start_time: Instant,
    ) {
        let mut statistics = self.statistics.lock();
        for candidate in candidates {
            if let Some(start_time) = candidate.running_since
                && start_time <= latest_start_time
            {
                statistics.record_latency(method, candidate.peer, start_time.elapsed());
            }
        }
    }
}

#[cfg(test)]
mod tests;
