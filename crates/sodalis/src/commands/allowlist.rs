//! `sodalis allowlist`.

use anyhow::Context;
use ipnet::IpNet;
use sodalis_blocklist::{AllowlistEntry, AllowlistRequest, parse_prefix};
use ureq::http::Method;

use crate::administration::prefixes::PrefixArguments;
use crate::gateway_client::GatewayArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    gateway: GatewayArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Stop blocking addresses or prefixes at once, and reporting them from the next epoch on
    Add {
        #[command(flatten)]
        prefixes: PrefixArguments,
        /// Why, for the next operator who reads the list
        #[arg(long)]
        reason: String,
        /// When the entry ends, such as 90m, 12h or 7d [default: never]
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        expires: Option<u32>,
    },
    /// Remove an entry
    Remove {
        /// An address or prefix
        #[arg(value_parser = parse_prefix)]
        prefix: IpNet,
    },
    /// Print the entries that have not expired
    List,
}

pub fn run_command(Arguments { gateway, action }: Arguments) -> anyhow::Result<()> {
    match action {
        Action::Add { prefixes, reason, expires } => {
            let create_request = |prefix: IpNet| AllowlistRequest {
                prefix: prefix.to_string(),
                reason: reason.clone(),
                expires_in_seconds: expires,
            };
            let requests =
                Vec::from_iter(prefixes.read_prefixes()?.into_iter().map(create_request));
            let entries: Vec<_> =
                gateway.call_api(Method::PATCH, "/v1/allowlist", Some(&requests))?;
            entries.iter().for_each(|entry| println!("added {}", format_entry(entry)));
        }
        Action::Remove { prefix } => {
            let path = format!("/v1/allowlist/{prefix}");
            let entry = gateway.call_api(Method::DELETE, &path, None::<&()>)?;
            println!("removed {}", format_entry(&entry));
        }
        Action::List => {
            let entries: Vec<_> = gateway.call_api(Method::GET, "/v1/allowlist", None::<&()>)?;
            entries.iter().for_each(|entry| println!("{}", format_entry(entry)));
        }
    }
    Ok(())
}

pub fn format_entry(AllowlistEntry { prefix, reason, expires, .. }: &AllowlistEntry) -> String {
    let expiry = expires.map_or("permanent".to_owned(), |time| format!("until {time:.0}"));
    format!("{prefix} ({expiry}): {reason}")
}

fn parse_seconds(text: &str) -> anyhow::Result<u32> {
    let seconds = sodalis_host::parse_duration(text)?.as_secs();
    seconds.try_into().context("expected at most 100 years")
}
