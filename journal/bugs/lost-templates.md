# A collector without its templates counted in full

- **Found by** the review of window gaps.
- **Symptom:** after a restart without its disk, an exporter's data was skipped with only a window gap.
- **Cause:** every missing template was a window gap, because a forged datagram can lack one.
- **Fix:** for 30 minutes after a start without saved templates, it is `template_lost`, which is partial.
- **Cost:** in that time, a forged datagram from an accepted exporter's address can make the member partial, [within limits](forged-datagram-withholds-epoch.md).
- **Test:** `missing_template_names_the_member_only_while_a_loss_at_its_start_lasts` in the collector's `epoch_counter/tests.rs`.
