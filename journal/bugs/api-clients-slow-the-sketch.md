# API clients slowed the sketch

- **Found by:** A comparison with release 0.3.0, which ran the API at idle priority.
- **Symptom:** By the code, up to 16 API threads with the weight 110 each competed with compute threads of the weight 335. Busy clients so brought the upload nearer to its late slot, which the groups see.
- **Cause:** The [idle priority had starved the API](../api-limits.md#revision-for-040), and an unprivileged thread cannot raise its priority again.
- **Fix:** The API's thread blocks from the close until the header has left, for at most an eighth of the epoch and 1.25 s. That also stops the threads that write responses. Queued jobs wait before they start.
  The pause ends with a slot and not with the sketch, because `/healthz` needs no token, and would otherwise show the time of the build.
- **Rejected:** Niceness 19 for the jobs alone. A bouncer would get 2% of a saturated core instead of 14%.
- **Cost:** A request can wait for 250 ms, or 1.25 s if the gateway takes the late slot or a late turn.
- **Open:** Jobs that are running at the close finish beside the sketch: at most seven. The effect on the time of a build has not been measured.
- **Test:** `api_answers_no_request_between_a_close_and_the_last_slot` in the gateway's `limits.rs`.
