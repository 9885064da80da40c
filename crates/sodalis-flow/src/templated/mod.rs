//! NetFlow v9 (RFC 3954) and IPFIX (RFC 7011): messages, sets and the template cache.

mod data;
mod element;
mod options;
mod run;
mod saved;
mod template;
mod time;

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use self::data::SetContext;
use self::options::{DomainOptions, Precedence};
use self::run::RecordRun;
pub use self::saved::SavedTemplates;
use self::template::{Definition, Template};
use self::time::MessageClock;
use crate::bounded_map::BoundedMap;
use crate::cursor::Cursor;
use crate::decoder::{DatagramSummary, Output};
use crate::{DatagramError, FlowRecord};

const MAX_TEMPLATES: usize = 16_384;
const MAX_DOMAINS: usize = 4096;
/// RFC 3954 section 9 requires templates to expire. This is three times the longest usual default
/// of the refresh interval. For IPFIX, expiry is optional.
const NETFLOW9_LIFETIME_MILLIS: u64 = 90 * 60_000;
const SET_HEADER_LENGTH: usize = 4;
const FIRST_TEMPLATE_ID: u16 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Version {
    Netflow9,
    Ipfix,
}

/// The scope of options. It has no port, because options may arrive from another source port than
/// the data that they describe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct DomainKey {
    address: IpAddr,
    version: Version,
    /// `None` for the samplers that serve the exporter's domains without intervals of their own.
    domain_id: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct TemplateKey {
    domain: DomainKey,
    port: u16,
    template_id: u16,
}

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

struct CachedTemplate {
    template: Template,
    /// The arrival of its latest definition. For a restored template, that of its first data set.
    refresh_unix_millis: Option<u64>,
}

pub(crate) struct TemplatedDecoder {
    pub netflow9_lifetime_millis: u64,
    /// RFC 7011 section 8.1 applies template withdrawals, and section 8.4 ignores those over UDP.
    pub applies_withdrawals: bool,
    /// Whether a domain without intervals uses the samplers of its exporter's other domains.
    pub shares_options: bool,
    templates: BoundedMap<TemplateKey, CachedTemplate>,
    domains: BoundedMap<DomainKey, DomainOptions>,
    /// Present in a lookahead, which skips flow records, and keeps the first definition of each
    /// template and the first options of each scope.
    first_definitions: Option<BoundedMap<TemplateKey, Definition>>,
}

impl TemplatedDecoder {
    pub fn new() -> Self {
        Self {
            netflow9_lifetime_millis: NETFLOW9_LIFETIME_MILLIS,
            applies_withdrawals: false,
            shares_options: false,
            templates: BoundedMap::new(MAX_TEMPLATES),
            domains: BoundedMap::new(MAX_DOMAINS),
            first_definitions: None,
        }
    }

    pub fn start_lookahead(&mut self) {
        self.first_definitions = Some(BoundedMap::new(MAX_TEMPLATES));
    }

    /// Decodes a message. RFC 7011 section 9.1 discards an IPFIX message with inconsistent lengths.
    pub fn decode_message(
        &mut self,
        version: Version,
        session: SocketAddr,
        datagram: &[u8],
        output: &mut Output,
    ) -> Result<DatagramSummary, DatagramError> {
        let first_index = output.records.len();
        self.decode_sets(version, session, datagram, output).inspect_err(|error| {
            if version == Version::Ipfix && !matches!(error, DatagramError::InvalidTemplate { .. })
            {
                output.records.truncate(first_index);
            }
        })
    }

    /// Decodes every set that can be delimited, and returns the first error.
    fn decode_sets(
        &mut self,
        version: Version,
        session: SocketAddr,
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
        let domain =
            DomainKey { address: session.ip(), version, domain_id: Some(header.domain_id) };
        let export_unix_millis = match header.export_unix_seconds {
            0 => output.arrival_unix_millis,
            seconds => u64::from(seconds) * 1000,
        };
        let clock = MessageClock { export_unix_millis, uptime_millis: header.uptime_millis };

        let mut data_record_count = Some(0);
        let mut first_error = None;
        while let Some((set_id, set_end)) = delimit_set(message, offset)? {
            let key = TemplateKey { domain, port: session.port(), template_id: set_id };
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
                first_definitions.get_or_insert_with(key, || definition.clone());
            }
            match Template::compile_definition(template_id, definition) {
                Ok(template) => self
                    .templates
                    .insert_entry(key, CachedTemplate { template, refresh_unix_millis }),
                Err(error) => result = result.and(Err(error)),
            }
        }
        result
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
        let is_lookahead = self.first_definitions.is_some();
        let record_count = if template.definition.is_options() {
            let precedence = if is_lookahead { Precedence::First } else { Precedence::Latest };
            let domains = &mut self.domains;
            template.visit_runs(body, |run| learn_options(domains, key.domain, run, precedence))
        } else if is_lookahead {
            return Ok(None);
        } else {
            let has_intervals = |options: &&mut DomainOptions| options.has_intervals(now_millis);
            let own_options = self.domains.get_mut(&key.domain);
            let system_init_unix_millis =
                own_options.as_ref().and_then(|options| options.system_init_unix_millis);
            let mut options = own_options.filter(has_intervals);
            if options.is_none() && self.shares_options {
                let shared_key = DomainKey { domain_id: None, ..key.domain };
                options = self.domains.get_mut(&shared_key).filter(has_intervals);
            }
            let (template_id, options) = (key.template_id, options.as_deref());
            let context =
                SetContext { template, template_id, clock, system_init_unix_millis, options };
            template.visit_runs(body, |run| context.decode_run(run, output))
        };
        record_count.map(Some).ok_or(DatagramError::Truncated("variable-length data record"))
    }
}

/// Stores the options records of `run`, which arrived in a message of `message_domain`.
fn learn_options(
    domains: &mut BoundedMap<DomainKey, DomainOptions>,
    message_domain: DomainKey,
    run: &RecordRun,
    precedence: Precedence,
) {
    let mut stated = vec![FlowRecord::EMPTY; run.rows.len()];
    options::read_stated_intervals(run, &mut stated);
    for (record, stated) in run.list_records().zip(stated) {
        let announced = DomainOptions::read_options(record, stated.sampling_interval);
        let shared = announced.extract_shared().map(|options| (None, options));
        let own = (options::read_domain_id(record).or(message_domain.domain_id), announced);
        for (domain_id, options) in shared.into_iter().chain([own]) {
            let domain = DomainKey { domain_id, ..message_domain };
            domains.get_or_insert_with(domain, Default::default).merge_options(options, precedence);
        }
    }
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
