# Followers multiplied a read limit, and a move forgot the excess

- **Found by** the tester of tokens, a model. The last was a known issue.

| Symptom | Cause | Fix |
|---|---|---|
| Each replica served the whole `max_reads_per_s`. | Each had its own token bucket. | A follower reports what it has admitted, the owner charges that, and each lease raises the follower's debt to the owner's. Both use one type. |
| A follower applied a new limit after a second or more. | It read limits in its periodic check. | It applies them with the manifest, and the call waits for its acknowledgement or the end of its lease. |
| A tenant reset its ingest limit by causing a move. | An attachment started with empty buckets. | A release stores both debts with their time, and the attach continues them. |
| A server that started without a controller enforced outdated defaults. | Each server stored those that it had heard. | The controller stores one object before the call returns, and at the start of each term. Servers only read. |

- **Rejected:** dividing the rate would lower it for a client that uses one replica, as most do. Charging the *served* pages, which reports already had, would charge a new limit for the unlimited reads just before it.
- **Cost:** a call that sets a read limit takes up to 3 s longer if a follower is unreachable, or just after a move. A change of the defaults takes two more store requests.
  The new fields of messages and manifests are optional, so release 0.4.0 ignores them.
- **Left:** a crash forgets the debts, and so does a release below format level 4. A tenant can cause no crash. Until the controllers are upgraded, a server reads the defaults that release 0.4.0 has stored for it.
- **Tests:** `the_owner_and_its_followers_share_the_read_limit`, `a_follower_has_the_read_limit_when_the_update_returns`, `a_new_read_limit_is_not_charged_for_the_earlier_reads_of_a_follower`,
  `the_excess_over_both_rates_survives_moves_and_a_release`, `server_that_restarts_without_a_controller_enforces_the_default_limits`.
