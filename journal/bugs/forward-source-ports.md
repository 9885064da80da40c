# `forward` changed source ports beyond 256 exporters

- **Found by:** An independent model that checked flow formats.
- **Symptom:** 45 of 300 exporters had a new port for each datagram.
- **Cause:** The socket with the highest key was evicted.
- **Fix:** Up to 4,096 sockets are kept. The least recently used is evicted, with a warning.
- **Cost:** More file descriptors.
- **Test:** `forwarder::tests::each_of_300_exporters_keeps_its_port` in `sodalis-collector`.
