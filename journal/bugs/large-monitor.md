# A monitor of over 64 used addresses was listed for ever

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A monitor of 48 addresses left the list after 3 rounds, and one of 65 never did.
- **Cause:** Each target was evicted before its next record, so none was ever in use.
- **Fix:** A host that overflows keeps the 32 targets with the lowest secret hashes. They stay the same between rounds, and estimate how many targets are new.
- **Failed or set aside:** Keeping only the hashed sample would miss the slow end of a scan that began with a burst. A larger capacity only moves the limit.
- **Cost:** A heavy scanner takes 2.8 KB instead of 2.0. The saved window has version 3. **Still open:** a monitor's first three rounds, a monitor of 5 unused addresses and 16 short SSH connections are the same records as an attack. Each has a test that is expected to fail.
- **Test:** `used_space::monitor_of_any_size_is_in_use_from_its_fourth_round`, in `crates/sodalis-detect/tests/detection`.
