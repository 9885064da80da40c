//! Tests of the path from datagrams and counts to a member's report.

mod close_timeout;
mod exporters;
mod intake;
mod link;
mod logins;
mod losses;
mod missing_flows;
mod settings;
mod sockets;
mod stored_formats;
mod support;
mod unconfirmed_time;
mod versions;
mod window_file;
