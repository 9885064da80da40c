//! The figures of `docs/reference/interface-speed.md` that need a long or large ledger.
//! They assert nothing.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sodalis_sketch::{Findings, Source};

use crate::own_sources::create_own_scanners;
use crate::support::*;

/// As in the product, so that times and resident memory are comparable.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const WEEK_EPOCH_COUNT: u32 = 7 * 8640;
const PATHS: [&str; 19] = [
    "/v1/history/11.0.0.1",
    "/v1/history/11.0.0.0/16",
    "/v1/history/11.0.0.0/8",
    "/v1/explain/11.0.0.1",
    "/v1/explain/99.0.0.1?epochs=60480",
    "/v1/events",
    "/v1/events?since=2027-01-22T07:00:00Z",
    "/v1/blocklist?format=csv",
    "/v1/blocklist?format=misp",
    "/v1/blocklist?format=nftables",
    "/v1/blocklist?format=flowspec&max_entries=500",
    "/v1/blocklist/entries?order=weight",
    "/v1/epochs/latest/sources.csv",
    "/v1/decisions?ip=11.0.0.1",
    "/v1/decisions/stream?startup=true",
    "/v1/status",
    "/metrics",
    "/v1/events?type=own_flood_started",
    "/v1/timeline",
];

fn print_request_times(gateway: &TestGateway, path: &str) {
    let fetch_path = |()| {
        let start = Instant::now();
        let mut body = gateway.send_with_token(path, &[]).into_body().into_reader();
        (std::io::copy(&mut body, &mut std::io::sink()).unwrap(), start.elapsed())
    };
    println!("{path}: {:.1?}", [(); 3].map(fetch_path));
}

/// Appends one result for each of `results`, and prints the time of each path three times.
fn measure_paths(results: impl Iterator<Item = Findings>) {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    let start = Instant::now();
    let last_epoch = results.map(|findings| gateway.append_findings(&findings)).last().unwrap();
    let wait_for_index = |gateway: &TestGateway| {
        while gateway.fetch_json(PATHS[0])["total"]["last_epoch"] != last_epoch.0 {
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    wait_for_index(&gateway);
    println!("created, stored and indexed in {:.1?}", start.elapsed());
    PATHS.iter().for_each(|path| print_request_times(&gateway, path));
    print_store_size(&gateway);
    let (gateway, start) = (gateway.restart_gateway("blocklist.enforce = true"), Instant::now());
    wait_until("the blocklist is loaded", || {
        (gateway.fetch_response(PATHS[13]).0 == 200).then_some(())
    });
    println!("restart: blocklist after {:.1?}", start.elapsed());
    wait_for_index(&gateway);
    println!("restart: history after {:.1?}", start.elapsed());
}

/// 2,000 sources an epoch: half of them all week, and half for 100 epochs each.
#[test]
#[ignore = "a measurement"]
fn measure_week() {
    let scanners = create_scanners(2000 + 10 * WEEK_EPOCH_COUNT);
    measure_paths((0..WEEK_EPOCH_COUNT as usize).map(|index| {
        let sources = [&scanners[..1000], &scanners[1000 + 10 * index..][..1000]].concat();
        Findings { sources, ..Findings::default() }
    }));
}

/// 10 minutes with 1.1M sources an epoch, of which 65,536 have a host.
#[test]
#[ignore = "a measurement"]
fn measure_outbreak() {
    let mut sources = create_scanners(1_100_000);
    sources[65_536..].iter_mut().for_each(|source| *source = source.select_hosts(|_| false));
    measure_paths(std::iter::repeat_n(Findings { sources, ..Findings::default() }, 60));
}

fn print_store_size(gateway: &TestGateway) {
    let byte_count = gateway.get_path("data/events-v1.redb").metadata().unwrap().len();
    println!("the store has {} MB", byte_count / 1_000_000);
}

/// Returns the number after `name` in a file of `/proc/self`.
fn read_process_figure(file_name: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file_name}")).unwrap();
    text.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

fn create_botnet_findings(mut hosts: Vec<u32>) -> Findings {
    let attributes = create_scanner("11.0.0.1").get_attributes();
    let get_prefix =
        |bits, length| IpNet::new_assert(Ipv4Addr::from_bits(bits).into(), length).trunc();
    hosts.sort_unstable();
    hosts.dedup();
    let sources = hosts.chunk_by(|first, second| first >> 8 == second >> 8).map(|hosts| {
        Source::new(get_prefix(hosts[0], 24), 3, attributes)
            .with_hosts(hosts.iter().map(|&host| get_prefix(host, 32)))
    });
    Findings { sources: sources.collect(), ..Findings::default() }
}

/// `BOTNET_HOSTS` scattered hosts, a million by default, are released in each of 100 epochs, and 1%
/// of them are replaced each time. The writes include the ledger's entry, but not its findings.
/// `BOTNET_SETTINGS` is further text for `gateway.toml`, such as an `[enrichment]` table.
#[test]
#[ignore = "a measurement"]
fn measure_botnet() {
    let host_count = std::env::var("BOTNET_HOSTS").map_or(1_000_000, |text| text.parse().unwrap());
    let further_settings = std::env::var("BOTNET_SETTINGS").unwrap_or_default();
    let settings =
        &format!("blocklist.enforce = true\nblocklist.max_entries = 2_000_000\n{further_settings}");
    let (gateway, mut random) = (TestGateway::start_gateway(settings), StdRng::seed_from_u64(1));
    let addresses = 46 << 24..100 << 24;
    let mut hosts = Vec::from_iter((0..host_count).map(|_| random.random_range(addresses.clone())));
    let wait_for_ban = |gateway: &TestGateway, host: u32| {
        let path = format!("/v1/decisions?ip={}", Ipv4Addr::from_bits(host));
        while !gateway.fetch_response(&path).1.contains("\"ban\"") {
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    for index in 0..100 {
        for position in (0..host_count / 100)
            .map(|count| if count == 0 { 0 } else { random.random_range(0..host_count) })
            .collect::<Vec<_>>()
        {
            hosts[position] = random.random_range(addresses.clone());
        }
        let body_hash =
            gateway.store_findings(FIRST_EPOCH + index, &create_botnet_findings(hosts.clone()));
        let (start, start_bytes) = (Instant::now(), read_process_figure("io", "wchar:"));
        gateway.append_published(body_hash);
        wait_for_ban(&gateway, hosts[0]);
        let list_millis = start.elapsed().as_millis();
        gateway.wait_for_store();
        println!(
            "epoch {index}: listed after {list_millis} ms, stored after {} ms, {} kB written, {} MiB resident",
            start.elapsed().as_millis(),
            (read_process_figure("io", "wchar:") - start_bytes) / 1000,
            read_process_figure("status", "VmRSS:") >> 10
        );
    }
    print_store_size(&gateway);
    let (start, gateway) = (Instant::now(), gateway.restart_gateway(settings));
    wait_for_ban(&gateway, hosts[0]);
    println!("restart: blocklist after {:.1?}", start.elapsed());
    while gateway.fetch_response("/v1/history/11.0.0.1").0 != 200 {}
    let peak_mib = read_process_figure("status", "VmHWM:") >> 10;
    println!("restart: history after {:.1?}; peak {peak_mib} MiB", start.elapsed());
}

/// Each hour of a week releases the member's hosts, and 10,000 others.
#[test]
#[ignore = "a measurement"]
fn measure_own_hosts() {
    for source_count in [2, 200] {
        let gateway = TestGateway::start_gateway("");
        for _ in 0..7 * 24 {
            gateway.append_failed_epochs(359);
            gateway.publish_sources(
                [create_own_scanners(source_count), create_scanners(10_000)].concat(),
            );
        }
        gateway.wait_for_store();
        println!("{} own hosts", 50 * u32::from(source_count));
        for query in ["format=csv", "format=json", "format=xarf", "since=24h&limit=12"] {
            print_request_times(&gateway, &format!("/v1/own-sources?{query}"));
        }
        print_request_times(&gateway, "/v1/timeline");
        print_request_times(&gateway, "/v1/events?type=own_flood_started");
    }
}
