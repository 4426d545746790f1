# A SQLite open kept trying the server of a former database

Found by a developer, a model, as a rare failure of `requests::a_snapshot_is_held_although_no_status_arrives`.

**Symptom.** The open got "connection refused" for 30 s from a port that was not that of its cluster's server.

**Cause.** A process remembers the server of each URL and name. If that server is gone, it looks the remembered id up, which the token of another database may not do.
The tests share one process and a few names, so a cluster that got the controller port of an earlier one could meet that.

**Fix of the tests.** They start a cluster again if its URL has been used.

**Fix.** The same happened after a deletion and a creation with the same name. An open now also looks the name up if the remembered server has not answered within 250 ms.
The test is `concurrency::a_token_opens_a_recreated_database_although_the_server_of_the_former_one_is_stopped`.
