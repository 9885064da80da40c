//! Test clusters, in which one directory holds the keys of every party.
//!
//! [`ClusterDirectory::create_at_path`] writes a cluster's files. [`Supervisor::start_processes`] runs the processes
//! of one machine.

mod arguments;
mod directory;
mod http;
mod keys;
mod ports;
mod supervisor;
mod temporary;
mod topology;
mod traffic;

pub use arguments::{ClusterArguments, ClusterSpecification, Settings, parse_group_count};
pub use directory::ClusterDirectory;
pub use http::{ResultStream, create_http_agent, fetch_text};
pub use supervisor::{ProcessList, RunningProcess, ShutdownSignal, Supervisor, bind_to_supervisor};
pub use topology::{Hosts, Process, Role};
pub use traffic::{TrafficArguments, send_feed};
