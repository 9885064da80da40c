//! The options of one observation domain, by source port.
//!
//! A router may send its options from another port than its flows. But behind a relay, each port is
//! another router. So a port's options serve other ports only if it sends no flows itself.

use std::collections::BTreeMap;

use super::element::Field;
use super::options::{DomainOptions, Precedence};
use super::refresh::{ActivityClock, MAX_PERIOD_MILLIS};
use super::template::Template;

const MAX_PORTS: usize = 256;

#[derive(Clone, Default)]
pub(super) struct Port {
    pub options: DomainOptions,
    /// Whether one of its flow templates has a sampler ID.
    pub names_samplers: bool,
    sends_flows: bool,
    /// The arrival of its latest options or data.
    refresh_unix_millis: u64,
    /// The sequence numbers show that no announcement after this time was lost.
    complete_since_unix_millis: u64,
    check_unix_seconds: u64,
    /// Whether it has stopped announcing an interval, which its exporter's shared samplers still hold.
    pub has_stopped_sampling: bool,
}

#[derive(Clone, Default)]
pub(super) struct Domain {
    pub ports: BTreeMap<u16, Port>,
    /// Applies where the options of a record's own port state nothing.
    pub fallback: DomainOptions,
    clock: ActivityClock,
}

/// The options of one port, or the fallback. The least useful table is the lowest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OptionsTable {
    last_use_unix_millis: u64,
    is_fallback: bool,
    port: u16,
    pub entry_count: usize,
}

/// How and when an options record arrived.
#[derive(Clone, Copy)]
pub(super) struct Announcement {
    pub port: u16,
    pub unix_millis: u64,
    pub precedence: Precedence,
}

impl Domain {
    pub fn get_or_insert_port(&mut self, number: u16, now_unix_millis: u64) -> &mut Port {
        if self.ports.len() >= MAX_PORTS
            && !self.ports.contains_key(&number)
            && let Some((&oldest, _)) =
                self.ports.iter().min_by_key(|(_, port)| port.refresh_unix_millis)
        {
            self.ports.remove(&oldest);
        }
        let port = self.ports.entry(number).or_default();
        port.refresh_unix_millis = now_unix_millis;
        port
    }

    pub fn learn_options(&mut self, options: &DomainOptions, announcement: Announcement) {
        let Announcement { port, unix_millis, precedence } = announcement;
        let now = self.clock;
        let port = self.get_or_insert_port(port, unix_millis);
        port.options.merge_options(options, precedence, now);
        port.has_stopped_sampling &= options.get_first_scope().is_none();
        if !port.sends_flows {
            self.fallback.merge_options(options, precedence, now);
            self.resolve_conflicts(options, unix_millis);
        }
    }

    /// Records the arrival of a set, and removes the intervals that are no longer announced.
    pub fn advance_clock(
        &mut self,
        now_unix_millis: u64,
        message_index: u64,
        max_lifetime_millis: u64,
    ) {
        if self.clock.add_arrival(now_unix_millis, message_index) {
            let port_options = self.ports.values_mut().map(|port| &mut port.options);
            for options in port_options.chain([&mut self.fallback]) {
                options.expire_intervals(self.clock, max_lifetime_millis);
            }
        }
    }

    /// Records a datagram of port `number`. If `is_consecutive`, no announcement was lost before it, so
    /// an overdue one has been omitted.
    pub fn check_announcements(&mut self, number: u16, unix_millis: u64, is_consecutive: bool) {
        let Some(port) = self.ports.get_mut(&number) else { return };
        let unix_seconds = unix_millis / 1000;
        if !is_consecutive {
            port.complete_since_unix_millis = unix_millis;
        } else if std::mem::replace(&mut port.check_unix_seconds, unix_seconds) != unix_seconds {
            port.has_stopped_sampling |=
                port.options.remove_omitted_intervals(self.clock, port.complete_since_unix_millis);
        }
    }

    pub fn list_tables(&self) -> impl Iterator<Item = OptionsTable> {
        let fallback = OptionsTable {
            last_use_unix_millis: self.clock.last_arrival_unix_millis,
            is_fallback: true,
            port: 0,
            entry_count: self.fallback.count_scopes(),
        };
        let ports = self.ports.iter().map(|(&number, port)| OptionsTable {
            last_use_unix_millis: port.refresh_unix_millis,
            is_fallback: false,
            port: number,
            entry_count: 1 + port.options.count_scopes(),
        });
        ports.chain([fallback])
    }

    pub fn remove_table(&mut self, table: OptionsTable) {
        if table.is_fallback {
            self.fallback = DomainOptions::default();
        } else {
            self.ports.remove(&table.port);
        }
    }

    /// Removes from the fallback what the ports with flows state.
    pub fn restrict_fallback(&mut self) {
        for port in self.ports.values().filter(|port| port.sends_flows) {
            self.fallback.remove_options(&port.options);
        }
    }

    /// Records that port `number` has defined or used the flow template `template`.
    pub fn learn_template(&mut self, number: u16, template: &Template, now_unix_millis: u64) {
        let port = self.get_or_insert_port(number, now_unix_millis);
        port.names_samplers |= template.has_field(Field::SamplerId);
        if !std::mem::replace(&mut port.sends_flows, true) {
            let options = port.options.clone();
            self.fallback.remove_options(&options);
            self.resolve_conflicts(&options, now_unix_millis);
        }
    }

    /// Gives the scopes of `changed` the lowest interval of the ports without flows, because one that
    /// is too high would invent a flood.
    fn resolve_conflicts(&mut self, changed: &DomainOptions, now_unix_millis: u64) {
        for port in self.ports.values().filter(|port| !port.sends_flows) {
            // A port that has announced nothing for longer is out of use.
            if now_unix_millis.saturating_sub(port.refresh_unix_millis) <= MAX_PERIOD_MILLIS {
                self.fallback.lower_intervals(&port.options, changed);
            }
        }
    }
}
