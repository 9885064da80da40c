# A server behind a bursty exporter never became usual

- **Found by** an independent model that checked the answers.
- **Symptom:** with a flush each minute, a server of 8,000 packets a second was published in every burst.
- **Cause:** each burst was judged as an epoch's rate, and made its own destination suspicious.
- **Fix:** a burst that follows a similar one and idle epochs is judged by the mean since that one (`bursts.rs`).
- **Failed attempts:** averaging every surge raised what the `probing` example learns by listing: its error fell from 22,000 to 19,800 packets a second, because ordinary fluctuations decided whether a small burst recurred. Now a burst needs nearly a quarter of the threshold, and the whole threshold if it comes in every other epoch. Recording only whole epochs let a baseline climb to the bursts' level during an outage, which hid a flood in the simulated day.
- **Cost:** the first burst can still be listed, unless it falls in a warm-up. It also hid [pulsed floods](pulsed-flood.md). The listing prober of `probing 80000 30 100 1200` had an error of 21,400 packets a second, against 22,011 with 0.2.0. That was no noise, since the trials have the same seeds. It is 22,009 now that only flushes are averaged and [no rise is saved](growing-flood.md).
- **Test:** `senders_of_a_bursty_exporter_are_listed_in_their_first_burst_at_most` and `flood_in_bursts_is_listed_in_each_of_them` in `sodalis-detect/tests/detection/ordinary_senders.rs`.
