# Alarms showed the layout key and a member's overload

- **Found by** an independent model that tested privacy.
- **Symptom:** `/v1/alarms`, which the read token can fetch and which a member sends to all operators, had `layout_key` and the loss `sketch_capacity`.
- **Cause:** it serialized the stored entry, with any configuration that this records, and the whole submission record.
- **Fix:** the API returns `AlarmEvidence`, which has no losses, and names a recorded version by its fingerprint, as a result does. A verifier takes that version from `consortium.toml`, and so does `backup`. The stored alarms are unchanged.
- **Cost:** an alarm that `backup` takes from the API, during a disk failure, lacks the losses. The submission's record has them.
- **Test:** `alarm_shows_neither_the_layout_key_nor_losses_and_still_verifies`.
