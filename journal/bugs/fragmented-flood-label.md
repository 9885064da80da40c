# A fragmented flood's vector depended on its rate

- **Found by** an independent model that checked the clients and formats.
- **Symptom:** 200,000, 200,000 and 40,000 datagrams a second at three members gave `monitor`; 0.2.0 gave `rate_limit`. A flood that started late in an epoch got `rate_limit`, not `block`.
- **Cause:** a member relabelled `fragment` as the direct vector only if the first fragments reached its threshold too. The same rule blocked a fragmenting reflector on an unlisted port, or in the /24 of a direct flooder.
- **Set aside, without an implementation:** voting both vectors and blocking on both would block a `fragment` reflector in the /24 of a direct flooder.
- **Fix:** each host's other records to the flooded destinations are compared with its own fragments (`fragments.rs`). The counter marks large UDP packets from ports below 32768, which could be a service's answers.
- **Cost:** a pass over the epoch's rows in a fragment flood, and a second row for a marked probe of unused space (neither measured). Three fragmenting reflectors on a port from 32768 are now blocked, which before they were only if their first fragments reached the threshold.
- **Still open:** ports cannot tell a flooder on one low port from a reflector, or a reflector on a high port from a flooder. A member that samples no first fragment votes `fragment`.
  So does one that keeps rows only for some sources, in the flood's first epoch.
- **Test:** `tests/detection/fragments.rs` in `sodalis-detect`, and `reproductions/clients/unequal-fragmented-flood-only-monitored.py`.
