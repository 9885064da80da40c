# A change of `include_prefixes` exchanged the sources of a full list

- **Found by:** An independent model that tested clients and connectors.
- **Symptom:** With 200 equally strong scanners and `max_entries = 50`, a reload that changed `include_prefixes` unblocked most of the 50 in favour of others.
- **Cause:** Only an entry with exactly the prefix of a current one won its tie. After that reload, none has.
- **Fix:** An entry that contains a current one, or lies inside it, ranks next. It cannot displace a current entry.
- **Cost:** A full list copies its previous prefixes once for each version.
- **Test:** `full_list_keeps_its_sources_when_hosts_and_prefixes_replace_each_other`, which failed without the fix.
