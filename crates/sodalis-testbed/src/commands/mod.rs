//! One module per subcommand.

pub mod benchmark;
pub mod cluster;
pub mod demo;
pub mod generate;
