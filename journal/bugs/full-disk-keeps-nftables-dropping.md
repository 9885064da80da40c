# On a full disk, nftables kept dropping exempt sources

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** neither an exemption nor a dry run reached the firewall until the timeouts ended.
- **Cause:** a format with expiries was not overwritten in place, although an entry can also leave before it expires.
- **Fix:** an nftables file is overwritten in place with the list, or if that does not fit, with its entries that are still listed.
- **Cost:** that write is not atomic, but only the command reads the file, afterwards.
- **Test:** `nftables_file_that_cannot_be_replaced_still_loses_an_exempt_source`.
