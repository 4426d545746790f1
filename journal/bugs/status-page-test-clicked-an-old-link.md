# A test of the status page clicked an outdated link

- **Found by** a CI run at a load average of 150.
- **Symptom:** `status_page_follows_the_id_of_the_selected_database` timed out in its last step.
- **Cause,** by reading: the test deletes `archive`, creates another, and clicks the first link named `archive`. The selection and the listing are polled separately, so that link could still have the deleted id. The page was right.
- **Fix:** the test waits until the link has the new id. Its assertions are unchanged.
