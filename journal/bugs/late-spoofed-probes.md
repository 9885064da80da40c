# Spoofed probes that arrived late were listed

- **Found by** an independent model that checked the core.
- **Symptom:** after a collector's link was cut for three epochs of a spoofed scan, every result listed 32 spoofed /24s and about 4,000 innocent hosts.
- **Cause:** late probes were provisional only if a close had seen noise, and those closes had no probes. Each host with five of them became a known
  scanner, which the noise estimate leaves out, so the state sustained itself.
- **Fix:** `late_probes.rs` applies the noise floor to each epoch's late probes, together with those already in the window.
- **Rejected:** making every late probe provisional. A scanner that changes its host would lose them.
- **Cost:** one sort of the late probes, outside the close.
- **Test:** `spoofed_probes_that_arrive_late_get_no_vote`, and `reproductions/core/late-spoofed-probes-are-listed.py`.
