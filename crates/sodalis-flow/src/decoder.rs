//! The entry point for datagrams: admission, protocol dispatch and accounting.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::ops::RangeInclusive;

use ipnet::IpNet;

use crate::address_space::AddressSpace;
use crate::agent_drops::DropTable;
use crate::bounded_map::BoundedMap;
use crate::datagram::{ExportProtocol, MAX_EXPORTERS, Output};
use crate::double_metering::MeterTable;
use crate::durations::DurationTable;
use crate::exporter::{Arrival, Exporter, RecordTables};
use crate::health::SkipReason;
use crate::identity::{ExporterId, IdentityTable, SavedPorts, StreamKey};
use crate::record_times::{ClockOffsets, DurationCheck};
use crate::selection::Selection;
use crate::sequence::{Order, SequenceTable};
use crate::shared_flows::SharedFlowTable;
use crate::templated::{Definitions, FlowTable, TemplatedDecoder};
use crate::{
    BatchDetails, DatagramError, ExporterCounters, ExporterHealth, ExporterPolicy, FileFormat,
    FlowRecord, OmittedRecords, RecordOrigin, RecordSelector, Rejections, SavedTemplates, netflow5,
    sflow,
};

/// An address in the order of [`IpAddr`]. Copying and comparing that type's unaligned bytes stalls
/// the processor.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct AddressKey {
    is_ipv6: bool,
    words: (u64, u64),
}

impl From<IpAddr> for AddressKey {
    #[inline(always)]
    fn from(address: IpAddr) -> Self {
        let bits = match address {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        };
        Self { is_ipv6: address.is_ipv6(), words: ((bits >> 64) as u64, bits as u64) }
    }
}

impl From<AddressKey> for IpAddr {
    fn from(AddressKey { is_ipv6, words }: AddressKey) -> Self {
        match is_ipv6 {
            true => std::net::Ipv6Addr::from_bits(u128::from(words.0) << 64 | u128::from(words.1))
                .into(),
            false => std::net::Ipv4Addr::from_bits(words.1 as u32).into(),
        }
    }
}

struct ExporterTable {
    policy: ExporterPolicy,
    is_file: bool,
    /// Keyed by exporter address and source address.
    exporters: BoundedMap<(AddressKey, AddressKey), Exporter>,
    /// See [`Decoder::restore_untimed_exporters`]. Each is removed at its first datagram.
    untimed_exporters: BTreeSet<IpAddr>,
}

impl ExporterTable {
    #[inline(always)]
    fn find_exporter(&mut self, source: IpAddr, address: IpAddr) -> Option<&mut Exporter> {
        self.exporters.get_or_try_insert_with((address.into(), source.into()), || {
            let settings = self.policy.find_settings(source, address)?;
            let mut exporter = Exporter::new(address, settings, self.policy.allows_inference);
            if self.untimed_exporters.remove(&address) {
                exporter.duration_check = DurationCheck::create_confirmed();
            }
            Some(exporter)
        })
    }
}

/// What a decoder knows of the flows that have several records, and of a capture's exporters.
#[derive(Clone)]
pub(crate) struct TrackedFlows(FlowTable, DurationTable, Option<Definitions>);

/// Decodes datagrams of any supported protocol, from any number of exporters, in bounded memory.
pub struct Decoder {
    table: ExporterTable,
    address_space: Option<AddressSpace>,
    templated: TemplatedDecoder,
    tables: RecordTables,
    drops: DropTable,
    identities: IdentityTable,
    last_exporter_id: ExporterId,
    sequences: SequenceTable<(AddressKey, u16, ExportProtocol, u32)>,
    rejections: Rejections,
    first_arrival_unix_millis: Option<u64>,
    pub(crate) last_arrival_unix_millis: u64,
    has_skipped_data: bool,
    /// Present while a file's batch is read.
    pub(crate) batch_details: Option<BatchDetails>,
}

impl Decoder {
    pub fn new(mut policy: ExporterPolicy) -> Self {
        let mut templated = TemplatedDecoder::new();
        templated.allows_inference = policy.allows_inference;
        Self {
            address_space: policy.address_space.take(),
            table: ExporterTable {
                policy,
                is_file: false,
                exporters: BoundedMap::new(MAX_EXPORTERS),
                untimed_exporters: BTreeSet::new(),
            },
            templated,
            tables: RecordTables {
                durations: DurationTable::new(),
                meters: MeterTable::new(),
                clock_offsets: ClockOffsets::new(),
                shared_flows: SharedFlowTable::new(),
                outbound_records: Vec::new(),
            },
            drops: DropTable::new(),
            identities: IdentityTable::new(),
            last_exporter_id: ExporterId::default(),
            sequences: SequenceTable::new(),
            rejections: Rejections::default(),
            first_arrival_unix_millis: None,
            last_arrival_unix_millis: 0,
            has_skipped_data: false,
            batch_details: None,
        }
    }

    /// Replaces the prefixes of [`ExporterPolicy::with_address_space`].
    pub fn set_address_space(&mut self, prefixes: Vec<IpNet>) {
        self.address_space = Some(AddressSpace::new(prefixes));
    }

    /// Also accepts unlisted exporters. Templates do not expire, because a capture may have been
    /// assembled from parts that were recorded at different times.
    /// Replaces the accepted exporters. Those that remain keep their templates and counters.
    pub fn replace_exporters(&mut self, settings: Vec<crate::ExporterSettings>) {
        let ExporterTable { policy, exporters, .. } = &mut self.table;
        policy.replace_exporters(settings);
        exporters.retain_entries(|&(address, source), exporter| {
            let settings = policy.find_settings(source.into(), address.into());
            let Some(settings) = settings else { return false };
            (exporter.settings_hash, exporter.settings) = (settings.hash_rate_settings(), settings);
            true
        });
    }

    pub(crate) fn create_for_file(policy: ExporterPolicy, format: FileFormat) -> Self {
        let mut decoder = Self::new(policy.accept_unlisted());
        decoder.table.is_file = true;
        decoder.templated.netflow9_lifetime_millis = u64::MAX;
        decoder.templated.applies_withdrawals = format == FileFormat::Ipfix;
        decoder
    }

    /// Makes the decoder skip NetFlow v9 and IPFIX flow records, and keep the first definitions.
    pub(crate) fn start_lookahead(&mut self) {
        self.templated.start_lookahead();
    }

    /// Returns whether any data has lacked a template or a sampling interval that a lookahead may find.
    pub(crate) fn lacks_definitions(&self) -> bool {
        !self.templated.has_later_definitions()
            && self.table.exporters.iter_entries().any(|(_, Exporter { health, .. })| {
                health.counters.sets_without_template + health.counters.records_without_interval > 0
            })
    }

    /// Returns the exporter of the latest accepted datagram.
    pub fn get_last_exporter_id(&self) -> ExporterId {
        self.last_exporter_id
    }

    /// Returns the ID of an exporter without records whose warm-up must start now. Whether a restarted exporter
    /// keeps its ID depends on its traffic, and the public mark of a warm-up must not show that.
    pub fn take_skipped_exporter_id(&mut self) -> Option<ExporterId> {
        self.identities.skipped_id.take()
    }

    /// Returns whether a data set has lacked its template since the previous call.
    pub fn take_has_skipped_data(&mut self) -> bool {
        std::mem::take(&mut self.has_skipped_data)
    }

    /// Declares the datagrams lost that are missing from a sequence at `now_unix_millis`, except the
    /// latest ones of a stream that reorders. If any are new, returns the arrival time of the datagram
    /// before the last of them. Call it at each close.
    pub fn take_loss_start(&mut self, now_unix_millis: u64) -> Option<u64> {
        self.sequences.take_loss_start(now_unix_millis)
    }

    /// Appends the datagram's records to `records`. After an error, which is also counted, the
    /// records that precede the fault remain, except those of a malformed IPFIX message.
    pub fn decode_datagram(
        &mut self,
        source: SocketAddr,
        arrival_unix_millis: u64,
        datagram: &[u8],
        records: &mut Vec<FlowRecord>,
    ) -> Result<(), DatagramError> {
        let omitted = &mut OmittedRecords::default();
        self.decode_selected(source, arrival_unix_millis, datagram, None, records, omitted)
    }

    /// Like [`Self::decode_datagram`], but may add the records that `selector` rejects to `omitted`.
    pub fn decode_selected(
        &mut self,
        source: SocketAddr,
        arrival_unix_millis: u64,
        datagram: &[u8],
        selector: Option<&dyn RecordSelector>,
        records: &mut Vec<FlowRecord>,
        omitted: &mut OmittedRecords,
    ) -> Result<(), DatagramError> {
        self.first_arrival_unix_millis.get_or_insert(arrival_unix_millis);
        self.last_arrival_unix_millis = arrival_unix_millis;
        let (allows_inference, is_file) = (self.allows_inference(), self.table.is_file);
        // A dual-stack socket reports IPv4 senders as IPv4-mapped addresses.
        let source_address = match &source {
            SocketAddr::V4(source) => IpAddr::V4(*source.ip()),
            SocketAddr::V6(source) => source.ip().to_canonical(),
        };
        let protocol = ExportProtocol::identify_datagram(datagram);
        let address = match protocol {
            Some(ExportProtocol::Sflow) => sflow::read_agent_address(datagram),
            _ => None,
        };
        let address = address.unwrap_or(source_address);
        let Some(exporter) = self.table.find_exporter(source_address, address) else {
            self.rejections.datagrams += 1;
            self.rejections.last_source = Some(source_address);
            return Err(DatagramError::UnlistedExporter(source_address));
        };
        let port = if exporter.settings.ignore_source_port { 0 } else { source.port() };

        let mut stream_key = StreamKey::from_datagram(source, datagram);
        stream_key.port = port;
        // Agents that state one address, such as 0.0.0.0, are told apart like the exporters behind a relay.
        if address != source_address && !exporter.settings.ignore_source_port {
            stream_key.port ^=
                (ExporterId::from(source_address).0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48)
                    as u16;
        }
        self.last_exporter_id =
            self.identities.identify_stream(stream_key, datagram, arrival_unix_millis);
        // What was learned about its traffic does not hold under other settings.
        self.last_exporter_id.0 ^= exporter.settings_hash;

        let first_index = records.len();
        let address_space = self.address_space.as_ref();
        let is_new_exporter = exporter.is_new_at(arrival_unix_millis);
        let (first_totals, first_source_count) = (omitted.totals, omitted.tcp_sources.len());
        let selection = selector.filter(|_| exporter.start_selection()).map(|selector| {
            let (settings, state) = (&*exporter.settings, &mut exporter.selection_state);
            Selection { selector, omitted, settings, state }
        });
        let counters = &mut exporter.health.counters;
        let (skipped_set_count, record_count) = (counters.sets_without_template, counters.records);
        let output = &mut Output {
            records,
            counters,
            arrival_unix_millis,
            is_new_exporter,
            address_space,
            selection,
        };
        let result = protocol.ok_or(DatagramError::UnknownProtocol).and_then(|protocol| {
            let summary = match protocol {
                ExportProtocol::Netflow5 => netflow5::decode_datagram(datagram, output),
                ExportProtocol::Sflow => {
                    let drops = allows_inference.then_some(&mut self.drops);
                    sflow::decode_datagram(datagram, address, drops, output)
                }
                ExportProtocol::Templated(version) => {
                    self.templated.decode_message(version, (&address, port), datagram, output)
                }
            };
            Ok((protocol, summary?))
        });
        let order = result.as_ref().ok().map(|(protocol, summary)| {
            let stream = (address.into(), port, *protocol, summary.stream_id);
            let (number, increment) = (summary.sequence_number, summary.sequence_increment);
            self.sequences.add_datagram(stream, number, increment, datagram, arrival_unix_millis)
        });
        // A capture's copies are removed before, by their packet headers.
        if order == Some(Order::Copy) && allows_inference && !is_file {
            records.truncate(first_index);
            omitted.totals = first_totals;
            omitted.tcp_sources.truncate(first_source_count);
        }
        exporter.sends_sflow = protocol == Some(ExportProtocol::Sflow);
        let export_seconds = result.as_ref().ok().and_then(|(_, it)| it.export_unix_seconds);
        let export_unix_millis = (export_seconds.filter(|&seconds| seconds != 0))
            .map_or(arrival_unix_millis, |seconds| u64::from(seconds) * 1000);
        let arrival = Arrival {
            exporter_id: self.last_exporter_id,
            port,
            unix_millis: arrival_unix_millis,
            export_unix_millis,
            is_in_file: is_file,
        };
        exporter.admit_records(records, first_index, arrival, &mut self.tables, address_space);
        if let Some(details) = &mut self.batch_details {
            let origin = RecordOrigin {
                exporter: self.last_exporter_id,
                export_unix_millis: Some(export_unix_millis),
            };
            details.add_origin(origin, records.len(), &mut self.tables.outbound_records);
        }
        omitted.outbound_records.append(&mut self.tables.outbound_records);

        let health = &mut exporter.health;
        health.counters.datagrams += 1;
        health.counters.records += omitted.totals.record_count - first_totals.record_count;
        health.counters.records_without_interval +=
            omitted.totals.unknown_interval_count - first_totals.unknown_interval_count;
        self.has_skipped_data |= health.counters.sets_without_template > skipped_set_count;
        let previous_millis =
            std::mem::replace(&mut health.last_arrival_unix_millis, arrival_unix_millis);
        if health.counters.records > record_count {
            health.millis_without_records = 0;
        } else if record_count > 0 {
            health.millis_without_records += arrival_unix_millis.saturating_sub(previous_millis);
        }
        let (protocol, summary) = result.inspect_err(|error| {
            health.counters.malformed_datagrams += 1;
            health.last_error = Some(error.to_string());
        })?;
        if let Some(export_seconds) = summary.export_unix_seconds {
            let arrival_seconds = (arrival_unix_millis / 1000) as i64;
            health.clock_skew_seconds = Some(i64::from(export_seconds) - arrival_seconds);
        }
        health.counters.sequence_gaps += u64::from(order == Some(Order::ForwardJump));
        if let ExportProtocol::Templated(version) = protocol {
            let stream = (address, port, version, summary.stream_id);
            let is_consecutive = order == Some(Order::Consecutive);
            self.templated.check_announcements(stream, arrival_unix_millis, is_consecutive);
        }
        Ok(())
    }

    /// Applies the policy and accounting to a record that another collector decoded, and received at
    /// `received_unix_millis`.
    pub(crate) fn admit_record(
        &mut self,
        address: IpAddr,
        is_sflow: bool,
        received_unix_millis: Option<u64>,
        record: Result<FlowRecord, SkipReason>,
        records: &mut Vec<FlowRecord>,
    ) {
        let Some(exporter) = self.table.find_exporter(address, address) else { return };
        exporter.sends_sflow = is_sflow;
        match record {
            Ok(record) => {
                records.push(record);
                let unix_millis = record.end_unix_millis;
                let export_unix_millis = received_unix_millis.unwrap_or(unix_millis);
                let arrival = Arrival {
                    exporter_id: address.into(),
                    port: 0,
                    unix_millis,
                    export_unix_millis,
                    is_in_file: true,
                };
                let (index, space) = (records.len() - 1, self.address_space.as_ref());
                exporter.admit_records(records, index, arrival, &mut self.tables, space);
                if let Some(details) = &mut self.batch_details {
                    let origin = RecordOrigin {
                        exporter: address.into(),
                        export_unix_millis: received_unix_millis,
                    };
                    details.add_origin(origin, records.len(), &mut self.tables.outbound_records);
                }
                self.tables.outbound_records.clear();
            }
            Err(reason) => exporter.health.counters.count_skipped(reason),
        }
    }

    /// Counts `count` datagrams from `address` that could not be decoded because of `cause`.
    pub(crate) fn count_malformed_datagrams(&mut self, address: IpAddr, count: u64, cause: &str) {
        if let Some(Exporter { health, .. }) = self.table.find_exporter(address, address) {
            health.counters.malformed_datagrams += count;
            health.last_error = Some(cause.into());
        }
    }

    /// Returns the `sampling_interval` in the settings of the exporter at `address`, and its counters.
    pub(crate) fn find_override_and_counters(
        &mut self,
        address: IpAddr,
    ) -> Option<(Option<NonZeroU32>, &mut ExporterCounters)> {
        let Exporter { settings, health, .. } = self.table.find_exporter(address, address)?;
        Some((settings.sampling_interval, &mut health.counters))
    }

    pub(crate) fn allows_inference(&self) -> bool {
        self.table.policy.allows_inference
    }

    /// Returns the accepted exporters, ordered by address.
    pub fn get_exporter_health(&self) -> Vec<ExporterHealth> {
        let mut exporters: Vec<_> = self.table.exporters.iter_entries().collect();
        exporters.sort_by_key(|(key, _)| *key);
        exporters.into_iter().map(|(_, exporter)| exporter.health.clone()).collect()
    }

    pub fn get_rejections(&self) -> Rejections {
        self.rejections
    }

    /// Returns the templates and sampling options, which a restarted decoder needs.
    pub fn save_templates(&self) -> SavedTemplates {
        self.templated.save_templates()
    }

    /// Continues after the process that saved `saved`.
    pub fn restore_templates(&mut self, saved: SavedTemplates) {
        self.templated.restore_templates(saved);
    }

    pub fn save_ports(&self) -> SavedPorts {
        self.identities.save_ports(self.find_export_span())
    }

    /// Gives the exporters the IDs that they had in the process that saved `saved`.
    pub fn restore_ports(&mut self, saved: SavedPorts) {
        self.identities.restore_ports(saved);
    }

    /// Returns the exporters whose records have proved to state no real durations.
    pub fn list_untimed_exporters(&self) -> BTreeSet<IpAddr> {
        let exporters = self.table.exporters.iter_entries().map(|(_, exporter)| exporter);
        let untimed = exporters.filter(|it| it.duration_check.has_false_durations());
        untimed.map(|it| it.health.address).chain(self.table.untimed_exporters.clone()).collect()
    }

    /// Takes the result of [`Self::list_untimed_exporters`] from an earlier process.
    pub fn restore_untimed_exporters(&mut self, addresses: BTreeSet<IpAddr>) {
        self.table.untimed_exporters = addresses;
    }

    /// Takes the definitions of `lookahead` that apply at `now_unix_millis`.
    pub(crate) fn adopt_definitions(&mut self, lookahead: &mut Self, now_unix_millis: u64) {
        self.templated.adopt_definitions(&mut lookahead.templated, now_unix_millis);
    }

    /// Starts a capture that `lookahead` has read to its end.
    pub(crate) fn start_capture(&mut self, lookahead: Self) {
        self.templated.start_capture(lookahead.templated);
    }

    /// An IPFIX file names no exporter, so its definitions may not be those of the next file.
    pub(crate) fn shares_definitions(&self) -> bool {
        !self.templated.applies_withdrawals
    }

    /// Returns whether some record has depended on an earlier one, or may.
    pub(crate) fn has_tracked_flows(&self) -> bool {
        !self.templated.flows.is_empty() || self.tables.durations.has_continuations
    }

    /// Returns the first and the last arrival, if it has flows or definitions in common with other files.
    pub(crate) fn find_continuable_span(&self) -> Option<RangeInclusive<u64>> {
        let mut exporters = self.table.exporters.iter_entries();
        let uses_templates = self.templated.has_templates()
            || exporters.any(|(_, exporter)| exporter.health.counters.sets_without_template > 0);
        let is_related = self.has_tracked_flows() || self.shares_definitions() && uses_templates;
        self.find_export_span().filter(|_| is_related)
    }

    pub(crate) fn find_export_span(&self) -> Option<RangeInclusive<u64>> {
        Some(self.first_arrival_unix_millis?..=self.last_arrival_unix_millis)
    }

    pub(crate) fn into_tracked_flows(self) -> TrackedFlows {
        let shares_definitions = self.shares_definitions();
        let (flows, definitions) = self.templated.into_state();
        TrackedFlows(flows, self.tables.durations, shares_definitions.then_some(definitions))
    }

    pub(crate) fn continue_flows(&mut self, flows: TrackedFlows) {
        let definitions;
        TrackedFlows(self.templated.flows, self.tables.durations, definitions) = flows;
        if let Some(definitions) = definitions.filter(|_| self.shares_definitions()) {
            self.templated.set_definitions(definitions);
        }
    }
}
