# A pending seal deadline kept a gateway from starting

- **Found by:** An independent model that followed the operator's manual under faults.
- **Symptom:** Every start failed with settings that the governing version allowed.
- **Cause:** The start checked the newest version.
- **Fix:** The start and `config check` fail only if no version allows the settings, and otherwise name each version whose deadline is missed.
- **Cost:** A gateway can run with uploads that are late, as it could before its restart.
- **Test:** `new_version_with_a_shorter_deadline_causes_only_a_warning` in `crates/sodalis-gateway/src/deadline.rs`.
