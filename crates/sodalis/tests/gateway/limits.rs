//! API clients that are numerous, or that never read.

use std::io::{Read, Write};
use std::net::TcpStream;

use sodalis_collector::{Arena, CountSink};
use sodalis_net::http::MAX_CONNECTION_COUNT;

use crate::support::*;

/// Requests `path`, and reads only the status code.
fn open_stalled_client(gateway: &TestGateway, path: &str) -> (u16, TcpStream) {
    let mut socket = TcpStream::connect(gateway.url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(socket, "GET {path} HTTP/1.1\r\nX-Api-Key: {}\r\n\r\n", gateway.token).unwrap();
    let mut status_line = *b"HTTP/1.1 000";
    socket.read_exact(&mut status_line).unwrap();
    (str::from_utf8(&status_line[9..]).unwrap().parse().unwrap(), socket)
}

#[test]
fn streams_beyond_the_limit_are_refused_while_other_requests_are_served() {
    sodalis_net::raise_descriptor_limit().unwrap();
    let gateway = TestGateway::start_gateway("");
    let clients = Vec::from_iter((0..1025).map(|_| open_stalled_client(&gateway, "/v1/stream")));
    assert_eq!(clients.iter().position(|client| client.0 == 503), Some(1024));
    // An EventSource client reconnects only after status 200.
    for path in ["/v1/stream", "/v1/events/stream"] {
        let response = gateway.send_with_token(path, &[("Accept", "text/event-stream")]);
        assert_eq!(response.status(), 200);
        assert_contains(&response.into_body().read_to_string().unwrap(), "retry: 5000\n");
    }
    gateway.publish_sources(create_scanners(5000));
    assert_eq!(gateway.list_blocked().len(), 5000);
    drop(clients);
    wait_until("a stream is admitted", || {
        (open_stalled_client(&gateway, "/v1/events/stream").0 == 200).then_some(())
    });
}

#[test]
fn stalled_downloads_share_one_buffer_and_distinct_ones_are_bounded() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(50_000));
    // Each response has about 14 MB, and the budget is 256 MiB.
    let equal_clients =
        Vec::from_iter((0..40).map(|_| open_stalled_client(&gateway, "/v1/blocklist")));
    assert!(equal_clients.iter().all(|client| client.0 == 200));
    let open_distinct = |index| {
        open_stalled_client(&gateway, &format!("/v1/blocklist?max_entries={}", 50_000 + index))
    };
    let distinct_clients =
        Vec::from_iter((0..25).map(open_distinct).take_while(|client| client.0 == 200));
    assert!(distinct_clients.len() < 25);
    assert_eq!(gateway.fetch_response("/metrics").0, 200);

    // A result is served while stalled clients hold all but 1 MB of the budget.
    let open_small = |index| {
        open_stalled_client(&gateway, &format!("/v1/blocklist?max_entries={}", 4000 + index))
    };
    let _small_clients = Vec::from_iter((1..99).map(open_small).take_while(|it| it.0 == 200));
    assert_contains(&gateway.fetch_text("/v1/epochs/latest/sources.csv"), "11.0.0.1/32");
    assert_eq!(open_stalled_client(&gateway, "/v1/epochs/latest").0, 200);
    assert_eq!(open_distinct(98).0, 503, "the result waited until stalled clients timed out");
    drop(distinct_clients);
    wait_until("the budget has room", || (open_distinct(99).0 == 200).then_some(()));
}

#[test]
fn idle_connections_make_room_for_a_new_client_and_streams_stay_open() {
    sodalis_net::raise_descriptor_limit().unwrap();
    let gateway = TestGateway::start_gateway("");
    let stream = gateway.send_with_token("/v1/stream?limit=1", &[]);
    let mut clients = Vec::from_iter(
        (0..MAX_CONNECTION_COUNT).map(|_| open_stalled_client(&gateway, "/healthz")),
    );
    // The server has closed only the connection that was idle for the longest time.
    clients[0].1.read_to_end(&mut Vec::new()).unwrap();
    let (socket, mut text) = (&mut clients[1].1, String::new());
    write!(socket, "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
    socket.read_to_string(&mut text).unwrap();
    assert_contains(&text, "HTTP/1.1 200");
    gateway.publish_sources(create_scanners(1));
    assert_contains(&stream.into_body().read_to_string().unwrap(), "11.0.0.1/32");
}

/// Under `SCHED_IDLE` they would get under 1% of a saturated core.
#[test]
#[cfg(target_os = "linux")]
fn api_threads_and_output_commands_have_a_low_priority_that_cannot_starve() {
    // The niceness, and `SCHED_BATCH`.
    const EXPECTED: [&str; 2] = ["10", "3"];
    let get_priority = |stat: &str| [18, 40].map(|i| stat.split(' ').nth(i).unwrap().to_owned());
    let command = "['sh', '-c', 'cat /proc/self/stat; false']";
    let gateway = TestGateway::start_gateway(&format!(
        "blocklist.outputs = [{{ format = 'bird', path = 'list', command = {command} }}]"
    ));
    let error = wait_until("the command has run", || {
        gateway.fetch_json("/v1/status")["blocklist_outputs"][0]["error"]
            .as_str()
            .map(str::to_owned)
    });
    assert_eq!(get_priority(error.rsplit(": ").next().unwrap()), EXPECTED);
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let mut stats =
        threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    assert!(stats.any(|stat| stat.contains(" (api) ") && get_priority(&stat) == EXPECTED));
}

/// A busy machine can only delay an answer further, and then a later epoch has the pause.
#[test]
fn api_answers_no_request_between_a_close_and_the_last_slot() {
    let gateway = TestGateway::start_gateway("");
    gateway.synchronize_clock(8500);
    let epoch_millis = gateway.keys.consortium.get_latest().timing.get_epoch_millis();
    let get_phase_millis = || gateway.intake.get_assignment().unwrap().1 % epoch_millis;
    wait_until("a request waits from before the first slot until the last", || {
        let start_millis = get_phase_millis();
        (start_millis < 150).then(|| gateway.fetch_text("/healthz"))?;
        (get_phase_millis() >= start_millis.max(140) + 100).then_some(())
    });
}

#[test]
fn workers_of_a_gateway_have_an_arena_that_its_blocking_threads_do_not_get() {
    let runtime = sodalis_gateway::create_gateway_runtime().unwrap();
    let read_index = || runtime.block_on(runtime.spawn(async { Arena::get_current_index() }));
    // jemalloc assigns up to four arenas for each core.
    let common_count = 4 * std::thread::available_parallelism().unwrap().get() as u32;
    wait_until("a worker has its own arena", || {
        (read_index().unwrap() >= common_count).then_some(())
    });
    assert!(
        runtime.block_on(runtime.spawn_blocking(Arena::get_current_index)).unwrap() < common_count
    );
}
