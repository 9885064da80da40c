//! The state of the outputs after a stop, a restart, or a reload that moves or disables them.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tempfile::TempDir;

use crate::outputs::wait_for_file;
use crate::requirements::require_or_skip;
use crate::support::*;
use crate::unit_commands::run_unit_commands;

#[test]
fn withdrawal_survives_a_typo_anywhere_and_reports_one_that_may_hide_an_output() {
    let valid = "member = 'm01'\nretention = '1d'\n[blocklist]\nenforce = true\n[[blocklist.outputs]]\n\
                 format = 'bird'\npath = 'list'\ncommand = ['touch', 'LOADED']\npolicy.max_entries = 5\n";
    for (original, typo, expected_cause) in [
        ("enforce", "enfroce", None),
        ("member", "membre", None),
        ("true", "'yes'", None),
        ("blocklist.outputs", "blocklist.output", None),
        ("max_entries", "max_entires", Some("unknown field `max_entires`")),
        ("'1d'", "1d", Some("line 2,")),
        ("'1d'", "'1d", Some("line 2,")),
        ("enforce =", "enforce", Some("line 4,")),
        ("[blocklist]", "[blocklist", Some("line 3,")),
        ("outputs]]", "outputs]", Some("line 5,")),
        ("'1d'", "['1d',", Some("line 4,")),
        ("enforce = true", "enforce = true\nenforce = false", Some("line 5,")),
    ] {
        let directory = TempDir::new().unwrap();
        let [config_path, output_path, loaded_path] =
            ["gateway.toml", "list", "loaded"].map(|name| directory.path().join(name));
        let config = valid.replace(original, typo).replace("LOADED", loaded_path.to_str().unwrap());
        std::fs::write(&config_path, config).unwrap();
        std::fs::write(&output_path, "route 11.0.0.1/32 blackhole;").unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_sodalis"));
        let result =
            capture_output(command.args(["gateway", "--withdraw", "--config"]).arg(config_path));
        match expected_cause {
            Some(cause) => assert_contains(&result.expect_err(typo), cause),
            None => drop(result.expect(typo)),
        }
        assert!(!std::fs::read_to_string(output_path).unwrap().contains("11.0.0.1"), "typo={typo}");
        assert!(loaded_path.exists(), "typo={typo}");
    }
}

#[test]
fn dry_run_and_removal_reach_the_outputs_while_the_list_is_unknown() {
    let format_settings = |enforce: bool| {
        format!(
            "blocklist = {{ enforce = {enforce}, outputs = [{{ format = 'text', path = 'list' }}] }}"
        )
    };
    for settings in [format_settings(false), String::new()] {
        let gateway = TestGateway::start_gateway("");
        std::fs::write(gateway.get_path("list"), "11.0.0.1/32\n").unwrap();
        let gateway = gateway.restart_after_change(
            &format_settings(true),
            Groups::Ahead(FIRST_EPOCH + 9),
            |_| {},
        );
        assert_eq!(gateway.fetch_response("/v1/blocklist").0, 503);
        assert_contains(&gateway.read_file("list"), "11.0.0.1");
        gateway.reload_settings(&settings);
        wait_for_file(&gateway, "list", |text| !text.contains("11.0.0.1"));
    }
}

/// Returns an nftables output whose command appends its script to the file `loads`.
fn format_nftables_output(gateway: &TestGateway, name: &str) -> String {
    let [path, loads] = [name, "loads"].map(|name| gateway.get_path(name).display().to_string());
    format!(
        "[[blocklist.outputs]]\nformat = 'nftables'\npath = '{path}'\n\
         command = ['sh', '-c', 'cat {path} >> {loads}']\n"
    )
}

#[test]
fn moved_nftables_output_never_loads_an_empty_list() {
    let gateway = TestGateway::start_gateway("");
    gateway.publish_sources(create_scanners(1));
    gateway.reload_settings(&format_nftables_output(&gateway, "old"));
    wait_for_file(&gateway, "loads", |text| text.contains("11.0.0.1"));
    gateway.reload_settings(&format_nftables_output(&gateway, "new"));
    wait_for_file(&gateway, "old", |text| !text.contains("11.0.0.1"));
    gateway.publish_sources(create_scanners(2));
    let loads = wait_for_file(&gateway, "loads", |text| text.contains("11.0.1.1"));
    assert!(!loads.contains("may be missing"), "{loads}");
}

#[test]
fn two_nftables_outputs_are_refused_only_if_they_load_one_table() {
    let gateway = TestGateway::start_gateway("");
    for (commands, is_refused) in [
        (["'nft', '-f', 'a'", "'sudo', '/usr/sbin/nft', '--file', './b'"], true),
        (["'ssh', 'edge', 'nft -f a'", "'ssh', 'edge', 'nft -f b'"], true),
        (["'ssh', 'edge1', 'nft -f a'", "'ssh', 'edge2', 'nft -f b'"], false),
        (["'nft', '-f', 'a'", ""], false),
    ] {
        let outputs = ["a", "b"].into_iter().zip(commands).map(|(path, command)| {
            format!("[[blocklist.outputs]]\nformat = 'nftables'\npath = '{path}'\ncommand = [{command}]\n")
        });
        gateway.write_settings(&String::from_iter(outputs));
        let result = sodalis_gateway::GatewayConfig::read_file(&gateway.get_path("gateway.toml"));
        let error = result.err().map(|error| format!("{error:#}")).unwrap_or_default();
        assert_eq!(error.contains("the same nftables table"), is_refused, "{commands:?}: {error}");
    }
}

#[test]
fn exit_empties_the_outputs_that_no_other_process_will_know() {
    const ROUTES: &str = "[[blocklist.outputs]]\nformat = 'bird'\npath = 'routes'\n";
    for (next_settings, nftables_name, expected) in [
        (ROUTES, Some("old"), [true, true]),
        (ROUTES, Some("moved"), [true, true]),
        (ROUTES, None, [true, false]),
        ("", Some("old"), [false, true]),
        ("[[blocklist.outputs]]\nfromat = 'bird'\n", Some("old"), [false, true]),
    ] {
        let gateway = TestGateway::start_gateway("");
        gateway.publish_sources(create_scanners(1));
        gateway.reload_settings(&(format_nftables_output(&gateway, "old") + ROUTES));
        for name in ["routes", "loads"] {
            wait_for_file(&gateway, name, |text| text.contains("11.0.0.1"));
        }
        let nftables_output = nftables_name.map(|name| format_nftables_output(&gateway, name));
        gateway.write_settings(&(nftables_output.unwrap_or_default() + next_settings));
        assert_eq!(gateway.prepare_exit().is_err(), next_settings.contains("fromat"));
        let is_emptied = |name| gateway.read_file(name).contains("may be missing");
        assert_eq!(["routes", "loads"].map(|it| !is_emptied(it)), expected, "{next_settings}");
    }
}

#[test]
fn withdrawal_after_a_crash_survives_a_typo_in_any_key_or_value_of_an_output() {
    for (original, typo, expected_cause) in [
        ("path", "paht", Some("`paht`")),
        ("format", "fromat", Some("`fromat`")),
        ("command", "comand", Some("`comand`")),
        ("'routes'", "'rotues'", None),
        ("'bird'", "'brid'", Some("`brid`")),
        ("'cp'", "'pc'", Some("cannot run pc")),
        ("blocklist.", "# blocklist.", None),
    ] {
        let gateway = TestGateway::start_gateway("");
        let [path, loaded] = ["routes", "loaded"].map(|name| gateway.get_path(name));
        let settings = format!(
            "blocklist.outputs = [{{ format = 'bird', path = 'routes', command = ['cp', {path:?}, {loaded:?}] }}]"
        );
        gateway.publish_sources(create_scanners(1));
        gateway.reload_settings(&settings);
        wait_until("the output is loaded", || {
            let status = gateway.fetch_json("/v1/status");
            status["blocklist_outputs"][0]["updated"].as_str().map(drop)
        });
        assert_contains(&gateway.read_file("loaded"), "11.0.0.1");
        wait_for_file(&gateway, "data/outputs-v1.json", |text| text.contains("routes"));
        gateway.write_settings(&settings.replacen(original, typo, 1));
        let result = gateway.run_command("gateway --withdraw");
        assert!(!gateway.read_file("loaded").contains("11.0.0.1"), "typo={typo}: {result:?}");
        match expected_cause {
            Some(cause) => assert_contains(&result.expect_err(typo), cause),
            None => drop(result.expect(typo)),
        }
    }
}

#[test]
fn withdrawal_fails_for_a_missing_directory_only_if_the_file_still_has_that_output() {
    const KEPT: &str = "[[blocklist.outputs]]\nformat = 'bird'\npath = 'routes'\n";
    let gateway = TestGateway::start_gateway("");
    let [directory, loaded] = ["removed", "loaded"].map(|name| gateway.get_path(name));
    std::fs::create_dir(&directory).unwrap();
    let settings = format!(
        "{KEPT}[[blocklist.outputs]]\nformat = 'flowspec'\npath = 'removed/rules'\n\
         command = ['sh', '-c', 'touch {} && test -d {}']",
        loaded.display(),
        directory.display()
    );
    gateway.publish_sources(create_scanners(1));
    gateway.reload_settings(&settings);
    for name in ["routes", "removed/rules"] {
        wait_for_file(&gateway, name, |text| text.contains("11.0.0.1"));
    }
    wait_for_file(&gateway, "data/outputs-v1.json", |text| text.contains("removed"));
    gateway.restart_after_change("", Groups::InStep, |data_directory| {
        let config_path = data_directory.with_file_name("gateway.toml");
        let withdraw_outputs = || {
            let mut command = Command::new(env!("CARGO_BIN_EXE_sodalis"));
            capture_output(command.args(["gateway", "--withdraw", "--config"]).arg(&config_path))
        };
        std::fs::remove_dir_all(&directory).unwrap();
        assert_contains(&withdraw_outputs().unwrap_err(), "removed/rules");
        _ = std::fs::remove_file(&loaded);
        std::fs::write(&config_path, format!("{BASE_CONFIG}{KEPT}")).unwrap();
        withdraw_outputs().unwrap();
        assert!(loaded.exists() && !data_directory.join("outputs-v1.json").exists());
    });
}

#[test]
fn unit_withdraws_the_routes_if_a_stop_has_cancelled_the_restart() {
    let [directory, runtime_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let [routes, program] = ["routes", "systemctl"].map(|name| directory.path().join(name));
    let config = format!("blocklist.outputs = [{{ format = 'bird', path = {routes:?} }}]");
    let directories = [directory.path(), runtime_directory.path()];
    directories.iter().for_each(|it| std::fs::write(it.join("gateway.toml"), &config).unwrap());
    let search_path = format!("{}:{}", directory.path().display(), std::env::var("PATH").unwrap());
    for (script, is_withdrawn) in [
        ("test \"$1\" = list-jobs && echo \"812 $2 restart running\"", false),
        ("echo Failed to connect to bus >&2; exit 1", false),
        ("test \"$1\" = list-jobs && echo \"815 $2 stop running\"", true),
    ] {
        std::fs::write(&program, format!("#!/bin/sh\n{script}")).unwrap();
        std::fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
        std::fs::write(&routes, "route 11.0.0.1/32 blackhole;").unwrap();
        let environment = [("EXIT_STATUS", "75"), ("PATH", &search_path)];
        assert!(run_unit_commands("ExecStopPost", directories, &environment));
        let has_route = std::fs::read_to_string(&routes).unwrap().contains("11.0.0.1");
        assert_eq!(has_route, !is_withdrawn, "script={script}");
    }
}

#[test]
fn exit_kills_the_descendants_of_a_running_command() {
    let mut gateway = TestGateway::start_gateway("");
    let script = format!("sleep 600 & echo $! > {}; wait", gateway.get_path("child").display());
    gateway.reload_settings(&format!(
        "blocklist.outputs = [{{ format = 'text', path = 'list', command = ['sh', '-c', '{script}'] }}]"
    ));
    let process_id = wait_for_file(&gateway, "child", |text| text.ends_with('\n'));
    // A supervisor's signal for the process group, and the terminal, must reach the command too.
    let child_id = nix::unistd::Pid::from_raw(process_id.trim().parse().unwrap());
    assert_eq!(nix::unistd::getpgid(Some(child_id)), Ok(nix::unistd::getpgrp()));
    gateway.end_tasks(true);
    wait_until("the command's child has ended", || {
        let arguments = std::fs::read(format!("/proc/{}/cmdline", process_id.trim()));
        arguments.unwrap_or_default().is_empty().then_some(())
    });
}

fn run_withdrawal(directory: &TempDir, config: &str) -> Result<String, String> {
    std::fs::write(directory.path().join("gateway.toml"), config).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_sodalis"));
    capture_output(
        command.args(["gateway", "--withdraw", "--config", "gateway.toml"]).current_dir(directory),
    )
}

#[test]
fn withdrawal_runs_no_command_that_another_user_has_recorded() {
    let directory = TempDir::new().unwrap();
    let record_path = directory.path().join("outputs-v1.json");
    let record =
        r#"{"outputs": [{"format": "bird", "path": "list", "command": ["touch", "loaded"]}]}"#;
    std::fs::write(&record_path, record).unwrap();
    for (user_id, is_run) in [(65_534, false), (0, true)] {
        let result = std::os::unix::fs::chown(&record_path, Some(user_id), None);
        let Some(()) = require_or_skip(result.ok(), "root") else { return };
        run_withdrawal(&directory, "data_directory = '.'").unwrap();
        assert_eq!(directory.path().join("loaded").exists(), is_run);
        assert_eq!(record_path.exists(), !is_run);
    }
}

#[test]
fn withdrawal_logs_no_text_of_an_invalid_file() {
    for config in [
        "[[webhooks]]\nurl = 'https://hooks.example.net/s3cr3t\n",
        "[[blocklist.outputs]]\nformat = 'text'\npath = 'list'\ncommand = 'curl -u s3cr3t'\n",
    ] {
        let error = run_withdrawal(&TempDir::new().unwrap(), config).unwrap_err();
        assert!(error.contains("may keep its entries") && !error.contains("s3cr3t"), "{error}");
    }
}

#[test]
fn withdrawal_of_an_output_waits_for_no_other() {
    // The first command ends only after the second has run.
    let config = "blocklist.outputs = [
        { format = 'text', path = 'a', command = ['sh', '-c', 'until test -e loaded; do sleep 0.1; done'] },
        { format = 'bird', path = 'b', command = ['touch', 'loaded'] },
    ]";
    run_withdrawal(&TempDir::new().unwrap(), config).unwrap();
}

#[test]
fn removed_output_that_fails_does_not_turn_a_restart_into_a_stop() {
    const KEPT: &str = "[[blocklist.outputs]]\nformat = 'bird'\npath = 'routes'\n";
    let gateway = TestGateway::start_gateway(&format!(
        "{KEPT}[[blocklist.outputs]]\nformat = 'flowspec'\npath = 'rules'\ncommand = ['false']"
    ));
    gateway.publish_sources(create_scanners(1));
    wait_for_file(&gateway, "routes", |text| text.contains("11.0.0.1"));
    gateway.write_settings(KEPT);
    gateway.prepare_exit().unwrap();
    assert_contains(&gateway.read_file("routes"), "11.0.0.1");
}
