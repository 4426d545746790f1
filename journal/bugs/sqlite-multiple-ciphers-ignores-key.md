# SQLite3 Multiple Ciphers stored an attached database as plaintext

Found by the tester of the connectors, a model. The fix's test found the case of a local main database.

**Symptom.** `ATTACH 'file:x?vfs=pagestore' KEY ...`, and `VACUUM INTO` from an encrypted database, succeeded and stored plaintext.

**Cause.** Version 2.6 looks for the attached file in the main database's VFS shim, and drops the key if it is not there. So with a local main database, even `vfs=multipleciphers-pagestore` stored plaintext.

**Fix.** The open of such a writable file fails if the statement has a `KEY` clause, or if the main database may be encrypted. `sqlite3mc_codec_data` could not decide that, since ciphers without a salt return null; the VFS reads the main file's header.
A tester of the fix, a model, stored plaintext with a later `PRAGMA other.key`, which is refused too.

**Cost.** An empty main database counts as encrypted. Later versions, which could encrypt across shims, get the refusal too.

**Tests.** `test_multiple_ciphers_stores_no_plaintext_in_a_database_without_its_vfs_shim`, `test_multiple_ciphers_refuses_a_key_pragma_that_it_would_ignore`.
