//! NetFlow v9 (RFC 3954) and IPFIX (RFC 7011): messages, sets and the template cache.

mod data;
mod domain;
mod element;
mod first_definitions;
mod flow_history;
mod flow_table;
mod keys;
mod normalize;
mod omission;
mod options;
mod options_limit;
mod refresh;
mod run;
mod sampling;
mod saved;
mod template;
mod time;

use std::net::IpAddr;

use self::data::SetContext;
use self::domain::{Announcement, Domain};
use self::element::Field;
use self::first_definitions::FirstDefinitions;
pub(crate) use self::first_definitions::SCANNED_MILLIS;
pub(crate) use self::flow_table::FlowTable;
pub(crate) use self::keys::Version;
use self::keys::{DomainKey, FIRST_TEMPLATE_ID, TemplateKey};
use self::options::{DomainOptions, Precedence};
use self::run::RecordRun;
pub use self::saved::SavedTemplates;
use self::template::{Definition, Template};
use self::time::MessageClock;
use crate::bounded_map::BoundedMap;
use crate::cursor::Cursor;
use crate::datagram::{DatagramSummary, Output};
use crate::{DatagramError, FlowRecord};

const MAX_TEMPLATES: usize = 16_384;
const MAX_DOMAINS: usize = 4096;
/// RFC 3954 section 9 requires templates to expire. This is three times the longest usual default
/// of the refresh interval. For IPFIX, expiry is optional.
const NETFLOW9_LIFETIME_MILLIS: u64 = 90 * 60_000;
const TRUNCATED_RECORD: DatagramError = DatagramError::Truncated("variable-length data record");
const SET_HEADER_LENGTH: usize = 4;

struct Header {
    /// Absent in NetFlow v9, whose messages fill their datagram.
    length: Option<u16>,
    /// Absent in IPFIX.
    uptime_millis: Option<u32>,
    export_unix_seconds: u32,
    sequence_number: u32,
    domain_id: u32,
}

impl Header {
    fn read_header(cursor: &mut Cursor, version: Version) -> Option<Self> {
        // Exporters disagree on the meaning of the NetFlow v9 count, so it is not used.
        let (_version, count_or_length) = (cursor.read_u16()?, cursor.read_u16()?);
        let is_ipfix = version == Version::Ipfix;
        Some(Self {
            length: is_ipfix.then_some(count_or_length),
            uptime_millis: if is_ipfix { None } else { Some(cursor.read_u32()?) },
            export_unix_seconds: cursor.read_u32()?,
            sequence_number: cursor.read_u32()?,
            domain_id: cursor.read_u32()?,
        })
    }
}

#[derive(Clone)]
struct CachedTemplate {
    template: Template,
    /// The arrival of its latest definition. For a restored template, that of its first data set.
    refresh_unix_millis: Option<u64>,
}

/// The templates and options of a [`TemplatedDecoder`], with their ages.
#[derive(Clone)]
pub(crate) struct Definitions {
    templates: BoundedMap<TemplateKey, CachedTemplate>,
    domains: BoundedMap<DomainKey, Domain>,
    shared_samplers: BoundedMap<DomainKey, Domain>,
    later_definitions: Option<Box<FirstDefinitions>>,
}

pub(crate) struct TemplatedDecoder {
    /// Also the longest lifetime of a periodically announced sampling interval, in either version.
    pub netflow9_lifetime_millis: u64,
    /// RFC 7011 section 8.1 applies template withdrawals, and section 8.4 ignores those over UDP.
    pub applies_withdrawals: bool,
    /// See [`ExporterPolicy::allows_inference`](crate::ExporterPolicy).
    pub allows_inference: bool,
    templates: BoundedMap<TemplateKey, CachedTemplate>,
    domains: BoundedMap<DomainKey, Domain>,
    /// The samplers of all domains of each exporter. The keys have no `domain_id`.
    shared_samplers: BoundedMap<DomainKey, Domain>,
    /// The options records and templates since [`Self::limit_options`] last counted.
    unchecked_entry_count: usize,
    pub flows: FlowTable,
    /// Present in a lookahead, which skips flow records, and keeps the first definition of each
    /// template and the first options of each scope.
    first_definitions: Option<FirstDefinitions>,
    /// The first definitions of a whole rotated capture that do not apply yet.
    later_definitions: Option<Box<FirstDefinitions>>,
    message_index: u64,
}

impl TemplatedDecoder {
    pub fn new() -> Self {
        Self {
            netflow9_lifetime_millis: NETFLOW9_LIFETIME_MILLIS,
            applies_withdrawals: false,
            allows_inference: false,
            shared_samplers: BoundedMap::new(MAX_DOMAINS),
            unchecked_entry_count: 0,
            flows: FlowTable::new(),
            templates: BoundedMap::new(MAX_TEMPLATES),
            domains: BoundedMap::new(MAX_DOMAINS),
            first_definitions: None,
            later_definitions: None,
            message_index: 0,
        }
    }

    pub fn has_templates(&self) -> bool {
        !self.templates.is_empty()
    }

    pub fn into_state(self) -> (FlowTable, Definitions) {
        let Self { flows, templates, domains, shared_samplers, later_definitions, .. } = self;
        (flows, Definitions { templates, domains, shared_samplers, later_definitions })
    }

    pub fn set_definitions(&mut self, definitions: Definitions) {
        Definitions {
            templates: self.templates,
            domains: self.domains,
            shared_samplers: self.shared_samplers,
            later_definitions: self.later_definitions,
        } = definitions;
    }

    pub fn start_lookahead(&mut self) {
        self.first_definitions = Some(FirstDefinitions::new());
    }

    /// Decodes a message. RFC 7011 section 9.1 discards an IPFIX message with inconsistent lengths.
    pub fn decode_message(
        &mut self,
        version: Version,
        session: (&IpAddr, u16),
        datagram: &[u8],
        output: &mut Output,
    ) -> Result<DatagramSummary, DatagramError> {
        let first_index = output.records.len();
        let omitted = output.selection.as_ref().map(|selection| &selection.omitted);
        let first_omitted = omitted.map(|omitted| (omitted.totals, omitted.tcp_sources.len()));
        self.flows.history.start_unix_millis.get_or_insert(output.arrival_unix_millis);
        self.message_index += 1;
        if let Some(mut definitions) = self.later_definitions.take() {
            self.adopt_due_definitions(&mut definitions, output.arrival_unix_millis);
            self.later_definitions = Some(definitions);
        }
        let result = self.decode_sets(version, session, datagram, output);
        output.counters.evicted_definitions += self.limit_options()
            + std::mem::take(&mut self.templates.evicted_count)
            + std::mem::take(&mut self.domains.evicted_count);
        result.inspect_err(|error| {
            if version == Version::Ipfix && !matches!(error, DatagramError::InvalidTemplate { .. })
            {
                output.records.truncate(first_index);
                if let (Some(selection), Some((totals, source_count))) =
                    (&mut output.selection, first_omitted)
                {
                    selection.omitted.totals = totals;
                    selection.omitted.tcp_sources.truncate(source_count);
                }
            }
        })
    }

    /// Records whether the latest message of `domain_id` had the expected sequence number.
    pub fn check_announcements(
        &mut self,
        (address, port, version, domain_id): (IpAddr, u16, Version, u32),
        arrival_unix_millis: u64,
        is_consecutive: bool,
    ) {
        let key = DomainKey { address, version, domain_id: Some(domain_id) };
        if let Some(domain) = self.domains.get_mut(&key).filter(|_| self.allows_inference) {
            domain.check_announcements(port, arrival_unix_millis, is_consecutive);
        }
    }

    /// Decodes every set that can be delimited, and returns the first error.
    fn decode_sets(
        &mut self,
        version: Version,
        session: (&IpAddr, u16),
        datagram: &[u8],
        output: &mut Output,
    ) -> Result<DatagramSummary, DatagramError> {
        let mut cursor = Cursor(datagram);
        let header = Header::read_header(&mut cursor, version)
            .ok_or(DatagramError::Truncated("message header"))?;
        let mut offset = datagram.len() - cursor.0.len();
        let message = match header.length {
            None => datagram,
            Some(stated) => datagram
                .get(..stated.into())
                .filter(|message| message.len() >= offset)
                .ok_or(DatagramError::MessageLength { stated, received: datagram.len() })?,
        };
        let domain = DomainKey { address: *session.0, version, domain_id: Some(header.domain_id) };
        let export_unix_millis = match header.export_unix_seconds {
            0 => output.arrival_unix_millis,
            seconds => u64::from(seconds) * 1000,
        };
        let clock = MessageClock { export_unix_millis, uptime_millis: header.uptime_millis };

        let mut data_record_count = Some(0);
        let mut first_error = None;
        while let Some((set_id, set_end)) = delimit_set(message, offset)? {
            let key = TemplateKey { domain, port: session.1, template_id: set_id };
            let body = Cursor(&message[offset + SET_HEADER_LENGTH..set_end]);
            let result = match (version, set_id) {
                (Version::Netflow9, 0) | (Version::Ipfix, 2) => {
                    self.learn_templates(key, body, false, output.arrival_unix_millis)
                }
                (Version::Netflow9, 1) | (Version::Ipfix, 3) => {
                    self.learn_templates(key, body, true, output.arrival_unix_millis)
                }
                (_, FIRST_TEMPLATE_ID..) => {
                    self.decode_data_set(key, clock, body.0, output).map(|count| {
                        data_record_count = data_record_count.zip(count).map(|(a, b)| a + b);
                    })
                }
                // Reserved set identifiers.
                _ => Ok(()),
            };
            first_error = first_error.or(result.err());
            offset = set_end;
        }
        first_error.map_or(Ok(()), Err)?;
        Ok(DatagramSummary {
            stream_id: header.domain_id,
            sequence_number: header.sequence_number,
            sequence_increment: if version == Version::Ipfix { data_record_count } else { Some(1) },
            export_unix_seconds: Some(header.export_unix_seconds),
        })
    }

    fn learn_templates(
        &mut self,
        set_key: TemplateKey,
        mut body: Cursor,
        is_options: bool,
        arrival_unix_millis: u64,
    ) -> Result<(), DatagramError> {
        let version = set_key.domain.version;
        let refresh_unix_millis = Some(arrival_unix_millis);
        let mut result = Ok(());
        // Padding is zero, or else too short for a field (RFC 7011 section 9.1). A withdrawal is as
        // short, and has a field count of 0.
        let min_length = if is_options { 10 } else { 8 };
        while (body.0.len() >= min_length || matches!(body.0, [_, _, 0, 0, ..]))
            && let Some(template_id @ 1..) = body.read_u16()
        {
            let key = TemplateKey { template_id, ..set_key };
            let definition = Definition::read_definition(&mut body, version, is_options);
            if definition.as_ref().is_some_and(Definition::is_withdrawal) {
                if self.applies_withdrawals {
                    self.withdraw_templates(key, key == set_key, is_options);
                }
                continue;
            }
            if let Some(cached) = self.templates.get_mut(&key)
                && definition.as_ref() == Some(&cached.template.definition)
            {
                cached.refresh_unix_millis = refresh_unix_millis;
                continue;
            }
            // Data of a rejected redefinition must not be decoded with the old template.
            self.templates.remove_entry(&key);
            let definition = definition.ok_or(DatagramError::Truncated("template record"))?;
            if let Some(first_definitions) = &mut self.first_definitions {
                first_definitions.add_template(key, &definition, arrival_unix_millis);
            }
            result = result.and(self.insert_template(key, definition, refresh_unix_millis));
        }
        result
    }

    fn insert_template(
        &mut self,
        key: TemplateKey,
        definition: Definition,
        refresh_unix_millis: Option<u64>,
    ) -> Result<(), DatagramError> {
        let template = Template::compile_definition(key, definition)?;
        if self.allows_inference && !template.definition.is_options() {
            let shared_key = DomainKey { domain_id: None, ..key.domain };
            for domain in [
                self.domains.get_or_insert_with(key.domain, Domain::default),
                self.shared_samplers.get_or_insert_with(shared_key, Domain::default),
            ] {
                domain.learn_template(key.port, &template, refresh_unix_millis.unwrap_or(0));
            }
            self.unchecked_entry_count += 1;
        }
        self.templates.insert_entry(key, CachedTemplate { template, refresh_unix_millis });
        Ok(())
    }

    /// Removes the template `key`, or with `is_all` every template of its domain and kind.
    fn withdraw_templates(&mut self, key: TemplateKey, is_all: bool, is_options: bool) {
        self.templates.remove_entry(&key);
        if is_all {
            self.templates.retain_entries(|other, cached| {
                other.domain != key.domain || cached.template.definition.is_options() != is_options
            });
        }
    }

    /// Decodes the records of a set. Returns their number, if the template is known.
    fn decode_data_set(
        &mut self,
        key: TemplateKey,
        clock: MessageClock,
        body: &[u8],
        output: &mut Output,
    ) -> Result<Option<u32>, DatagramError> {
        let now_millis = output.arrival_unix_millis;
        let template = self.templates.get_mut(&key).and_then(|cached| {
            let refresh_millis = *cached.refresh_unix_millis.get_or_insert(now_millis);
            let is_expired = key.domain.version == Version::Netflow9
                && now_millis.saturating_sub(refresh_millis) > self.netflow9_lifetime_millis;
            (!is_expired).then_some(&cached.template)
        });
        let Some(template) = template else {
            output.counters.sets_without_template += 1;
            return Ok(None);
        };
        if template.definition.is_options() {
            let mut announced = Vec::new();
            let count = template.visit_runs(body, |run| announced.extend(list_options(run)));
            // An unused row of a table must not withdraw the interval of another row.
            announced.sort_by_key(|(_, options)| !options.is_withdrawal());
            let precedence = Precedence::Latest;
            let announcement = Announcement { port: key.port, unix_millis: now_millis, precedence };
            for (domain_id, options) in announced {
                let domain =
                    DomainKey { domain_id: domain_id.or(key.domain.domain_id), ..key.domain };
                match &mut self.first_definitions {
                    Some(first) => first.add_options(domain, options, announcement),
                    None => self.learn_options(domain, &options, announcement),
                }
                // The sequence numbers of another domain do not show the loss of this announcement.
                if let Some(other) = self.domains.get_mut(&domain).filter(|_| domain != key.domain)
                {
                    other.check_announcements(key.port, now_millis, false);
                }
            }
            return count.map(Some).ok_or(TRUNCATED_RECORD);
        }
        let record_count = if let Some(first_definitions) = &mut self.first_definitions {
            first_definitions.add_data(key.domain.address, now_millis);
            return Ok(None);
        } else {
            let domain = self.domains.get_mut(&key.domain);
            let shared = (self.allows_inference && template.has_field(Field::SamplerId))
                .then(|| self.shared_samplers.get_mut(&DomainKey { domain_id: None, ..key.domain }))
                .flatten();
            let [domain, shared] = [domain, shared].map(|domain| {
                let domain = domain?;
                if self.allows_inference {
                    domain.advance_clock(
                        now_millis,
                        self.message_index,
                        self.netflow9_lifetime_millis,
                    );
                    domain.learn_template(key.port, template, now_millis);
                }
                Some(&*domain)
            });
            let [port, shared_port] = [domain, shared].map(|domain| domain?.ports.get(&key.port));
            let uses_shared = port.is_none_or(|port| !port.has_stopped_sampling);
            let options = [
                port.map(|port| &port.options),
                domain.map(|domain| &domain.fallback),
                shared_port.filter(|_| uses_shared).map(|port| &port.options),
                shared.map(|shared| &shared.fallback),
            ];
            let context = SetContext {
                template,
                key,
                clock,
                system_init_unix_millis: (options.iter().flatten())
                    .find_map(|options| options.system_init_unix_millis),
                options: options.map(|options| options.filter(|o| o.has_intervals(now_millis))),
                allows_inference: self.allows_inference,
                // Beside records that name their sampler, the others are unsampled.
                implies_sampler: self.allows_inference
                    && port.is_some_and(|port| !port.names_samplers),
            };
            context.decode_set(body, self.allows_inference.then_some(&mut self.flows), output)
        };
        record_count.map(Some).ok_or(TRUNCATED_RECORD)
    }

    fn learn_options(
        &mut self,
        key: DomainKey,
        options: &DomainOptions,
        announcement: Announcement,
    ) {
        self.unchecked_entry_count += 1;
        let samplers = options.extract_shared();
        let shared = samplers.as_ref().map(|samplers| {
            let key = DomainKey { domain_id: None, ..key };
            (self.shared_samplers.get_or_insert_with(key, Domain::default), samplers)
        });
        let own = (self.domains.get_or_insert_with(key, Domain::default), options);
        for (domain, options) in shared.into_iter().chain([own]) {
            if self.allows_inference {
                domain.advance_clock(
                    announcement.unix_millis,
                    self.message_index,
                    self.netflow9_lifetime_millis,
                );
            }
            domain.learn_options(options, announcement);
        }
    }
}

/// Returns what each options record of `run` announces, and the domain that it names as its scope.
fn list_options(run: &RecordRun) -> impl Iterator<Item = (Option<u32>, DomainOptions)> {
    let mut stated = vec![FlowRecord::EMPTY; run.rows.len()];
    sampling::read_stated_intervals(run, true, &mut stated);
    run.list_records().zip(stated).map(|(record, stated)| {
        let options = DomainOptions::read_options(record, stated.sampling_interval);
        (options::read_domain_id(record), options)
    })
}

/// Returns the identifier and the end of the set at `offset`, or `None` if only padding remains.
fn delimit_set(message: &[u8], offset: usize) -> Result<Option<(u16, usize)>, DatagramError> {
    let mut cursor = Cursor(&message[offset..]);
    let available = cursor.0.len();
    match cursor.read_u16().zip(cursor.read_u16()) {
        None | Some((0, 0)) => Ok(None),
        Some((set_id, length)) if (SET_HEADER_LENGTH..=available).contains(&length.into()) => {
            Ok(Some((set_id, offset + usize::from(length))))
        }
        Some((set_id, length)) => Err(DatagramError::SetLength { set_id, length, available }),
    }
}
