//! What the member's local files say about an address.

use std::collections::HashSet;
use std::fmt;
use std::io::{self, Write};
use std::str::FromStr;
use std::sync::LazyLock;

use parking_lot::Mutex;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// Every distinct value that this process has used. Their number is bounded by the records of the
/// databases and the overlaps of the lists, whatever the results contain.
static INTERNED_ORIGINS: LazyLock<Mutex<HashSet<&'static Origin>>> = LazyLock::new(Mutex::default);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    pub asn: Option<Asn>,
    /// Text from a third party, without control characters.
    pub as_name: Option<String>,
    pub country: Option<Country>,
    /// In ascending order.
    pub tags: Vec<String>,
}

impl Origin {
    pub const CSV_HEADER: &str = "asn,as_name,country,tags";

    /// Returns the one shared copy of `self`, so that a blocklist entry needs only a pointer.
    pub fn intern_value(self) -> &'static Self {
        let mut origins = INTERNED_ORIGINS.lock();
        origins.get(&self).copied().unwrap_or_else(|| {
            let origin = Box::leak(Box::new(self));
            origins.insert(origin);
            origin
        })
    }

    /// Writes the columns of [`Self::CSV_HEADER`], each after a comma.
    pub fn write_csv_columns(&self, output: &mut impl Write) -> io::Result<()> {
        write!(output, ",")?;
        self.asn.map_or(Ok(()), |asn| write!(output, "{}", asn.0))?;
        write!(output, ",")?;
        if let Some(name) = &self.as_name {
            // A spreadsheet evaluates a cell that starts with one of these, even inside quotes.
            let prefix = if name.starts_with(['=', '+', '-', '@']) { "'" } else { "" };
            write!(output, "\"{prefix}{}\"", name.replace('"', "\"\""))?;
        }
        write!(output, ",")?;
        self.country.map_or(Ok(()), |country| write!(output, "{country}"))?;
        write!(output, ",{}", self.tags.join(" "))
    }

    pub(crate) fn deserialize_interned<'de, D: Deserializer<'de>>(
        input: D,
    ) -> Result<Option<&'static Self>, D::Error> {
        Ok(Option::deserialize(input)?.map(Self::intern_value))
    }
}

/// Such as `AS64500 Example Net, NL, tagged research`.
impl fmt::Display for Origin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.as_name.as_ref().map(|name| format!(" {name}")).unwrap_or_default();
        let parts = [
            self.asn.map(|asn| format!("{asn}{name}")),
            self.country.map(|country| country.to_string()),
            (!self.tags.is_empty()).then(|| format!("tagged {}", self.tags.join(" "))),
        ];
        match Vec::from_iter(parts.into_iter().flatten()) {
            parts if parts.is_empty() => formatter.write_str("in no database or list"),
            parts => formatter.write_str(&parts.join(", ")),
        }
    }
}

/// An autonomous system number. It is read from `64500` or `"AS64500"`, and written as a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Asn(pub u32);

impl FromStr for Asn {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let upper_case = text.trim().to_ascii_uppercase();
        let digits = upper_case.strip_prefix("AS").unwrap_or(&upper_case).trim_start();
        let describe_error = |_| format!("expected an AS number such as AS64500, got {text:?}");
        digits.parse().map(Self).map_err(describe_error)
    }
}

impl fmt::Display for Asn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "AS{}", self.0)
    }
}

impl<'de> Deserialize<'de> for Asn {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "expected an AS number such as 64500")]
        enum Spelling {
            Number(u32),
            Text(String),
        }
        match Spelling::deserialize(input)? {
            Spelling::Number(number) => Ok(Self(number)),
            Spelling::Text(text) => text.parse().map_err(D::Error::custom),
        }
    }
}

/// An ISO 3166-1 alpha-2 code, in upper case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Country([u8; 2]);

impl TryFrom<String> for Country {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.trim().to_ascii_uppercase().as_bytes() {
            b"UK" => Ok(Self(*b"GB")),
            &[first @ b'A'..=b'Z', second @ b'A'..=b'Z'] => Ok(Self([first, second])),
            _ => Err(format!("expected a country code of two letters such as NL, got {text:?}")),
        }
    }
}

impl fmt::Display for Country {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", char::from(self.0[0]), char::from(self.0[1]))
    }
}

impl Serialize for Country {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
