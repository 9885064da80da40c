# A flood's period was that of its export

- **Found by** an independent model that used the product as a member's network engineer.
- **Symptom:** a flood of 50 s in one export was announced as one of 10 s that began at its end.
- **Cause:** an alert had only the epoch in which its records arrived.
- **Fix:** an alert has the first and the last epoch in which the new records' packets reached the threshold, or half of the peak. The gateway and the store keep the earliest and the latest. `shared` still follows the epoch of arrival, because no earlier result can have the member's vote.
- **Cost:** records without real durations count as 60 s long, so their period can start that much too early, as their rate is already spread.
- **Test:** `crates/sodalis/tests/gateway/flood_accuracy.rs` compares the vote, the status, the page, the events, the chat, the timeline and the trend with the traffic.
