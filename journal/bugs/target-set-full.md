# Targets that never count hid a scan

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** After 17 packets to port 6881, a scan of 1,000 addresses was never reported.
- **Cause:** One set kept a source's first 17 targets of any kind.
- **Fix:** Peer-to-peer targets are not kept. Unknown high UDP targets have a sliding capacity of 68. All others are a scan before they fill theirs.
- **Failed or set aside:** With every UDP service target counted, 5 of 40 victims in the recall traffic were listed: 1.7% of the replies to random ports hit a service port. Keeping all high UDP targets would list them too, since some port gets 5 of 40,000 replies.
- **Cost:** A scan of one unknown high UDP port is still missed if it is under about a twelfth of the source's targets on such ports.
- **Test:** `scan_patterns::targets_that_do_not_count_hide_no_scan`, in `crates/sodalis-detect/tests/detection`.
