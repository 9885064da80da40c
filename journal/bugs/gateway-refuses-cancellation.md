# A gateway that was down refused the cancellation of a key rotation

- **Found by:** An independent model that followed the operator's manual under faults.
- **Symptom:** It neither contributed nor got results until the version was installed.
- **Cause:** Both versions whose keys counted as approved were the cancelled one.
- **Fix:** The version before the first changed epoch counts too. A stored result of a cancelled version still prevents the cancellation.
- **Cost:** None.
- **Test:** `gateway_takes_the_cancellation_of_a_key_but_no_return_to_a_retired_one` in `crates/sodalis-ledger/src/versions/outage_tests.rs`.
