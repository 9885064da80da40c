# One absence emptied a blocklist without a mark

- **Found by** an independent model that checked the clients.
- **Symptom:** with 10 members and `min_members = 5`, a scanner that 9 reported expired while the tenth was down. The list was not stale.
- **Cause:** the setting was checked against half of the members, but a result has bands only up to half of its contributors.
- **Fix:** a list, output or query is stale while the newest result lacks its band only through absences.
- **Rejected:** opening the members' bands would name the reporters when about half are absent. Accepting the next lower band would block sources below the setting.
- **Cost:** such a list gets no additions during the absence, as before, and answers 503 once it is empty.
- **Test:** `list_is_stale_while_an_absence_removes_the_band_of_its_min_members`, and `reproductions/clients/absent-member-empties-highest-band.py`.
