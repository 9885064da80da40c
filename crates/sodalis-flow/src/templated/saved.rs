//! Templates and options outside a decoder: on disk, or from a lookahead in a file.

use serde::{Deserialize, Serialize};

use super::options::DomainOptions;
use super::template::{Definition, Template};
use super::{CachedTemplate, DomainKey, NETFLOW9_LIFETIME_MILLIS, TemplateKey, TemplatedDecoder};

/// The templates and options that a [`Decoder`](crate::Decoder) has learned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedTemplates {
    templates: Vec<(TemplateKey, Definition)>,
    domains: Vec<(DomainKey, DomainOptions)>,
}

impl SavedTemplates {
    /// Discards the templates, because an outdated one decodes wrong addresses. An outdated
    /// sampling interval is more accurate than none, so each applies until its exporter announces
    /// one, or has failed to for the lifetime of a template.
    pub fn mark_stale(&mut self, now_unix_millis: u64) {
        self.templates.clear();
        for (_, options) in &mut self.domains {
            options.mark_stale(now_unix_millis + NETFLOW9_LIFETIME_MILLIS);
        }
    }
}

impl TemplatedDecoder {
    /// Returns the latest templates and options, or in a lookahead the first.
    pub fn save_templates(&self) -> SavedTemplates {
        let templates = match &self.first_definitions {
            Some(definitions) => (definitions.iter_entries())
                .map(|(key, definition)| (*key, definition.clone()))
                .collect(),
            None => (self.templates.iter_entries())
                .map(|(key, cached)| (*key, cached.template.definition.clone()))
                .collect(),
        };
        let domains = self.domains.iter_entries().map(|(key, options)| (*key, options.clone()));
        let mut saved = SavedTemplates { templates, domains: domains.collect() };
        saved.templates.sort_by_key(|(key, _)| *key);
        saved.domains.sort_by_key(|(key, _)| *key);
        saved
    }

    pub fn restore_templates(&mut self, saved: SavedTemplates) {
        for (key, definition) in saved.templates {
            if let Ok(template) = Template::compile_definition(key.template_id, definition) {
                self.templates
                    .insert_entry(key, CachedTemplate { template, refresh_unix_millis: None });
            }
        }
        for (key, options) in saved.domains {
            self.domains.insert_entry(key, options);
        }
    }
}
