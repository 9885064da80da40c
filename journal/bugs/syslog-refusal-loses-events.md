# A syslog server's refusal counted as a delivery

- **Found by:** An independent model that tested outputs and receivers.
- **Symptom:** rsyslogd accepted and closed the connections of a sender outside its ACL. The events of that period never arrived.
- **Cause:** The end of the stream counted as an acknowledgement, although the server had closed before the data arrived, and its reset was still under way.
- **Fix:** After the end of the stream, the gateway waits until the server has acknowledged all data, or has reset the connection.
- **Cost:** Up to one round trip for each batch. A server or proxy that acknowledges data and discards it cannot be noticed.
- **Test:** `syslog::tests::batch_is_delivered_only_if_the_server_has_read_it` in `sodalis-gateway`.
