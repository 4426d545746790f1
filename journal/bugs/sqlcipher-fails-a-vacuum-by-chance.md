# SQLCipher failed a VACUUM by chance, and with it a test

Found by a run of `test_sqlcipher_gives_the_results_of_a_local_file`.

**Symptom.** With pages of 1,024 bytes, the test failed once with "database disk image is malformed".

**Cause.** It is in SQLCipher (the build of `sqlcipher3-binary` 0.6.0), and was not located. A loop of the same statements on a local file failed three times in some thousand runs, twice in a process that had not loaded the extension.
Each time it was one `VACUUM`, and it did not fail when the loop started after an earlier `ROLLBACK`. Only the ciphertext differs between runs. The connection stays unusable, and the file is intact.

**Fix.** The test cannot seed that ciphertext. Once per run, it opens a new connection after that error of a `VACUUM` and repeats the statement. All later comparisons still apply.
