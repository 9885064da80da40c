# An exporter that started late listed its steady senders

- **Found by** a review of unmarked losses, and reproduced by an independent model that checked a member's processes.
- **Symptom:** 20 tunnels were published once their exporter began to send, or to state its sampling interval.
- **Cause:** the member had one warm-up, which any record advanced.
- **Fix:** counts name the exporter of each observation, and each exporter has its own warm-up (`feeds.rs`). So has a changed address space. The shortest warm-up of tunnels and transfers is 20 s at any epoch length.
- **Cost:** 16 bytes on the collector's link for each change of exporter. A flood of `syn_ack`, `ack_rst`, `gre` or UDP streams that runs in its exporter's warm-up is missed. Exporters behind one relay address share a warm-up, and a corrected `sampling_interval` starts none.
- **Test:** `traffic_of_an_exporter_that_starts_later_is_ordinary`, `late_sampling_interval_lists_no_sender` and `added_address_space_lists_no_sender` in `sodalis-detect/tests/detection/ordinary_senders.rs`; `sodalis-collector/tests/collection/exporters.rs`.
