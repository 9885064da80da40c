# The nftables file of a stopped gateway blocked expired entries again

- **Found by** an independent model that tested the clients on real processes.
- **Symptom:** after a stop and `--withdraw`, each `nft -f` of the file dropped its entries for their whole former timeouts.
- **Cause:** the timeouts are relative, but the withdrawal skipped the format because its entries expire in the kernel.
- **Fix:** the withdrawal turns each line into a comment, and does not run the command, so the kernel's elements still last until their timeouts.
- **Rejected:** an empty file. On a full disk, the next process could then load no list.
- **Cost:** a firewall reload that flushes the ruleset while the gateway is down no longer restores the list. A copy of the file on another machine is not disabled.
- **Test:** `nftables::withdrawn_script_neither_removes_elements_nor_adds_them_again` in the `gateway` tests.
