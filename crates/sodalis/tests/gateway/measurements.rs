//! The figures of `docs/reference/interface-speed.md` that need a long or large ledger.
//! They assert nothing.

use std::time::Instant;

use sodalis_sketch::Findings;

use crate::support::*;

const WEEK_EPOCH_COUNT: u32 = 7 * 8640;
const PATHS: [&str; 17] = [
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
];

/// Appends one result for each of `results`, and prints the time of each path three times.
fn measure_paths(results: impl Iterator<Item = Findings>) {
    let gateway = TestGateway::start_gateway("blocklist.enforce = true");
    let start = Instant::now();
    let last_epoch = results.map(|findings| gateway.append_findings(&findings)).last().unwrap();
    let wait_for_index = |gateway: &TestGateway| {
        while gateway.fetch_json(PATHS[0])["total"]["last_epoch"] != last_epoch.0 {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    };
    wait_for_index(&gateway);
    println!("created, stored and indexed in {:.1?}", start.elapsed());
    for path in PATHS {
        let fetch_path = |()| {
            let start = Instant::now();
            let mut body = gateway.send_with_token(path, &[]).into_body().into_reader();
            (std::io::copy(&mut body, &mut std::io::sink()).unwrap(), start.elapsed())
        };
        println!("{path}: {:.1?}", [(); 3].map(fetch_path));
    }
    for name in ["events-v1.redb", "history-v1.redb"] {
        println!(
            "{name}: {} MB",
            gateway.get_path("data").join(name).metadata().unwrap().len() / 1_000_000
        );
    }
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
