//! One module per subcommand.

pub mod benchmark;
pub mod cluster;
pub mod demo;
pub mod evaluate;
pub mod generate;
pub mod replay;
