//! SIGHUP and SIGUSR2 for each role.

use std::fs;

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use sodalis_gateway::RESTART_EXIT_STATUS;

use crate::support::{TestCluster, create_probes, send_signal, wait_until};

fn edit_config(cluster: &TestCluster, name: &str, key: &str, value: &str) {
    let path = cluster.get_process_path(name, "config.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let (table, key) = key.split_once('.').unwrap();
    let table = config.entry(table).or_insert(toml::Table::new().into());
    table.as_table_mut().unwrap().insert(key.to_owned(), value.parse().unwrap());
    fs::write(path, config.to_string()).unwrap();
}

/// Sends SIGHUP, and waits for one more occurrence of `expected` in the log.
fn reload_process(cluster: &TestCluster, name: &str, expected: &str) {
    let log_path = cluster.get_process_path(name, "log");
    let count_lines = || fs::read_to_string(&log_path).unwrap().matches(expected).count();
    let line_count = count_lines();
    send_signal(cluster.get_process(name).pid, Signal::SIGHUP);
    wait_until(&format!("{name} logs {expected:?}"), || (count_lines() > line_count).then_some(()));
}

/// Sends probes to the process `name`, until the gateway's `metric` for it is positive.
fn send_until_counted(cluster: &TestCluster, name: &str, collector: &str, metric: &str) {
    let series = format!("sodalis_collector_{metric}_total{{collector=\"{collector}\"");
    wait_until(&format!("{series} is positive"), || {
        cluster.send_records(name, &create_probes(0, "11.0.1.7", 1));
        let metrics = cluster.fetch_text("m01", "/metrics")?;
        metrics.lines().any(|line| line.starts_with(&series) && !line.ends_with(" 0")).then_some(())
    });
}

#[test]
fn sighup_applies_exporters_and_sigusr2_keeps_the_outputs() {
    let mut cluster = TestCluster::start_processes("--collectors-per-member 2");
    reload_process(&cluster, "a1", "SIGHUP has no effect");
    for (name, collector) in [("m01", "embedded"), ("m01-c1", "m01-c1")] {
        edit_config(&cluster, name, "collector.exporters", "[{ address = '192.0.2.1' }]");
        reload_process(&cluster, name, "is reloaded");
        edit_config(&cluster, name, "collector.exporters", "[{ address = 'router' }]");
        reload_process(&cluster, name, "the reload is refused");
        send_until_counted(&cluster, name, collector, "rejected_datagrams");
        edit_config(&cluster, name, "collector.exporters", "[{ address = '127.0.0.0/8' }]");
        reload_process(&cluster, name, "is reloaded");
        send_until_counted(&cluster, name, collector, "records");
    }

    // Only a child of the test has an exit status that the test can read.
    cluster.stop_process("m01", Signal::SIGTERM);
    let outputs = ["kept", "removed"].map(|path| format!("{{ format = 'text', path = '{path}' }}"));
    edit_config(&cluster, "m01", "blocklist.enforce", "true");
    edit_config(&cluster, "m01", "blocklist.outputs", &format!("[{}]", outputs.join(",")));
    cluster.restart_process("m01");
    cluster.publish_records(&[0, 1, 2, 3].map(|index| create_probes(index, "11.0.1.7", 5)));
    let paths = ["kept", "removed"].map(|name| cluster.get_process_path("m01", name));
    let list_presence = || {
        paths.each_ref().map(|it| fs::read_to_string(it).is_ok_and(|it| it.contains("11.0.1.7")))
    };
    wait_until("both outputs have the scanner", || (list_presence() == [true; 2]).then_some(()));
    edit_config(&cluster, "m01", "blocklist.outputs", &format!("[{}]", outputs[0]));
    let status = cluster.stop_process("m01", Signal::SIGUSR2).unwrap();
    assert_eq!(status.code(), Some(RESTART_EXIT_STATUS.into()));
    assert_eq!(list_presence(), [true, false]);

    cluster.restart_process("m01");
    edit_config(&cluster, "m01", "blocklist.outputs", "'invalid'");
    assert_eq!(cluster.stop_process("m01", Signal::SIGUSR2).unwrap().code(), Some(0));
    assert!(["a1", "m01-c1"].iter().all(|name| cluster.fetch_text(name, "/metrics").is_some()));
}

#[test]
fn stop_saves_the_scan_window_without_waiting_for_an_output() {
    let mut cluster = TestCluster::start_processes("");
    let [log, stopping, saved] =
        ["log", "stopping", "saved"].map(|name| cluster.get_process_path("m01", name));
    // The gateway logs that text after it has saved the window.
    let script = format!(
        "test -e {stopping:?} || exit 0; \
         until grep -q \"has stopped counting\" {log:?}; do sleep 0.1; done; touch {saved:?}"
    );
    let output =
        format!("[{{ format = 'text', path = 'list', command = ['sh', '-c', '{script}'] }}]");
    edit_config(&cluster, "m01", "blocklist.outputs", &output);
    reload_process(&cluster, "m01", "is reloaded");
    let list = cluster.get_process_path("m01", "list");
    wait_until("the output exists", || list.exists().then_some(()));
    edit_config(&cluster, "m01", "blocklist.outputs", "[]");
    fs::write(stopping, "").unwrap();
    cluster.stop_process("m01", Signal::SIGTERM);
    assert!(saved.exists());

    // With `max_entries`, the output first reads its file, which blocks for a FIFO.
    nix::unistd::mkfifo(&cluster.get_process_path("m01", "fifo"), Mode::S_IRWXU).unwrap();
    let outputs = "[{ format = 'text', path = 'fifo', policy.max_entries = 5 }, { format = 'text', path = 'list' }]";
    edit_config(&cluster, "m01", "blocklist.outputs", outputs);
    fs::remove_file(&list).unwrap();
    cluster.restart_process("m01");
    wait_until("the other output exists", || list.exists().then_some(()));
    send_signal(cluster.get_process("m01").pid, Signal::SIGUSR2);
    wait_until("the gateway has saved the window", || {
        (fs::read_to_string(&log).unwrap().matches("has stopped counting").count() == 2)
            .then_some(())
    });
    let status = cluster.stop_process("m01", Signal::SIGUSR2).unwrap();
    assert_eq!(status.code(), Some(RESTART_EXIT_STATUS.into()));
}
