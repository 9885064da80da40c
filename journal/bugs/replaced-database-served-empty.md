# An event log or history that was replaced while in use was served empty

- **Found by** an independent model that checked the clients.
- **Symptom:** `/v1/events` answered 200 without the listed sources for up to an epoch, and the history was never rebuilt.
- **Cause:** only a start filled an empty file.
- **Fix:** each commit is counted. A file that has fewer when it is opened again answers no client until its owner has
  recorded the list, or has returned to the file's last epoch.
- **Failed attempt:** a flag at the renaming of a corrupt file. The history test then still got an empty file without it.
- **Cost:** one metadata key in format 2.
- **Test:** `history_that_is_damaged_while_in_use_is_rebuilt`, `file_that_is_replaced_while_in_use_gets_every_listing_again`, `reproductions/clients/replaced-event-log-serves-empty-list.py`.
