# The end of a flood of streams showed a change of the ordinary rate

- **Found by:** An independent model that [read the changes of 0.4.1](../traffic-dependence-0.4.1.md) for dependence on traffic.
- **Symptom:** A simulated prober halved its own flood, and learned in 200 of 200 trials whether the ordinary traffic of the /24 had risen or fallen by 4,000 packets a second.
- **Cause:** The [rule that keeps such an alert](flooders-explain-their-own-flood.md) compared two excesses without secret noise.
- **Fix:** Each has the noise of its epoch's threshold, as the published rate has. The prober is now right in 100 of 200 trials.
- **Cost:** Floods of 110,000, 130,000, 160,000 and 250,000 packets a second had an alert in 566, 735, 981 and 1,000 of 1,000 epochs, against 602, 720, 994 and 1,000. In 40 runs beside grown tunnels, no alert outlasted its flood.
- **Test:** `end_of_a_flood_of_streams_shows_no_change_of_the_ordinary_rate`.
