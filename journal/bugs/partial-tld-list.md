# The built-in list lacks some TLD name servers (open)

- **Found by** the developers, who noted it in [`blocklist.md`](../blocklist.md#tld-name-servers).
- **Symptom:** a forger can get such a server blocked at a member that has not set `root_zone_file`.
- **Cause:** a model wrote the list from memory, because no package at hand has the root zone.
- **Attempt:** only excerpts of an archived, undated copy could be read. In its last 5 kB, the list has the servers of four
  operators (Identity Digital, UltraDNS, CentralNic and PCH), and lacks Nominet's for `zappos`, and the others of `zm` and `zw`. Old excerpts are no
  basis for a list of addresses that are never blocked, so it is unchanged. It needs to be generated from a current zone.
- **Second attempt:** the descriptions of the Debian, PyPI and npm packages name none with the zone's addresses. They have only the root hints, or the names of the domains.
- **Third attempt:** Debian's `dns-root-data` has only the hints and the trust anchor, and no other package's description names the zone. conda-forge has no package of that name.
- **Other defaults, all rejected:**
  - To refuse enforcement without the file would stop the filters of existing members at an upgrade.
  - To let all traffic from port 53 pass would exempt every attacker that sends from it, and routes cannot express it.
  - To download the zone would make each gateway depend on a host outside the consortium, which a member's firewall may not allow.
- **Mitigation:** since 0.4.0, `root_zone_file` is a step of the guide, and enforcing without it is a reported problem.
- **Test:** `enforcement_without_a_root_zone_is_a_reported_problem`.
