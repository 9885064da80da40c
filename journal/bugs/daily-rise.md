# A daily rise listed all servers of a destination

- **Found by** an independent model that checked the answers.
- **Symptom:** 20 servers whose total rose by 21,000 packets a second in each 300 s were published as a flood after 45 minutes.
- **Cause:** a baseline's lag above a twelfth of the threshold froze the senders' usual rates, until all were 4 times above them. The limit on a baseline's rise also cut only the high epochs of varying traffic, so the lag grew.
- **Fix:** usual rates freeze from a third of the threshold, above the lag of a permitted rise. A baseline defers up to a tenth of the threshold of the rise that its limit cuts, and none in a warm-up or within 6 epochs of an attack, which would show the traffic's variance.
- **Cost:** it also learned [slowly growing floods](growing-flood.md). Saved window version 3.
- **Test:** `rise_within_the_limit_lists_no_sender` in `sodalis-detect/tests/detection/ordinary_senders.rs`, and `ordinary_day.rs`.
