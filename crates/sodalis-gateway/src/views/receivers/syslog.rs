//! Sends each event as a syslog message (RFC 5424) whose text is the event's JSON.

use std::io::{self, ErrorKind, Write};
use std::net::{Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr, TcpStream, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};

use sodalis_history::EventType;

use super::WebhookSettings;
use super::message::{EventMessage, REQUEST_TIMEOUT, Refusal};
use crate::views::EventHeader;

const DEFAULT_PORT: u16 = 514;
/// The facility `daemon`, which is added to a severity.
const FACILITY: u8 = 3 << 3;
const CRITICAL: u8 = 2;
const WARNING: u8 = 4;
const NOTICE: u8 = 5;
const INFORMATIONAL: u8 = 6;
/// UDP has no flow control. A burst of this many messages fits a server's default socket buffer.
const BURST_LENGTH: usize = 50;
const BURST_INTERVAL: Duration = Duration::from_millis(10);
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub struct SyslogServer {
    /// The host and the port.
    address: String,
    is_tcp: bool,
}

impl SyslogServer {
    pub fn new(settings: &WebhookSettings) -> anyhow::Result<Self> {
        let url = settings.parse_url()?;
        let (host, port) = (url.host().unwrap_or_default(), url.port_u16().unwrap_or(DEFAULT_PORT));
        Ok(Self { address: format!("{host}:{port}"), is_tcp: url.scheme_str() == Some("tcp") })
    }

    pub fn send_message(&self, message: &EventMessage) -> Result<(), Refusal> {
        let lines = format_lines(message).map_err(Refusal::from_cause)?;
        let send_lines = if self.is_tcp { send_stream } else { send_datagrams };
        let mut result = Err(ErrorKind::AddrNotAvailable.into());
        for address in self.address.to_socket_addrs().map_err(Refusal::from_cause)? {
            result = result.or_else(|_| send_lines(address, &lines));
        }
        result.map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => Refusal {
                may_be_too_large: true,
                ..Refusal::from_cause(format!(
                    "the syslog server did not read the messages within {REQUEST_TIMEOUT:?}"
                ))
            },
            _ => Refusal::from_cause(format!("cannot send to the syslog server: {error}")),
        })
    }
}

/// The host name of a message is the member, and its message id is the event's type.
fn format_lines(message: &EventMessage) -> serde_json::Result<Vec<String>> {
    let EventMessage { member, has_gap, events } = message;
    let gap_line = has_gap.then(|| {
        let priority = FACILITY + WARNING;
        Ok(format!(r#"<{priority}>1 - {member} sodalis - compacted - {{"compacted":true}}"#))
    });
    let format_line = |event: &String| {
        let EventHeader { time, event_type, .. } = serde_json::from_str(event)?;
        let severity = match event_type {
            EventType::OwnFloodStarted => CRITICAL,
            EventType::OwnSourceListed => WARNING,
            EventType::OwnFloodEnded | EventType::FloodStarted | EventType::FloodEnded => NOTICE,
            _ => INFORMATIONAL,
        };
        let (priority, name) = (FACILITY + severity, event_type.get_name());
        Ok(format!("<{priority}>1 {time:.3} {member} sodalis - {name} - {event}"))
    };
    gap_line.into_iter().chain(events.iter().map(format_line)).collect()
}

/// Syslog has no acknowledgement, but a server closes the connection once it has read everything.
fn send_stream(address: SocketAddr, lines: &[String]) -> io::Result<()> {
    let mut stream = TcpStream::connect_timeout(&address, REQUEST_TIMEOUT)?;
    stream.set_write_timeout(Some(REQUEST_TIMEOUT))?;
    stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    stream.write_all((lines.join("\n") + "\n").as_bytes())?;
    stream.shutdown(Shutdown::Write)?;
    io::copy(&mut stream, &mut io::sink())?;
    wait_for_acknowledgement(&stream)
}

/// A server that refuses the sender may close the connection before the data arrives. The socket
/// keeps its peer until the server has either acknowledged all data or reset the connection.
fn wait_for_acknowledgement(stream: &TcpStream) -> io::Result<()> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    while stream.peer_addr().is_ok() {
        if Instant::now() > deadline {
            return Err(ErrorKind::WouldBlock.into());
        }
        std::thread::sleep(CLOSE_POLL_INTERVAL);
    }
    stream.take_error()?.map_or(Ok(()), Err)
}

fn send_datagrams(address: SocketAddr, lines: &[String]) -> io::Result<()> {
    let socket = match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
    };
    socket.connect(address)?;
    for burst in lines.chunks(BURST_LENGTH) {
        burst.iter().try_for_each(|line| socket.send(line.as_bytes()).map(drop))?;
        std::thread::sleep(BURST_INTERVAL);
    }
    // A nearby host whose server has stopped has answered with an ICMP error by now.
    socket.take_error()?.map_or(Ok(()), Err)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::mpsc;

    use super::*;

    /// The data exceeds the server's receive buffer, so it is in flight when the server closes.
    #[test]
    fn batch_is_delivered_only_if_the_server_has_read_it() {
        for is_read in [true, false] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let (address, (sender, receiver)) = (listener.local_addr().unwrap(), mpsc::channel());
            std::thread::spawn(move || sender.send(send_stream(address, &["a".repeat(400_000)])));
            let mut stream = listener.accept().unwrap().0;
            if is_read {
                assert_eq!(io::copy(&mut stream, &mut io::sink()).unwrap(), 400_001);
            } else {
                stream.shutdown(Shutdown::Write).unwrap();
                let outcome = receiver.recv_timeout(Duration::from_millis(500));
                assert!(outcome.is_err(), "unacknowledged data has the outcome {outcome:?}");
            }
            drop(stream);
            assert_eq!(receiver.recv().unwrap().is_ok(), is_read);
        }
    }
}
