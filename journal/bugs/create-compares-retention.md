# A create gave the wrong answer for an existing database

- **Found by** the client tester and the controller tester, each, a model.
- **Symptom:** a create with an unlimited retention accepted a database with 60 s. During a deletion, a create failed with `database_not_found` or a false
  `already_exists`.
- **Cause:** `is_retention_unlimited` was not compared. A tombstone was compared like a live manifest, and the final lookup could miss.
- **Fix:** compare it, and start again if the holder of the name is gone. HTTP and the command line also start again if the database is deleted before its first
  status.
- **Cost:** none.
- **Test:** `a_create_compares_an_unlimited_retention`, `a_create_that_finds_a_tombstone_creates_the_database_again`.
