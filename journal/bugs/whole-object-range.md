# A store that answered a whole-object range with status 200 was unreadable

- **Found by** the tester who adapted public failure reports, a model.
- **Symptom:** the store passed the start-up check, and every read of a small layer timed out.
- **Cause:** HTTP allows that status, but the S3 library accepts only 206. The check tried only an inner range.
- **Fix:** the transport converts such a response. The check also tries a whole-object range and one that ends after the object, and refuses a store that
  ignores ranges, for which a node used to wait without end.
- **Cost:** two more GETs per start.
- **Tests:** `whole_object_with_status_200_answers_a_range_that_covers_it`, `store_that_ignores_ranges_is_refused`.
