//! The synthetic members: names, address plans, sizes and exporters.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::{IpNet, Ipv4Net, Ipv6Net};

use crate::{Format, TrafficParameters};

pub const MAX_MEMBER_COUNT: usize = 5000;
/// Further members reuse the addresses of the first ones. No result depends on a destination.
const ADDRESS_PLAN_COUNT: usize = 1024;
/// Shared by all members, and large enough that ordinary traffic at millions of records a second
/// floods no /24.
const CUSTOMER_NETWORK: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(172, 16, 0, 0), 12);
/// Unused space that all members share, and large enough that an outbreak's probes flood no /24.
const IPV4_DARKNET: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(10, 0, 0, 0), 8);
const IPV6_DARKNET: Ipv6Net = Ipv6Net::new_assert(Ipv6Addr::from_bits(0x2001_0db8_8000 << 80), 33);

/// Returns the name of the member at `index`: `m01`, `m02`, and so on.
pub fn get_member_name(index: usize) -> String {
    format!("m{:02}", index + 1)
}

/// A member's address space: its own /20 of 100.64.0.0/10, with the last /22 unused, its own /44 of
/// 2001:db8::/33, and the shared networks.
#[derive(Clone, Copy, Debug)]
pub struct AddressPlan {
    ipv4_network: u32,
    ipv6_network: u128,
}

impl AddressPlan {
    pub fn new(member_index: usize) -> Self {
        let plan_index = member_index % ADDRESS_PLAN_COUNT;
        Self {
            ipv4_network: 0x6440_0000 | (plan_index as u32) << 12,
            ipv6_network: 0x2001_0db8 << 96 | (plan_index as u128) << 84,
        }
    }

    pub fn get_address_space(&self) -> Vec<IpNet> {
        vec![
            IpNet::new_assert(Ipv4Addr::from(self.ipv4_network).into(), 20),
            IpNet::new_assert(Ipv6Addr::from(self.ipv6_network).into(), 44),
            CUSTOMER_NETWORK.into(),
            IPV4_DARKNET.into(),
            IPV6_DARKNET.into(),
        ]
    }

    pub fn get_unused_space(&self) -> Vec<IpNet> {
        let own_network = IpNet::new_assert(self.get_own_unused_address(), 22);
        vec![own_network, IPV4_DARKNET.into(), IPV6_DARKNET.into()]
    }

    /// Returns the first address of the member's own unused /22, which no scanner probes.
    pub(crate) fn get_own_unused_address(&self) -> IpAddr {
        Ipv4Addr::from(self.ipv4_network | 3 << 10).into()
    }

    /// Returns an unused address. Consecutive indices give distinct /24s or /48s.
    pub fn get_unused_address(&self, is_ipv6: bool, index: u16) -> IpAddr {
        if is_ipv6 {
            Ipv6Addr::from(IPV6_DARKNET.addr().to_bits() | u128::from(index) << 80 | 1).into()
        } else {
            Ipv4Addr::from(IPV4_DARKNET.addr().to_bits() | u32::from(index) << 8 | 1).into()
        }
    }

    /// Returns an address in the used /24 or /48 at `prefix_index`, which is below 12.
    pub fn get_server_address(&self, is_ipv6: bool, prefix_index: u32) -> IpAddr {
        if is_ipv6 {
            Ipv6Addr::from(self.ipv6_network | u128::from(prefix_index) << 80 | 10).into()
        } else {
            Ipv4Addr::from(self.ipv4_network | prefix_index << 8 | 10).into()
        }
    }

    /// Returns the customer address that the low bits of `random_bits` select.
    #[inline]
    pub(crate) fn get_customer_address(&self, is_ipv6: bool, random_bits: u32) -> IpAddr {
        if is_ipv6 {
            Ipv6Addr::from(self.ipv6_network | 11 << 80 | u128::from(random_bits) << 48).into()
        } else {
            (CUSTOMER_NETWORK.addr() | Ipv4Addr::from(random_bits) & CUSTOMER_NETWORK.hostmask())
                .into()
        }
    }
}

/// What distinguishes one member's traffic from another's.
#[derive(Clone, Debug)]
pub(crate) struct Member {
    pub index: usize,
    pub addresses: AddressPlan,
    /// The share of sources that this member sees, relative to the largest member.
    pub visibility: f64,
    pub records_per_second: u64,
    pub format: Format,
    pub sampling_interval: u16,
    /// Epochs for which the exporter holds a continuous flow before it exports it.
    pub active_timeout_epochs: u64,
}

impl Member {
    /// The flood rule spreads a long record over at most this time.
    const MAX_ACTIVE_TIMEOUT_SECONDS: u32 = 60;

    pub fn create_all(parameters: &TrafficParameters) -> Vec<Self> {
        let count = parameters.member_count;
        // At a mean of 3M records a second, the rates fall from about 5M to 2M. A spoofed flood
        // has the same rate everywhere.
        let rate_range = if parameters.scenario.is_spoofed() { 0.0 } else { 3.0 };
        let get_rate_weight =
            |index: usize| 2.0 + rate_range * (1.0 - index as f64 / count as f64).powi(2);
        let mean_rate_weight = (0..count).map(get_rate_weight).sum::<f64>() / count as f64;
        let create_member = |index: usize| {
            let format = parameters.formats[index % parameters.formats.len()];
            let has_long_timeout = index % 3 == 1
                && format != Format::Sflow
                && !parameters.is_stateless
                && 3 * parameters.epoch_seconds <= Self::MAX_ACTIVE_TIMEOUT_SECONDS;
            let relative_rate = get_rate_weight(index) / mean_rate_weight;
            Self {
                index,
                addresses: AddressPlan::new(index),
                visibility: (index as f64 + 1.0).powf(-0.8),
                records_per_second: (parameters.records_per_second as f64 * relative_rate) as u64,
                format,
                sampling_interval: [1000, 2000, 1000, 512, 1024][index % 5],
                active_timeout_epochs: if has_long_timeout { 3 } else { 1 },
            }
        };
        (0..count).map(create_member).collect()
    }
}
