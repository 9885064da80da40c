# A restart in the warm-up listed steady tunnels

- **Found by** an independent model that checked a member's processes.
- **Symptom:** after a restart at 65 s, 22 of 30 tunnels with an active timeout of 60 s were published.
- **Cause:** the epochs after a restart lack the earlier long flows, and the last epoch of the warm-up replaced all that had been learned.
- **Fix:** a warm-up only adds to baselines and usual rates. A gap in it restarts the wait for long flows, and the minute after a restart lowers no baseline.
- **Cost:** none.
- **Test:** `restart_in_the_warm_up_lists_no_tunnel` in `sodalis-detect/tests/detection/ordinary_senders.rs`.
