# A power loss after `db export --overwrite` left neither file

- **Found by** the tester of external contracts, a model.
- **Symptom:** on ext4 without a journal, the export succeeded, and after a power loss neither the new file nor the replaced one existed.
- **Cause:** the unnamed file was synced with a link count of zero, and only its directory afterwards. `e2fsck` removed the entry.
- **Fix:** the file is synced again between the link and the rename.
- **Cost:** one `fsync` of an inode.
- **Test:** `an_export_that_has_replaced_a_file_survives`.
