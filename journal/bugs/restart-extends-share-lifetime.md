# Each restart renewed the lifetime of stored shares

- **Found by** an independent model that tested privacy, once for nodes and once for gateways.
- **Symptom:** during an outage, a node that restarted every 25 s still had its share files after 105 s, instead of 40 s. A gateway that restarted every 15 s kept its outbox, which discloses the whole report, just as long.
- **Cause:** neither trusts its wall clock alone, so both measured the lifetime with a timer from their own start.
- **Fix for a node:** a share file's name has the wall time of its write, which gives the age across restarts. The group's time must still agree that the deadline has passed. If that time is unknown 5 s after the start, the age decides. Using the epoch's close instead would have cost a node with a constant clock offset its shares at every isolated start.
- **Fix for a gateway:** if no consortium time is known 2 s after the start, the wall clock expires the files. The delivery continues from memory, so a wrong clock costs no submission.
- **Cost:** a process that restarts with a wrong clock and is cut off deletes its files early. A node must then fetch them again, and a gateway loses the submission only in a second restart. A process that is cut off and never runs for 5 s, or a gateway for 2 s, keeps its files like a stopped one. Release 0.4.0 ignores the names, so a rollback reads the files.
- **Tests:** `restarts_do_not_extend_the_lifetime_of_shares` and `restarts_without_any_group_do_not_extend_the_lifetime_of_shares`. Two tests beside them guard against early loss.
