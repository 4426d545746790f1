# The change feed refused a database without pages

- **Found by** the tester of recorded histories, a model.
- **Symptom:** `read_changes` without `after_epoch` got `invalid_argument` if `after_lsn` was below `oldest_lsn` and the latest version had no page.
- **Cause:** the check in `sqlite-0.1.0-schema-after-rewind.md` took every version below `oldest_lsn` for an unknown SQLite schema, and an empty version does not show the format.
- **Fix:** LSN 0, and an LSN below a branch point, have no schema that a connection could know. For other expired versions, the oldest retained one shows the format.
- **Rejected:** accepting every empty version. After a rewind to LSN 0 the schema cookie starts again, and the feed from an empty version is always accepted,
  so a connection of release 0.1.0 would keep its old schema.
- **Rejected**, from reading: telling that extension from other clients, whose protocol version and requests are the same. And refusing only the later step from the empty version
  to a SQLite one, since a process's own commits do not pass through the feed.
- **Remains:** an `after_lsn` from before format level 3 was recorded, if the oldest retained version is empty too. What is stored then equals a SQLite database that was rewound to LSN 0.
  The expected failure is `feed_of_release_0_1_0_passes_to_an_empty_version_that_is_the_oldest`.
- **Tests:** `feed_of_release_0_1_0_passes_from_below_the_first_version_to_an_empty_one`, `feed_of_release_0_1_0_passes_to_an_empty_version_if_the_oldest_is_not_sqlite`,
  and `feed_of_release_0_1_0_ends_at_a_rewind_of_sqlite_to_an_empty_version` for the refusal that must stay.
