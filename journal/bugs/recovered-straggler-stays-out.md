# A recovered straggler stayed out of later epochs

**Fixed.** Release 0.4.0 has both causes too.

- **Found by** an independent model that tested the core.
- **Symptom:** a member that had missed two seals and then recovered was left out of three epochs around an outage of two groups. With a `seal_deadline_ms` of 6,000, a member whose upload took 3.4 s never returned.
- **Causes:** only a certificate within `seal_deadline_ms` makes the groups wait for a straggler again, and nobody gets one that early during an outage. And a gateway ended its upload 2 s after the epoch's entry, even before that deadline.
- **Fix:** a group also waits for stragglers after an outage, and whenever most members need longer than the deadline. A gateway without two receipts continues until the deadline.
- **Cost:** a member that is really slow then delays those epochs as a stopped one does. Its own record of a final epoch settles up to `seal_deadline_ms` after the close.
- **Tests:** `straggler_is_awaited_after_an_outage` in `sodalis-protocol`, and `straggler_returns_by_any_upload_that_ends_before_the_seal_deadline` in `sodalis-simulation/tests/slow_uploads.rs`.

## Regression: a slow member failed an epoch of every outage

An independent model that tested the fix kept one member too slow for good. It announced itself in every epoch, so the wait after each outage passed the endorsement deadline.
A straggler now gets 5 s with a quorum, and none in the last 5 s before that deadline. A recovered one can therefore still lose one epoch of an outage, and the next one restores its wait. The first test has these cases.
The first attempt still failed the finder's script, because the outage also counted as a load, under which stragglers are awaited. `straggler_does_not_fail_an_epoch_whose_uploads_have_waited_for_an_outage` shows that.
