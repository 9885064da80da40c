# One port reuse was taken for the active timeout

- **Found by** an independent model that reviewed the decoders, with `reproductions/formats/late-port-reuse-shortens-earlier-records.py`.
- **Symptom:** a minute of 10,000 packets a second, in records without times, was a flood.
- **Cause:** the time between any two records of a flow was [the measured timeout](records-without-times.md), in files and in listeners.
- **Fix:** a measurement needs three records at one period, the last without FIN or RST.
- **Cost:** it takes one timeout longer. The two older tests of the measurement got a third record.
- **Test:** `reuse_of_ports_is_no_active_timeout` in `sodalis-flow`.
