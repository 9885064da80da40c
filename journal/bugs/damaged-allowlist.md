# A damaged allowlist exempted another address

- **Found by** an independent model that checked the clients.
- **Symptom:** after one inverted bit the gateway started, and blocked the exempt host.
- **Cause:** the file was plain JSON.
- **Fix:** format 2 has the checksum of the other JSON files.
- **Cost:** a new format, which 0.2.0 cannot read. An older file has no checksum until the allowlist next changes.
- **Test:** `inverted_bit_changes_no_entry_unnoticed`, and `reproductions/clients/damaged-allowlist-blocks-exempt-host.py`.
