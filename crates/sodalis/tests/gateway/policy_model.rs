//! Every output against a model of the results, under random policies and exemptions.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use sodalis_sketch::{Source, Vector};

use crate::events::fetch_events;
use crate::support::*;

const ROUND_COUNT: usize = 12;
const EPOCH_COUNT_PER_ROUND: usize = 4;
const OUTPUT_FORMATS: [&str; 6] = ["bird", "csv", "flowspec", "misp", "nftables", "text"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Scan,
    SynFlood,
    Reflection,
    UnclassifiedFlood,
}

/// What one result states about a host, which is the only one in its source.
#[derive(Clone, Copy)]
struct Release {
    host: IpNet,
    behavior: Behavior,
    min_members: u16,
}

impl Release {
    fn create_source(self) -> Source {
        let host = self.host.addr().to_string();
        let source = match self.behavior {
            Behavior::Scan => create_scanner(&host),
            Behavior::SynFlood => create_flooder(&host, &[Vector::Syn]),
            Behavior::Reflection => create_flooder(&host, &[Vector::Ntp]),
            Behavior::UnclassifiedFlood => create_flooder(&host, &[]),
        };
        Source { min_members: self.min_members, ..source }
    }
}

#[derive(Debug)]
struct Policy {
    is_enforced: bool,
    includes_prefixes: bool,
    expiry_epoch_count: usize,
    min_members: u16,
    /// The only kind that the output files have.
    output_kind: Option<&'static str>,
}

struct Entry {
    action: &'static str,
    kinds: BTreeSet<&'static str>,
}

impl Policy {
    fn draw_policy(rng: &mut StdRng) -> Self {
        Self {
            is_enforced: rng.random_ratio(3, 4),
            includes_prefixes: rng.random(),
            expiry_epoch_count: *[3, 5, 10].choose(rng).unwrap(),
            min_members: *[3, 3, 5].choose(rng).unwrap(),
            output_kind: *[None, Some("scan"), Some("flood")].choose(rng).unwrap(),
        }
    }

    fn format_settings(&self) -> String {
        let filter = self.output_kind.map_or(String::new(), |kind| format!("kinds = ['{kind}']"));
        let outputs = OUTPUT_FORMATS.map(|name| {
            format!("{{ format = '{name}', path = '{name}', policy = {{ {filter} }} }}")
        });
        format!(
            "[blocklist]\nenforce = {}\ninclude_prefixes = {}\nexpiry_seconds = {}\n\
             min_members = {}\noutputs = [{}]",
            self.is_enforced,
            self.includes_prefixes,
            10 * self.expiry_epoch_count,
            self.min_members,
            outputs.join(",")
        )
    }

    fn compute_entries(
        &self,
        results: &[Vec<Release>],
        allowlist: &[IpNet],
    ) -> BTreeMap<IpNet, Entry> {
        let mut releases = BTreeMap::<_, Vec<Release>>::new();
        for release in results.iter().rev().take(self.expiry_epoch_count).flatten() {
            releases.entry(release.host).or_default().push(*release);
        }
        let is_exempt =
            |prefix: &IpNet| allowlist.iter().any(|it| it.contains(prefix) || prefix.contains(it));
        let create_entry = |prefix: IpNet, host: IpNet, releases: &[Release]| {
            releases.iter().find(|it| it.min_members >= self.min_members && !is_exempt(&prefix))?;
            let get_kind = |release: &Release| match release.behavior {
                Behavior::Scan => Some("scan"),
                // Only the source has that kind, because the host has no role.
                Behavior::UnclassifiedFlood if prefix == host => None,
                _ => Some("flood"),
            };
            let kinds = BTreeSet::from_iter(releases.iter().filter_map(get_kind));
            let has_behavior = |behavior| releases.iter().any(|it| it.behavior == behavior);
            let action = if has_behavior(Behavior::Reflection) {
                "rate_limit"
            } else if kinds.is_empty()
                || kinds.contains("flood") && !has_behavior(Behavior::SynFlood)
            {
                "monitor"
            } else {
                "block"
            };
            Some((prefix, Entry { action, kinds }))
        };
        let get_rank = |entry: &Entry| {
            ["block", "rate_limit", "monitor"].iter().position(|it| *it == entry.action)
        };
        let create_entries = |(host, releases): (IpNet, Vec<Release>)| {
            let source = self.includes_prefixes.then(|| releases[0].create_source().prefix);
            let source = source.and_then(|prefix| create_entry(prefix, host, &releases));
            // A host is listed beside its source only if its own action is stricter.
            let host = create_entry(host, host, &releases).filter(|(_, host)| {
                source.as_ref().is_none_or(|(_, source)| get_rank(host) < get_rank(source))
            });
            source.into_iter().chain(host)
        };
        releases.into_iter().flat_map(create_entries).collect()
    }

    fn select_for_output(&self, entries: &BTreeMap<IpNet, Entry>, format: &str) -> BTreeSet<IpNet> {
        let actions: &[_] = match format {
            "bird" | "text" => &["block"],
            "flowspec" | "nftables" => &["block", "rate_limit"],
            _ => &["block", "rate_limit", "monitor"],
        };
        let is_selected = |entry: &Entry| {
            (self.is_enforced || format != "text")
                && actions.contains(&entry.action)
                && self.output_kind.is_none_or(|kind| entry.kinds.contains(kind))
        };
        entries.iter().filter(|(_, entry)| is_selected(entry)).map(|(prefix, _)| *prefix).collect()
    }
}

/// Returns the addresses and prefixes of the test's sources that occur in `text`.
fn list_mentioned_prefixes(text: &str) -> BTreeSet<IpNet> {
    let words = text.split(|it: char| !it.is_ascii_hexdigit() && !".:/".contains(it));
    let parse_prefix =
        |word: &str| word.parse().ok().or(word.parse::<std::net::IpAddr>().ok().map(IpNet::from));
    words
        .filter(|word| word.starts_with("11.") || word.starts_with("2a00:"))
        .filter_map(parse_prefix)
        .collect()
}

fn list_actions<'a>(items: impl IntoIterator<Item = &'a Value>) -> BTreeMap<IpNet, String> {
    let mut actions = BTreeMap::new();
    for item in items {
        let prefix = item["prefix"].as_str().unwrap().parse().unwrap();
        match item["type"] == "source_expired" {
            true => actions.remove(&prefix),
            false => actions.insert(prefix, item["action"].as_str().unwrap().to_owned()),
        };
    }
    actions
}

fn check_outputs(gateway: &TestGateway, policy: &Policy, entries: &BTreeMap<IpNet, Entry>) {
    let actions =
        BTreeMap::from_iter(entries.iter().map(|(it, entry)| (*it, entry.action.to_owned())));
    let blocklist = gateway.fetch_json("/v1/blocklist");
    assert_eq!(list_actions(blocklist["entries"].as_array().unwrap()), actions, "{policy:?}");
    wait_until(&format!("the events lead to {actions:?}"), || {
        let events = fetch_events(gateway, "");
        let is_listing = |event: &&Value| event["type"].as_str().unwrap().starts_with("source_");
        (list_actions(events.iter().filter(is_listing)) == actions).then_some(())
    });
    let is_banned = |prefix: &&IpNet| policy.is_enforced && entries[*prefix].action == "block";
    let bans = gateway.fetch_json("/v1/decisions/stream?startup=true")["new"].to_string();
    assert_eq!(list_mentioned_prefixes(&bans), entries.keys().filter(is_banned).copied().collect());
    for format in OUTPUT_FORMATS {
        let expected = policy.select_for_output(entries, format);
        wait_until(&format!("{format} has {expected:?} under {policy:?}"), || {
            let text = std::fs::read_to_string(gateway.get_path(format)).ok()?;
            // In a dry run, BIRD gets the routes, but imports none of them.
            let is_dry_run = !policy.is_enforced && matches!(format, "bird" | "flowspec");
            let is_expected = text.contains("import none") == is_dry_run;
            (is_expected && list_mentioned_prefixes(&text) == expected).then_some(())
        });
    }
}

#[test]
fn outputs_equal_the_model_under_random_policies_and_exemptions() {
    let ipv4_hosts = (1..=12).map(|index| format!("11.0.{index}.{}/32", [0, 7, 255][index % 3]));
    let ipv6_hosts = (1..=8).map(|index| format!("2a00:{index}:0:{:x}::/64", index % 2 * 0xffff));
    let hosts: Vec<IpNet> = ipv4_hosts.chain(ipv6_hosts).map(|it| it.parse().unwrap()).collect();
    let (mut gateway, mut rng) = (TestGateway::start_gateway(""), StdRng::seed_from_u64(1));
    let (mut results, mut allowlist) = (Vec::new(), Vec::new());
    let mut seen_actions = BTreeSet::new();
    for _ in 0..ROUND_COUNT {
        let policy = Policy::draw_policy(&mut rng);
        gateway = gateway.restart_gateway(&policy.format_settings());
        if rng.random_ratio(1, 3)
            && let Some(prefix) = allowlist.pop()
        {
            gateway.run_command(&format!("allowlist remove {prefix}")).unwrap();
        } else {
            // The host itself, or its neighbour.
            let host = hosts.choose(&mut rng).unwrap();
            let pair = host.supernet().unwrap().subnets(host.prefix_len()).unwrap();
            let prefix = *Vec::from_iter(pair).choose(&mut rng).unwrap();
            allowlist.retain(|other| *other != prefix);
            allowlist.push(prefix);
            gateway.run_command(&format!("allowlist add {prefix} --reason test")).unwrap();
        }
        for _ in 0..EPOCH_COUNT_PER_ROUND {
            use Behavior::*;
            let released_hosts = Vec::from_iter(hosts.choose_multiple(&mut rng, 4));
            let releases =
                Vec::from_iter(released_hosts.into_iter().map(|&host| {
                    Release {
                        host,
                        behavior: *[Scan, Scan, SynFlood, Reflection, UnclassifiedFlood]
                            .choose(&mut rng)
                            .unwrap(),
                        min_members: *[3, 5].choose(&mut rng).unwrap(),
                    }
                }));
            gateway
                .publish_sources(releases.iter().map(|release| release.create_source()).collect());
            results.push(releases);
            let entries = policy.compute_entries(&results, &allowlist);
            seen_actions.extend(entries.values().map(|entry| entry.action));
            check_outputs(&gateway, &policy, &entries);
        }
    }
    assert_eq!(seen_actions.len(), 3);
}
