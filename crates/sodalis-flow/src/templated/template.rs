//! Template records, and their compilation to a table of field locations.

use serde::{Deserialize, Serialize};

use super::element::{
    ByteLayer, FIELD_COUNT, Field, Format, IGNORED_ELEMENT, REVERSE_BIT, Usage, VLAN_TAG_ELEMENT,
    convert_netflow9_scope, find_usage, get_byte_layer,
};
use super::keys::{FIRST_TEMPLATE_ID, TemplateKey, Version};
use super::normalize::NORMALIZED_FIELDS;
use super::omission::KeyLayout;
use super::run::{Location, Locations, RecordRun};
use super::sampling::RATIO_FIELDS;
use crate::DatagramError;
use crate::cursor::Cursor;

const MAX_FIELDS: usize = 512;
const VARIABLE_LENGTH: u16 = 0xffff;
const ENTERPRISE_BIT: u16 = 0x8000;
/// RFC 5103 section 6.1.
const REVERSE_ENTERPRISE_NUMBER: u32 = 29_305;

/// A template as exported.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Definition {
    is_options: bool,
    /// The element and length of each field.
    fields: Vec<(u16, u16)>,
}

impl Definition {
    /// Reads a template record after its identifier. Returns `None` if it is truncated.
    pub fn read_definition(
        cursor: &mut Cursor,
        version: Version,
        is_options: bool,
    ) -> Option<Self> {
        let mut field_count = cursor.read_u16()?;
        let mut netflow9_scope_count = 0;
        match version {
            // This header has two lengths in bytes instead of two counts.
            Version::Netflow9 if is_options => {
                netflow9_scope_count = field_count / 4;
                field_count = netflow9_scope_count + cursor.read_u16()? / 4;
            }
            // IPFIX scope fields are ordinary elements, so their count is not needed.
            Version::Ipfix if is_options && field_count > 0 => cursor.skip_bytes(2)?,
            _ => {}
        }
        let read_field = |index| {
            let (mut element, length) = (cursor.read_u16()?, cursor.read_u16()?);
            if index < netflow9_scope_count {
                element = convert_netflow9_scope(element);
            } else if version == Version::Ipfix && element & ENTERPRISE_BIT != 0 {
                element = match cursor.read_u32()? {
                    REVERSE_ENTERPRISE_NUMBER => element & !ENTERPRISE_BIT | REVERSE_BIT,
                    _ => IGNORED_ELEMENT,
                };
            }
            Some((element, length))
        };
        Some(Self { is_options, fields: (0..field_count).map(read_field).collect::<Option<_>>()? })
    }

    pub fn is_options(&self) -> bool {
        self.is_options
    }

    pub fn is_withdrawal(&self) -> bool {
        self.fields.is_empty()
    }
}

/// A compiled template.
#[derive(Clone)]
pub(super) struct Template {
    pub definition: Definition,
    pub needs_normalization: bool,
    pub has_sampling_ratio: bool,
    pub has_packet_section: bool,
    pub byte_layer: ByteLayer,
    /// Whether [`Field::Vlan`] is read from [`VLAN_TAG_ELEMENT`].
    pub has_vlan_tag: bool,
    /// Present if records can be omitted before they are decoded.
    pub key_layout: Option<KeyLayout>,
    /// Exact if `steps` is empty. Otherwise they are recomputed for each record.
    locations: Locations,
    formats: [Format; FIELD_COUNT],
    /// A variable-length field counts as one byte.
    pub min_record_length: usize,
    /// With variable-length fields: the length and use of each field that is not empty.
    steps: Vec<(u16, Option<Field>)>,
}

impl Template {
    pub fn compile_definition(
        TemplateKey { template_id, domain, .. }: TemplateKey,
        definition: Definition,
    ) -> Result<Self, DatagramError> {
        let invalid = |cause| Err(DatagramError::InvalidTemplate { template_id, cause });
        if template_id < FIRST_TEMPLATE_ID {
            return invalid("identifiers below 256 are reserved");
        }
        if definition.fields.len() > MAX_FIELDS {
            return invalid("it has more than 512 fields");
        }
        let fields = || definition.fields.iter().copied().filter(|(_, length)| *length > 0);

        let mut selected: [Option<(usize, Usage)>; FIELD_COUNT] = [None; FIELD_COUNT];
        for (index, (element, length)) in fields().enumerate() {
            if let Some(usage) = find_usage(element, domain.version)
                && usage.field.accepts_length(length)
                && selected[usage.field as usize].is_none_or(|(_, old)| usage.rank <= old.rank)
            {
                let old = selected[usage.field as usize].replace((index, usage));
                if usage.field == Field::EndTime {
                    selected[Field::OtherEndTime as usize] = old
                        .filter(|(_, old)| (old.rank, old.format) == (usage.rank, usage.format))
                        .map(|(index, old)| (index, Usage { field: Field::OtherEndTime, ..old }));
                }
            }
        }
        let mut steps: Vec<_> = fields().map(|(_, length)| (length, None)).collect();
        let mut formats = [Format::default(); FIELD_COUNT];
        for (index, usage) in selected.into_iter().flatten() {
            steps[index].1 = Some(usage.field);
            formats[usage.field as usize] = usage.format;
        }

        let mut locations = [Location::default(); FIELD_COUNT];
        let mut min_record_length = 0;
        for &(length, field) in &steps {
            let length = if length == VARIABLE_LENGTH { 1 } else { length.into() };
            if let Some(field) = field {
                locations[field as usize] = Location { offset: min_record_length as u32, length };
            }
            min_record_length += length as usize;
        }
        if min_record_length == 0 {
            return invalid("its records have length 0");
        }
        if steps.iter().all(|(length, _)| *length != VARIABLE_LENGTH) {
            steps = Vec::new();
        }
        let has_any = |fields: &[Field]| fields.iter().any(|&f| selected[f as usize].is_some());
        let has_sampling_ratio = has_any(&RATIO_FIELDS);
        let has_packet_section =
            has_any(&[Field::FrameSection, Field::IpSection, Field::MplsPayloadSection]);
        let get_element = |field: Field| Some(fields().nth(selected[field as usize]?.0)?.0);
        // A packet section states the IP length itself.
        let byte_element = get_element(Field::Bytes).filter(|_| !has_packet_section);
        let byte_layer = byte_element.map_or(ByteLayer::Ip, get_byte_layer);
        let has_vlan_tag = get_element(Field::Vlan) == Some(VLAN_TAG_ELEMENT);
        let needs_normalization = has_any(&NORMALIZED_FIELDS)
            || formats.contains(&Format::Total)
            || byte_layer != ByteLayer::Ip;
        let is_plain =
            steps.is_empty() && !(needs_normalization || has_sampling_ratio || has_packet_section);
        Ok(Self {
            needs_normalization,
            has_sampling_ratio,
            has_packet_section,
            byte_layer,
            has_vlan_tag,
            key_layout: KeyLayout::from_locations(&locations).filter(|_| is_plain),
            definition,
            locations,
            formats,
            min_record_length,
            steps,
        })
    }

    pub fn has_field(&self, field: Field) -> bool {
        self.locations[field as usize].length > 0
    }

    pub fn get_format(&self, field: Field) -> Format {
        self.formats[field as usize]
    }

    /// Returns the records in `rows`. The template must have no variable-length field.
    pub fn create_run<'a>(&'a self, rows: &'a [u8]) -> RecordRun<'a> {
        RecordRun { locations: &self.locations, rows: rows.chunks_exact(self.min_record_length) }
    }

    /// Calls `visit` for the runs of records in the body of a set, and returns the number of
    /// records, or `None` if one is truncated. A remainder shorter than any record is padding.
    pub fn visit_runs(&self, mut body: &[u8], mut visit: impl FnMut(&RecordRun)) -> Option<u32> {
        if self.steps.is_empty() {
            let run = self.create_run(body);
            visit(&run);
            return Some(run.rows.len() as u32);
        }
        let mut locations = self.locations;
        let mut record_count = 0;
        while body.len() >= self.min_record_length {
            let length = self.locate_fields(body, &mut locations)?;
            let rows = body.split_off(..length)?.chunks_exact(length);
            visit(&RecordRun { locations: &locations, rows });
            record_count += 1;
        }
        Some(record_count)
    }

    /// Locates the fields of a record with variable-length fields (RFC 7011 section 7), and
    /// returns its length.
    fn locate_fields(&self, bytes: &[u8], locations: &mut Locations) -> Option<usize> {
        let mut cursor = Cursor(bytes);
        for &(mut length, field) in &self.steps {
            if length == VARIABLE_LENGTH {
                length = match cursor.read_u8()? {
                    255 => cursor.read_u16()?,
                    short_length => short_length.into(),
                };
            }
            if let Some(field) = field {
                let offset = (bytes.len() - cursor.0.len()) as u32;
                locations[field as usize] = Location { offset, length: length.into() };
            }
            cursor.skip_bytes(length.into())?;
        }
        Some(bytes.len() - cursor.0.len())
    }
}
