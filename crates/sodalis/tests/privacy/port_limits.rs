//! What a client without credentials can take on a process's ports.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use sodalis_gateway::GatewayConfig;

use crate::daemon::Daemon;
use crate::support::{TIMEOUT, TestCluster, wait_until};

/// Returns whether the server at `socket` answers `request` with the status 200.
fn is_served(mut socket: &TcpStream, request: &str) -> bool {
    let mut start = [0; 12];
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    // A server that refuses the request may reset the connection.
    let sent = socket.write_all(request.as_bytes());
    sent.and_then(|()| socket.read_exact(&mut start)).is_ok() && start == *b"HTTP/1.1 200"
}

#[test]
fn every_role_limits_what_an_unauthenticated_client_holds() {
    let mut cluster = TestCluster::start_processes("--collectors-per-member 2");
    for name in ["a1", "m01", "m01-c1"] {
        for (head_bytes, expected) in [(1000, true), (100_000, false)] {
            let padding = "a".repeat(head_bytes);
            let request = format!("GET /metrics HTTP/1.1\r\nX-Padding: {padding}\r\n\r\n");
            let socket = TcpStream::connect(cluster.get_process(name).http_addr).unwrap();
            assert_eq!(is_served(&socket, &request), expected, "{name}, head_bytes={head_bytes}");
        }
    }

    // The soft limit is too low for a start, and the hard limit allows 100 handshakes.
    cluster.kill_process("m01");
    let log_path = cluster.get_process_path("m01", "log");
    let _gateway = Daemon::spawn_command(
        Command::new("sh")
            .args(["-c", r#"ulimit -Sn 20 && ulimit -Hn 400 && exec "$@""#, "sh"])
            .args(&cluster.get_process("m01").command)
            .stderr(File::create(&log_path).unwrap()),
    );
    wait_until("the gateway is healthy", || cluster.fetch_text("m01", "/healthz"));
    let config = GatewayConfig::read_file(&cluster.get_process_path("m01", "config.toml")).unwrap();
    let connect = |_| TcpStream::connect(config.collector_listen.unwrap()).unwrap();
    let _sockets = Vec::from_iter((0..200).map(connect));
    wait_until("the gateway has evicted a handshake", || {
        fs::read_to_string(&log_path).unwrap().find("too many concurrent handshakes")
    });
}
