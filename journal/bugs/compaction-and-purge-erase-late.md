# A compaction and a purge erased only after 30 to 90 s

- **Found by** the testers of durability and of retention, both models.
- **Symptom:** content stayed in a log pack that another database shared, and in the layers of the id before an undelete.
- **Cause:** a pack was rewritten only at an age of 90 s. The controller only polled the layers of purged ancestors, and forgot them in a takeover until its audit.
- **Fix:** both operations have the packs that can hold the database rewritten at an age of 10 s, and search the purged ancestors themselves.
- **Rejected:** an immediate rewrite, with which frequent purges would copy the whole log continuously.
- **Cost:** with frequent purges, shared packs are rewritten up to every 10 s. A purge reads its tombstone and that of its origin once more.
- **Tests:** `a_compaction_and_a_purge_erase_their_content_from_a_shared_log_pack`, `a_compaction_and_a_purge_erase_the_layers_of_a_former_id`.
