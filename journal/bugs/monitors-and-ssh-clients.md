# Monitors and SSH clients are listed

- **Found by:** The project's own traffic of innocent sources, reproduced by an independent model.
- **Symptom:** The three innocents below are listed if they reach three members.
- **Cause:** Each leaves the records of an attacker that the manual promises to list, in every field that a collector reads.

| Records of one host in one epoch | Innocent | Attacker |
| --- | --- | --- |
| One echo request to each of 5 unused addresses | A monitor of hosts that were removed | A ping sweep, of which the member sees 5 packets |
| One echo request to each of 48 used addresses | A monitor's first round | A sweep of a list of live hosts |
| 16 connections to port 22 of 5 servers, each with SYN, ACK and PSH and 20 packets of 150 bytes | A script that runs one command | Brute force; the generator's has these sizes |

- **No fix is possible** that spares these and lists those. A vote belongs to its epoch, so it cannot wait for a later round.
  Later rounds differ on used space, where a target is in use from its fourth record. On unused space they are still those of a
  scanner that repeats its pass. Whether a target answered is in no inbound record, and would show a prober which addresses are live.
- **Failed or set aside:** Thresholds of 9 and 16 targets lowered the recall of port scans to 86% and 78%, and that of brute force to 87%
  ([measurements](../scan-targets.md#monitors-of-five-or-more-dead-addresses)). They only move the limit to a larger monitor. Such sources need the allowlist.
- **A monitor whose servers fail** differs from a SYN scan only by its earlier successes. A design that remembers them [was built and failed](../open-scan-bugs.md#a-monitor-whose-servers-fail). These objections preceded it:
  - Successes count only for hosts that already have two unanswered SYNs. Counting them for all needs an entry for every client of the member, and a lookup for most records.
  - A collector sends only the host of an established record, so ACKs to any one server would exempt a later scan of twice as many.
  - The credit would only delay the vote. A client's attempts are deleted, so its targets would be new when the credit ends.
- **Test:** `monitor_of_dead_addresses_is_spared`, `script_with_short_ssh_connections_is_spared` and `client_whose_servers_fail_or_whose_other_records_are_lost_is_spared`
  are expected to fail, in `crates/sodalis-detect/tests/detection/innocents/open_bugs.rs`.
