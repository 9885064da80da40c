# Missing findings kept outcomes from the detector

- **Found by:** An independent model that read the gateway.
- **Symptom:** By the code, a gateway that was 160 s behind with its downloads still contributed, and lacked a [repeated turn](failed-epoch-discards-slow-turn.md) without a mark.
- **Cause:** One loop gave the detector each outcome, and then waited up to 30 s for that result's findings, to measure its latency.
- **Fix:** The outcomes have a loop of their own.
- **Cost:** Each entry is read once more.
- **Test:** `missing_findings_delay_no_outcome_for_the_detector`.
