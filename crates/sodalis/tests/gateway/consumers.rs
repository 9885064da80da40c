//! The real nftables, BIRD and both CrowdSec bouncers, and a file of every other format, as the
//! consumers of one gateway. The calling thread must be in their network namespace.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::bouncers::start_bouncer;
use crate::enforcement::start_bird;
use crate::namespace::Namespace;
use crate::outputs::wait_for_file;
use crate::requirements::find_program;
use crate::support::*;

const BLACKHOLE_TABLES: &str = "table sodalis_blackhole4 table sodalis_blackhole6";
const FLOWSPEC_TABLES: &str = "table sodalis_flow4 table sodalis_flow6";
const BIRD_INTERRUPTION: &str = "Stopped due to reconfiguration";
/// It has the start of the names of new snapshots.
const SERIES_FILE: &str = "series";
/// They get one file with the consumer's state after each command of nftables, and of BIRD.
const SNAPSHOT_DIRECTORIES: [&str; 2] = ["rulesets", "tables"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Consumer {
    Nftables,
    /// With the tables that it names.
    Bird(&'static str),
    FirewallBouncer,
    CustomBouncer,
    /// Of the format that it names.
    File(&'static str),
}

#[derive(Debug)]
pub struct Expectation {
    pub hosts: BTreeSet<String>,
    /// Bans that have timed out by the test's clock, which runs ahead of the kernel's.
    pub lapsed_hosts: BTreeSet<String>,
    pub is_enforced: bool,
    /// The bouncers need none.
    pub has_outputs: bool,
}

/// The nftables script is in the subdirectory `scripts`, and the other outputs are in `routes`.
#[derive(Debug)]
pub struct OutputLayout {
    directory: PathBuf,
    pub script_name: String,
    pub max_script_entries: usize,
}

pub struct Consumers<'a> {
    namespace: &'a Namespace,
    directory: PathBuf,
    _daemons: [Daemon; 3],
}

impl Consumer {
    pub const ALL: [Self; 10] = [
        Self::Nftables,
        Self::Bird(BLACKHOLE_TABLES),
        Self::Bird(FLOWSPEC_TABLES),
        Self::FirewallBouncer,
        Self::CustomBouncer,
        Self::File("text"),
        Self::File("routeros"),
        Self::File("misp"),
        Self::File("json"),
        Self::File("csv"),
    ];

    pub fn is_bouncer(self) -> bool {
        matches!(self, Self::FirewallBouncer | Self::CustomBouncer)
    }
}

impl OutputLayout {
    pub fn new(directory: &Path) -> Self {
        SNAPSHOT_DIRECTORIES.iter().for_each(|it| std::fs::create_dir(directory.join(it)).unwrap());
        std::fs::write(directory.join(SERIES_FILE), "").unwrap();
        Self { directory: directory.into(), script_name: "script".into(), max_script_entries: 100 }
    }

    pub fn format_outputs(&self) -> String {
        let Self { directory, script_name, max_script_entries } = self;
        let format_command = |load: &str, list: &str, snapshots: &str| {
            format!(
                "['sh', '-c', 'cd {directory:?} && id=$(cat {SERIES_FILE}) && {load} && {list} && mv new$$ {snapshots}/$id-$$']"
            )
        };
        let load = format!("nft -f scripts/{script_name}");
        let command =
            format_command(&load, "nft list table inet sodalis > new$$", SNAPSHOT_DIRECTORIES[0]);
        let mut outputs = format!(
            "{{ format = 'nftables', path = 'scripts/{script_name}', max_script_entries = {max_script_entries}, command = {command} }},"
        );
        for (format, tables) in [("bird", BLACKHOLE_TABLES), ("flowspec", FLOWSPEC_TABLES)] {
            // A listing fails if the command of the other output interrupts it, and is then repeated.
            let list = vec![format!("birdc -s 1.ctl show route {tables} > new$$"); 5].join(" || ");
            let list = format!("({list})");
            let command =
                format_command("birdc -s 1.ctl configure", &list, SNAPSHOT_DIRECTORIES[1]);
            outputs += &format!(
                "{{ format = '{format}', path = 'routes/{format}', command = {command} }},"
            );
        }
        for consumer in Consumer::ALL {
            if let Consumer::File(format) = consumer {
                outputs += &format!("{{ format = '{format}', path = 'routes/{format}' }},");
            }
        }
        outputs
    }
}

/// Returns the first address of each of the test's hosts that occurs in `text`.
fn list_hosts(text: &str) -> BTreeSet<String> {
    let words = text.split([' ', '\t', '\n', ',', '/', '"', '=', ';']);
    words.filter(|it| it.starts_with("11.") || it.starts_with("2a00:")).map(str::to_owned).collect()
}

/// Returns the hosts in the sets that a rule uses.
pub fn list_matched_hosts(ruleset: &str) -> BTreeSet<String> {
    let ruleset = ruleset.replace('\t', " ");
    let is_used = |set: &&str| ruleset.contains(&format!("@{} ", set.split(' ').next().unwrap()));
    ruleset.split(" set ").skip(1).filter(is_used).flat_map(list_hosts).collect()
}

/// Its script keeps one file for each ban, without a timeout. A step of the test's clock stands for 100 s,
/// so its cache is shorter too. `custom_bouncer.rs` models that cache.
fn start_custom_bouncer(gateway: &TestGateway) -> Daemon {
    let [bans, script, config] = ["bans", "ban.sh", "custom.yaml"].map(|it| gateway.get_path(it));
    std::fs::create_dir(&bans).unwrap();
    let commands = "if test $1 = add; then : > ${2%/*}; else rm -f ${2%/*}; fi";
    std::fs::write(&script, format!("#!/bin/sh\ncd {bans:?}\n{commands}\n")).unwrap();
    std::fs::set_permissions(&script, PermissionsExt::from_mode(0o755)).unwrap();
    let settings = format!(
        "bin_path: {}\nupdate_frequency: 200ms\ncache_retention_duration: 1ms\nlog_mode: stdout\n\
         log_level: error\napi_url: {}/\napi_key: {}\nprometheus: {{ enabled: false }}",
        script.display(),
        gateway.url,
        gateway.read_file("data/api-read-token").trim()
    );
    std::fs::write(&config, settings).unwrap();
    Daemon::spawn_command(Command::new("crowdsec-custom-bouncer").arg("-c").arg(config))
}

impl<'a> Consumers<'a> {
    pub fn find_programs() -> Option<()> {
        let names = ["bird", "nft", "crowdsec-firewall-bouncer", "crowdsec-custom-bouncer"];
        names.into_iter().try_for_each(|name| find_program(name).map(drop))
    }

    pub fn start_programs(namespace: &'a Namespace, gateway: &TestGateway) -> Self {
        let includes = ["routes/bird", "routes/flowspec"].map(|name| {
            wait_for_file(gateway, name, |text| !text.is_empty());
            format!("include {:?};\n", gateway.get_path(name))
        });
        let directory = gateway.get_path("");
        let bird = start_bird(namespace, &directory, 1, &includes.concat());
        let _daemons = [bird, start_bouncer(gateway), start_custom_bouncer(gateway)];
        Self { namespace, directory, _daemons }
    }

    /// Returns the hosts that `consumer` holds, and whether it acts on them, if it can say so.
    fn read_state(
        &self,
        consumer: Consumer,
        expectation: &Expectation,
    ) -> Option<(BTreeSet<String>, Option<bool>)> {
        let list_ruleset =
            |family| self.namespace.run_command(&format!("nft list ruleset {family}"));
        Some(match consumer {
            Consumer::Nftables => {
                let ruleset = list_ruleset("inet");
                (list_matched_hosts(&ruleset), Some(ruleset.contains(" drop")))
            }
            Consumer::Bird(tables) => {
                let mut command = Command::new("birdc");
                command
                    .arg("-s")
                    .arg(self.directory.join("1.ctl"))
                    .arg(format!("show route {tables}"));
                let text = capture_output(&mut command)
                    .ok()
                    .filter(|it| !it.contains(BIRD_INTERRUPTION))?;
                (list_hosts(&text), None)
            }
            Consumer::FirewallBouncer => {
                let hosts = list_hosts(&["ip", "ip6"].map(list_ruleset).concat());
                (&hosts - &expectation.lapsed_hosts, None)
            }
            Consumer::CustomBouncer => {
                let files = self.directory.join("bans").read_dir().unwrap().flatten();
                (files.map(|file| file.file_name().into_string().unwrap()).collect(), None)
            }
            Consumer::File(format) => {
                let text =
                    std::fs::read_to_string(self.directory.join("routes").join(format)).ok()?;
                let enforced_text = match format {
                    "routeros" => "add list=sodalis ",
                    "misp" => r#""to_ids":true"#,
                    "json" => r#""enforce":true"#,
                    "csv" => ",true,",
                    _ => return Some((list_hosts(&text), None)),
                };
                (list_hosts(&text), Some(text.contains(enforced_text)))
            }
        })
    }

    /// Waits until each of `consumers` holds exactly what `expectation` says.
    pub fn wait_for_equality(
        &self,
        consumers: &[Consumer],
        expectation: &Expectation,
        description: &str,
    ) {
        for &consumer in consumers {
            wait_until(&format!("{consumer:?} equals the model: {description}"), || {
                let (hosts, is_enforced) = self.read_state(consumer, expectation)?;
                let is_empty = !(expectation.has_outputs || consumer.is_bouncer())
                    || (is_enforced.is_none() && !expectation.is_enforced);
                match is_empty {
                    true => hosts.is_empty(),
                    false => {
                        hosts == expectation.hosts && is_enforced != Some(!expectation.is_enforced)
                    }
                }
                .then_some(())
            });
        }
    }

    /// Waits until none of `consumers` acts on a host that `expectation` spares. The readers of `json`
    /// and `csv` apply the stated expiries themselves.
    pub fn wait_for_subset(
        &self,
        consumers: &[Consumer],
        expectation: &Expectation,
        description: &str,
    ) {
        for &consumer in consumers.iter().filter(|it| !matches!(it, Consumer::File("json" | "csv")))
        {
            wait_until(&format!("{consumer:?} has no further host: {description}"), || {
                let (hosts, is_enforced) = self.read_state(consumer, expectation)?;
                let may_act =
                    expectation.is_enforced && (expectation.has_outputs || consumer.is_bouncer());
                (hosts.is_empty()
                    || is_enforced == Some(false)
                    || (may_act && hosts.is_subset(&expectation.hosts)))
                .then_some(())
            });
        }
    }

    pub fn wait_for_empty_routes(&self) {
        let expectation = Expectation {
            hosts: BTreeSet::new(),
            lapsed_hosts: BTreeSet::new(),
            is_enforced: true,
            has_outputs: false,
        };
        let consumers = [BLACKHOLE_TABLES, FLOWSPEC_TABLES].map(Consumer::Bird);
        self.wait_for_equality(&consumers, &expectation, "a stop withdraws the routes");
    }

    fn list_snapshots(&self, directory_name: &str) -> impl Iterator<Item = PathBuf> {
        let prefix = std::fs::read_to_string(self.directory.join(SERIES_FILE)).unwrap() + "-";
        let files = self.directory.join(directory_name).read_dir().unwrap().flatten();
        files
            .filter(move |it| it.file_name().to_string_lossy().starts_with(&prefix))
            .map(|it| it.path())
    }

    /// Makes [`Self::check_snapshots`] cover the commands that start from now on.
    pub fn start_snapshots(&self, series_id: u64) {
        std::fs::write(self.directory.join(SERIES_FILE), series_id.to_string()).unwrap();
    }

    /// Asserts that nftables, and with `includes_routes` BIRD, have had `hosts` after every command.
    pub fn check_snapshots(&self, hosts: &[&str], includes_routes: bool, description: &str) {
        let parsers: &[fn(&str) -> _] = &[list_matched_hosts, list_hosts];
        for (name, parse) in
            SNAPSHOT_DIRECTORIES.iter().zip(&parsers[..1 + usize::from(includes_routes)])
        {
            let texts =
                self.list_snapshots(name).map(|path| std::fs::read_to_string(path).unwrap());
            // The command of the other output can interrupt BIRD's answer.
            for text in texts.filter(|text| !text.contains(BIRD_INTERRUPTION)) {
                let held = parse(&text);
                assert!(hosts.iter().all(|&host| held.contains(host)), "{description}: {text}");
            }
        }
    }
}
