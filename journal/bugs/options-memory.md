# Sampling options took gigabytes

- **Found by:** An independent model that checked flow formats.
- **Symptom:** 50 MB of options grew a gateway to 3 GiB.
- **Cause:** The limits on domains, ports and scopes multiplied.
- **Fix:** A listener has one limit of 131,072 scopes and ports. It evicts the least recently used tables, and counts them.
- **Cost:** None below the limit.
- **Test:** `options_lifetime::options_of_all_ports_and_domains_share_one_limit` in `sodalis-flow`.
