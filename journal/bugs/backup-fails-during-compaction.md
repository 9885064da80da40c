# `backup` failed if the gateway deleted events during their download

- **Found by** a reproduction with a `retention` of one minute, once, on busy CPUs.
- **Cause:** by the code, the gateway aborts a response if a compaction deletes events that were still to follow. `backup` then also discarded the events that it had received. The race itself was not repeated.
- **Fix:** it saves the complete lines of an aborted response, and starts again, up to three times. A gateway that stops meanwhile, and a timeout, still fail the command.
- **Test:** `aborted_download_keeps_its_events_and_is_repeated` in `sodalis`, with a server that aborts its responses.
