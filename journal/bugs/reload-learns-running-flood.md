# A reload of the address space learned a running flood

- **Found by:** The generated test of the table of shapes. The manual listed it as a limit.
- **Symptom:** After an unrelated prefix was added, a flood that ran in the next 20 s lost its votes and its alert for good. The results were marked only for those 20 s.
- **Cause:** Each address space gives an exporter a new feed, whose warm-up covered all destinations.
- **Fix:** The detector remembers its last five address spaces. A destination that an earlier one had, as used or as unused space alike, keeps the age of that space's feed. The feeds' IDs and the saved format are unchanged.
- **Remains:** The earlier spaces are not saved, so a restart with another address space warms up all destinations.
- **Test:** `each_shape_gets_its_votes_and_its_alert` in `sodalis-detect`, whose cases with a reload failed.
