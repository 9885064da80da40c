//! API clients that are numerous, or that never read.

use std::io::{Read, Write};
use std::net::TcpStream;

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
    let gateway = TestGateway::start_gateway("");
    let clients = Vec::from_iter((0..385).map(|_| open_stalled_client(&gateway, "/v1/stream")));
    assert_eq!(clients.iter().position(|client| client.0 == 503), Some(384));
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
    drop(distinct_clients);
    wait_until("the budget has room", || (open_distinct(99).0 == 200).then_some(()));
}

#[test]
#[cfg(target_os = "linux")]
fn api_threads_and_output_commands_have_the_idle_policy() {
    const SCHED_IDLE: &str = "5";
    let get_policy = |stat: &str| stat.split(' ').nth(40).unwrap().to_owned();
    let command = "['sh', '-c', 'cat /proc/self/stat; false']";
    let gateway = TestGateway::start_gateway(&format!(
        "blocklist.outputs = [{{ format = 'bird', path = 'list', command = {command} }}]"
    ));
    let error = wait_until("the command has run", || {
        gateway.fetch_json("/v1/status")["blocklist_outputs"][0]["error"]
            .as_str()
            .map(str::to_owned)
    });
    assert_eq!(get_policy(error.rsplit(": ").next().unwrap()), SCHED_IDLE);
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let stats =
        threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    assert!(
        stats.filter(|stat| stat.contains(" (api) ")).any(|stat| get_policy(&stat) == SCHED_IDLE)
    );
}
