//! What is wrong with a gateway. One list feeds its log, `/healthz`, `/v1/status` and metrics.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use serde::Serialize;
use sodalis_intake::{FlowHistory, Intake};
use sodalis_protocol::config::ClockKind;
use sodalis_protocol::ledger::{AbortReason, Entry, Status};
use sodalis_protocol::{Epoch, GroupId, Party};
use tokio::time::{Instant, timeout};

use super::Gateway;
use super::groups::GroupHealth;

/// A new result is checked at once.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Exporters commonly repeat their templates once a minute.
const NO_FLOWS_TIMEOUT_MILLIS: u64 = 60_000;
/// Withheld epochs are critical once there are this many in a row, and they span
/// `MIN_CRITICAL_WITHHELD_SECONDS`. Fewer follow from every restart in a small consortium.
const MIN_CRITICAL_WITHHELD_COUNT: u64 = 3;
const MIN_CRITICAL_WITHHELD_SECONDS: u64 = 30;
/// A single epoch can fail without a lasting fault.
const MIN_CRITICAL_FAILED_COUNT: u64 = 2;
/// Every epoch has a write, so a disk that still fails renews its error within this many.
const DISK_ERROR_EPOCH_COUNT: u64 = 2;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Problem {
    /// The label of `sodalis_gateway_problem`.
    pub kind: &'static str,
    pub message: String,
    /// Whether it makes `/healthz` fail.
    pub is_critical: bool,
}

/// The `message` and `is_critical` of a [`Problem`], if there is one.
type Finding = Option<(String, bool)>;

/// What the newest results say about the member, once one is of an epoch that this process has wholly seen.
#[derive(Default)]
pub(super) struct ResultHealth {
    /// The first and the last epoch that were withheld since the last published one.
    withheld_epochs: Option<(Epoch, Epoch)>,
    /// The first and the last epoch of the failures at the ledger's end, and the reason of the last.
    failed_epochs: Option<(Epoch, Epoch, Option<AbortReason>)>,
    is_absent: bool,
    /// The newest epoch that these fields reflect.
    checked_epoch: Option<Epoch>,
    /// The first epoch without an entry, and since when it has been that one.
    head: Option<(Epoch, Instant)>,
    /// By consumer, the epoch whose findings it has awaited for longer than one download may take.
    pub awaited_epochs: BTreeMap<&'static str, Epoch>,
    /// Set at the start, if the blocklist is enforced without `root_zone_file`.
    pub root_zone_warning: Option<String>,
    /// Set while the data directory has a store that was corrupt.
    pub store_warning: Option<String>,
}

impl Gateway {
    pub fn list_problems(&self, intake: &Intake) -> Vec<Problem> {
        let create_problem = |(kind, finding): (_, Finding)| {
            finding.map(|(message, is_critical)| Problem { kind, message, is_critical })
        };
        self.run_checks(intake).into_iter().filter_map(create_problem).collect()
    }

    /// Fails with the critical problems, one on each line.
    pub fn check_health(&self, intake: &Intake) -> Result<(), String> {
        let problems = self.list_problems(intake).into_iter().filter(|problem| problem.is_critical);
        let messages: Vec<_> = problems.map(|problem| problem.message).collect();
        if messages.is_empty() { Ok(()) } else { Err(messages.join("\n")) }
    }

    /// Logs each problem when it begins and ends, and keeps its metric current.
    pub async fn monitor_health(&self, intake: &Intake) -> Infallible {
        let mut previous = self.run_checks(intake);
        if let Some(warning) = &self.result_health.lock().root_zone_warning {
            tracing::warn!(kind = "root_zone_missing", "{warning}");
        }
        loop {
            let next_epoch = self.ledger.get_head().next_epoch;
            if let Some(epoch) = next_epoch.get_previous()
                && epoch > self.get_start_epoch()
                && let Ok(Some(entry)) = self.ledger.read_entry(epoch).await
            {
                self.update_result_health(&entry).await;
            }
            self.observe_head();
            let current = self.run_checks(intake);
            for ((kind, finding), (_, previous_finding)) in current.iter().zip(&previous) {
                self.metrics.set_problem(kind, finding.is_some());
                match finding {
                    _ if finding == previous_finding => {}
                    // Every process starts without contact, and `poll_group` logs each change.
                    _ if *kind == "groups_unreachable" => {}
                    Some((message, true)) => tracing::error!(kind, "{message}"),
                    Some((message, false)) => tracing::warn!(kind, "{message}"),
                    None => tracing::info!(kind, "the problem has ended"),
                }
            }
            previous = current;
            let _ = timeout(CHECK_INTERVAL, self.ledger.wait_for_epoch(next_epoch)).await;
        }
    }

    /// Applies the entries up to `newest`. Several can arrive at once, or precede the start.
    async fn update_result_health(&self, newest: &Entry) {
        let checked_epoch = self.result_health.lock().checked_epoch;
        let mut statuses = vec![(newest.epoch, newest.outcome.get_status())];
        while let Some(&(epoch, Status::Failed | Status::Withheld)) = statuses.last()
            && let Some(previous) = epoch.get_previous().filter(|&it| Some(it) > checked_epoch)
            && let Ok(Some(entry)) = self.ledger.read_entry(previous).await
        {
            statuses.push((previous, entry.outcome.get_status()));
        }
        let reason = self.summarize_entry(newest).reason;
        let health = &mut *self.result_health.lock();
        for (epoch, status) in statuses.into_iter().rev() {
            let first_failed = health.failed_epochs.map_or(epoch, |(first, ..)| first);
            health.failed_epochs =
                (status == Status::Failed).then_some((first_failed, epoch, reason));
            if status != Status::Failed {
                let first_withheld = health.withheld_epochs.map_or(epoch, |(first, _)| first);
                health.withheld_epochs =
                    (status == Status::Withheld).then_some((first_withheld, epoch));
            }
        }
        if let Some(manifest) = newest.outcome.get_manifest() {
            health.is_absent = !manifest.contributors.contains_key(&self.member);
        }
        health.checked_epoch = Some(newest.epoch);
    }

    /// Returns how many epochs from `first_epoch` to `last_epoch` this process has wholly seen. Its
    /// own start may have caused the outcome of earlier ones.
    fn count_observed_epochs(&self, first_epoch: Epoch, last_epoch: Epoch) -> u64 {
        (last_epoch + 1).0.saturating_sub(first_epoch.max(self.get_start_epoch() + 1).0)
    }

    fn run_checks(&self, intake: &Intake) -> [(&'static str, Finding); 17] {
        let is_absent = self.result_health.lock().is_absent;
        let root_zone_warning = self.result_health.lock().root_zone_warning.clone();
        let store_warning = self.result_health.lock().store_warning.clone();
        let contradiction = self.ledger.get_contradiction();
        let absence = "the newest result lacks this member; /v1/submissions/{epoch} has the cause";
        [
            ("groups_unreachable", self.check_groups()),
            ("group_missing", self.describe_missing_groups().map(|message| (message, false))),
            ("catching_up", self.check_start(intake)),
            ("ledger_stalled", self.check_ledger_time()),
            ("signing_key_missing", self.check_signing_key()),
            ("operator_unapproved", self.check_approvals()),
            ("result_awaited", self.check_awaited_results()),
            ("collector_unreachable", check_collectors(intake)),
            ("no_flows", self.check_flows(intake)),
            ("epochs_failing", self.check_failed_epochs()),
            ("epochs_withheld", self.check_withheld_epochs()),
            ("member_absent", is_absent.then(|| (absence.to_owned(), false))),
            ("sources_out_of_scope", self.check_scope()),
            ("disk_failing", self.check_disk()),
            ("store_damaged", store_warning.map(|message| (message, false))),
            ("ledger_contradicted", contradiction.map(|message| (message, true))),
            ("root_zone_missing", root_zone_warning.map(|message| (message, false))),
        ]
    }

    fn check_start(&self, intake: &Intake) -> Finding {
        let message = "the embedded collector has not started to count";
        let listener_error = || (!intake.are_listeners_counting()).then(|| message.to_owned());
        Some((self.check_catch_up().err().or_else(listener_error)?, true))
    }

    fn observe_head(&self) {
        let (epoch, head) =
            (self.ledger.get_head().next_epoch, &mut self.result_health.lock().head);
        *head = head.filter(|head| head.0 == epoch).or(Some((epoch, Instant::now())));
    }

    /// A ledger that advances or has no entry yet passes, as does any while the time is unknown.
    fn check_ledger_time(&self) -> Finding {
        let (epoch, since) = self.result_health.lock().head?;
        let (consortium, now_millis) = (self.get_consortium(), self.clock.get_unix_millis());
        let timing = consortium.get_configuration(epoch).timing;
        // 30 s by default, within which a result is promised.
        let limit_millis = timing.vote_deadline_ms / 2 * 3;
        let has_stopped = since.elapsed() > Duration::from_millis(limit_millis);
        if timing.clock == ClockKind::Logical
            || !self.clock.is_synchronized()
            || epoch == consortium.get_genesis().next_epoch
        {
            None
        } else if has_stopped && now_millis > timing.get_close_millis(epoch) + limit_millis {
            Some((
                self.append_missing_groups(format!("the result of epoch {epoch} is overdue")),
                true,
            ))
        } else if timing.get_start_millis(epoch) > now_millis.saturating_add(limit_millis) {
            Some((format!("the ledger continues at epoch {epoch}, which is in the future"), true))
        } else {
            None
        }
    }

    fn check_signing_key(&self) -> Finding {
        let consortium = self.get_consortium();
        let configuration = consortium.get_configuration(self.get_current_epoch());
        let public_key = configuration.find_signing_key(&Party::Member(self.member.clone()))?;
        let message = format!(
            "key_directory lacks the member's signing key of configuration version {}; run `sodalis \
             keys issue` again",
            configuration.version
        );
        self.keyring.borrow().find_key(public_key).is_none().then_some((message, true))
    }

    fn check_awaited_results(&self) -> Finding {
        let health = self.result_health.lock();
        let (consumer, epoch) = health.awaited_epochs.first_key_value()?;
        Some((format!("{consumer} is waiting for the findings of epoch {epoch}"), true))
    }

    /// A submission needs at least two groups.
    pub(super) fn check_groups(&self) -> Finding {
        let health = self.get_group_health();
        let unreachable = health.iter_by_group().filter(|(_, health)| !health.is_reachable);
        let names: Vec<_> = unreachable.map(|(group, _)| group.to_string()).collect();
        (names.len() > 1).then(|| (format!("groups {} are unreachable", names.join(", ")), true))
    }

    /// Names each group that may be unable to take part in an epoch, with the evidence.
    fn describe_missing_groups(&self) -> Option<String> {
        let describe_group = |(group, health): (GroupId, &GroupHealth)| {
            let state = match health {
                GroupHealth { is_reachable: false, error: Some(_), .. } => "is unreachable",
                GroupHealth { is_reachable: true, has_leader: false, .. } => "has no leader",
                GroupHealth { is_silent: true, .. } => "does not answer the other groups",
                _ => return None,
            };
            Some(format!("group {group} {state}"))
        };
        let texts =
            Vec::from_iter(self.get_group_health().iter_by_group().filter_map(describe_group));
        (!texts.is_empty()).then(|| texts.join(", "))
    }

    fn append_missing_groups(&self, message: String) -> String {
        match self.describe_missing_groups() {
            Some(groups) => format!("{message}; {groups}"),
            None => message,
        }
    }

    fn check_failed_epochs(&self) -> Finding {
        let (first_epoch, last_epoch, reason) = self.result_health.lock().failed_epochs?;
        let reason = reason.map_or(String::new(), |reason| format!(" ({reason})"));
        let message = format!("every epoch has failed since epoch {first_epoch}{reason}");
        let is_critical =
            self.count_observed_epochs(first_epoch, last_epoch) >= MIN_CRITICAL_FAILED_COUNT;
        Some((self.append_missing_groups(message), is_critical))
    }

    /// A gateway that has never had flows stays healthy, because it is set up before its exporters.
    fn check_flows(&self, intake: &Intake) -> Finding {
        let uptime_millis =
            self.clock.get_unix_millis().saturating_sub(self.clock.get_origin_millis());
        let history = intake.get_flow_history();
        let message = "no flow record has arrived since the gateway started; check the exporters";
        (history != FlowHistory::SinceStart && uptime_millis >= NO_FLOWS_TIMEOUT_MILLIS)
            .then(|| (message.to_owned(), history == FlowHistory::BeforeStart))
    }

    fn check_withheld_epochs(&self) -> Finding {
        let (first_epoch, last_epoch) = (self.result_health.lock().withheld_epochs)
            .filter(|&(_, last_epoch)| last_epoch > self.get_start_epoch())?;
        let consortium = self.get_consortium();
        let configuration = consortium.get_configuration(last_epoch);
        let epoch_count = self.count_observed_epochs(first_epoch, last_epoch);
        let is_critical = epoch_count >= MIN_CRITICAL_WITHHELD_COUNT
            && epoch_count * configuration.timing.epoch_seconds >= MIN_CRITICAL_WITHHELD_SECONDS;
        let message = format!(
            "results are withheld since epoch {first_epoch}: fewer than min_contributors = {} \
             members contribute in full",
            configuration.min_contributors
        );
        Some((message, is_critical))
    }

    fn check_scope(&self) -> Finding {
        let message = "reported sources lie outside layout.ipv4_scope or layout.ipv6_scope, and get \
                       no vote; if that space is in use, propose a wider scope";
        self.has_out_of_scope_sources.lock().then(|| (message.to_owned(), false))
    }

    fn check_disk(&self) -> Finding {
        let current_epoch = self.get_current_epoch();
        let outbox_error = self.outbox_error.lock().clone();
        let recent_error = outbox_error
            .filter(|(epoch, _)| epoch.0.abs_diff(current_epoch.0) < DISK_ERROR_EPOCH_COUNT);
        let error = (self.ledger.get_write_error().or(self.outbox.get_write_error()))
            .or(recent_error.map(|(_, error)| error))?;
        let message = format!(
            "cannot write to the data directory ({error}); new results and receipts are in memory \
             only"
        );
        Some((message, true))
    }
}

fn check_collectors(intake: &Intake) -> Finding {
    let names: Vec<_> =
        intake.list_unreachable_collectors().iter().map(|n| n.to_string()).collect();
    let message = format!(
        "submissions are partial while these collectors are down or unreachable: {}; start each, \
         or remove it with DELETE /v1/collectors/{{name}}",
        names.join(", ")
    );
    (!names.is_empty()).then_some((message, true))
}
