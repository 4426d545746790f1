# SQLCipher's checks gave wrong answers

Found by the testers of the connectors and of public reports, both models. The last case was a known issue.

| Symptom | Cause | Fix |
|---|---|---|
| `cipher_integrity_check` reported damage in an intact database. | It reads without a lock, so it saw no snapshot's padding, or an old version. | The pragma selects a snapshot. |
| `cipher_migrate` returned 0 and migrated nothing. | It opens the path with the default VFS, and found an empty local file. | It is refused, and names `sqlcipher_export()`. |
| With a plaintext header of 96 bytes or more, a rekey, a check and an export took the padding for pages. | Such a file is not opaque, so it has no trailer. | With at least 16 reserved bytes per page, the size in the header decides. |

A trailer for those files was rejected: stored databases lack it, and a client of 0.4.0 would leave a stale one behind, which would cut the file.

**Tests.** `test_an_integrity_check_reads_the_latest_version_without_its_padding`, `test_a_migration_is_refused`, `test_an_export_has_no_padding_and_can_be_verified_and_imported`.

**Open.** After a failed read, SQLCipher decrypts the buffer whatever the result code, and the failed HMAC disables the connection for good. Only valid ciphertext of that very page would avoid it, and a second `PRAGMA key` is ignored.
`test_a_connection_reads_again_after_a_failed_read` is expected to fail.
