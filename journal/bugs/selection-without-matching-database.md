# A policy by country was accepted without a country database

- **Found by** an independent model that tested daily operation.
- **Symptom:** with only an AS database, `exclude_countries` excluded nothing, and `countries` selected nothing. The reverse held too.
- **Cause:** the check asked only whether any database was configured.
- **Fix:** the first 10,000 networks of each database show which fields it has. The start, a reload, `config check` and queries refuse a selection by a missing field. The trends record no AS totals without AS numbers.
- **Cost:** a gateway with such a policy no longer starts, which is an upgrade step.
- **Test:** `selection_by_a_field_that_no_database_has_is_refused`.
