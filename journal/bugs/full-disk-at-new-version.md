# A full disk at a new configuration version

- **Found by** independent models that checked the core and the operators' tools.
- **Symptom:** one node with a full disk stayed healthy, and every epoch of the new version failed. A gateway served no more results.
- **Cause:** a version was adopted only if it could be written, and liveness ignored versions. An old Raft database overwrites its own pages, so it kept working.
- **Fix:** the version is used from memory, and its write is repeated every second. A node that lacks a version of most voters, or whose disk probe fails, is not ready.
- **Failed attempt:** comparing with the roster's version missed a leader that lacks the version, because the leader is who raises it.
- **Cost:** a restart before the write forgets the version, which the process then gets again. Probe responses have more fields.
- **Tests:** `gateway_with_a_full_disk_follows_a_version_and_stores_it_later` and `node_without_the_governing_version_is_unhealthy_and_fails_no_epoch` in `sodalis-simulation/tests/readiness.rs`.
