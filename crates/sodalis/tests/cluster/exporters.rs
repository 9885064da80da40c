//! Exports of independent software, through a running cluster.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::process::Command;

use sodalis_generator::AddressPlan;
use sodalis_protocol::ledger::EpochResult;
use sodalis_sketch::LayoutParameters;

use crate::requirements::find_program;
use crate::support::{TestCluster, format_all, list_prefixes, wait_until};

/// The third octet of a source in 11.0.0.0/16, its IP protocol, its transport header and its
/// packet count.
const SOURCES: [(u8, u8, &[u8], u32); 5] = [
    (1, 6, &create_tcp_header(0x02), 5),
    (2, 17, &[0xc3, 0x50, 0x13, 0xc4, 0, 12, 0, 0, 1, 2, 3, 4], 5),
    // Below the threshold, SYN-ACK backscatter, and echo replies.
    (3, 6, &create_tcp_header(0x02), 2),
    (4, 6, &create_tcp_header(0x12), 9),
    (5, 1, &[0; 8], 9),
];
const ECHO_SCANNER: (u8, u8, &[u8], u32) = (6, 1, &[8, 0, 0, 0, 0, 0, 0, 0], 5);
const SCANNERS: [&str; 3] = ["11.0.1.0/24", "11.0.2.0/24", "11.0.6.0/24"];

/// From port 50,000 to Telnet.
const fn create_tcp_header(flags: u8) -> [u8; 20] {
    [0xc3, 0x50, 0, 23, 0, 0, 0, 0, 0, 0, 0, 0, 0x50, flags, 0, 0, 0, 0, 0, 0]
}

/// Writes `packets.pcap`: packets to distinct unused addresses of the member. They are never sent.
fn write_packets(directory: &Path, member_index: usize) {
    let sources = SOURCES.into_iter().chain([ECHO_SCANNER]);
    let packets = sources.flat_map(|(octet, protocol, header, count)| {
        (0..count).map(move |index| (octet, protocol, header, index))
    });
    write_capture(directory, member_index, packets);
}

/// Each of `packets` is like an element of [`SOURCES`], but ends with the index of its destination.
fn write_capture<'a>(
    directory: &Path,
    member_index: usize,
    packets: impl IntoIterator<Item = (u8, u8, &'a [u8], u32)>,
) {
    let encode =
        |words: &[u32]| words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>();
    let mut file = encode(&[0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 1]);
    let now = jiff::Timestamp::now().as_second() as u32;
    for (octet, protocol, header, index) in packets {
        let IpAddr::V4(destination) =
            AddressPlan::new(member_index).get_unused_address(false, index as u16)
        else {
            panic!("expected an IPv4 address");
        };
        let ip = [8, 0, 0x45, 0, 0, 20 + header.len() as u8, 0, 0, 0, 0, 64, protocol, 0, 0];
        let frame = [&[0; 12][..], &ip, &[11, 0, octet, 7], &destination.octets(), header].concat();
        file.extend(encode(&[now, index, frame.len() as u32, frame.len() as u32]));
        file.extend(frame);
    }
    std::fs::create_dir_all(directory).unwrap();
    std::fs::write(directory.join("packets.pcap"), file).unwrap();
}

fn run_program(directory: &Path, command_line: &str) {
    let mut words = command_line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    let output = command.args(words).current_dir(directory).output().unwrap();
    assert!(output.status.success(), "{command_line}: {}", String::from_utf8_lossy(&output.stderr));
}

/// Exports the packets of three members, each in one of `versions`. A source is released only if
/// all three exports are read correctly.
fn check_exports<V: Copy>(
    versions: [V; 3],
    expected: &[&str],
    prepare: impl Fn(&Path),
    create_command_line: impl Fn(V, SocketAddr) -> String,
) {
    let cluster = TestCluster::start_processes("");
    let members = ["m01", "m02", "m03"];
    for (index, member) in members.into_iter().enumerate() {
        write_packets(&cluster.get_path().join(member), index);
        prepare(&cluster.get_path().join(member));
    }
    let result = cluster.repeat_until_released(expected.len(), || {
        for (member, version) in members.into_iter().zip(versions) {
            let flow_addr = cluster.get_process(member).flow_addr.unwrap();
            run_program(&cluster.get_path().join(member), &create_command_line(version, flow_addr));
        }
    });
    assert_scanners(&result, expected);
}

#[track_caller]
fn assert_scanners(result: &EpochResult, expected: &[&str]) {
    assert_eq!(list_prefixes(result), expected);
    assert_eq!(format_all(&result.sources[0].hosts), ["11.0.1.7/32"]);
    assert_eq!(format_all(result.sources[0].services.iter_flags()), ["telnet"]);
}

#[test]
fn softflowd_exports_release_exactly_the_scanners() {
    if find_program("softflowd").is_some() {
        let create_command_line = |version, address| {
            format!("softflowd -d -c none -p pid -r packets.pcap -v {version} -n {address}")
        };
        check_exports([5, 9, 10], &SCANNERS, |_| {}, create_command_line);
    }
}

#[test]
fn softflowd_biflows_and_other_time_formats_release_exactly_the_scanners() {
    if find_program("softflowd").is_some() {
        let create_command_line = |options, address| {
            format!("softflowd -d -c none -p pid -r packets.pcap -v 10 {options} -n {address}")
        };
        // With `-b`, softflowd omits the ICMP type of the reverse direction.
        check_exports(["-b", "-A sec", "-A nano"], &SCANNERS[..2], |_| {}, create_command_line);
    }
}

#[test]
#[ignore = "extended: pmacct needs seconds to start and to stop"]
fn pmacct_exports_release_exactly_the_scanners() {
    if find_program("pmacctd").is_none() {
        return;
    }
    let cluster = TestCluster::start_with_settings("", &LayoutParameters::new_minimal(), "");
    for plugins in [
        [
            "nfprobe\nnfprobe_version: 5",
            "nfprobe\nnfprobe_version: 9",
            "nfprobe\nnfprobe_version: 10",
        ],
        ["sfprobe\nsampling_rate: 1\nsfprobe_agentip: 127.0.0.1"; 3],
    ] {
        let directory = tempfile::tempdir().unwrap();
        let members = ["m01", "m02", "m03"];
        for (index, (member, plugin)) in members.into_iter().zip(plugins).enumerate() {
            let address = cluster.get_process(member).flow_addr.unwrap();
            let config = format!(
                "pcap_savefile: packets.pcap\npcap_savefile_delay: 1\nplugins: {plugin}\n\
                 aggregate: src_host,dst_host,src_port,dst_port,proto,tos,tcpflags\n\
                 nfprobe_receiver: {address}\nsfprobe_receiver: {address}\n"
            );
            write_packets(&directory.path().join(member), index);
            std::fs::write(directory.path().join(member).join("pmacct.conf"), config).unwrap();
        }
        let result = cluster.repeat_until_released(3, || {
            std::thread::scope(|scope| {
                for path in members.map(|member| directory.path().join(member)) {
                    scope.spawn(move || run_program(&path, "pmacctd -f pmacct.conf"));
                }
            });
        });
        assert_scanners(&result, &SCANNERS);
    }
}

/// The scan window is one epoch, and the slow one 10.
const SLOW_SCAN_SETTINGS: &str = "
timing = { epoch_seconds = 1, upload_offset_ms = 600, seal_deadline_ms = 1800, \
           max_seal_deadline_ms = 2300, vote_deadline_ms = 60000 }
detection = { scan_window_seconds = 1, slow_scan_window_seconds = 10 }
";

#[test]
fn unsampled_feed_of_the_guide_gets_a_slow_scanner_listed_but_no_client() {
    if find_program("softflowd").is_none() {
        return;
    }
    let guide = include_str!("../../../../docs/operating/join.md");
    let command_line =
        guide.lines().find_map(|line| line.trim().strip_prefix("# softflowd ")).unwrap();
    let cluster =
        TestCluster::start_with_settings(SLOW_SCAN_SETTINGS, &LayoutParameters::new_minimal(), "");
    let (syn, mut probe_index) = (create_tcp_header(0x02), 0);
    let entry = wait_until("the slow scanner is listed", || {
        // At most two of these fall into one epoch.
        std::thread::sleep(std::time::Duration::from_millis(700));
        probe_index += 1;
        for (index, member) in ["m01", "m02", "m03"].into_iter().enumerate() {
            let directory = cluster.get_path().join(member);
            write_capture(&directory, index, [(1, 6, &syn[..], probe_index), (2, 6, &syn, 0)]);
            let flow_addr = cluster.get_process(member).flow_addr.unwrap().to_string();
            let arguments = (command_line.replace("-i eth1", "-d -c none -p pid -r packets.pcap"))
                .replace("192.0.2.200:2055", &flow_addr);
            run_program(&directory, &format!("softflowd {arguments}"));
        }
        let text = cluster.fetch_text("m04", "/v1/blocklist")?;
        let entries = serde_json::from_str::<serde_json::Value>(&text).unwrap()["entries"].take();
        assert!(!text.contains("11.0.2.7"), "{text}");
        let is_slow = |it: &&serde_json::Value| it["kinds"].to_string().contains("slow_scan");
        entries.as_array()?.iter().find(is_slow).cloned()
    });
    assert_eq!([&entry["prefix"], &entry["action"]], ["11.0.1.7/32", "block"]);
    let status = cluster.fetch_text("m01", "/v1/status").unwrap();
    assert!(status.contains("\"slow_packets_per_second\":"), "{status}");
}

#[test]
fn nfreplay_exports_release_exactly_the_scanners() {
    if find_program("nfreplay").is_some() && find_program("nfpcapd").is_some() {
        let convert_packets = |directory: &Path| {
            let flows = directory.join("flows");
            std::fs::create_dir(&flows).unwrap();
            run_program(directory, "nfpcapd -r packets.pcap -w flows");
            run_program(directory, "nfdump -R flows -w flows.nf");
        };
        check_exports([5, 9, 9], &SCANNERS, convert_packets, |version, address| {
            format!("nfreplay -r flows.nf -v {version} -H {} -p {}", address.ip(), address.port())
        });
    }
}
