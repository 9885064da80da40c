//! What a prober learns from which of its own prefixes a member keeps.
//!
//! The ignored tests print the figures of `docs/concepts/privacy.md`:
//! `cargo test --release -p sodalis-sketch measure -- --ignored --nocapture`.

mod botnets;
mod capacities;
mod counts;
mod documented_limits;
mod instruction_sets;
mod large_layout;
mod long_runs;
mod member;
mod table_seeds;
