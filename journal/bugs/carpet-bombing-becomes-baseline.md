# A constant carpet bombing became the baseline within minutes

- **Found by** an independent model that checked detection and the clients. 0.2.0 had it too.
- **Symptom:** 10 sources that sent 3 thresholds to 128 /24s were no longer listed after about 7 minutes. They then learned a usual rate, which excused their next flood.
- **Cause:** the baseline of a /16 was the plain sum of those of its /24s. Each of these may rise by a 64th of the threshold in 300 s during a flood, so the sum rose by up to 4 thresholds, and by more in an IPv6 /32.
- **Fix:** during a carpet bombing, the region's baseline is the sum less a deduction that gives it the limit of one prefix. The deduction is at most the attack: the packets of new heavy senders, times 4 for the vectors without streams to allow for light ones. Senders that look like tunnels to up to 4 prefixes do not count. So the baseline still follows a daily rise, and the deduction decays with the sum after the attack. The saved window already held the region's baseline, so its format is the same.
- **Rejected on paper:** a limit on the region's whole rise. A /16 can rise much faster than a /24, and its new tunnels would then keep a flood alive for hours after the attack.
- **Failed attempts:** a quarter of the threshold in the epochs that the noise hides lost a flood of 1.2 thresholds within 20 minutes. The rise of ordinary senders was first subtracted twice, with the baseline and as their excess, which hid an attack during a daily rise.
- **Still open:** a carpet bombing that grows by less than a threshold in 300 s leaves the records of a daily rise. One of `ack_rst`, `gre` or one-port UDP whose sources keep to 4 prefixes each leaves those of new tunnels, and is still learned in minutes.
- **Cost:** new innocent senders that meet the carpet-bombing rule stay listed as long as attackers: by calculation about 5 hours at two thresholds. A deduction that has not yet reached the attack includes ordinary rise, which can prolong a flood by minutes. Each epoch sums the baselines twice, after its report.
- **Test:** `constant_carpet_bombing_stays_listed_and_excuses_no_later_flood` and the tests that follow it in `sodalis-detect/tests/detection/carpet_bombing.rs`, whose last two show the open cases, and `reproductions/detection/steady-carpet-bombing-becomes-baseline.py`.
