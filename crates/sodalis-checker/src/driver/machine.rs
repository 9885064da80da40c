//! One emulated machine: a network namespace, a file system and a wall clock for one process.
//!
//! All machines are on one bridge, which drops packets for the network faults. Every path here is
//! in the private mount namespace that [`super::namespaces`] creates.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use rand::rngs::StdRng;

use super::disk::fill_disk;
use super::fault_library::{FaultLibrary, Setting};
use super::link_proxy::{LinkProxy, Shaping};
use super::process::ChildGuard;
use crate::history::{FaultKind, Recorder};

pub const BRIDGE_NAMESPACE: &str = "bridge";
/// The rate of a machine in the reference cluster, in each direction.
const LINK_RATE: &str = "700mbit";
const SLOW_LINK_RATES: [&str; 3] = ["2mbit", "10mbit", "100mbit"];
const SLOW_PORT_KILOBITS_PER_SECOND: [u64; 5] = [100_000, 30_000, 10_000, 2000, 100];
const LINK_DELAYS_MS: [u64; 7] = [10, 40, 90, 150, 300, 700, 1500];
const SYNC_DELAYS_MS: [i64; 5] = [20, 80, 300, 1500, 5000];
/// The last is within the two days by which a new certificate is backdated.
const CLOCK_OFFSETS_MS: [i64; 6] = [80, 150, 400, 900, 7000, 3_600_000];
/// Before a new certificate's validity, and after it.
const DISTANT_CLOCK_DAYS: [i64; 2] = [-3, 800];
const GROUP_SUBNET_COUNT: u8 = 4;
const DISK_BYTES: u64 = 1 << 30;
/// The dynamic linker expands `$LIB`.
pub const CLOCK_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

pub struct Machine {
    pub name: String,
    /// From [`get_address`].
    pub address: Ipv4Addr,
    /// The disk's mount point.
    pub disk_directory: PathBuf,
    /// Chooses the parameters of each fault.
    pub random: StdRng,
    pub fault_library: Option<FaultLibrary>,
    /// The port on which a node accepts connections.
    pub listen_port: Option<u16>,
    /// The delay of the machine's outbound packets outside faults.
    pub link_delay: Duration,
    pub link_proxy: Option<LinkProxy>,
    /// The number of groups in the consortium.
    pub group_count: u8,
}

/// Subnets 0 to 3 hold the groups, subnet 4 the gateways, and subnet 5 the separate collectors.
pub fn get_address(subnet_index: u8, host_number: u8) -> Ipv4Addr {
    Ipv4Addr::new(192, 168, subnet_index, host_number)
}

pub fn get_namespace_path(name: &str) -> PathBuf {
    format!("/run/netns/{name}").into()
}

pub fn create_bridge() -> Result<()> {
    run_command(Command::new("ip").args(["netns", "add", BRIDGE_NAMESPACE]))?;
    run_in_namespace(BRIDGE_NAMESPACE, "ip link add br0 up type bridge")
}

impl Machine {
    pub fn create_devices(&mut self) -> Result<()> {
        let Self { name, address, .. } = &*self;
        run_command(Command::new("ip").args(["netns", "add", name]))?;
        run_in_namespace(
            BRIDGE_NAMESPACE,
            &format!("ip link add name {name} up master br0 type veth peer eth0 netns {name}"),
        )?;
        self.set_link_rate(LINK_RATE)?;
        for command_line in [
            "ip link set lo up",
            "ip link set eth0 up",
            &format!("ip address add {address}/16 dev eth0"),
            "sysctl net.ipv4.tcp_slow_start_after_idle=0",
        ] {
            run_in_namespace(name, command_line)?;
        }
        self.reset_link_shaping()?;
        self.set_clock_offset(0)?;
        fs::create_dir(&self.disk_directory)?;
        self.format_disk()?;
        self.mount_disk()
    }

    /// Returns the variables of `fault_library`, or else those with which libfaketime shifts only the
    /// wall clock. That would not shift the timestamps of datagrams, so a collector does not get it.
    pub fn get_environment(&self) -> Vec<(&'static str, String)> {
        if let Some(library) = &self.fault_library {
            return library.get_environment();
        }
        if !self.is_node() {
            return Vec::new();
        }
        vec![
            ("LD_PRELOAD", CLOCK_LIBRARY.into()),
            ("FAKETIME_TIMESTAMP_FILE", self.get_state_path("clock")),
            ("FAKETIME_NO_CACHE", "1".into()),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
            ("NO_FAKE_STAT", "1".into()),
        ]
    }

    /// Applies a fault during which the process keeps running, and returns its parameters.
    pub fn apply_fault(
        &mut self,
        kind: FaultKind,
        repair_ms: u64,
        recorder: &Recorder,
    ) -> Result<String> {
        match kind {
            FaultKind::FullDisk => {
                fill_disk(&self.disk_directory, repair_ms, recorder)?;
                Ok(format!("{DISK_BYTES} bytes"))
            }
            FaultKind::ClockJump | FaultKind::DistantClock => {
                let offset_seconds = match kind {
                    FaultKind::DistantClock => self.choose_value(&DISTANT_CLOCK_DAYS) * 86_400,
                    _ if self.random.random() => 3600,
                    _ => -3600,
                };
                self.set_clock_offset(offset_seconds * 1000)?;
                recorder.sleep_until(repair_ms);
                self.set_clock_offset(0)?;
                Ok(format!("{offset_seconds} s"))
            }
            FaultKind::SlowLink => {
                let rate = SLOW_LINK_RATES[self.random.random_range(0..SLOW_LINK_RATES.len())];
                self.set_link_rate(rate)?;
                recorder.sleep_until(repair_ms);
                self.set_link_rate(LINK_RATE)?;
                Ok(rate.into())
            }
            FaultKind::LinkDelay => {
                let delay = Duration::from_millis(self.choose_value(&LINK_DELAYS_MS));
                let (slow, fast) = (Shaping { delay, ..Shaping::default() }, Shaping::default());
                let shaping = self.choose_value(&[(slow, fast), (fast, slow), (slow, slow)]);
                self.shape_link_until(shaping, repair_ms, recorder)
            }
            FaultKind::SlowPort => {
                let kilobits_per_second = Some(self.choose_value(&SLOW_PORT_KILOBITS_PER_SECOND));
                let port = Some(self.listen_port.context("the process has no listening port")?);
                let shaping = Shaping { kilobits_per_second, port, ..Shaping::default() };
                self.shape_link_until((shaping, shaping), repair_ms, recorder)
            }
            FaultKind::SlowDisk | FaultKind::HungDisk => {
                let is_hung = kind == FaultKind::HungDisk;
                let delay_ms = if is_hung { i64::MAX } else { self.choose_value(&SYNC_DELAYS_MS) };
                let library = self.fault_library.as_ref().context("no --fault-library")?;
                library.write_setting(Setting::SyncDelay, delay_ms)?;
                recorder.sleep_until(repair_ms);
                library.write_setting(Setting::SyncDelay, 0)?;
                Ok(format!("{delay_ms} ms for each sync"))
            }
            _ => {
                let filters = self.choose_filters(kind)?;
                self.drop_packets(&filters)?;
                recorder.sleep_until(repair_ms);
                self.restore_link()?;
                Ok(filters.join(", "))
            }
        }
    }

    /// Returns the clock's new offset.
    pub fn set_wrong_clock(&mut self) -> Result<i64> {
        let offset_ms = self.choose_value(&CLOCK_OFFSETS_MS) * self.choose_value(&[1, -1]);
        self.set_clock_offset(offset_ms)?;
        Ok(offset_ms)
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.random.random_range(0..values.len())]
    }

    fn shape_link_until(
        &mut self,
        (outbound, inbound): (Shaping, Shaping),
        repair_ms: u64,
        recorder: &Recorder,
    ) -> Result<String> {
        self.link_proxy.take().map_or(Ok(()), LinkProxy::detach_from_machine)?;
        let proxy = LinkProxy::attach_to_machine(&self.name, outbound, inbound)?;
        recorder.sleep_until(repair_ms);
        proxy.detach_from_machine()?;
        self.reset_link_shaping()?;
        Ok(format!("outbound {outbound:?}, inbound {inbound:?}"))
    }

    fn reset_link_shaping(&mut self) -> Result<()> {
        if !self.link_delay.is_zero() {
            let outbound = Shaping { delay: self.link_delay, ..Shaping::default() };
            let proxy = LinkProxy::attach_to_machine(&self.name, outbound, Shaping::default())?;
            self.link_proxy = Some(proxy);
        }
        Ok(())
    }

    /// Kills the stopped `child` without a packet to its peers, and drops its unsynced writes, renames and
    /// deletions. The link stays cut until [`Self::restore_link`].
    pub fn cut_power(&self, is_disk_replaced: bool, child: Option<ChildGuard>) -> Result<()> {
        // This ioctl stops ext4 too, without a commit of its journal.
        run_command(Command::new("xfs_io").args(["-xc", "shutdown"]).arg(&self.disk_directory))?;
        self.drop_packets(&self.create_filters(None))?;
        drop(child);
        run_command(Command::new("umount").arg(&self.disk_directory))?;
        // The kernel would retransmit each connection's data and FIN after the repair.
        run_in_namespace(&self.name, "ss --kill --tcp state connected")?;
        if is_disk_replaced {
            self.format_disk()?;
        }
        self.mount_disk()
    }

    pub fn restore_link(&self) -> Result<()> {
        run_in_namespace(BRIDGE_NAMESPACE, &format!("nft delete table bridge {}", self.name))
    }

    /// Returns the nftables expressions for the packets that a network fault drops.
    fn choose_filters(&mut self, kind: FaultKind) -> Result<Vec<String>> {
        if kind == FaultKind::SitePartition {
            let own_subnet = get_address(self.address.octets()[2], 0);
            return Ok(self.create_filters(Some(&format!("!= {own_subnet}/24"))));
        }
        let subnet_index = self.random.random_range(0..self.group_count);
        let subnet = format!("{}/24", get_address(subnet_index, 0));
        // A third of a node's faults affect only the links to one group, which may be its own. A
        // gateway must mask such a fault, and the other kinds would excuse its absence.
        let is_partial =
            kind == FaultKind::GroupPartition || (self.is_node() && self.random.random_ratio(1, 3));
        let mut filters = self.create_filters(is_partial.then_some(&subnet));
        match kind {
            FaultKind::Partition | FaultKind::GroupPartition => {}
            FaultKind::OneWayPartition => drop(filters.remove(self.random.random_range(0..2))),
            FaultKind::PacketLoss => {
                let percent = self.random.random_range(2..=40);
                let sampler = format!(" numgen random mod 100 < {percent}");
                filters.iter_mut().for_each(|filter| filter.push_str(&sampler));
            }
            _ => bail!("{kind:?} is not a network fault"),
        }
        Ok(filters)
    }

    /// Matches each direction between this machine and `subnet`, or else all machines.
    fn create_filters(&self, subnet: Option<&str>) -> Vec<String> {
        let (address, peers) = (self.address, subnet.unwrap_or("0.0.0.0/0"));
        vec![
            format!("ip saddr {address} ip daddr {peers}"),
            format!("ip saddr {peers} ip daddr {address}"),
        ]
    }

    fn drop_packets(&self, filters: &[String]) -> Result<()> {
        let rules: String = filters.iter().map(|filter| format!("{filter} drop; ")).collect();
        let chain = format!("chain faults {{ type filter hook forward priority 0; {rules}}}");
        let command_line = format!("nft table bridge {} {{ {chain}; }}", self.name);
        run_in_namespace(BRIDGE_NAMESPACE, &command_line)
    }

    fn set_link_rate(&self, rate: &str) -> Result<()> {
        let shaper = format!("root tbf rate {rate} burst 256kb latency 50ms");
        run_in_namespace(
            BRIDGE_NAMESPACE,
            &format!("tc qdisc replace dev {} {shaper}", self.name),
        )?;
        run_in_namespace(&self.name, &format!("tc qdisc replace dev eth0 {shaper}"))
    }

    pub fn set_clock_offset(&self, offset_ms: i64) -> Result<()> {
        if let Some(library) = &self.fault_library {
            return library.write_setting(Setting::ClockOffset, offset_ms);
        }
        let temporary_path = self.get_state_path("new-clock");
        fs::write(&temporary_path, format!("{:+}\n", offset_ms / 1000))?;
        Ok(fs::rename(temporary_path, self.get_state_path("clock"))?)
    }

    fn format_disk(&self) -> Result<()> {
        let image_path = self.get_state_path("image");
        File::create(&image_path)?.set_len(DISK_BYTES)?;
        run_command(Command::new("mkfs.ext4").args(["-m0", &image_path]))
    }

    /// The image is in memory, and `discard` frees the memory of deleted files. Without
    /// `noauto_da_alloc`, ext4 writes a renamed or truncated file out, which hides a missing fsync.
    fn mount_disk(&self) -> Result<()> {
        let arguments = ["-o", "loop,discard,noauto_da_alloc", &self.get_state_path("image")];
        run_command(Command::new("mount").args(arguments).arg(&self.disk_directory))
    }

    fn is_node(&self) -> bool {
        self.address.octets()[2] < GROUP_SUBNET_COUNT
    }

    fn get_state_path(&self, extension: &str) -> String {
        format!("/run/{}.{extension}", self.name)
    }
}

/// `ip netns exec` would copy all mounts, and so keep a disk in use after its `umount`.
pub fn create_namespace_command(name: &str) -> Command {
    let mut command = Command::new("nsenter");
    command.arg(format!("--net={}", get_namespace_path(name).display()));
    command
}

pub fn run_in_namespace(name: &str, command_line: &str) -> Result<()> {
    run_command(create_namespace_command(name).args(command_line.split(' ')))
}

/// Fails with the command's error output unless it exits with status 0.
pub fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed with {}: {message}", output.status);
    Ok(())
}
