//! Members with several collector processes.

use nix::sys::signal::Signal;

use crate::support::{
    TestCluster, create_flood, create_probes, list_prefixes, send_signal, wait_until,
};

/// Sends the probes of each source to m01, m02 and m03, split between the embedded collector and
/// the processes `c1` and `c2`. Returns the released prefixes, once there are `source_count`.
fn publish_split_probes(cluster: &TestCluster, source_count: usize) -> Vec<String> {
    let probe_counts = [("11.0.1.7", [1, 1, 1]), ("11.0.2.7", [1, 0, 1]), ("11.0.3.7", [1, 0, 2])];
    let result = cluster.repeat_until_released(source_count, || {
        for (member_index, member) in ["m01", "m02", "m03"].into_iter().enumerate() {
            for (collector_index, suffix) in ["", "-c1", "-c2"].into_iter().enumerate() {
                let probes = probe_counts.map(|(source, counts)| {
                    // Each collector sees other targets, because a scanner needs 3 distinct ones.
                    let first_index: u16 = counts[..collector_index].iter().sum();
                    let probe_count = first_index + counts[collector_index];
                    create_probes(member_index, source, probe_count).split_off(first_index.into())
                });
                cluster.send_records(&format!("{member}{suffix}"), &probes.concat());
            }
        }
    });
    list_prefixes(&result)
}

#[test]
fn counts_of_all_collectors_add_up_across_losses_and_restarts() {
    let mut cluster = TestCluster::start_processes("--members 6 --collectors-per-member 3");
    assert_eq!(publish_split_probes(&cluster, 2), ["11.0.1.0/24", "11.0.3.0/24"]);

    cluster.kill_process("m01-c1");
    assert_eq!(publish_split_probes(&cluster, 1), ["11.0.3.0/24"]);
    wait_until("m01 reports its dead collector", || {
        let metrics = cluster.fetch_text("m01", "/metrics")?;
        let expected = [
            "sodalis_intake_collector_up{collector=\"m01-c1\"} 0",
            "sodalis_gateway_problem{kind=\"collector_unreachable\"} 1",
        ];
        expected.iter().all(|line| metrics.contains(line)).then_some(())
    });
    assert_eq!(cluster.fetch_text("m01", "/healthz"), None);

    cluster.kill_process("m02");
    cluster.restart_process("m01-c1");
    cluster.restart_process("m02");
    assert_eq!(publish_split_probes(&cluster, 2), ["11.0.1.0/24", "11.0.3.0/24"]);

    let metrics = cluster.fetch_text("m02", "/metrics").unwrap();
    assert!(metrics.contains("sodalis_collector_records_total{collector=\"m02-c2\""), "{metrics}");
    // A collector's own metrics need no token.
    let metrics = cluster.fetch_text("m02-c2", "/metrics").unwrap();
    assert!(metrics.contains("kernel_drops_total{") && !metrics.contains("exporter="), "{metrics}");
    assert!(metrics.contains("\nsodalis_certificate_expiry_timestamp_seconds "), "{metrics}");
    assert!(metrics.lines().all(|line| line.starts_with('#') || line.starts_with("sodalis_")));

    // Beyond loopback, it serves only its health.
    let config_path = cluster.get_process_path("m02-c2", "config.toml");
    let mut config: toml::Table = std::fs::read_to_string(&config_path).unwrap().parse().unwrap();
    let (_, port) = config["http_listen"].as_str().unwrap().rsplit_once(':').unwrap();
    config["http_listen"] = format!("0.0.0.0:{port}").into();
    cluster.kill_process("m02-c2");
    std::fs::write(config_path, config.to_string()).unwrap();
    cluster.spawn_process("m02-c2", &[]);
    wait_until("the collector is healthy", || cluster.fetch_text("m02-c2", "/healthz"));
    assert_eq!(cluster.fetch_text("m02-c2", "/metrics"), None);
}

#[test]
fn backlog_of_a_paused_collector_is_no_flood() {
    let cluster = TestCluster::start_processes("--collectors-per-member 2");
    let collectors = ["m01-c1", "m02-c1", "m03-c1"];
    let signal_all = |signal| {
        collectors.iter().for_each(|name| send_signal(cluster.get_process(name).pid, signal));
    };
    signal_all(Signal::SIGSTOP);
    // Each epoch has 40% of a flood, and the backlog 160%.
    let mut epoch = cluster.get_current_epoch();
    for _ in 0..4 {
        for (index, name) in collectors.into_iter().enumerate() {
            cluster.send_records(name, &create_flood(index, "11.1.0.7", 40));
        }
        epoch = cluster.get_current_epoch();
        wait_until("the next epoch starts", || (cluster.get_current_epoch() > epoch).then_some(()));
    }
    signal_all(Signal::SIGCONT);
    for offset in 1..=3 {
        assert_eq!(list_prefixes(&cluster.wait_for_result(epoch + offset)), [""; 0]);
    }
}
