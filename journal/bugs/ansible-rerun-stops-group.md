# A second run of the playbook passed a crashing node, and stopped its group

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** The first run stopped at a node that crashed with its new file. The second reported success for it and restarted the next node, after which every epoch failed.
- **Cause:** The health check ran only for a unit that was `active`. One that restarts in a loop is `activating`, and counted as a first start, as did a stopped one. A reboot also removed the marker.
- **Fix:** A second marker in `/etc/sodalis` lasts from a restart until the service is healthy, and every run that finds it waits. Before a running service is restarted, the play's earlier machines must be healthy too, which covers one that was stopped before the change.
- **Cost:** One health request to each earlier machine that the run has not verified. An unhealthy machine without changes now stops the restarts of later ones.
- **Test:** `scripts/check-ansible-restarts.sh`, with a mock of `systemctl`. No test runs systemd.
