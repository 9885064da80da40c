//! The names of the output formats.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// One prefix a line, for the entries whose action is `block`.
    Text,
    #[default]
    Json,
    /// RFC 4180, with a header.
    Csv,
    /// One MISP event.
    Misp,
    /// A script for `nft -f`.
    Nftables,
    /// BIRD 2 blackhole routes.
    Bird,
    /// BIRD 2 FlowSpec routes.
    Flowspec,
    /// A script for `/import` on RouterOS 7.
    Routeros,
}
