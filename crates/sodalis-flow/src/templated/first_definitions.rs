//! The first definition of each template and of each scope's options, which a lookahead in a file
//! passes to the decoder that follows it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use super::domain::Announcement;
use super::keys::{DomainKey, TemplateKey};
use super::options::{DomainOptions, Precedence, Scope};
use super::refresh::{MAX_PERIOD_MILLIS, compute_lifetime};
use super::template::Definition;
use super::{MAX_DOMAINS, TemplatedDecoder};
use crate::bounded_map::BoundedMap;
use crate::datagram::MAX_EXPORTERS;

/// Twice the longest usual default of the refresh interval. A later definition may follow a change
/// of the exporter's configuration.
const MAX_LOOKAHEAD_MILLIS: u64 = 60 * 60_000;
/// A later second announcement shows no refresh period.
const MAX_GAP_MILLIS: u64 = MAX_PERIOD_MILLIS * 5 / 4;
/// The excess shows the refresh period of a definition before that applies.
pub(crate) const SCANNED_MILLIS: u64 = MAX_LOOKAHEAD_MILLIS + MAX_GAP_MILLIS;
const MAX_DEFINITIONS: usize = 1 << 17;
/// Announcements within this time belong to one refresh.
const MIN_PERIOD_MILLIS: u64 = 1000;

/// The domain, the source port and the narrowest scope.
type OptionsKey = (DomainKey, u16, Option<Scope>);

#[derive(Clone)]
enum FirstDefinition {
    Template(TemplateKey, Definition),
    Options(OptionsKey, DomainOptions),
}

#[derive(Clone)]
pub(super) struct FirstDefinitions {
    templates: BoundedMap<TemplateKey, ()>,
    /// The arrival of the first announcement, and the time to the second.
    options: BoundedMap<OptionsKey, (u64, Option<u64>)>,
    /// The arrival of each exporter's latest flow records.
    data_arrivals: BoundedMap<IpAddr, u64>,
    /// Keyed by the Unix milliseconds from which each may apply, and by its number.
    pending: BTreeMap<(u64, u64), FirstDefinition>,
    definition_count: u64,
}

impl FirstDefinitions {
    pub fn new() -> Self {
        Self {
            templates: BoundedMap::new(MAX_DEFINITIONS),
            options: BoundedMap::new(MAX_DEFINITIONS),
            data_arrivals: BoundedMap::new(MAX_EXPORTERS),
            pending: BTreeMap::new(),
            definition_count: 0,
        }
    }

    pub fn add_template(&mut self, key: TemplateKey, definition: &Definition, unix_millis: u64) {
        if self.templates.get_mut(&key).is_none() {
            self.templates.insert_entry(key, ());
            self.add_pending(FirstDefinition::Template(key, definition.clone()), unix_millis);
        }
    }

    pub fn add_options(&mut self, domain: DomainKey, options: DomainOptions, at: Announcement) {
        let key = (domain, at.port, options.get_first_scope());
        if let Some((first_millis, period_millis)) = self.options.get_mut(&key) {
            let gap_millis = at.unix_millis.saturating_sub(*first_millis);
            let is_period = (MIN_PERIOD_MILLIS..=MAX_GAP_MILLIS).contains(&gap_millis);
            *period_millis = period_millis.or(is_period.then_some(gap_millis));
        } else if options != DomainOptions::default() {
            self.options.insert_entry(key, (at.unix_millis, None));
            self.add_pending(FirstDefinition::Options(key, options), at.unix_millis);
        }
    }

    pub fn add_data(&mut self, exporter: IpAddr, unix_millis: u64) {
        *self.data_arrivals.get_or_insert_with(exporter, || 0) = unix_millis;
    }

    fn add_pending(&mut self, definition: FirstDefinition, unix_millis: u64) {
        if self.pending.len() < MAX_DEFINITIONS {
            self.definition_count += 1;
            let start_millis = unix_millis.saturating_sub(MAX_LOOKAHEAD_MILLIS);
            self.pending.insert((start_millis, self.definition_count), definition);
        }
    }

    fn take_due(&mut self, now_unix_millis: u64) -> Option<FirstDefinition> {
        loop {
            let entry = self.pending.first_entry().filter(|it| it.key().0 <= now_unix_millis)?;
            let ((_, number), definition) = entry.remove_entry();
            // An exporter that was sampling several periods earlier would have announced it then.
            // One that does not repeat its announcement has announced a change.
            if let FirstDefinition::Options(key @ (domain, _, Some(_)), _) = &definition
                && let Some(&mut (first_millis, period_millis)) = self.options.get_mut(key)
                && let data_millis = self.data_arrivals.get_mut(&domain.address).map_or(0, |it| *it)
                && let is_single = data_millis.saturating_sub(first_millis) >= MAX_PERIOD_MILLIS
                && let Some(lead_millis) =
                    period_millis.map(compute_lifetime).or(is_single.then_some(MIN_PERIOD_MILLIS))
                && let start_millis = first_millis.saturating_sub(lead_millis)
                && start_millis > now_unix_millis
            {
                self.pending.insert((start_millis, number), definition);
            } else {
                return Some(definition);
            }
        }
    }
}

impl TemplatedDecoder {
    /// Takes the definitions of `lookahead` that apply at `now_unix_millis`, unless it has its own.
    pub fn adopt_definitions(&mut self, lookahead: &mut Self, now_unix_millis: u64) {
        if let Some(definitions) = &mut lookahead.first_definitions {
            self.adopt_due_definitions(definitions, now_unix_millis);
        }
    }

    /// Starts a capture that `lookahead` has read to its end. Its exporters may have been reconfigured
    /// since an earlier one, of which only the templates remain that this capture does not define.
    pub fn start_capture(&mut self, lookahead: Self) {
        let Some(definitions) = lookahead.first_definitions else { return };
        for (key, ()) in definitions.templates.iter_entries() {
            self.templates.remove_entry(key);
        }
        [self.domains, self.shared_samplers] = [MAX_DOMAINS; 2].map(BoundedMap::new);
        self.later_definitions = Some(Box::new(definitions));
    }

    pub fn has_later_definitions(&self) -> bool {
        self.later_definitions.is_some()
    }

    pub(super) fn adopt_due_definitions(
        &mut self,
        definitions: &mut FirstDefinitions,
        now_unix_millis: u64,
    ) {
        while let Some(definition) = definitions.take_due(now_unix_millis) {
            match definition {
                FirstDefinition::Template(key, definition) => {
                    if self.templates.get_mut(&key).is_none() {
                        // An invalid template is reported at its position.
                        let _ = self.insert_template(key, definition, None);
                    }
                }
                FirstDefinition::Options((domain, port, _), options) => {
                    let precedence = Precedence::First;
                    let announcement =
                        Announcement { port, unix_millis: now_unix_millis, precedence };
                    self.learn_options(domain, &options, announcement);
                }
            }
        }
    }
}
