# A flood was announced as ended when its records stopped

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** after the exporter was silenced during a flood, the dashboard showed a green "Own flood ended".
- **Cause:** a flood ends when no record has it for the flood window, whether or not records arrive.
- **Fix:** the gateway notes which exporters had possible flood traffic in the flood's last epoch. If one of them has no record from the end of the flood window on, `own_flood_ended` has `flows_stopped`. The chat, the resolved alert and the dashboard then say that the flood may continue.
- **Rejected:** keeping the flood open without records. A retired exporter would keep the alert firing, and hide the next flood.
- **Changed test:** `run_until_flooded` also sends one ordinary record in each epoch, because its floods are meant to end.
- **Cost:** an exporter that is idle by chance, or that changes its source port, also causes that mark.
- **Test:** `end_of_a_flood_says_whether_its_exporter_has_stopped` in `crates/sodalis/tests/gateway/flood_accuracy.rs`, and `flood_whose_records_stop_is_not_shown_as_ended` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
