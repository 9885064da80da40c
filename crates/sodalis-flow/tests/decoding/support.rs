//! A decoder for tests, and the encoders of its datagrams.

use std::net::{IpAddr, SocketAddr};

pub use sodalis_flow::testing::*;
use sodalis_flow::{
    DatagramError, Decoder, ExporterCounters, ExporterPolicy, ExporterSettings, FlowRecord,
};

pub const ROUTER: &str = "192.0.2.1:5000";

pub fn parse_address(text: &str) -> IpAddr {
    text.parse().unwrap()
}

/// Parses one `[[exporters]]` table from each string.
pub fn parse_policy(tables: &[&str]) -> ExporterPolicy {
    let parse = |table: &&str| toml::from_str::<ExporterSettings>(table).unwrap();
    ExporterPolicy::new(tables.iter().map(parse).collect())
}

pub struct TestDecoder(pub Decoder);

impl TestDecoder {
    pub fn new() -> Self {
        Self(Decoder::new(ExporterPolicy::default()))
    }

    /// Returns a decoder like that of a collector whose member has 10.0.0.0/8.
    pub fn create_for_member() -> Self {
        let policy = parse_policy(&["address = '0.0.0.0/0'"]);
        Self(Decoder::new(policy.with_address_space(vec!["10.0.0.0/8".parse().unwrap()])))
    }

    /// Decodes one record with [`ADDRESSES`] and `fields`.
    pub fn decode_flow(&mut self, fields: &[Field]) -> Vec<FlowRecord> {
        self.decode_from(ROUTER, &encode_ipfix(&encode_flow(fields)))
    }

    /// Decodes `sets` from [`ROUTER`], which exports them `seconds` after [`EXPORT_SECONDS`].
    pub fn decode_at(&mut self, seconds: u64, sets: &[u8]) -> Vec<FlowRecord> {
        let (mut message, mut records) = (encode_ipfix(sets), Vec::new());
        message[4..8].copy_from_slice(&(EXPORT_SECONDS + seconds as u32).to_be_bytes());
        let millis = EXPORT_MILLIS + 1000 * seconds;
        self.0.decode_datagram(ROUTER.parse().unwrap(), millis, &message, &mut records).unwrap();
        records
    }

    pub fn join_warnings(&self) -> String {
        self.0.get_exporter_health()[0].list_warnings().join("\n")
    }

    pub fn try_decode(
        &mut self,
        source: &str,
        datagram: &[u8],
    ) -> (Vec<FlowRecord>, Result<(), DatagramError>) {
        let (source, mut records): (SocketAddr, _) = (source.parse().unwrap(), Vec::new());
        let result = self.0.decode_datagram(source, EXPORT_MILLIS, datagram, &mut records);
        (records, result)
    }

    pub fn decode_from(&mut self, source: &str, datagram: &[u8]) -> Vec<FlowRecord> {
        let (records, result) = self.try_decode(source, datagram);
        result.unwrap();
        records
    }

    /// Decodes a datagram from [`ROUTER`] that must hold exactly one record.
    pub fn decode_record(&mut self, datagram: &[u8]) -> FlowRecord {
        let records = self.decode_from(ROUTER, datagram);
        assert_eq!(records.len(), 1, "{records:?}");
        records[0]
    }

    pub fn get_counters(&self) -> ExporterCounters {
        self.0.get_exporter_health()[0].counters
    }
}
