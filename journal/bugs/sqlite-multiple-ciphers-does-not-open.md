# Intact databases of SQLite3 Multiple Ciphers did not open

Found by the tester of the connectors, a model. A new test found the second case.

| Symptom | Cause | Fix |
|---|---|---|
| With other pages than 4,096 bytes, `immutable=1` and `ATTACH` got `SQLITE_NOTADB`. | The VFS ran `PRAGMA page_size` while its file was borrowed, and only for the main database. | It runs afterwards, and for an attached file with a shim at its first use. |
| With a plaintext header of 96 bytes, a connection got `SQLITE_NOTADB` after another's commit. | The VFS shifted the schema cookie, which this cipher authenticates. | A file with a shim and at least 16 reserved bytes per page keeps its cookie, and fails after a rewind like an opaque one. |

**Cost.** Such an `ATTACH` resets a pending `PRAGMA page_size` for the next `VACUUM`.

**Tests.** `test_multiple_ciphers_opens_any_page_size_immutable_and_attached`, `test_multiple_ciphers_reads_the_commits_of_others_with_a_plaintext_header`.
