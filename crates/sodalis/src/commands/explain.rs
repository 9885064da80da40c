//! `sodalis explain`.

use std::net::IpAddr;

use sodalis_blocklist::{Action, BlocklistEntry};
use sodalis_gateway::http::{Explanation, OwnVote, Release};
use ureq::http::Method;

use super::allowlist::format_entry;
use crate::gateway_client::GatewayArguments;

const MAX_PRINTED_RELEASE_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// The source address to look up
    address: IpAddr,
    #[command(flatten)]
    gateway: GatewayArguments,
    /// How many of the newest epochs to search [default: the blocklist's expiry period]
    #[arg(long, value_name = "N")]
    epochs: Option<u64>,
    /// Print the complete answer as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let query = arguments.epochs.map(|count| format!("?epochs={count}")).unwrap_or_default();
    let path = format!("/v1/explain/{}{query}", arguments.address);
    let explanation: Explanation = arguments.gateway.call_api(Method::GET, &path, None::<&()>)?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&explanation)?);
        return Ok(());
    }
    print_policy(&explanation);
    print_releases(&explanation);
    print_own_evidence(&explanation);
    Ok(())
}

fn print_policy(Explanation { address, policy, releases, .. }: &Explanation) {
    let Some(blocklist) = &policy.blocklist else {
        return println!("{address}: the gateway is still reading its ledger");
    };
    if let Some(entry) = &policy.entry {
        print_entry(*address, entry);
        if !blocklist.enforce {
            println!("  This is a dry run: nothing is dropped until blocklist.enforce is true.");
        }
    } else {
        println!("{address} is not in the blocklist");
    }
    for protection in &policy.protections {
        println!("  {} is protected: {}", protection.prefix, protection.reason);
    }
    policy.allowlist.iter().for_each(|entry| println!("  Allowlist: {}", format_entry(entry)));
    if policy.entry.is_none() && policy.protections.is_empty() && !releases.is_empty() {
        println!(
            "  The policy lists released {} of at least {} members for {} s; {} are over its limit.",
            if policy.include_prefixes { "hosts and prefixes" } else { "hosts" },
            policy.min_members,
            policy.expiry_seconds,
            blocklist.omitted_count
        );
    }
    if blocklist.stale {
        println!("  The blocklist is stale: the newest epoch is failed, withheld or overdue.");
    }
}

fn print_entry(address: IpAddr, entry: &BlocklistEntry) {
    let action = match entry.action {
        Action::Block => "block",
        Action::RateLimit => "limit the rate of its reflected traffic",
        Action::Monitor => "monitor only, because it may be a reflector",
    };
    println!("{address} is listed as {} until {:.0}: {action}", entry.prefix, entry.expires);
    if entry.spoofable {
        println!("  The evidence is spoofable: another sender may have used this address.");
    }
}

fn print_releases(Explanation { releases, searched_epoch_count, .. }: &Explanation) {
    println!("\nReleased in {} of the last {searched_epoch_count} epochs", releases.len());
    let omitted_count = releases.len().saturating_sub(MAX_PRINTED_RELEASE_COUNT);
    if omitted_count > 0 {
        println!("  ({omitted_count} earlier ones are in the output of --json)");
    }
    for Release { epoch, start, hash, signed_by, source } in &releases[omitted_count..] {
        let prefix = source.hosts.first().unwrap_or(&source.prefix);
        let labels: Vec<_> = (source.services.iter_flags().map(|service| service.to_string()))
            .chain(source.vectors.iter_flags().map(|vector| vector.to_string()))
            .chain(source.kinds.iter_flags().map(|kind| kind.to_string()))
            .collect();
        let signers: Vec<_> = signed_by.iter().map(ToString::to_string).collect();
        println!(
            "  {epoch}  {start}  {prefix}  {}+ members  {}  entry {hash:?} signed by {}",
            source.min_members,
            labels.join(" "),
            signers.join(", ")
        );
    }
}

fn print_own_evidence(Explanation { host, own_evidence, .. }: &Explanation) {
    println!("\nThis member's own evidence");
    let probe_count = own_evidence.window_probe_count;
    let bound = if probe_count > 0 { "at least " } else { "" };
    println!("  {host} sent {bound}{probe_count} probes in the scan window");
    for OwnVote { kind, vector, estimated_packets } in &own_evidence.votes {
        let vector = vector.map(|vector| format!("{vector} ")).unwrap_or_default();
        println!(
            "  reported its prefix in the last epoch: {vector}{kind}, {estimated_packets} packets"
        );
    }
}
