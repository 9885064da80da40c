# The rotation listed the sources of a spoofed flood

- **Found by:** An independent model, as a lead.
- **Symptom:** Above the secret limit on flood records, the first epoch of an ACK flood that was spoofed in a /12 gave 291 false votes.
- **Cause:** One /24 in 13 got rows, so each stood out from neighbours that seemed silent.
- **Fix:** The rotation selects whole /16s, and IPv6 /40s.
- **Cost:** None measured. The figures of `limit_probing 100` for bare ACKs are unchanged.
- **Test:** `small_spoofing::spoofed_flood_during_the_rotation_gets_no_vote`, in `crates/sodalis-detect/tests/detection`.
