//! The detection rules, through the public API.

mod allowlist;
mod baselines;
mod flood_rule;
mod flood_traffic;
mod innocents;
mod intent;
mod known_leaks;
mod limit_probers;
mod memory_limit;
mod missed_floods;
mod omission;
mod ordinary_day;
mod ordinary_senders;
mod parallelism;
mod preparation;
mod prober;
mod probing;
mod reference;
mod scan_patterns;
mod scan_rule;
mod scenario;
mod settings;
mod small_spoofing;
mod spoofing;
mod traffic;
mod used_space;
