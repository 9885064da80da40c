//! Keeps a leader from acting on epochs that no other group's clock has reached.
//!
//! Seals and votes are permanent. If most of one group's clocks jumped ahead even for a moment, as
//! they do when they share a bad time server, the group would otherwise abort every epoch up to the
//! false time. One group alone finalizes nothing, so waiting for a second one costs no progress.

use futures::future::join_all;
use parking_lot::Mutex;
use sodalis_net::timeouts::{CLOCK_POLL_INTERVAL, IDLE_CLOCK_POLL_INTERVAL};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::member_api::GetGroupStatus;
use sodalis_protocol::{GroupId, PerGroup};
use tokio::time::{Instant, sleep};

use super::statements::list_voters;
use crate::context::NodeContext;

/// Covers the transit time of a sample and ordinary skew, so that neither delays a seal.
const MAX_LEAD_MILLIS: u64 = 1_000;

/// The time that each other group last reported, and when the report arrived.
#[derive(Default)]
pub struct ClockLimit(Mutex<PerGroup<Option<(u64, Instant)>>>);

impl ClockLimit {
    /// Returns `own_millis`, or less if it is ahead of both other groups.
    pub fn limit_millis(&self, context: &NodeContext, own_millis: u64) -> u64 {
        if context.get_consortium().get_latest().timing.clock == ClockKind::Logical {
            return own_millis;
        }
        let samples = *self.0.lock();
        let limits =
            samples.iter_by_group().filter_map(|(_, sample)| *sample).map(|(millis, time)| {
                millis.saturating_add(time.elapsed().as_millis() as u64 + MAX_LEAD_MILLIS)
            });
        own_millis.min(limits.max().unwrap_or(0))
    }

    /// Every voter polls, so that a new leader has samples, and open connections to the other groups.
    pub async fn poll_other_groups(&self, context: &NodeContext) {
        let mut statuses = context.replica.watch_status();
        while statuses.wait_for(|status| status.is_voter(&context.name)).await.is_ok() {
            let is_limiting = (context.get_group_millis())
                .is_ok_and(|millis| self.limit_millis(context, millis) < millis);
            let is_due = |group: &GroupId| {
                let sample = self.0.lock()[*group];
                is_limiting
                    || sample.is_none_or(|(_, time)| time.elapsed() >= IDLE_CLOCK_POLL_INTERVAL)
            };
            let groups = context.group.get_others().into_iter().filter(is_due);
            let polls = groups.map(|group| self.poll_group(context, group));
            tokio::join!(join_all(polls), sleep(CLOCK_POLL_INTERVAL));
        }
    }

    async fn poll_group(&self, context: &NodeContext, group: GroupId) {
        let poll_node = async |peer| {
            if let Ok(status) =
                context.client.call_rpc(&peer, &GetGroupStatus, CLOCK_POLL_INTERVAL).await
            {
                self.0.lock()[group] = Some((status.unix_millis, Instant::now()));
            }
        };
        join_all(list_voters(context, group).into_iter().map(poll_node)).await;
    }
}
