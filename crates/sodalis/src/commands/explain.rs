//! `sodalis explain`.

use ipnet::IpNet;
use sodalis_blocklist::{Action, BlocklistEntry, Evidence, parse_prefix};
use sodalis_gateway::http::{Explanation, OwnVote, Release};
use sodalis_history::{AddressHistory, PrefixReleases, Releases};
use ureq::http::Method;

use super::allowlist::format_entry;
use crate::gateway_client::GatewayArguments;

const MAX_PRINTED_ROW_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// The source address or prefix to look up
    #[arg(value_parser = parse_prefix)]
    address: IpNet,
    #[command(flatten)]
    gateway: GatewayArguments,
    /// How many of the newest epochs to search for signed releases [default: the blocklist's expiry period]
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
    print_policy(arguments.address, &explanation);
    explanation.origin.as_ref().inspect(|origin| println!("  Origin: {origin}"));
    print_history(&explanation.history);
    let is_host =
        sodalis_sketch::Prefix::from_network(explanation.host).is_some_and(|p| p.level.is_host());
    if is_host || !explanation.releases.is_empty() {
        print_releases(&explanation);
    }
    if is_host {
        print_own_evidence(&explanation);
    }
    Ok(())
}

fn print_policy(prefix: IpNet, Explanation { policy, history, .. }: &Explanation) {
    let address = sodalis_blocklist::format_address_or_prefix(prefix);
    let Some(blocklist) = &policy.blocklist else {
        return println!("{address}: the gateway is still reading its ledger");
    };
    if let Some(entry) = &policy.entry {
        print_entry(&address, entry);
    } else if policy.entry_count > 0 {
        println!("{address} is not listed as a whole; entries inside it: {}", policy.entry_count);
        for entry in policy.entries.iter().take(MAX_PRINTED_ROW_COUNT) {
            println!("  {} until {:.0}: {}", entry.prefix, entry.expires, entry.action.get_name());
        }
    } else {
        println!("{address} is not in the blocklist");
    }
    for path in &policy.enforcing_outputs {
        println!("  Enforced by the output {}.", path.display());
    }
    if policy.entry_count > 0 && !blocklist.enforce && policy.enforcing_outputs.is_empty() {
        println!("  This is a dry run: nothing is dropped until blocklist.enforce is true.");
    }
    for protection in policy.protections.iter().take(MAX_PRINTED_ROW_COUNT) {
        println!("  {} is protected: {}", protection.prefix, protection.reason);
    }
    policy.allowlist.iter().for_each(|entry| println!("  Allowlist: {}", format_entry(entry)));
    if policy.entry_count == 0
        && policy.protections.is_empty()
        && (history.total.is_some() || history.enclosing_source.is_some())
    {
        println!(
            "  The policy lists released {} of at least {} members for {} s; {} are over its limit.",
            if policy.include_prefixes { "hosts and prefixes" } else { "hosts" },
            policy.min_members,
            policy.expiry_seconds,
            blocklist.omitted_count
        );
    }
    if blocklist.stale {
        println!(
            "  The blocklist is stale: the newest epoch is failed, withheld or overdue, \
             or has too few contributors for min_members."
        );
    }
}

fn print_entry(address: &str, entry: &BlocklistEntry) {
    let action = match entry.action {
        Action::Block => "block",
        Action::RateLimit => "limit the rate of its reflected traffic",
        Action::Monitor => "monitor only, because it may be a reflector",
    };
    println!("{address} is listed as {} until {:.0}: {action}", entry.prefix, entry.expires);
    println!("  Listed since {:.0}, for: {}", entry.since, format_evidence(&entry.evidence));
    if entry.spoofable {
        println!("  The evidence is spoofable: another sender may have used this address.");
    }
}

fn format_evidence(evidence: &Evidence) -> String {
    format!("{}+ members  {}", evidence.min_members, evidence.format_flags())
}

fn print_history(history: &AddressHistory) {
    let Some(searched) = &history.searched else { return };
    println!("\nHistory from {} to {}", searched.start, searched.end);
    for period in &history.missing {
        println!(
            "  except {} to {}, whose results were no longer available",
            period.start, period.end
        );
    }
    let format_period = |Releases { first_seen, last_seen, .. }: &Releases| {
        format!("first seen {first_seen}, last seen {last_seen}")
    };
    match &history.total {
        Some(total) => println!("  {}: {}", history.prefix, format_period(total)),
        None => println!("  {} was never released", history.prefix),
    }
    for day in &history.days {
        let counts = day.releases.counts;
        println!(
            "  {}  {:4} epochs  {}",
            day.date,
            counts.epoch_count,
            format_evidence(&counts.evidence)
        );
    }
    if let Some(source) = history.enclosing_source.as_ref().filter(|_| history.total.is_none()) {
        println!("  Its prefix {} was: {}", source.prefix, format_period(&source.releases));
    }
    for (heading, count, rows) in [
        ("Released hosts inside it", history.host_count, &history.hosts),
        ("Released neighbours", history.neighbor_count, &history.neighbors),
    ] {
        if rows.iter().any(|row| row.prefix != history.prefix) {
            println!("  {heading}: {count}");
            for PrefixReleases { prefix, releases } in rows.iter().take(MAX_PRINTED_ROW_COUNT) {
                println!(
                    "    {prefix}  {} epochs, {}",
                    releases.counts.epoch_count,
                    format_period(releases)
                );
            }
        }
    }
}

fn print_releases(Explanation { releases, searched_epoch_count, .. }: &Explanation) {
    println!("\nReleased in {} of the last {searched_epoch_count} epochs", releases.len());
    let omitted_count = releases.len().saturating_sub(MAX_PRINTED_ROW_COUNT);
    if omitted_count > 0 {
        println!("  ({omitted_count} earlier ones are in the output of --json)");
    }
    for Release { epoch, start, hash, signed_by, source } in &releases[omitted_count..] {
        let (prefix, evidence) =
            Evidence::list_hosts(source).next().unwrap_or((source.prefix, source.into()));
        let signers: Vec<_> = signed_by.iter().map(ToString::to_string).collect();
        println!(
            "  {epoch}  {start}  {prefix}  {}  entry {hash:?} signed by {}",
            format_evidence(&evidence),
            signers.join(", ")
        );
    }
}

fn print_own_evidence(Explanation { host, own_evidence, .. }: &Explanation) {
    println!("\nThis member's own evidence");
    let probe_count = own_evidence.window_probe_count;
    let bound = if probe_count > 0 { "at least " } else { "" };
    println!("  {host} sent {bound}{probe_count} probes to unused space in the scan window");
    println!("  probes of used space and flood packets are not part of that count");
    for OwnVote { kind, vector, estimated_packets } in &own_evidence.votes {
        let vector = vector.map(|vector| format!("{vector} ")).unwrap_or_default();
        println!(
            "  reported its prefix in the last epoch: {vector}{kind}, {estimated_packets} packets"
        );
    }
}
