# Pings and logins were added up

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** 40 pings and 8 SSH connections were published as a scan.
- **Cause:** One count served both rows of the rule for used space.
- **Fix:** Each attempt has a kind, with its own threshold and capacity.
- **Cost:** None measured.
- **Test:** `used_space::pings_and_logins_have_separate_thresholds`, in `crates/sodalis-detect/tests/detection`.
