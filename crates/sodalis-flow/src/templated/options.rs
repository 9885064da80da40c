//! Options records: sampling intervals and the exporter's start time.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::element::Field;
use super::run::{RecordRun, RecordView};
use crate::FlowRecord;

const MAX_SCOPES: usize = 1024;

/// What an options record's sampling interval applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Scope {
    Interface(u64),
    Sampler(u64),
    Template(u64),
    Domain,
    LineCard(u64),
    MeteringProcess(u64),
    /// One template on one input interface.
    TemplateInterface(u64, u64),
}

/// The options of one observation domain.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DomainOptions {
    intervals: BTreeMap<Scope, NonZeroU32>,
    pub system_init_unix_millis: Option<u64>,
    /// Set while `intervals` date from before an outage, and may have changed.
    expiry_unix_millis: Option<u64>,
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
        let Some(interval) = interval else { return options };
        let sampler = record.get_integer(Field::SamplerId).map(Scope::Sampler);
        // Software exporters scope their only interval to interface 0.
        let interface = record.get_integer(Field::InputInterface).filter(|&index| index != 0);
        let scope = sampler.or(match (record.get_integer(Field::TemplateId), interface) {
            (Some(template), Some(interface)) => {
                Some(Scope::TemplateInterface(template, interface))
            }
            (template, _) => template.map(Scope::Template).or(interface.map(Scope::Interface)),
        });
        if scope.is_none() {
            // Few data records name these, so the interval also serves the rest of the domain.
            let line_card = record.get_integer(Field::LineCardId).map(Scope::LineCard);
            let process = record.get_integer(Field::MeteringProcessId).map(Scope::MeteringProcess);
            options.intervals.extend(process.or(line_card).map(|scope| (scope, interval)));
        }
        options.intervals.insert(scope.unwrap_or(Scope::Domain), interval);
        options
    }

    /// Returns the interval of a sampler, which also serves the exporter's other domains. A record
    /// that names no sampler may be unsampled, so no other scope is shared.
    pub fn extract_shared(&self) -> Option<Self> {
        matches!(self.intervals.first_key_value(), Some((Scope::Sampler(_), _)))
            .then(|| Self { intervals: self.intervals.clone(), ..Self::default() })
    }

    pub fn merge_options(&mut self, announced: Self, precedence: Precedence) {
        let replaces = precedence == Precedence::Latest;
        if replaces || self.system_init_unix_millis.is_none() {
            self.system_init_unix_millis =
                announced.system_init_unix_millis.or(self.system_init_unix_millis);
        }
        if !announced.intervals.is_empty() && self.expiry_unix_millis.take().is_some() {
            self.intervals.clear();
        }
        for (scope, interval) in announced.intervals {
            if replaces || !self.intervals.contains_key(&scope) {
                self.intervals.insert(scope, interval);
            }
        }
        while self.intervals.len() > MAX_SCOPES {
            self.intervals.pop_first();
        }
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

    /// Gives each record without an interval that of its sampler, or else of its template, input
    /// interface, metering process, line card or domain.
    pub fn fill_intervals(&self, run: &RecordRun, template_id: u16, records: &mut [FlowRecord]) {
        let get_interval = |scope| self.intervals.get(&scope).copied();
        self.fill_by_field(run, Field::SamplerId, Scope::Sampler, records);
        let template_id = template_id.into();
        if let Some((Scope::TemplateInterface(..), _)) = self.intervals.last_key_value() {
            let create_scope = |index| Scope::TemplateInterface(template_id, index);
            self.fill_by_field(run, Field::InputInterface, create_scope, records);
        }
        let template_interval = get_interval(Scope::Template(template_id));
        if template_interval.is_none() {
            if let Some((Scope::Interface(_), _)) = self.intervals.first_key_value() {
                self.fill_by_field(run, Field::InputInterface, Scope::Interface, records);
            }
            self.fill_by_field(run, Field::MeteringProcessId, Scope::MeteringProcess, records);
            self.fill_by_field(run, Field::LineCardId, Scope::LineCard, records);
        }
        if let interval @ Some(_) = template_interval.or_else(|| get_interval(Scope::Domain)) {
            for record in records {
                record.sampling_interval = record.sampling_interval.or(interval);
            }
        }
    }

    /// Gives each record without an interval that of the scope that its `field` names.
    fn fill_by_field(
        &self,
        run: &RecordRun,
        field: Field,
        create_scope: impl Fn(u64) -> Scope,
        records: &mut [FlowRecord],
    ) {
        let mut previous = None;
        run.copy_integers(field, records, |record, id| {
            previous.take_if(|(previous_id, _)| *previous_id != id);
            let (_, interval) = *previous
                .get_or_insert_with(|| (id, self.intervals.get(&create_scope(id)).copied()));
            record.sampling_interval = record.sampling_interval.or(interval);
        });
    }
}

/// Returns the observation domain that an options record names as its scope.
pub(super) fn read_domain_id(record: RecordView) -> Option<u32> {
    record.get_integer(Field::DomainId).map(|domain_id| domain_id as u32)
}

/// Sets the intervals that the records of `run` state themselves. Of several encodings, the
/// preferred one is read last.
pub(super) fn read_stated_intervals(run: &RecordRun, records: &mut [FlowRecord]) {
    let store = |record: &mut FlowRecord, interval: u64| {
        let interval = interval.try_into().ok().and_then(NonZeroU32::new);
        record.sampling_interval = interval.or(record.sampling_interval);
    };
    run.copy_integers(Field::SamplingInterval, records, store);
    run.copy_integers(Field::RandomInterval, records, store);
    if !run.has_field(Field::PacketSpace) && !run.has_field(Field::SamplingPopulation) {
        return;
    }
    let divide = |population: u64, size: u64| population.checked_add(size / 2)?.checked_div(size);
    for (view, record) in run.list_records().zip(records) {
        let get_pair = |first, second| view.get_integer(first).zip(view.get_integer(second));
        let from_space = get_pair(Field::PacketInterval, Field::PacketSpace)
            .and_then(|(size, space)| divide(size.checked_add(space)?, size));
        let from_population = get_pair(Field::SamplingSize, Field::SamplingPopulation)
            .and_then(|(size, population)| divide(population, size));
        from_space.into_iter().chain(from_population).for_each(|interval| store(record, interval));
    }
}
