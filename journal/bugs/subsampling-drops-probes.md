# A flood of several prefixes made a collector drop probes of unused space

- **Found by:** An independent model that tested the clients and connectors.
- **Symptom:** While a SYN flood of 12 /24s filled the link, about a quarter of 1,840 unrelated scanners were not released. Their probes needed a tenth of the link.
- **Cause:** Any backlog included the probes in the sampling, also one of flood records, and then the unused /24 got only the share of one flooded /24.
- **Fix:** The queue counts probes, exemptions and scalable records separately, and each class has its own divisor. The scalable records get what the others leave. Probes are sampled only if the other two classes alone cannot arrive by the close.
- **Cost:** A flood is sampled earlier in the epoch, and keeps fewer records where the probes keep more. A flood of unused space is still sampled, because the member would otherwise be absent. The manual had denied that, and now states it.
- **Test:** `close_timeout::flood_of_many_prefixes_costs_no_probe` in `sodalis-collector`.
