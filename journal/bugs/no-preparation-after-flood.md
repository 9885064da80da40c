# No votes were prepared for 600 s after a spoofed flood

- **Found by:** The project's own measurement of the close.
- **Symptom:** One noisy epoch moved all work of the next 60 to their closes.
- **Cause:** Any provisional entry deferred its whole block, so preparing was pointless while the window had noise.
- **Fix:** A block is deferred only if a host with a provisional entry sends again, and the close starts again only if a floor applies. Preparations resume after one epoch without noise.
- **Cost:** None measured. Noise that is too sparse for an epoch's floors, and raises those of the window, still defers its blocks until it expires.
- **Test:** `votes_are_prepared_once_a_spoofed_flood_has_ended` in `crates/sodalis-detect/src/tracker`; `preparation` compares with a close without preparations, in `crates/sodalis-detect/tests/detection`.
