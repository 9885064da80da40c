//! A cluster's files. They hold only relative paths, so the directory can be copied to each machine.
//!
//! ```text
//! consortium.toml  topology.json  cluster.json
//! {aggregators,gateways,collectors}/<name>/{config.toml,keys/,data/,log}
//! ```

use std::collections::BTreeMap;
use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use sodalis_blocklist::BlocklistSettings;
use sodalis_generator::AddressPlan;
use sodalis_ledger::FOUNDING_MARKER_FILE;
use sodalis_protocol::config::{GroupConfiguration, MemberConfiguration, SignedConfiguration};
use sodalis_protocol::{Configuration, Consortium, Name, Party, PerGroup};
use toml::{Table, Value};

use super::keys::PartyKeys;
use super::ports::PortReservation;
use super::{ClusterSpecification, Hosts, Process, Role, Settings};

const PRIVATE_NETWORKS: [&str; 5] =
    ["10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16"];
const TOPOLOGY_FILE: &str = "topology.json";
/// Format 1 lacks `specification.groups`.
const TOPOLOGY_FORMAT: u32 = 2;

/// The contents of `topology.json`, which is written last.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Topology {
    format: u32,
    specification: ClusterSpecification,
    processes: Vec<Process>,
}

/// The directory of a test cluster.
pub struct ClusterDirectory {
    path: PathBuf,
    topology: Topology,
    ports: Option<PortReservation>,
}

impl ClusterDirectory {
    /// Creates the keys, the signed `consortium.toml` and every configuration file in `path`.
    pub fn create_at_path(
        path: &Path,
        specification: ClusterSpecification,
        hosts: &Hosts,
    ) -> anyhow::Result<Self> {
        ensure!(!Self::is_cluster(path), "{} already holds a cluster", path.display());
        let (base_port, ports) = match specification.base_port {
            Some(base_port) => (base_port, None),
            None => {
                let ports = PortReservation::find_free(specification.count_ports())?;
                (ports.base_port, Some(ports))
            }
        };
        let processes = specification.plan_processes(hosts, base_port)?;
        let topology = Topology { format: TOPOLOGY_FORMAT, specification, processes };
        let cluster = Self { path: std::path::absolute(path)?, topology, ports };
        cluster.write_files()?;
        Ok(cluster)
    }

    /// Like [`Self::create_at_path`], with every process on this machine's loopback interface.
    pub fn create_on_loopback(
        path: &Path,
        specification: ClusterSpecification,
    ) -> anyhow::Result<Self> {
        let hosts = Hosts::create_loopback(specification.groups);
        Self::create_at_path(path, specification, &hosts)
    }

    pub fn is_cluster(path: &Path) -> bool {
        path.join(TOPOLOGY_FILE).exists()
    }

    pub fn open_path(path: &Path) -> anyhow::Result<Self> {
        let topology: Topology =
            sodalis_host::parse_file(&path.join(TOPOLOGY_FILE), |text| serde_json::from_str(text))?;
        ensure!(
            (1..=TOPOLOGY_FORMAT).contains(&topology.format),
            "{TOPOLOGY_FILE} has format {}, expected 1 to {TOPOLOGY_FORMAT}",
            topology.format
        );
        Ok(Self { path: std::path::absolute(path)?, topology, ports: None })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_specification(&self) -> &ClusterSpecification {
        &self.topology.specification
    }

    pub fn get_consortium_path(&self) -> PathBuf {
        self.path.join("consortium.toml")
    }

    /// Returns the directory of the process `name`. Every member has a gateway's `keys/`.
    pub fn get_process_directory(&self, role: Role, name: &Name) -> PathBuf {
        self.path.join(format!("{role}s")).join(name.as_str())
    }

    /// Returns the processes on `host`, which may be omitted if the cluster has only one.
    pub fn list_processes(&self, host: Option<&Name>) -> anyhow::Result<Vec<Process>> {
        let all = &self.topology.processes;
        let Some(host) = host else {
            let has_one_host = all.iter().all(|process| process.host == all[0].host);
            ensure!(has_one_host, "the cluster has several hosts; name this machine with --host");
            return Ok(all.clone());
        };
        let processes: Vec<_> =
            all.iter().filter(|process| process.host == *host).cloned().collect();
        ensure!(!processes.is_empty(), "the cluster has no process on host {host}");
        Ok(processes)
    }

    pub fn has_process(&self, name: &Name) -> bool {
        self.topology.processes.iter().any(|process| process.name == *name)
    }

    /// Keeps other clusters from choosing the ports of this one, until `self` is dropped.
    pub(super) fn reserve_ports(&mut self) -> anyhow::Result<()> {
        let Topology { specification, processes, .. } = &self.topology;
        if self.ports.is_none() && specification.base_port.is_none() {
            self.ports = Some(PortReservation::reserve_range(
                processes[0].port,
                specification.count_ports(),
            )?);
        }
        Ok(())
    }

    fn write_files(&self) -> anyhow::Result<()> {
        let Topology { specification, processes, .. } = &self.topology;
        let parties = (specification.groups.into_iter().map(Party::Group))
            .chain(specification.members.iter().cloned().map(Party::Member));
        let keys: BTreeMap<Party, PartyKeys> = parties
            .map(|party| Ok((party, PartyKeys::generate_random()?)))
            .collect::<anyhow::Result<_>>()?;
        let consortium = self.create_consortium(&keys)?;

        for member in &specification.members {
            let directory = self.get_process_directory(Role::Gateway, member).join("keys");
            keys[&Party::Member(member.clone())].write_key_directory(&directory, member, true)?;
        }
        for process in processes {
            let Process { role, name, party, .. } = process;
            let directory = self.get_process_directory(*role, name);
            if *role != Role::Gateway {
                keys[party].write_key_directory(
                    &directory.join("keys"),
                    name,
                    *role == Role::Aggregator,
                )?;
            }
            if *role == Role::Aggregator {
                write_file(&directory.join("keys").join(FOUNDING_MARKER_FILE), "")?;
            }
            write_file(&directory.join("config.toml"), &self.create_config(process)?.to_string())?;
        }
        write_file(&self.get_consortium_path(), &consortium.encode_file())?;
        write_file(&self.path.join(TOPOLOGY_FILE), &serde_json::to_string_pretty(&self.topology)?)
    }

    fn create_consortium(&self, keys: &BTreeMap<Party, PartyKeys>) -> anyhow::Result<Consortium> {
        let specification = self.get_specification();
        let groups = PerGroup::from_fn(specification.groups, |group| {
            let party = Party::Group(group);
            GroupConfiguration {
                operator_key: None,
                networks: self.list_networks(&party),
                signing_key: keys[&party].signing_key.get_public_key(),
                authorities: vec![keys[&party].authority.certificate_pem.clone()],
                endpoints: self.list_voters(&party).into_values().collect(),
            }
        });
        let members = specification.members.iter().map(|name| {
            let keys = &keys[&Party::Member(name.clone())];
            let authorities = vec![keys.authority.certificate_pem.clone()];
            (
                name.clone(),
                MemberConfiguration { signing_key: keys.signing_key.get_public_key(), authorities },
            )
        });
        let Settings { min_reporters, timing, layout, detection } = specification.settings.clone();
        let initial =
            Configuration::create_initial(specification.first_epoch, groups, members.collect());
        let min_contributors = initial.min_contributors.max(min_reporters + 1);
        let configuration =
            Configuration { min_reporters, min_contributors, timing, layout, detection, ..initial };
        let signing_keys = PerGroup::from_fn(specification.groups, |group| {
            &keys[&Party::Group(group)].signing_key
        });
        Ok(Consortium::new(vec![SignedConfiguration::sign_locally(configuration, signing_keys)])?)
    }

    fn list_party_processes(&self, party: &Party) -> impl Iterator<Item = &Process> {
        self.topology.processes.iter().filter(move |process| process.party == *party)
    }

    /// Returns the private ranges, because a host name may not resolve on the machine that lays the
    /// cluster out, and the hosts of `group` that are given as addresses.
    fn list_networks(&self, group: &Party) -> Vec<IpNet> {
        let private = PRIVATE_NETWORKS.map(|text| text.parse().expect("a valid constant"));
        let hosts = self.list_party_processes(group).map(|process| process.host.as_str());
        let addresses = hosts.flat_map(str::parse::<IpAddr>).map(IpNet::from);
        IpNet::aggregate(&addresses.chain(private).collect())
    }

    fn list_voters(&self, group: &Party) -> BTreeMap<Name, String> {
        let voters =
            self.list_party_processes(group).take(self.get_specification().voters_per_group);
        voters.map(|voter| (voter.name.clone(), voter.get_address())).collect()
    }

    /// Returns the configuration of `process`, with only the keys that a user must set.
    fn create_config(&self, process: &Process) -> anyhow::Result<Table> {
        let mut config = toml::toml! {
            consortium = "../../consortium.toml"
            key_directory = "keys"
            data_directory = "data"
            http_listen = (process.get_http_addr().to_string())
        };
        let listen_addr = process.get_listen_addr().to_string();
        match (&process.party, process.feed) {
            (Party::Member(member), Some(feed)) => {
                config.extend(toml::toml! {
                    [collector]
                    listen = [(process.get_flow_addr().to_string())]
                });
                if process.role == Role::Collector {
                    let gateway = self.list_party_processes(&process.party).next();
                    let gateway = gateway.context("a collector has no gateway")?;
                    config.insert("gateway".into(), gateway.get_address().into());
                    return Ok(config);
                }
                config.insert("allow_unauthenticated_api".into(), true.into());
                let addresses = AddressPlan::new(feed.member_index);
                config.extend(toml::toml! {
                    member = (member.as_str())
                    address_space = (Value::try_from(addresses.get_address_space())?)
                    unused_space = (Value::try_from(addresses.get_unused_space())?)
                });
                if feed.collector_count > 1 {
                    config.insert("collector_listen".into(), listen_addr.into());
                    let collectors = self.list_party_processes(&process.party).skip(1);
                    let names: Vec<_> =
                        collectors.map(|collector| collector.name.as_str()).collect();
                    config.insert("expected_collectors".into(), names.into());
                }
            }
            (Party::Group(group), _) => config.extend(toml::toml! {
                group = (group.to_string())
                name = (process.name.as_str())
                listen = (listen_addr)
                address = (process.get_address())
                voters = (Value::try_from(self.list_voters(&process.party))?)
            }),
            (Party::Member(member), None) => anyhow::bail!("a process of {member} has no feed"),
        }
        if let Some(retention) = self.get_specification().retention {
            config.insert("retention".into(), retention.to_string().into());
            let seconds = retention.get_duration().as_secs();
            if process.role == Role::Gateway
                && seconds < BlocklistSettings::default().expiry_seconds
            {
                config.extend(toml::toml! { blocklist = { expiry_seconds = (seconds as i64) } });
            }
        }
        Ok(config)
    }
}

fn write_file(path: &Path, contents: &str) -> anyhow::Result<()> {
    fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
}
