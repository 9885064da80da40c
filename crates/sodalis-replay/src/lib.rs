//! The commands that read recorded flows: `evaluate` for one member, and `replay` for several
//! members on a local cluster.

pub mod commands;
mod recording;
mod replay;
