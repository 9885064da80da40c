# A backup omitted results that only its gateway had

Found by an independent model that checked the operator's tools.

**Symptom.** With a longer retention at the gateway than at the groups, a backup exited with 0, and the restored gateway
lacked 27 of 62 results. The same model showed that a damaged body in the backup was neither reported nor fetched again;
[that fix](backup-succeeds-on-full-disk.md) covers it.

**Cause.** The backup downloaded only from the groups.

**Fix.** It then asks the running gateway for every gap and absent body, and for all later results if the groups are
down. They are verified like any other.

**Cost.** A stopped gateway supplies nothing, and the backup names what it lacks.

**Test.** `results_of_the_gateway_fill_gaps_and_are_verified`.
