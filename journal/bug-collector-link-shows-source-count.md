# A collector's link showed the member's number of scanners

- **Found by** an independent model that checked privacy and access.
- **Symptom:** the encrypted bytes of an epoch gave that number to within 1.
- **Cause:** each batch left as soon as it existed, unpadded.
- **Fix:** one padded frame leaves every 20 ms. Its size follows only `link_mbit_per_second` and the delay of earlier frames. Heartbeats and responses have fixed sizes.
- **Rejected:** padding only up to a floor. A prober who fills the floor would read the exact count again.
- **Cost:** a constant 40 Mbit/s for each separate collector, which by default limits it to about 160,000 suspicious records a second. More is lost as `queue_full`. A flood of 5M records/s needs a higher rate, or a private link without padding.
- **Test:** `sizes_and_times_on_the_link_do_not_depend_on_the_traffic` in the collector's `link.rs`.
