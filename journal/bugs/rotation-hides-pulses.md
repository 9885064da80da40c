# Rotating a capture hid the pulses of a flood

- **Found by** an independent model that checked the clients and formats.
- **Symptom:** of four pulses in the first seconds of a file, only the first was listed. 0.2.0 listed all.
- **Cause:** each file had its own export history, so it followed a silence and looked like a flush.
- **Fix:** a sequence of rotated files has one history.
- **Test:** `rotated_files_share_an_input_and_a_later_router_gets_its_own`, and `reproductions/formats/rotated-capture-hides-pulses.py`.
