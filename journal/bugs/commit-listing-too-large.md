# A long commit listing failed with a database token

- **Found by** the tester of the catalog, a model.
- **Symptom:** `db log -n 2000` with a read token got `too_large` once LSNs had eight digits.
- **Cause:** the request for the changed pages exceeded the 16 KiB of a database token, and the client expected only `permission_denied`.
- **Fix:** both refusals mean that the token gets no counts.
- **Cost:** None.
- **Test:** `a_database_token_gets_no_page_counts_however_many_commits_it_lists`.
