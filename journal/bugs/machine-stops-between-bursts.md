# A machine that stopped between an exporter's bursts lost records unmarked

- **Found by** the review of unmarked losses.
- **Symptom:** by the code, a paused virtual machine received nothing, counted no drops, and stayed in full.
- **Cause:** a silent pause was a loss only if a datagram had arrived in the second before it.
- **Fix:** [every pause](pause-mark-shows-traffic.md) is one.
- **Cost:** a process that pauses while its exporters are silent is partial, although it lost nothing.
- **Test:** `machine_that_stops_between_the_bursts_of_an_exporter_has_a_loss` in the collector's `epoch_counter/tests.rs`.
