# A restart forgot which hosts are clients

- **Found by:** An independent model that checked a member's faults.
- **Symptom:** After a restart, 20 unanswered SYNs listed a host that had completed 200 connections.
- **Cause:** Only hosts with several attempts were saved, and a client's attempts are deleted.
- **Fix:** Clients are saved too.
- **Cost:** About 15 bytes of the saved window for each client.
- **Test:** `used_space::client_stays_one_across_a_restart`, in `crates/sodalis-detect/tests/detection`.
