# One TCP port counted as five

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A ping, three traceroute ports and one SYN to one address were published as a scan.
- **Cause:** The pattern counted every earlier target of the address.
- **Fix:** It counts TCP targets only, without the peer-to-peer ports.
- **Cost:** None measured.
- **Test:** `scan_patterns::votes_follow_the_patterns_for_mixed_protocols_in_any_order`, against a transcription of the manual, in `crates/sodalis-detect/tests/detection`.
