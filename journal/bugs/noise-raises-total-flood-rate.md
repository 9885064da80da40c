# The noise of many light floods doubled their total rate

- **Found by:** An independent model that tested clients and connectors.
- **Symptom:** A flood of 800,000 packets a second over 40 /24s was paged as about 1.5M, and published with `min_packets_per_second: 1000000`.
- **Cause:** An alert's rate has the noise of its threshold, so that the two show a prober no more than one. A /24 below the threshold gets an alert only when that noise is negative, which raises its rate. The bias of all /24s added up.
- **Fix:** In a sum of several alerts, each has a second, independent noise of the same size. A single flood keeps the threshold's noise, and no total is below its heaviest flood.
- **Rejected:** One noise for the whole sum would show a prober the ordinary variation of many /24s at once. A cut-off for each part would give the sum values without noise.
- **Measured:** The mean total of 24 epochs, as a multiple of the true one, for 40 /24s:

  | Packets a second for each /24 | Before | After |
  | --- | ---: | ---: |
  | 20,000 of `dns` | 1.92 | 0.94 |
  | 40,000 of `dns` | 1.04 | 0.98 |
  | 20,000 of `syn` | 1.67 | 0.77 |
  | 90,000 of `syn` | 1.00 | 0.99 |

- **Cost:** A total can differ from the sum of the listed rates. The third row is low, probably because a /16 leaves out the /24s that have recently had an alert. A prober with two floods gets two independent noisy answers in an epoch.
- **Test:** `noise_of_many_light_floods_does_not_raise_their_total`, whose bounds the first and third row exceeded before.
