# A busy member listed light steady senders, and did not count their dropped records

- **Found by:** A seeded test of steady senders of SYNs, SYN-ACKs and DNS answers with little memory.
- **Symptom:** With clients that filled the table of rows in each epoch, all 10 steady senders got votes in the next flood of their destination. With enough memory, none did. Single samples were dropped without a warning.
- **Cause:** Usual rates were learned only at the close, from the rows that the full table had kept. Only drops at surging destinations were counted.
- **Fix:** The table hands the rows that it drops to the usual rates first. An entry remembers its samples of the open epoch, so that the parts add up. The warning counts every dropped row.
- **Failed attempt:** Learning each part by itself. The rate was too low by the number of rounds in an epoch.
- **Rejected:** Raising every sender's lowest usual rate to that of the dropped hosts. One large spoofed flood would hide light attackers for two days.
- **Cost:** One byte for each usual rate, and a sort of the dropped control packets, answers and heavier hosts. A member beyond the capacity for records always has the warning. Dropped single samples of other kinds still teach nothing.
- **Test:** `no_memory_limit_or_fault_lists_a_steady_sender_of_any_vector` and `single_samples_that_a_full_table_drops_are_counted_in_the_warning`.
