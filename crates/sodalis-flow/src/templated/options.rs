//! Options records: sampling intervals and the exporter's start time.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::element::Field;
use super::refresh::{ActivityClock, RefreshHistory};
use super::run::{RecordRun, RecordView};
use super::sampling::{read_measured_interval, selects_flows, states_zero_interval};
use crate::{Direction, FlowRecord};

/// What an options record's sampling interval applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Scope {
    /// The interface at which a flow is metered.
    Interface(u64),
    Sampler(u64),
    Template(u64),
    Domain,
    LineCard(u64),
    MeteringProcess(u64),
    /// One template on one metered interface.
    TemplateInterface(u64, u64),
    OutputInterface(u64),
    /// A sampler whose interval follows from its statistics.
    MeasuredSampler(u64),
}

/// Options that apply within one observation domain.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DomainOptions {
    intervals: BTreeMap<Scope, NonZeroU32>,
    pub system_init_unix_millis: Option<u64>,
    /// Set while `intervals` date from before an outage, and may have changed.
    expiry_unix_millis: Option<u64>,
    /// Outlasts an expired interval, so that a longer period is learned.
    #[serde(skip)]
    histories: BTreeMap<Scope, RefreshHistory>,
    /// In an announcement, the scopes whose interval is 0.
    #[serde(skip)]
    withdrawn_scopes: Vec<Scope>,
    /// Stored in a list of its own, which older files lack.
    #[serde(skip)]
    pub properties: SamplingProperties,
}

/// How the intervals of one [`DomainOptions`] are to be used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SamplingProperties {
    /// Whether the exporter is known to repeat its announcements. Otherwise they never expire.
    is_periodic: bool,
    /// The scopes that select flows instead of packets.
    flow_scopes: BTreeSet<Scope>,
}

/// Which of several announcements for one scope is kept.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Precedence {
    First,
    Latest,
}

impl DomainOptions {
    /// Returns what `record` announces. `interval` is the one that it states.
    pub fn read_options(record: RecordView, interval: Option<NonZeroU32>) -> Self {
        let system_init_unix_millis = record.get_integer(Field::SystemInitTime);
        let mut options = Self { system_init_unix_millis, ..Self::default() };
        if interval.is_none() && !states_zero_interval(record) {
            let scope = record.get_integer(Field::SamplerId).map(Scope::MeasuredSampler);
            options.intervals.extend(scope.zip(read_measured_interval(record)));
            return options.with_flow_scopes(record);
        }
        let sampler = record.get_integer(Field::SamplerId).map(Scope::Sampler);
        // Software exporters scope their only interval to interface 0.
        let [interface, output_interface] = [Field::InputInterface, Field::OutputInterface]
            .map(|field| record.get_integer(field).filter(|&index| index != 0));
        let scope = sampler.or(match (record.get_integer(Field::TemplateId), interface) {
            (Some(template), Some(interface)) => {
                Some(Scope::TemplateInterface(template, interface))
            }
            (template, _) => template.map(Scope::Template).or(interface.map(Scope::Interface)),
        });
        let scope = scope.or(output_interface.map(Scope::OutputInterface));
        // Few data records name these, so the interval also serves the rest of the domain.
        let line_card = record.get_integer(Field::LineCardId).map(Scope::LineCard);
        let process = record.get_integer(Field::MeteringProcessId).map(Scope::MeteringProcess);
        let scopes = scope.or(process).or(line_card).into_iter();
        let scopes = scopes.chain(scope.is_none().then_some(Scope::Domain));
        match interval {
            Some(interval) => options.intervals.extend(scopes.map(|scope| (scope, interval))),
            None => options.withdrawn_scopes.extend(scopes),
        }
        options.with_flow_scopes(record)
    }

    fn with_flow_scopes(mut self, record: RecordView) -> Self {
        if selects_flows(record) {
            self.properties.flow_scopes.extend(self.intervals.keys());
        }
        self
    }

    /// Returns the intervals that select flows instead of packets.
    pub fn list_flow_intervals(&self) -> impl Iterator<Item = NonZeroU32> {
        self.properties.flow_scopes.iter().filter_map(|scope| self.intervals.get(scope).copied())
    }

    pub fn get_first_scope(&self) -> Option<Scope> {
        self.intervals.keys().rev().chain(&self.withdrawn_scopes).next().copied()
    }

    pub fn is_withdrawal(&self) -> bool {
        !self.withdrawn_scopes.is_empty()
    }

    /// Returns the interval of a sampler, which also serves the exporter's other domains. A record
    /// that names no sampler may be unsampled, so no other scope is shared.
    pub fn extract_shared(&self) -> Option<Self> {
        matches!(self.get_first_scope(), Some(Scope::Sampler(_)))
            .then(|| Self { system_init_unix_millis: None, ..self.clone() })
    }

    /// Returns the part that is stored in a file.
    pub fn copy_persistent(&self) -> Self {
        Self {
            intervals: self.intervals.clone(),
            histories: BTreeMap::new(),
            withdrawn_scopes: Vec::new(),
            properties: SamplingProperties::default(),
            ..*self
        }
    }

    pub fn count_scopes(&self) -> usize {
        self.intervals.len().max(self.histories.len())
    }

    /// Removes the intervals that are no longer announced.
    pub fn expire_intervals(&mut self, now: ActivityClock, max_lifetime_millis: u64) {
        let is_periodic = self.properties.is_periodic;
        let max_lifetime_millis = if is_periodic { max_lifetime_millis } else { u64::MAX };
        self.intervals.retain(|&scope, _| {
            let history = self.histories.entry(scope).or_insert(RefreshHistory::new(now));
            !history.is_expired(now, max_lifetime_millis)
        });
    }

    /// Removes the intervals whose announcement the exporter has omitted, and returns whether there
    /// were any. None of its datagrams was lost after `complete_since_unix_millis`.
    pub fn remove_omitted_intervals(
        &mut self,
        now: ActivityClock,
        complete_since_unix_millis: u64,
    ) -> bool {
        let interval_count = self.intervals.len();
        self.intervals.retain(|scope, _| {
            let history = self.histories.get(scope);
            history.is_none_or(|history| !history.is_omitted(now, complete_since_unix_millis))
        });
        self.intervals.len() < interval_count
    }

    pub fn merge_options(&mut self, announced: &Self, precedence: Precedence, now: ActivityClock) {
        let replaces = precedence == Precedence::Latest;
        if replaces || self.system_init_unix_millis.is_none() {
            self.system_init_unix_millis =
                announced.system_init_unix_millis.or(self.system_init_unix_millis);
        }
        if (!announced.intervals.is_empty() || announced.is_withdrawal())
            && self.expiry_unix_millis.take().is_some()
        {
            self.intervals.clear();
        }
        for (&scope, &interval) in &announced.intervals {
            let old_interval = self.intervals.get(&scope).copied();
            if replaces || old_interval.is_none() {
                self.intervals.insert(scope, interval);
                match announced.properties.flow_scopes.contains(&scope) {
                    true => self.properties.flow_scopes.insert(scope),
                    false => self.properties.flow_scopes.remove(&scope),
                };
            }
            let history = self.histories.entry(scope).or_insert(RefreshHistory::new(now));
            if replaces {
                // A measured interval varies without a change of the configuration.
                let is_measured = matches!(scope, Scope::MeasuredSampler(_));
                history.add_announcement(now, old_interval != Some(interval) && !is_measured);
                self.properties.is_periodic |= history.find_period().is_some();
            }
        }
        for scope in announced.withdrawn_scopes.iter().filter(|_| replaces) {
            self.intervals.remove(scope);
        }
    }

    /// Removes what `other` states.
    pub fn remove_options(&mut self, other: &Self) {
        self.intervals.retain(|scope, _| !other.intervals.contains_key(scope));
        self.system_init_unix_millis.take_if(|time| Some(*time) == other.system_init_unix_millis);
    }

    /// Adopts the intervals of `other` for the scopes of `changed`, unless its own are lower.
    pub fn lower_intervals(&mut self, other: &Self, changed: &Self) {
        for scope in changed.intervals.keys() {
            if let Some(&interval) = other.intervals.get(scope) {
                let own_interval = self.intervals.entry(*scope).or_insert(interval);
                *own_interval = interval.min(*own_interval);
            }
        }
    }

    /// Returns the domain's interval, unless a narrower scope has one.
    pub fn find_uniform_interval(&self) -> Option<NonZeroU32> {
        let (scope, interval) = self.intervals.first_key_value()?;
        (self.intervals.len() == 1 && *scope == Scope::Domain).then_some(*interval)
    }

    /// Returns whether an interval depends on a record's interfaces.
    pub fn has_interface_scopes(&self) -> bool {
        self.intervals.keys().any(|scope| {
            matches!(
                scope,
                Scope::Interface(_) | Scope::TemplateInterface(..) | Scope::OutputInterface(_)
            )
        })
    }

    /// Returns the interval that all samplers have in common.
    pub fn find_common_sampler_interval(&self) -> Option<NonZeroU32> {
        let create_scope = [Scope::Sampler, Scope::MeasuredSampler]
            .into_iter()
            .find(|&create_scope| self.list_intervals(create_scope).next().is_some())?;
        let mut intervals = self.list_intervals(create_scope);
        intervals.next().filter(|&first| intervals.all(|interval| interval == first))
    }

    fn list_intervals(
        &self,
        create_scope: impl Fn(u64) -> Scope,
    ) -> impl Iterator<Item = NonZeroU32> {
        self.intervals
            .range(create_scope(0)..=create_scope(u64::MAX))
            .map(|(_, interval)| *interval)
    }

    /// Keeps the intervals until `expiry_unix_millis` or the next announcement, and nothing else.
    pub fn mark_stale(&mut self, expiry_unix_millis: u64) {
        self.system_init_unix_millis = None;
        self.expiry_unix_millis.get_or_insert(expiry_unix_millis);
    }

    pub fn has_intervals(&self, now_unix_millis: u64) -> bool {
        !self.intervals.is_empty()
            && self.expiry_unix_millis.is_none_or(|expiry| now_unix_millis < expiry)
    }

    /// Gives each record without an interval that of its sampler, or else of its template, metered
    /// interface, metering process, line card or domain.
    pub fn fill_intervals(&self, run: &RecordRun, template_id: u16, records: &mut [FlowRecord]) {
        use Field::{InputInterface, LineCardId, MeteringProcessId, OutputInterface, SamplerId};

        let get_interval = |scope| self.intervals.get(&scope).copied();
        let [ingress, egress] = [Direction::Ingress, Direction::Egress].map(Some);
        self.fill_by_field(run, SamplerId, Scope::Sampler, None, records);
        if has_all_intervals(records) {
            return;
        }
        let create_scope = |index| Scope::TemplateInterface(template_id.into(), index);
        self.fill_by_field(run, InputInterface, create_scope, egress, records);
        self.fill_by_egress_interface(run, create_scope, records);
        fill_missing_intervals(records, get_interval(Scope::Template(template_id.into())));
        self.fill_by_field(run, InputInterface, Scope::Interface, egress, records);
        self.fill_by_field(run, OutputInterface, Scope::OutputInterface, ingress, records);
        self.fill_by_egress_interface(run, Scope::Interface, records);
        self.fill_by_field(run, MeteringProcessId, Scope::MeteringProcess, None, records);
        self.fill_by_field(run, LineCardId, Scope::LineCard, None, records);
        fill_missing_intervals(records, get_interval(Scope::Domain));
        self.fill_by_field(run, SamplerId, Scope::MeasuredSampler, None, records);
    }

    /// Gives each record without an interval that of the scope that its `field` names, unless it
    /// has `excluded_direction`.
    fn fill_by_field(
        &self,
        run: &RecordRun,
        field: Field,
        create_scope: impl Fn(u64) -> Scope,
        excluded_direction: Option<Direction>,
        records: &mut [FlowRecord],
    ) {
        if !run.has_field(field) || self.list_intervals(&create_scope).next().is_none() {
            return;
        }
        let mut previous = None;
        run.copy_integers(field, records, |record, id| {
            previous.take_if(|(previous_id, _)| *previous_id != id);
            let (_, interval) = *previous
                .get_or_insert_with(|| (id, self.intervals.get(&create_scope(id)).copied()));
            if excluded_direction.is_none() || record.direction != excluded_direction {
                record.sampling_interval = record.sampling_interval.or(interval);
            }
        });
    }

    /// An egress record was metered at its output interface.
    fn fill_by_egress_interface(
        &self,
        run: &RecordRun,
        create_scope: impl Fn(u64) -> Scope,
        records: &mut [FlowRecord],
    ) {
        if self.list_intervals(&create_scope).next().is_some() {
            run.copy_integers(Field::OutputInterface, records, |record, index| {
                if record.direction == Some(Direction::Egress) && record.sampling_interval.is_none()
                {
                    record.sampling_interval = self.intervals.get(&create_scope(index)).copied();
                }
            });
        }
    }
}

pub(super) fn has_all_intervals(records: &[FlowRecord]) -> bool {
    records.iter().all(|record| record.sampling_interval.is_some())
}

pub(super) fn fill_missing_intervals(records: &mut [FlowRecord], interval: Option<NonZeroU32>) {
    if interval.is_some() {
        for record in records {
            record.sampling_interval = record.sampling_interval.or(interval);
        }
    }
}

/// Returns the observation domain that an options record names as its scope.
pub(super) fn read_domain_id(record: RecordView) -> Option<u32> {
    record.get_integer(Field::DomainId).map(|domain_id| domain_id as u32)
}
