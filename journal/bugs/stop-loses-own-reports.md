# A stop lost the last own reports

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** after SIGTERM soon after many new sources, "Reported only by others" rose from 318 to 9,178.
- **Cause:** the rows are stored at an average of 10,000 an epoch, and the exit did not store them. Votes whose save was deferred also stayed in memory until the next epoch with a vote.
- **Fix:** the exit adds the last report and stores the rows, and a deferred save happens when it is due.
- **Cost:** an exit waits up to 5 s for a disk that hangs. [A crash](crash-loses-own-reports.md) followed later.
- **Test:** `stop_keeps_the_own_reports_of_its_last_epochs` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
