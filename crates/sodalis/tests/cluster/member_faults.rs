//! Results stay exact while one member's gateway and collector are paused and restarted.

use std::time::Duration;

use nix::sys::signal::Signal;
use sodalis_host::get_unix_millis;
use sodalis_protocol::Epoch;
use sodalis_protocol::ledger::Status;
use sodalis_sketch::LayoutParameters;

use crate::support::{
    TestCluster, create_probes, format_all, list_prefixes, send_signal, wait_until,
};

/// The default slots and deadlines. Without a vote lifetime, each source votes in one epoch only.
const SETTINGS: &str = "
timing.epoch_seconds = 2
detection.vote_lifetime_seconds = 0
";
const SEND_OFFSET_MILLIS: u64 = 1000;
const FAULT_OFFSET_MILLIS: u64 = 1300;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Nothing,
    /// Begins 20 ms before the close, and lasts for this many milliseconds.
    PauseAtClose(&'static str, u64),
    Signal(&'static str, Signal),
    Restart(&'static str),
}

const FAULTS: [Fault; 14] = [
    Fault::Nothing,
    Fault::PauseAtClose("m01", 490),
    Fault::PauseAtClose("m01-c1", 490),
    Fault::Signal("m01-c1", Signal::SIGSTOP),
    Fault::Nothing,
    Fault::Signal("m01-c1", Signal::SIGCONT),
    Fault::Signal("m01", Signal::SIGSTOP),
    Fault::Nothing,
    Fault::Signal("m01", Signal::SIGCONT),
    Fault::Restart("m01"),
    Fault::Nothing,
    Fault::Restart("m01-c1"),
    Fault::Nothing,
    Fault::Nothing,
];

fn sleep_until(unix_millis: u64) {
    std::thread::sleep(Duration::from_millis(unix_millis.saturating_sub(get_unix_millis())));
}

/// Returns the first three octets of a source that is used for `epoch` only.
fn get_network(first_octet: u8, epoch: Epoch) -> String {
    format!("{first_octet}.{}.{}", (epoch.0 >> 8) as u8, epoch.0 as u8)
}

/// Sends m01 to m03 one source through each of their collectors. Another goes to m01 now, and to
/// the other two in the next epoch, so that a delayed vote would release it.
fn send_sources(cluster: &TestCluster, epoch: Epoch) {
    for member_index in 0..3 {
        let split_epoch = Epoch(epoch.0 - u64::from(member_index > 0));
        for (suffix, octet) in [("", 11), ("-c1", 12)] {
            for network in [get_network(octet, epoch), get_network(octet + 2, split_epoch)] {
                let probes = create_probes(member_index, &format!("{network}.7"), 8);
                cluster.send_records(&format!("m0{}{suffix}", member_index + 1), &probes);
            }
        }
    }
}

fn inject_fault(cluster: &mut TestCluster, epoch: Epoch, fault: Fault) {
    match fault {
        Fault::Nothing => {}
        Fault::PauseAtClose(name, duration_millis) => {
            sleep_until(cluster.consortium.get_close_millis(epoch) - 20);
            send_signal(cluster.get_process(name).pid, Signal::SIGSTOP);
            std::thread::sleep(Duration::from_millis(duration_millis));
            send_signal(cluster.get_process(name).pid, Signal::SIGCONT);
        }
        Fault::Signal(name, signal) => send_signal(cluster.get_process(name).pid, signal),
        Fault::Restart(name) => {
            cluster.kill_process(name);
            cluster.restart_process(name);
        }
    }
}

fn check_fault_cycles(cycle_count: usize) {
    let arguments = "--members 6 --collectors-per-member 2";
    let mut cluster = TestCluster::start_with_settings(SETTINGS, &Default::default(), arguments);
    let mut sent_epochs = Vec::new();
    for fault in FAULTS.repeat(cycle_count) {
        let epoch = cluster.consortium.get_epoch_at(get_unix_millis() + SEND_OFFSET_MILLIS);
        let start_millis = cluster.consortium.get_start_millis(epoch);
        sleep_until(start_millis + SEND_OFFSET_MILLIS);
        send_sources(&cluster, epoch);
        if get_unix_millis() > cluster.consortium.get_close_millis(epoch) - 100 {
            // The test itself has stalled, and no longer knows the epoch of its records.
            break;
        }
        sent_epochs.push((epoch, fault));
        sleep_until(start_millis + FAULT_OFFSET_MILLIS);
        inject_fault(&mut cluster, epoch, fault);
    }
    inject_fault(&mut cluster, Epoch(0), Fault::Signal("m01", Signal::SIGCONT));

    let (mut full_count, mut partial_count) = (0, 0);
    for &(epoch, fault) in &sent_epochs {
        let result = cluster.wait_for_result(epoch);
        let expected = [11, 12].map(|octet| format!("{}.0/24", get_network(octet, epoch)));
        let released = list_prefixes(&result);
        assert!(released.iter().all(|prefix| expected.contains(prefix)), "{fault:?}: {released:?}");
        let full = result.contributors.iter().filter(|m| !result.partial_contributors.contains(m));
        if result.status == Status::Published && format_all(full)[..3] == ["m01", "m02", "m03"] {
            assert_eq!(released, expected, "epoch {epoch}, {fault:?}");
            full_count += 1;
        }
        partial_count += usize::from(!result.partial_contributors.is_empty());
    }
    println!("{} epochs, {full_count} full, {partial_count} partial", sent_epochs.len());
    assert!(full_count > 0, "no epoch had m01 to m03 as full contributors");
}

#[test]
fn member_faults_neither_move_a_vote_nor_remove_one_unmarked() {
    check_fault_cycles(1);
}

#[test]
#[ignore = "takes 17 minutes"]
fn member_faults_leave_500_epochs_exact() {
    check_fault_cycles(36);
}

#[test]
fn terminated_gateway_keeps_the_probes_of_its_open_epoch_and_is_marked() {
    let layout = LayoutParameters::new_minimal();
    let mut cluster = TestCluster::start_with_settings(SETTINGS, &layout, "--members 6");
    let epoch = cluster.get_current_epoch() + 1;
    sleep_until(cluster.consortium.get_start_millis(epoch) + 100);
    cluster.send_records("m01", &create_probes(0, "11.0.0.7", 3));
    wait_until("m01 has decoded the records", || {
        let metrics = cluster.fetch_text("m01", "/metrics")?;
        let mut lines = metrics.lines();
        lines
            .find(|it| it.starts_with("sodalis_collector_records_total") && it.ends_with(" 3"))
            .map(drop)
    });
    cluster.stop_process("m01", Signal::SIGTERM);
    cluster.restart_process("m01");

    let result = cluster.wait_for_contributors(6);
    assert!(format_all(&result.window_gap_contributors).contains(&"m01".into()), "{result:?}");
    let explanation = cluster.fetch_text("m01", "/v1/explain/11.0.0.7").unwrap();
    assert!(explanation.contains("\"window_probe_count\":3"), "{explanation}");
}

#[test]
fn restart_is_a_window_gap_for_the_flood_window_although_the_scan_window_is_shorter() {
    let settings = format!(
        "{SETTINGS}detection.scan_window_seconds = 2\ndetection.flood_window_seconds = 600"
    );
    let mut cluster = TestCluster::start_with_settings(
        &settings,
        &LayoutParameters::new_minimal(),
        "--members 6",
    );
    let path = cluster.get_process("m01").data_dir.join("collectors-v1.json");
    wait_until("m01 has saved that it has had records", || {
        cluster.send_records("m01", &create_probes(0, "11.0.0.7", 1));
        let saved: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).ok()?).ok()?;
        (saved["has_records"] == true).then_some(())
    });
    cluster.stop_process("m01", Signal::SIGTERM);
    cluster.restart_process("m01");

    let first_epoch = cluster.wait_for_contributors(6).epoch + 2;
    let result = wait_until("m01 is a full contributor", || {
        let result = cluster.wait_for_contributors(6);
        (result.epoch >= first_epoch && result.partial_contributors.is_empty()).then_some(result)
    });
    assert!(format_all(&result.window_gap_contributors).contains(&"m01".into()), "{result:?}");
}

#[test]
fn gateway_keeps_its_count_baselines_across_a_restart() {
    let layout = LayoutParameters::new_minimal();
    let mut cluster = TestCluster::start_with_settings(SETTINGS, &layout, "--members 6");
    let epoch = cluster.wait_for_contributors(6).epoch.max(cluster.get_current_epoch()) + 1;
    sleep_until(cluster.consortium.get_start_millis(epoch) + 100);
    cluster.send_records("m01", &create_probes(0, "11.0.0.7", 8));
    cluster.wait_for_result(epoch + 1);
    let path = cluster.get_process("m01").data_dir.join("count-baselines-v1.json");
    cluster.stop_process("m01", Signal::SIGTERM);
    let baselines = std::fs::read_to_string(&path).unwrap();
    assert!(baselines.contains("\"epoch_count\":1}"), "no epoch was learned: {baselines}");

    // Epochs without votes change no baseline, so the next process must save what it has loaded.
    cluster.restart_process("m01");
    cluster.wait_for_contributors(6);
    std::fs::remove_file(&path).unwrap();
    cluster.stop_process("m01", Signal::SIGTERM);
    assert_eq!(std::fs::read_to_string(&path).unwrap(), baselines);
}
