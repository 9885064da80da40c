//! The AS, country and tags of an address, from the member's local files. No lookup uses the network.

mod database;
mod origin;
mod tags;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use foldhash::HashMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_host::{ListKind, read_prefix_list};

use self::database::{Database, decode_record};
pub use self::origin::{Asn, Country, Origin};
use self::tags::{MAX_TAG_COUNT, TagIndex, TagMask};
use crate::canonicalize_prefix;

const MAX_DATABASE_COUNT: usize = 4;
const MAX_TAG_LENGTH: usize = 40;

/// The `[enrichment]` table of `gateway.toml`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EnrichmentSettings {
    /// MaxMind DB files. The first that knows an address's AS or country supplies it.
    databases: Paths,
    /// The prefix lists of each tag.
    tags: BTreeMap<String, Paths>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a path or a list of paths")]
enum Paths {
    One(PathBuf),
    Several(Vec<PathBuf>),
}

impl Default for Paths {
    fn default() -> Self {
        Self::Several(Vec::new())
    }
}

impl Paths {
    fn as_slice(&self) -> &[PathBuf] {
        match self {
            Self::One(path) => std::slice::from_ref(path),
            Self::Several(paths) => paths,
        }
    }

    fn as_mut_slice(&mut self) -> &mut [PathBuf] {
        match self {
            Self::One(path) => std::slice::from_mut(path),
            Self::Several(paths) => paths,
        }
    }
}

impl EnrichmentSettings {
    pub fn list_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.tags.values_mut().chain([&mut self.databases]).flat_map(Paths::as_mut_slice)
    }

    pub fn validate_fields(&self) -> anyhow::Result<()> {
        let (database_count, tag_count) = (self.databases.as_slice().len(), self.tags.len());
        ensure!(
            database_count <= MAX_DATABASE_COUNT,
            "enrichment.databases has {database_count} files, expected at most {MAX_DATABASE_COUNT}"
        );
        ensure!(
            tag_count <= MAX_TAG_COUNT,
            "enrichment.tags has {tag_count} tags, expected at most {MAX_TAG_COUNT}"
        );
        for name in self.tags.keys() {
            ensure!(
                name.len() <= MAX_TAG_LENGTH
                    && name.starts_with(|first: char| first.is_ascii_alphanumeric())
                    && name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it)),
                "the tag {name:?} must start with a letter or digit, and have at most \
                 {MAX_TAG_LENGTH} letters, digits, dots, hyphens and underscores"
            );
        }
        Ok(())
    }

    pub fn has_databases(&self) -> bool {
        !self.databases.as_slice().is_empty()
    }

    pub fn list_tags(&self) -> Vec<String> {
        self.tags.keys().cloned().collect()
    }

    /// Fails for an undefined tag, with which a policy would silently select the wrong entries.
    pub fn check_tag(&self, name: &str) -> anyhow::Result<()> {
        let tags = self.list_tags();
        ensure!(
            self.tags.contains_key(name),
            "the tag {name:?} is not in enrichment.tags, {tags:?}"
        );
        Ok(())
    }
}

/// The contents of the files that [`EnrichmentSettings`] name.
#[derive(Default)]
pub struct Enrichment {
    pub settings: EnrichmentSettings,
    databases: Vec<Database>,
    tags: TagIndex,
}

/// Compares identities, so that a cache tells the files before and after a reload apart.
impl PartialEq for Enrichment {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Enrichment {
    pub fn read_files(settings: &EnrichmentSettings) -> anyhow::Result<Self> {
        settings.validate_fields()?;
        let databases = settings.databases.as_slice().iter().map(|path| Database::read_file(path));
        let databases = databases.collect::<anyhow::Result<_>>().context("enrichment.databases")?;
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for (name, paths) in &settings.tags {
            let list = lists.entry(name.clone()).or_default();
            for path in paths.as_slice() {
                let prefixes = read_prefix_list(path, ListKind::Annotated)
                    .context(format!("enrichment.tags.{name}"))?;
                list.extend(prefixes.iter().map(|prefix| canonicalize_prefix(prefix.trunc())));
            }
        }
        Ok(Self { settings: settings.clone(), databases, tags: TagIndex::new(lists) })
    }

    pub fn has_asns(&self) -> bool {
        self.databases.iter().any(|database| database.has_asns)
    }

    pub fn has_countries(&self) -> bool {
        self.databases.iter().any(|database| database.has_countries)
    }

    pub fn is_configured(&self) -> bool {
        !self.databases.is_empty() || !self.tags.lists.is_empty()
    }

    /// Returns disjoint prefixes in ascending order.
    pub fn get_tagged_prefixes(&self, tag: &str) -> &[IpNet] {
        self.tags.lists.get(tag).map_or(&[], Vec::as_slice)
    }

    /// Returns a function that gives the origin of a prefix, or `None` if no file is configured. The
    /// AS and country are those of its first address, and the tags those of any of its addresses.
    pub fn create_lookup(&self) -> impl FnMut(IpNet) -> Option<&'static Origin> {
        // By the offsets of the records, so that each is decoded once.
        let mut cache = HashMap::<([Option<usize>; MAX_DATABASE_COUNT], TagMask), _>::default();
        move |prefix| {
            self.is_configured().then(|| {
                let records: [_; MAX_DATABASE_COUNT] = std::array::from_fn(|index| {
                    self.databases.get(index)?.find_record(prefix.network())
                });
                let offsets = records.each_ref().map(|record| record.as_ref()?.offset());
                let mask = self.tags.find_mask(prefix);
                *cache.entry((offsets, mask)).or_insert_with(|| {
                    let mut origin =
                        Origin { tags: self.tags.list_names(mask), ..Origin::default() };
                    for fields in records.iter().flatten().map(decode_record) {
                        if origin.asn.is_none() {
                            (origin.asn, origin.as_name) = (fields.asn, fields.as_name);
                        }
                        origin.country = origin.country.or(fields.country);
                    }
                    origin.intern_value()
                })
            })
        }
    }
}
