# Purged pages stayed in the files of other objects

Found by the tester of the recorded history, a model, with a random erasure load.

**Symptom.** 14 of a purged database's 100 pages were still on the object server's disk, at the end of the file of another database's layer.

**Cause.** A delete zeroes only the header. The file is then reused for an object that is up to 20% smaller, which left the rest as it was.

**Fix.** A small object's write extends to the end of its file with zeros. A file above 2 MiB is truncated. A start truncates every file to its object, which
cleans the directories of earlier releases. Truncating small files too was rejected: it changes metadata, so each such log segment would wait for the file system's journal.

**Cost.** A PUT writes up to 25% more bytes. A start makes one `ftruncate` for each file that has been padded since the last start.

**Tests.** `reused_file_keeps_nothing_of_the_deleted_object`, `start_removes_what_an_earlier_release_has_left_after_an_object`.
