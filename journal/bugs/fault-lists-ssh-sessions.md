# A fault made SSH sessions look like brute force

- **Found by:** An independent model that read the project's records.
- **Symptom:** If a collector's outage removed the middle records of 16 sessions of under 130 s, their client got a vote 90 s later.
- **Cause:** Release 0.3.0 discarded the connections across every known loss. That showed a prober the member's overflows, so 0.4.0 discarded none.
- **Fix:** The gateway tells the detector of the faults that the results show anyway: an epoch in which a collector makes the member partial, and a skipped one.
  A connection with a gap or without an end does not count if such a fault follows its first record.
- **Cost:** Brute force that pauses or never closes its connections is missed across a fault, and for as long as a collector is down. The member is marked then.
  Connections whose records leave no gap still count.
- **Same records:** After a secret loss, such as a full socket or a lost datagram, the session has the records of an attacker that pauses. A client
  whose established records were all lost has those of a SYN scan. To spare them would show a prober the loss, and one forged sequence number would exempt an attacker.
  Listing is less harmful here: the loss must remove just those records of 16 connections, at three members at once. [Two attempts](../open-scan-bugs.md#lost-records-make-a-client-look-like-an-attacker) failed.
- **Test:** `connections_with_a_gap_do_not_count_across_a_public_fault`. `sessions_whose_middle_records_are_lost_are_spared` and
  `client_whose_servers_fail_or_whose_other_records_are_lost_is_spared` are expected to fail.
