//! Which process runs on which machine and ports.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use sodalis_generator::Feed;
use sodalis_protocol::{GroupId, GroupSet, Name, Party, PerGroup};

use super::ClusterSpecification;

const LOOPBACK_HOST: &str = "127.0.0.1";
/// Each process has a TLS, an HTTP and a flow port, whether or not its role uses them.
pub(super) const PORTS_PER_PROCESS: usize = 3;

/// The machines of a cluster. Processes are assigned to the hosts of their list in turn.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hosts {
    a: Vec<Name>,
    b: Vec<Name>,
    c: Vec<Name>,
    /// Only for a cluster of four groups.
    #[serde(default)]
    d: Vec<Name>,
    gateways: Vec<Name>,
    /// For the collectors that are not embedded. If empty, they run beside their gateway.
    #[serde(default)]
    collectors: Vec<Name>,
}

impl Hosts {
    /// Returns the hosts of a cluster on this machine's loopback interface.
    pub fn create_loopback(groups: GroupSet) -> Self {
        let hosts = vec![LOOPBACK_HOST.parse().expect("an IPv4 address is a valid name")];
        Self {
            a: hosts.clone(),
            b: hosts.clone(),
            c: hosts.clone(),
            d: if groups.contains(&GroupId::D) { hosts.clone() } else { Vec::new() },
            gateways: hosts,
            collectors: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Aggregator,
    Gateway,
    Collector,
}

impl fmt::Display for Role {
    /// Writes the role's subcommand.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["aggregator", "gateway", "collector"][*self as usize])
    }
}

/// One process of a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Process {
    pub role: Role,
    /// Unique within the role.
    pub name: Name,
    pub party: Party,
    pub host: Name,
    /// The first of the process's ports.
    pub port: u16,
    /// The traffic that the process collects, unless it is an aggregator.
    pub feed: Option<Feed>,
}

impl Process {
    /// Returns the `host:port` at which other processes reach the TLS socket.
    pub fn get_address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub fn get_listen_addr(&self) -> SocketAddr {
        let loopback = self.host.as_str().parse().ok().filter(Ipv4Addr::is_loopback);
        (loopback.unwrap_or(Ipv4Addr::UNSPECIFIED), self.port).into()
    }

    pub fn get_http_addr(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.port + 1).into()
    }

    pub fn get_flow_addr(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.port + 2).into()
    }
}

impl ClusterSpecification {
    pub(super) fn count_ports(&self) -> usize {
        (self.groups.len() * self.nodes_per_group + self.members.len() * self.collectors_per_member)
            * PORTS_PER_PROCESS
    }

    /// Lists the aggregators by group, then each member's gateway and collectors.
    pub(super) fn plan_processes(
        &self,
        hosts: &Hosts,
        base_port: u16,
    ) -> anyhow::Result<Vec<Process>> {
        let Self { nodes_per_group, voters_per_group, collectors_per_member, .. } = *self;
        ensure!(
            voters_per_group <= nodes_per_group,
            "voters_per_group is {voters_per_group}, but nodes_per_group is only {nodes_per_group}"
        );
        let port_count = self.count_ports();
        ensure!(
            usize::from(base_port) + port_count <= 1 << 16,
            "{port_count} ports from base port {base_port} exceed port 65535"
        );
        let group_hosts = PerGroup::from_fn(self.groups, |group| {
            [&hosts.a, &hosts.b, &hosts.c, &hosts.d][group.get_index()]
        });
        for (group, list) in group_hosts.iter_by_group() {
            ensure!(!list.is_empty(), "the host list {group} is empty");
        }
        ensure!(!hosts.gateways.is_empty(), "the host list gateways is empty");
        ensure!(hosts.d.is_empty() || group_hosts.d.is_some(), "the host list d needs --groups 4");

        let mut processes = Vec::new();
        let mut add_process = |role, name: String, party, host: &Name, feed| {
            let port = base_port + (processes.len() * PORTS_PER_PROCESS) as u16;
            processes.push(Process {
                role,
                name: name.parse()?,
                party,
                host: host.clone(),
                port,
                feed,
            });
            anyhow::Ok(())
        };
        for (group, group_hosts) in group_hosts.iter_by_group() {
            for (number, host) in (1..=nodes_per_group).zip(group_hosts.iter().cycle()) {
                add_process(
                    Role::Aggregator,
                    format!("{group}{number}"),
                    Party::Group(group),
                    host,
                    None,
                )?;
            }
        }
        let mut collector_hosts = hosts.collectors.iter().cycle();
        let members = self.members.iter().zip(hosts.gateways.iter().cycle());
        for (member_index, (member, gateway_host)) in members.enumerate() {
            for collector_index in 0..collectors_per_member {
                let feed =
                    Feed { member_index, collector_index, collector_count: collectors_per_member };
                let (role, name, host) = if collector_index == 0 {
                    (Role::Gateway, member.to_string(), gateway_host)
                } else {
                    let host = collector_hosts.next().unwrap_or(gateway_host);
                    (Role::Collector, format!("{member}-c{collector_index}"), host)
                };
                add_process(role, name, Party::Member(member.clone()), host, Some(feed))?;
            }
        }
        Ok(processes)
    }
}
