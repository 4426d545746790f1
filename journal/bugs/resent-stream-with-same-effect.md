# The 0.2.0 SQLite extension reported a stored streamed commit as `SQLITE_BUSY`

Found by the tester of the fixes, a model. It was a regression of the [comparison of resends](different-commit-acknowledged-as-resend.md).

**Symptom.** The response to `finish_stream` was lost, and the database moved. `COMMIT` failed as "not stored", and its retry applied a deposit twice.

**Cause.** Release 0.2.0 lets the attempts of a stream have different records of the same effect, and its extension sends a difference or an image, depending on its
cache. The server compared only digests, and answered `lsn_conflict`.

**Fix.** A client that promises equal records sets `has_stable_records` in `begin_stream`. Other resent streams are compared with the stored pages. Doing that for
all streams was rejected, because that comparison reads the pages and needs the previous version.

**Cost.** One optional field. The resend of a 0.2.0 client reads its pages, and gets `lsn_expired` if that needs too much memory.

**Test.** `earlier_clients::stream_of_release_0_2_0_may_be_resent_with_other_records_of_the_same_effect`.
