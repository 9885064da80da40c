//! Each gateway's blocklist and events against the results.

use std::collections::{BTreeMap, HashMap, HashSet};

use ipnet::IpNet;

use super::report::{Promise, Report};
use super::run::Run;
use crate::history::{Change, Event, Fault, FaultKind, ListAnswer, ListView, Status};

/// The longest time from a result or an expiry until a healthy gateway's list shows it. An epoch is
/// overdue after this time too.
const MAX_UPDATE_DELAY_MS: u64 = 30_000;
/// A `reload` round shortens the expiry by 1 s, and a gateway's time is right within another.
const EXPIRY_MARGIN_MS: u64 = 2000;
/// A restarted gateway that has not reached the groups for this time serves its stored results.
const STORED_LIST_DELAY_MS: u64 = 3000;
/// The default `max_entries`.
const MAX_ENTRY_COUNT: usize = 50_000;
/// The name servers of top-level domains that lie among the workload's sources.
const PROTECTED_PREFIXES: [&str; 2] = ["37.209.192.0/21", "43.230.48.0/24"];

/// The published epochs that released each unprotected host, in ascending order.
type Releases = HashMap<IpNet, Vec<u64>>;

pub fn check_blocklists(run: &Run, events: &[Event], report: &mut Report) {
    let protected_prefixes: [IpNet; 2] =
        PROTECTED_PREFIXES.map(|text| text.parse().expect("the constant is a prefix"));
    let mut releases = Releases::new();
    for (&epoch, variants) in &run.entries {
        let entry = variants[0].1;
        for host in entry.sources.iter().flat_map(|source| &source.hosts) {
            if entry.status == Status::Published
                && !protected_prefixes.iter().any(|prefix| prefix.contains(host))
            {
                releases.entry(*host).or_default().push(epoch);
            }
        }
    }
    let mut lists: BTreeMap<_, List> = BTreeMap::new();
    for event in events {
        let (member, time_ms, problems) = match event {
            Event::ListAnswer(answer) => {
                let list = lists.entry((answer.member.as_str(), answer.view)).or_default();
                let problems =
                    [list.apply_answer(answer), list.compare_hosts(run, &releases, answer)];
                report.checked_list_count += 1;
                (&answer.member, answer.time_ms, problems)
            }
            Event::LostEvents { member, time_ms } => {
                let list = lists.entry((member, ListView::Events)).or_default();
                let problem = (!list.may_have_lost_events(run, member, *time_ms))
                    .then(|| "Events answered 410 without a disk loss".into());
                list.last_loss_ms = *time_ms;
                (member, *time_ms, [problem, None])
            }
            _ => continue,
        };
        for problem in problems.into_iter().flatten() {
            let epoch = time_ms / run.workload.epoch_ms;
            report.add_violation(Promise::Blocklist, epoch, format!("at {member}, {problem}"));
        }
    }
    for member in &run.workload.members {
        let views = [ListView::Blocklist, ListView::Events];
        if !lists.is_empty() && views.iter().any(|&view| !lists.contains_key(&(member, view))) {
            let description = format!("{member} never served its blocklist and its events");
            report.add_violation(Promise::Blocklist, *run.epochs.end(), description);
        }
    }
}

/// What a client knows after the answers of one gateway in one view.
#[derive(Default)]
struct List<'a> {
    hosts: HashSet<IpNet>,
    last_answer: Option<&'a ListAnswer>,
    last_event_id: Option<u64>,
    /// The time of the last 410, or 0.
    last_loss_ms: u64,
    /// Every event so far, also those that the gateway has lost since.
    changes_by_id: HashMap<u64, &'a Change>,
}

impl<'a> List<'a> {
    /// Describes the first change that contradicts the earlier ones, if any does.
    fn apply_answer(&mut self, answer: &'a ListAnswer) -> Option<String> {
        if answer.is_first {
            self.hosts.clear();
            self.last_event_id = None;
        }
        self.last_answer = Some(answer);
        let mut first_problem = None;
        for change @ &Change(host, is_listed, id) in &answer.changes {
            let is_change = match is_listed {
                true => self.hosts.insert(host),
                // The start of an expired listing may have been deleted before its end.
                false => self.hosts.remove(&host) || answer.is_first,
            };
            let Some(id) = id else { continue };
            let problem = if self.last_event_id.replace(id) >= Some(id) {
                "is out of order"
            } else if self.changes_by_id.insert(id, change).is_some_and(|known| known != change) {
                "has the id of another event"
            } else if !is_change {
                "repeats the state of its prefix"
            } else {
                continue;
            };
            first_problem.get_or_insert(format!("event {id} for {host} {problem}"));
        }
        first_problem
    }

    /// Describes the hosts that the list wrongly has or lacks at `answer`, if there are any.
    fn compare_hosts(&self, run: &Run, releases: &Releases, answer: &ListAnswer) -> Option<String> {
        let update_ms = find_last_update_ms(run, answer);
        let is_allowed = |&epoch: &u64| {
            let close_ms = run.get_close_ms(epoch);
            close_ms <= answer.time_ms && update_ms <= close_ms + answer.expiry_ms
        };
        let wrong_hosts = (self.hosts.iter())
            .filter(|host| !releases.get(host).is_some_and(|it| it.iter().rev().any(is_allowed)));
        let may_lack_hosts =
            self.hosts.len() >= MAX_ENTRY_COUNT || may_be_from_old_disk(run, answer);
        let required_entries = run.list_entries().filter(|entry| {
            let arrival_ms = run.arrival_times_ms.get(&(entry.epoch, &answer.member));
            !may_lack_hosts
                && arrival_ms.is_some_and(|&arrival_ms| arrival_ms <= update_ms)
                && answer.time_ms + EXPIRY_MARGIN_MS
                    <= run.get_close_ms(entry.epoch) + answer.expiry_ms
        });
        let missing_hosts = (required_entries.flat_map(|entry| &entry.sources))
            .flat_map(|source| &source.hosts)
            .filter(|host| !self.hosts.contains(host) && releases.contains_key(host));
        let describe_hosts = |verb, hosts: HashSet<&IpNet>| {
            let (view, count) = (answer.view, hosts.len());
            Some(format!("{view:?} {verb} {count} hosts, such as {}", hosts.iter().min()?))
        };
        describe_hosts("wrongly lists", wrong_hosts.collect())
            .or_else(|| describe_hosts("lacks", missing_hosts.collect()))
    }

    /// Whether the gateway has lost data since the previous answer, or `retention` may have passed. It finds
    /// a corrupt page only when it reads that page, which can be any time later.
    fn may_have_lost_events(&self, run: &Run, member: &str, time_ms: u64) -> bool {
        self.last_answer.is_some_and(|answer| {
            let list_faults =
                |start_ms| run.schedule.list_gateway_faults(member, start_ms..=time_ms);
            list_faults(answer.request_ms).any(|fault| fault.kind.loses_data())
                || list_faults(self.last_loss_ms).any(|fault| fault.kind == FaultKind::CorruptDisk)
                || time_ms + MAX_UPDATE_DELAY_MS >= answer.request_ms + answer.expiry_ms
        })
    }
}

/// Whether the gateway has lost data, and has failed to catch up for so long that it serves the rest.
fn may_be_from_old_disk(run: &Run, answer: &ListAnswer) -> bool {
    let interval_ms = answer.request_ms..=answer.time_ms;
    answer.view == ListView::Blocklist
        && run.schedule.list_gateway_faults(&answer.member, interval_ms).any(|fault| {
            fault.kind.loses_data() && fault.repair_ms + STORED_LIST_DELAY_MS <= answer.time_ms
        })
}

/// Returns the latest time whose results and expiries `answer` must show: the start of the last
/// `MAX_UPDATE_DELAY_MS` in which the gateway had no fault, and the groups no outage.
fn find_last_update_ms(run: &Run, answer: &ListAnswer) -> u64 {
    // The blocklist continues on a full disk, but an event must be durable.
    let is_delaying =
        |fault: &&&Fault| fault.kind != FaultKind::FullDisk || answer.view == ListView::Events;
    let mut end_ms = answer.request_ms;
    loop {
        let start_ms = end_ms.saturating_sub(MAX_UPDATE_DELAY_MS);
        let faults = run.schedule.list_gateway_faults(&answer.member, start_ms..=end_ms);
        let outages = run.schedule.list_outages(start_ms..=end_ms).map(|outage| outage.start_ms);
        match faults.filter(is_delaying).map(|fault| fault.start_ms).chain(outages).min() {
            Some(fault_ms @ 1..) => end_ms = fault_ms - 1,
            _ => return start_ms,
        }
    }
}
