//! Templates and options outside a decoder, on disk.

use serde::{Deserialize, Serialize};

use super::domain::Domain;
use super::keys::{DomainKey, TemplateKey};
use super::options::{DomainOptions, SamplingProperties};
use super::template::Definition;
use super::{NETFLOW9_LIFETIME_MILLIS, TemplatedDecoder};

/// The templates and options that a [`Decoder`](crate::Decoder) has learned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedTemplates {
    templates: Vec<(TemplateKey, Definition)>,
    domains: Vec<(DomainKey, DomainOptions)>,
    /// The options of each source port.
    ports: Vec<((DomainKey, u16), DomainOptions)>,
    /// Those of each source port, and for `None` those of the domain.
    properties: Vec<((DomainKey, Option<u16>), SamplingProperties)>,
}

impl SavedTemplates {
    pub fn has_templates(&self) -> bool {
        !self.templates.is_empty()
    }

    /// Discards the templates, because an outdated one decodes wrong addresses. An outdated
    /// sampling interval is more accurate than none, so each applies until its exporter announces
    /// one, or has failed to for the lifetime of a template.
    pub fn mark_stale(&mut self, now_unix_millis: u64) {
        self.templates.clear();
        let port_options = self.ports.iter_mut().map(|(_, options)| options);
        for options in self.domains.iter_mut().map(|(_, options)| options).chain(port_options) {
            options.mark_stale(now_unix_millis + NETFLOW9_LIFETIME_MILLIS);
        }
    }
}

impl TemplatedDecoder {
    /// Returns the latest templates and options.
    pub fn save_templates(&self) -> SavedTemplates {
        let templates = (self.templates.iter_entries())
            .map(|(key, cached)| (*key, cached.template.definition.clone()))
            .collect();
        let mut saved = SavedTemplates { templates, ..Default::default() };
        for (&key, domain) in self.domains.iter_entries().chain(self.shared_samplers.iter_entries())
        {
            saved.domains.push((key, domain.fallback.copy_persistent()));
            let ports = domain.ports.iter();
            saved.ports.extend(
                ports.map(|(&number, port)| ((key, number), port.options.copy_persistent())),
            );
            let ports = domain.ports.iter().map(|(&number, port)| (Some(number), &port.options));
            for (port, DomainOptions { properties, .. }) in ports.chain([(None, &domain.fallback)])
            {
                if *properties != SamplingProperties::default() {
                    saved.properties.push(((key, port), properties.clone()));
                }
            }
        }
        saved.properties.sort_by_key(|(key, _)| *key);
        saved.ports.sort_by_key(|(key, _)| *key);
        saved.templates.sort_by_key(|(key, _)| *key);
        saved.domains.sort_by_key(|(key, _)| *key);
        saved
    }

    /// Restores what an earlier process has saved, which has also counted the flows so far.
    pub fn restore_templates(&mut self, saved: SavedTemplates) {
        self.flows.history.is_restarted = saved != SavedTemplates::default();
        for (key, definition) in saved.templates {
            // An invalid template is reported when its exporter sends it again.
            let _ = self.insert_template(key, definition, None);
        }
        let shared_keys = saved.domains.iter().map(|(key, _)| *key);
        let shared_keys = Vec::from_iter(shared_keys.filter(|key| key.domain_id.is_none()));
        for (key, options) in saved.domains {
            self.get_or_insert_domain(key).fallback = options;
        }
        for ((key, port), options) in saved.ports {
            self.get_or_insert_domain(key).get_or_insert_port(port, 0).options = options;
        }
        for ((key, port), properties) in saved.properties {
            let domain = self.get_or_insert_domain(key);
            match port {
                Some(port) => domain.get_or_insert_port(port, 0).options.properties = properties,
                None => domain.fallback.properties = properties,
            }
        }
        // Files of 0.2.0 share the samplers of ports with flows.
        for key in shared_keys {
            self.get_or_insert_domain(key).restrict_fallback();
        }
    }

    fn get_or_insert_domain(&mut self, key: DomainKey) -> &mut Domain {
        let is_shared = key.domain_id.is_none();
        let domains = if is_shared { &mut self.shared_samplers } else { &mut self.domains };
        domains.get_or_insert_with(key, Domain::default)
    }
}
