//! Tests of the public API, on exports that the tests encode themselves.

mod agent_drops;
mod byte_layers;
mod captures;
mod continued_flows;
mod double_metering;
mod exporters;
mod file_variants;
mod files;
mod flow_sampling;
mod identity;
mod inference;
mod misread_feeds;
mod nfdump_intervals;
mod normalization;
mod options_lifetime;
mod partial_fields;
mod properties;
mod record_times;
mod samples;
mod selection;
mod support;
mod templates;
