# Encrypted SQLite files failed in exports, imports and through a shim

- **Found by** random SQL that was compared with a local file, for several ciphers, page sizes and plaintext headers.
- **An export kept the padding** of the last stored page. SQLCipher's `rekey` of that file returned `ok`, and failed. The export now omits the padding, and `verify` adds it.
- **An import took ciphertext for the page size** after a plaintext header of 16 bytes, and refused the file.
- **SQLite3 Multiple Ciphers could not commit:** the VFS took the shim's file for a second changed database. Its `rekey` was then taken for a backup, and it needed the page size before `PRAGMA key`.
- **Tests:** `test_an_export_has_no_padding_and_can_be_verified_and_imported`, `test_multiple_ciphers_encrypts_a_database_through_its_vfs_shim`.
