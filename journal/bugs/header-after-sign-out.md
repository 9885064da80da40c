# The header kept its contents after signing out

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** the member's name and green groups stayed.
- **Cause:** only the main content was hidden.
- **Fix:** a refused token discards the last status, and empties the header.
- **Cost:** none.
- **Test:** `signing_out_empties_the_header` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
