# A black-box suite of legitimate surges

## Problem

The flood rules were tested on traffic that their author had modelled. `crates/sodalis-detect/tests/surges` was written
without reading the rules, their tests or their documentation. It has 42 kinds of legitimate surge and five attacks.
All of its traffic is synthetic and model-labelled, so its counts are not the error rates of a real network.

```sh
cargo test -p sodalis-detect --test surges                            # a subset
cargo test -p sodalis-detect --test surges -- --ignored --nocapture   # the matrix: 6 minutes on 4 CPUs
```

## Sources

These reports were read as search excerpts. They suggested the kinds of traffic; the rates and packet sizes are estimates.

| Report | Kinds |
| --- | --- |
| FastNetMon issues [619](https://github.com/pavel-odintsov/fastnetmon/issues/619), [1026](https://github.com/pavel-odintsov/fastnetmon/issues/1026) and [566](https://github.com/pavel-odintsov/fastnetmon/issues/566): speed tests and downloads cause bans | Bulk TCP |
| [Flowtriq](https://flowtriq.com/blog/false-positives-ddos-detection), a vendor, on sales, and [on game servers](https://flowtriq.com/problems/false-positives) | Flash crowds, games |
| [OVH roadmap issue 177](https://github.com/ovh/infrastructure-roadmap/issues/177): mitigation drops a CDN's proxies | CDN origins |
| [Fortinet](https://community.fortinet.com/t5/FortiGate/Technical-Tip-Caution-regarding-udp-flood-Anomaly-for-DoS/ta-p/410215): its UDP flood rule affects DNS, voice and meetings | Resolvers, voice |
| [ts3video issue 51](https://github.com/mfreiholz/ts3video/issues/51): a filter blocks a video server | Conferences, relays |
| [A Sophos forum thread](https://community.sophos.com/products/unified-threat-management/f/network-protection-firewall-nat-qos-ips/41626/google-udp-flood-action/322700): YouTube counts as a UDP flood | QUIC |
| [anet issue 46](https://github.com/ZeroTworu/anet/issues/46) and [wireguard-install pull request 587](https://github.com/angristan/wireguard-install/pull/587): providers' filters disturb VPNs | Tunnels |
| [The NTP Pool's load in December 2016](https://community.ntppool.org/t/recent-ntp-pool-traffic-increase/18) | NTP |
| [NS1](https://ns1.com/blog/not-every-dns-traffic-spike-is-a-ddos-attack): DNS peaks that are mistaken for attacks | Authoritative DNS |
| [Teleport issue 6889](https://github.com/gravitational/teleport/issues/6889) and [Mattermost pull request 10960](https://github.com/mattermost/mattermost-webapp/pull/10960), which involve no detector | Reconnections |
| [AlphaReign scraper issue 27](https://github.com/AlphaReign/scraper/issues/27): DHT traffic counts as a scan | BitTorrent |

The crawler, GRE, syslog, video contribution, iperf3, reset and echo kinds have no source.

## Method

Connections and streams become packets, which pass independent random sampling and a flow cache. Each record counts in
the epoch of its export. The 30 meters combine sampling intervals of 1, 100, 1,000 and 4,096; active and inactive timeouts of
10 and 5 s, 60 and 15 s, or 60 and 60 s, or single samples; and inbound records alone or both directions.

A surge lasts 90 s, after 613 s of ordinary traffic. Size `x5` has five times the peak of `x1`, over the same baseline.

- **Surge:** no source may get a vote. If one does, two more members see the surge 4.5 and 13 s later. A /24 counts as
  released if all three vote for it in one epoch. That is a worst case for an event that concerns one server.
- **Attack:** 200,000 datagrams a second hit a destination of the surge for 45 s, from 40 bots or 100 reflectors. At least 90%
  of them must get a vote, and no other source.
- **Pulses:** the attack hits three members in turn, for 30 s each. At least 90% of its sources must be released.

## Matrix

With the rules of commit ac3be0f9, 556 of 6,272 cases failed, as the tables below show. Since the rules use
[packet lengths, flow lifetimes and crowds](flood-signs.md), all 6,392 pass. Those rules were written with these cases in view.

| Surge | x1: votes / released, of 30 | x5: votes / released, of 24 | Attacks: missed / legitimate votes, of 90 |
| --- | --- | --- | --- |
| `flash_crowd` | 0 | 0 | 8 / 0 |
| `overloaded_flash_crowd` | 0 | 0 | 8 / 0 |
| `inbound_reconnection` | 0 | 0 | 8 / 0 |
| `inbound_refused_retries` | 0 | 5 / 0 | 8 / 0 |
| `inbound_unanswered_retries` | 0 | 17 / 16 | 8 / 0 |
| `cdn_cache_purge` | 0 | 0 | 8 / 0 |
| `cdn_origin_outage` | 0 | 0 | 6 / 1 |
| `software_release` | 0 | 0 | 2 / 0 |
| `voice_trunk_failover` | 15 / 15 | 12 / 12 | 0 / 45 |
| `video_conference` | 0 | 1 / 0 | 0 |
| `turn_relay` | 0 | 1 / 0 | 0 |
| `bittorrent_tracker` | 0 | 4 / 4 | 0 |
| `gre_diversion` | 30 / 0 | 24 / 0 | 0 / 90 |
| `shared_gre_diversion` | 19 / 0 | 24 / 24 | 0 / 55 |
| `new_game_server` | 0 | 3 / 2 | 0 |
| `mass_reset` | 0 | 24 / 17 | 0 / 4 |
| `video_contribution` | 22 / 0 | 24 / 0 | 0 / 71 |
| `udp_throughput_test` | 0 | 0 | 0 / 5 |

These pass every case: `no_surge`, `outbound_reconnection`, `outbound_reconnection_nat`, `outbound_refused_retries`,
`web_crawler`, `speed_test`, `backup_upload`, `game_server_peak`, `game_launch_nat`, `voice_trunk_peak`,
`bittorrent_download`, `fragmenting_wireguard`, `fragmenting_ipsec`, `remote_access_vpn`, `quic_download`,
`resolver_cold_start`, `validating_resolver_cold_start`, `dns_forwarder_cold_start`, `authoritative_retry_storm`,
`ntp_pool_peak`, `ntp_after_power_outage`, `quic_live_event`, `quic_flash_crowd`, `syslog_burst`, `latency_probes`.

Without a surge, these numbers of cases pass:

| Attack | Unsampled, 45 s | Pulses, 1 | Pulses, 100 | Pulses, 1,000 | Pulses, 4,096 |
| --- | --- | --- | --- | --- | --- |
| `syn_flood` | 1 of 1 | 3 of 3 | 4 of 4 | 4 of 4 | 4 of 4 |
| `ack_flood` | 1 of 1 | 3 of 3 | 4 of 4 | 4 of 4 | 0 of 4 |
| `udp_flood` | 1 of 1 | 3 of 3 | 4 of 4 | 4 of 4 | 4 of 4 |
| `dns_reflection` | 1 of 1 | 3 of 3 | 4 of 4 | 4 of 4 | 4 of 4 |
| `ntp_reflection` | 1 of 1 | 3 of 3 | 4 of 4 | 4 of 4 | 4 of 4 |

## Attacks from established sources

A fourth check, with 120 further cases, measures the cost of sparing a server's usual clients. The attack's sources first
use the target for 10 minutes, at about 1% of the attack's rate. These numbers of 24 meters miss the attack:

| Rules | SYN | ACK | UDP | DNS reflection | NTP reflection |
| --- | --- | --- | --- | --- | --- |
| 75549ee8 | 0 | 24 | 18 | 16 | 12 |
| ac3be0f9 | 24 | 24 | 24 | 16 | 12 |

The corrections between these commits therefore removed false votes at the cost of missed SYN and UDP floods.

## What was tried

- The first version had only size `x1`, at which 5 of 38 kinds got votes. Size `x5` was added because a small surge may
  pass only by staying below a threshold. Most of the released kinds appear only there.
- Unsampled attacks were left out at first, because they take millions of records. Adding them showed that an unsampled
  feed missed a UDP flood which every sampled feed found.
- With the rules of commit 75549ee8, 731 cases failed: 18 kinds got votes at `x5`, 12 were released, and a resolver's cold
  start hid most DNS reflectors. The rules were then corrected against these cases, so only that first run was blind.
- Generating every connection ran 493 attack cases in 70 s. Skipping those without a sample ran 780 in 18 s.
- The expected failures are patterns, because outcomes near a threshold change with the random samples. A pattern can
  therefore also cover cases that pass today.

## Not covered

Each case has one seed, one exporter and only IPv4. Records enter the detector directly, without a decoder, and releases
are computed from votes, without a cluster. Attacks cause no loss and draw no replies. The members draw different peers
for `gre_diversion` and `video_contribution`, so those two are hardly ever released; `shared_gre_diversion` has common peers.

## Holdout

After the rules had been tuned until every case above passed, a second author wrote 30 other surges and 13 attacks in
[`holdout/`](../crates/sodalis-detect/tests/surges/holdout/mod.rs). That author knew the harness and the goals of the
redesign, but not the rules. The scenarios were committed before their first run, and none was changed afterwards.

| Report, read as a search excerpt | Kinds |
| --- | --- |
| Solana issues [26789](https://github.com/solana-labs/solana/issues/26789), in which a data centre's mitigation blackholes validators, and [12409](https://github.com/solana-labs/solana/issues/12409) | `validator_gossip`; `validator_start` is a one-way variant |
| Fortinet: its UDP flood rule drops [Teams](https://community.fortinet.com/t5/FortiGate/Technical-Tip-Using-Microsoft-Teams-with-DOS-Policy/ta-p/251599) meetings | `office_meeting` |
| [FastNetMon issue 566](https://github.com/pavel-odintsov/fastnetmon/issues/566): a download counts as a SYN flood | `game_update` |
| [ZeroTier issue 167](https://github.com/zerotier/ZeroTierOne/issues/167): NAT traversal counts as a scan | `nat_hole_punching` |
| [Maltrail issue 19359](https://github.com/stamparm/maltrail/issues/19359): an uptime monitor counts as a scan | `uptime_check_retries` |
| [Parity issue 2478](https://github.com/openethereum/parity-ethereum/issues/2478): a restarted node counts as a scan | `stale_peer_dialing` |

The other 23 kinds and all attacks come from the author's knowledge of the protocols. All rates are estimates.

The first run used the rules of commit 2682b1ef, and 337 of 2,655 cases failed. At `x1`, 6 of the 30 kinds got votes and 3
were released. At `x5`, 7 got votes and all 7 were released.

| Surge | x1: votes / released, of 26 | x5: votes / released, of 24 | Outbound records prevent the votes |
| --- | --- | --- | --- |
| `validator_gossip` | 13 / 13 | 12 / 12 | Yes |
| `validator_start` | 10 / 8 | 16 / 16 | No |
| `snmp_polling` | 13 / 9 | 14 / 12 | In all but 2 cases |
| `ping_monitor` | 1 / 0 | 12 / 8 | Yes |
| `game_server_census` | 0 | 8 / 8 | Yes |
| `traceroute_survey` | 11 / 0 | 24 / 24 | No; its probes, which go to other hosts, are not modelled |
| `uptime_check_retries` | 4 / 0 | 16 / 8 | No |

- Of 949 attack cases, 83 missed the attack. `quic_initial_flood` got no vote in any of its 73. Eight misses were at an
  interval of 4,096, and in two a surge hid `game_query_flood`. Legitimate sources got votes in 45 cases.
- Of 156 cases of pulses, 57 were missed: 12 of `quic_initial_flood`, 34 others at an interval of 4,096, and 11 floods of
  long flows with an active timeout of 60 s. Those 11 got votes, but the three members' votes did not overlap enough.

## Causes of the holdout's failures

The holdout is no longer blind, because these rules were written with it in view.

| Failure | Cause | Rule |
| --- | --- | --- |
| 11 pulses of long flows were not released | A member that exports often renews its vote during the pulse. One that gets a single export held it for one window, and the third member's export came just then. | A new vote for records of several epochs lasts a sixth of a window longer. |
| With outbound records, a UDP surge hid a flood of requests | Outbound records made the surge's senders innocent, and all innocent excess counted as a crowd of clients. | New senders to other ports are no crowd around requests to one port. |
| The heaviest validators joined a flood of another port | Suspects were grouped only by address. | If some ports are flooded by themselves, the other suspects need half a load of their own. |

- One case stays at 80%, because sampling cuts its flows. Half a window more fixed that too, but a single record was then listed for 90 s, and a check that a vote ends after about a minute failed.
- Extending every renewed vote too would have been simpler, but every long flood would then be listed longer.
- The first crowd rule was off whenever one suspect had no request port, and a single validator without a sampled request caused that.
- Measuring the crowd on its own port would be more direct. That traffic includes the ordinary rate, which a prober could then measure.

137 of 2,655 cases still fail. All others than that one have the records of an attack, or too few samples at 1 in 4,096.
SNMP walks have answers of varying length, and reflected ones mostly have one. We have no recording of either, so we added no rule for that.

A new stream beside an innocent one of the same length now needs 12,000 packets a second, instead of 800. That spares tunnels that a second exporter adds
under the first one's identity. Comparing with the innocent stream's own rate would cover faster tunnels too, but would show that rate to a prober.
