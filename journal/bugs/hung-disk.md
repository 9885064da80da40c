# A node with a hung disk returned from its demotion

- **Found by** an independent model that checked the core.
- **Symptom:** on busy cores, a leader with a frozen file system was demoted, returned after 5 to 20 s, and failed every epoch.
- **Cause:** a hung write counted as 300 ms, and the limit grows with the contention for the cores.
- **Fix:** a node is not ready while its probe's write is over 2 s old. There is one such write at a time; before, each blocked another thread.
- **Cost:** none.
- **Test:** `node_with_a_hung_disk_stays_out_on_busy_cores` in `sodalis-simulation/tests/readiness.rs`.
