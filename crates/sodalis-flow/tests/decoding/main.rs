//! Tests of the public API, on exports that the tests encode themselves.

mod captures;
mod continued_flows;
mod exporters;
mod file_variants;
mod files;
mod inference;
mod misread_feeds;
mod nfdump_intervals;
mod normalization;
mod options_lifetime;
mod partial_fields;
mod properties;
mod samples;
mod selection;
mod support;
mod templates;
