# A full link restarted a new exporter's warm-up, which learned every flood

- **Found by:** An independent model that reviewed the subsampling of a full link.
- **Symptom:** While a reflection filled the links of three collectors, none of 1,000 reflectors of another /24 got a vote. The results were marked incomplete.
- **Cause:** It was not the subsampling. A trace showed that all records of the second /24 reached the detector, and that it took them for initial ones. The exporters were 60 s old. Any loss in an exporter's first 160 s
  restarted its warm-up, because the lost record may have been the first of a long flow. A full link has a loss in every epoch, so both floods became the baseline, and the first one had only its held votes.
  The restart also prolonged the warm-up's public window gap, which therefore depended on the member's traffic.
- **Fix:** A lost initial record began before the warm-up ended. If the first loss comes 30 s after that, the record began at least 30 s before its arrival, and so does the next one of its flow. Only such records are now initial again.
  The window gap covers the first 20 s alone, because a loss has its own mark.
- **Result:** The reviewer's case lists 1,000 of 1,000 reflectors on real processes.
- **Open:** A flood whose own records are that long or late is still learned, as is any flood after a loss in the first 30 s. Those are the records of steady tunnels whose first export was lost.
  An independent model showed the second case with an exporter that started behind a full link. The results are marked incomplete while the link is full. `losses_from_an_exporters_first_record_on_hide_no_later_flood` is an expected failure.
- **Test:** `losses_after_a_warm_up_hide_no_flood_and_repeat_no_mark`, and from the other side `steady_tunnels_whose_first_records_are_lost_are_not_listed`, with 480 combinations of timeout, delay, phase and loss.
