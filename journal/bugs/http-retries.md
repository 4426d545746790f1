# Retried HTTP calls took effect twice

- **Found by** the tester of the known issues, a model.
- **Symptom:** a retried purge or rename hit a new database of that name. A retried rewind undid the commits since its first attempt.
- **Cause:** nothing in the request told a retry from a new call.
- **Fix:** a purge needs `id`. A rewind takes `expected_lsn`, which conditions both its reservation and its epoch, since either can fence a writer. A rename, a
  branch and an undelete take `request_id` ([repeated-request-id.md](repeated-request-id.md)). These stay optional, because the calls can be undone and existing
  programs use them. Without them a retry still counts as a new call.
- **Cost:** `?purge=true` without `id` is refused.
- **Test:** `a_purge_without_an_id_is_neither_sent_nor_accepted`, `a_repeated_http_call_with_a_request_id_affects_only_its_first_database`,
  `a_repeated_http_rewind_with_an_expected_lsn_keeps_later_commits_and_their_writer`.
