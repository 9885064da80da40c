# Any loss hid brute force whose last ACK had its own record

- **Found by:** An independent model that reviewed the [handling of lost records](lost-records-of-ssh-sessions.md).
- **Symptom:** With one unrelated datagram lost in each epoch, brute force of 20 connections an epoch was never listed. The results were `truncated`.
- **Cause:** An exporter that ends a flow at its FIN sends a second record for the last ACK. Any second record made a connection one that may lack others.
- **Fix:** A connection counts despite a loss if its only record with SYN also has FIN or RST.
- **Cost:** None. That record would count without the others.
- **Test:** `loss_hides_no_whole_connection_whose_last_packets_have_records_of_their_own`, and `reproductions/core/lost-datagram-hides-whole-connections.py`.
