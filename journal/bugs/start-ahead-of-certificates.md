# A start with a clock that was ahead cut a process off beyond the correction

- **Found by** an independent model that reviewed the [fix for clocks outside the certificates' validity](group-clock-outside-certificates.md). No release has it.
- **Symptom:** a gateway started 30 days ahead, when the nodes' certificates had 20 days left. After its clock's correction it stayed absent.
- **Cause:** the later time holds until two groups refute it, and by that time their certificates had expired.
- **Fix:** if a handshake meets an expired certificate before any step, and two groups have not agreed with the wall clock, that clock decides until two groups answer.
- **Cost:** until then, a backward step of such a process's clock revives certificates, as in 0.2.0 or after a restart. A non-voter asks the groups only after a step.
- **Open, by reading:** if two groups had confirmed the wrong time, and no connection to them survives until the correction, the process needs a restart.
- **Tests:** `expired_peer_disputes_only_an_unconfirmed_time_from_before_the_step` and `reproductions/operator/start-ahead-of-certificates.py`.
