# Two nftables outputs erased each other

- **Found by** an independent model that tested the outputs.
- **Symptom:** two outputs overwrote the one table in turn, and a reload that moved the only output emptied the table for up to 12 s.
- **Cause:** outputs were identified by their paths, although all scripts fill `inet sodalis`.
- **Fix:** outputs whose commands differ only in their files, `sudo` or a shell have the same table. Two of them are refused, and one that succeeds another continues its table. After any other removal, the remaining nftables outputs load at once.
- **Rejected:** refusing every second nftables output would break those that load different machines through `ssh`.
- **Cost:** a configuration with two such outputs no longer starts. Two different scripts that load the same ruleset are not recognized.
- **Test:** `two_nftables_outputs_are_refused_only_if_they_load_one_table` and `moved_nftables_output_never_loads_an_empty_list`.
