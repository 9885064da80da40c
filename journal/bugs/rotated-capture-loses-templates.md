# A rotated capture lost its templates

- **Found by** an independent model that checked the operator's tools, with `reproductions/operator/rotated-capture-loses-templates.py`.
- **Symptom:** with files of a minute and a template every 10 minutes, `evaluate` found 4 of 24 scanners.
- **Cause:** a file continued only the flows of the previous one.
- **Fix:** a capture also continues its templates and options, with their ages. An IPFIX file does not, because it names no exporter.
- **Cost:** rotated captures that lack a template or an interval are read again, one after another.
- **Files before the first template** were skipped too, because the lookahead ended with its file. One more pass now collects the first definitions of all
  files of an [uninterrupted](separate-capture-inherits-interval.md) capture. A lookahead from each file would read 99 files of a minute for each.
- **Tests:** `rotated_capture_keeps_the_templates_of_earlier_files` and `rotated_capture_gets_the_templates_of_later_files`, in `sodalis-testbed`.
