# A collector's certificate could expire without an alert

- **Found by** an independent model that checked the clients.
- **Symptom:** `SodalisCertificateExpiring` had no series for a separate collector.
- **Cause:** it registered its transport's metrics without the prefix `sodalis_`.
- **Fix:** they have the prefix.
- **Cost:** seven undocumented names change.
- **Test:** `counts_of_all_collectors_add_up_across_losses_and_restarts`, and `reproductions/clients/collector-certificate-raises-no-alert.py`.
