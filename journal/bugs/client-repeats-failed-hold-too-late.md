# A failed renewal of a hold was repeated too late

Found by the testers of the retention and of volumes, both models.

**Symptom.** After a store outage and a crash of the server, 5 of 16 SQLite read transactions lost their snapshots. A mounted past version expired with its first token, although that had been replaced in time.

**Cause.** After a failure, every holder waited for its next interval of up to 60 s, but a server suspends expiry for only 10 s. A hold ends with its token, and a connection kept the old token until it was refused.

**Fix.** `Database::renew_hold` replaces the loops of transfers and rewinds. It repeats a retryable failure after 250 ms, as SQLite and backups do through `select_renewal_delay`, and renews at once after `set_token`.
`hold_version` first moves to a connection with the current token. If that fails, requests keep the old connection, so a wrong token breaks nothing before the old one expires.

**Tests.** `a_failed_hold_is_repeated_within_the_time_for_which_a_server_suspends_expiry` of the session, `tokens::a_failed_renewal_of_a_hold_is_repeated_at_once` and `tokens::a_hold_is_renewed_with_a_new_token_at_once` of the client.
