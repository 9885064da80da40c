//! A MaxMind DB file with AS numbers, countries or both.

use std::fs::File;
use std::io::{self, Read};
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, ensure};
use flate2::read::GzDecoder;
use maxminddb::{LookupResult, PathElement, Reader};

use super::{Asn, Country, Origin};

/// The largest free database, DB-IP's of cities, has 130 MB.
const MAX_DATABASE_BYTES: u64 = 1 << 30;
const MAX_NAME_LENGTH: usize = 128;
/// A database has a field if one of its first so many networks has it.
const PROBED_NETWORK_COUNT: usize = 10_000;

/// The paths of each field, in order of precedence: those of GeoLite2 and DB-IP, then IPinfo's.
const ASN_PATHS: [&[&str]; 3] =
    [&["autonomous_system_number"], &["traits", "autonomous_system_number"], &["asn"]];
const NAME_PATHS: [&[&str]; 4] = [
    &["autonomous_system_organization"],
    &["traits", "autonomous_system_organization"],
    &["as_name"],
    &["name"],
];
const COUNTRY_PATHS: [&[&str]; 4] = [
    &["country", "iso_code"],
    &["registered_country", "iso_code"],
    &["country_code"],
    &["country"],
];

pub(super) type Record<'a> = LookupResult<'a, Vec<u8>>;

/// It is held in memory, so an update of the file cannot disturb a lookup.
pub(super) struct Database {
    reader: Reader<Vec<u8>>,
    pub has_asns: bool,
    pub has_countries: bool,
}

impl Database {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let name = path.display();
        let bytes = read_unpacked(path).with_context(|| format!("cannot read {name}"))?;
        let reader = Reader::from_source(bytes)
            .with_context(|| format!("{name} is not a complete MaxMind DB (.mmdb) file"))?;
        let (mut has_asns, mut has_countries) = (false, false);
        for record in reader.networks(Default::default())?.take(PROBED_NETWORK_COUNT).flatten() {
            let Origin { asn, country, .. } = decode_record(&record);
            has_asns |= asn.is_some();
            has_countries |= country.is_some();
        }
        ensure!(
            has_asns || has_countries,
            "{name}, of the type {:?}, has neither AS numbers nor country codes in the layout of \
             GeoLite2, DB-IP or IPinfo",
            reader.metadata().database_type
        );
        Ok(Self { reader, has_asns, has_countries })
    }

    pub fn find_record(&self, address: IpAddr) -> Option<Record<'_>> {
        self.reader.lookup(address).ok().filter(LookupResult::has_data)
    }
}

/// The vendors' downloads are `.mmdb`, `.mmdb.gz` and `.tar.gz`.
fn read_unpacked(path: &Path) -> anyhow::Result<Vec<u8>> {
    let (file, name) = (File::open(path)?, path.to_string_lossy().to_lowercase());
    if name.ends_with(".tar.gz") {
        let mut decoder = GzDecoder::new(file);
        let bytes = extract_database(&mut decoder)?;
        // The checksum follows the end of the archive.
        let rest_bytes = io::copy(&mut decoder.take(MAX_DATABASE_BYTES + 1), &mut io::sink())?;
        ensure!(rest_bytes <= MAX_DATABASE_BYTES, "it has over {MAX_DATABASE_BYTES} bytes");
        return Ok(bytes);
    }
    if name.ends_with(".gz") { read_bounded(GzDecoder::new(file)) } else { read_bounded(file) }
}

fn extract_database(archive: impl Read) -> anyhow::Result<Vec<u8>> {
    for entry in tar::Archive::new(archive).entries()? {
        let entry = entry?;
        if entry.path_bytes().ends_with(b".mmdb") {
            return read_bounded(entry);
        }
    }
    anyhow::bail!("the archive has no .mmdb file")
}

fn read_bounded(input: impl Read) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    input.take(MAX_DATABASE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_DATABASE_BYTES, "it has over {MAX_DATABASE_BYTES} bytes");
    bytes.shrink_to_fit();
    Ok(bytes)
}

/// Returns the fields other than `tags`. One that is damaged, empty or of another type is unknown.
pub(super) fn decode_record(record: &Record) -> Origin {
    fn decode_field<'a, T: serde::Deserialize<'a>>(
        record: &Record<'a>,
        path: &[&str],
    ) -> Option<T> {
        let path = Vec::from_iter(path.iter().map(|key| PathElement::Key(key)));
        record.decode_path(&path).ok()?
    }
    let asn = ASN_PATHS.iter().find_map(|path| decode_field(record, path));
    let asn = asn.filter(|&asn| asn != Asn(0));
    let name: Option<&str> = NAME_PATHS.iter().find_map(|path| decode_field(record, path));
    let name = name.filter(|_| asn.is_some()).map(|name| {
        let printable = name.chars().map(|it| if it.is_control() { ' ' } else { it });
        printable.take(MAX_NAME_LENGTH).collect::<String>().trim().to_owned()
    });
    Origin {
        asn,
        as_name: name.filter(|name| !name.is_empty()),
        country: COUNTRY_PATHS.iter().find_map(|path| decode_field::<Country>(record, path)),
        tags: Vec::new(),
    }
}
