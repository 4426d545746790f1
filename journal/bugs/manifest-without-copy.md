# New and upgraded databases had no manifest copy

- **Found by** the tester of the known issues, a model.
- **Symptom:** the lost manifest of a new branch, an undeleted database or a large database of 0.1.0 could not be rebuilt.
- **Cause:** the first copy was stored only after an attach of a branch, or before a deletion of objects.
- **Fix:** a creation and an attach store one, and at format level 1 so does each flush, in the background. The controller's audit, which lists every key
  anyway, stores one for a database that no later release has attached.
- **Without any copy:** a rebuild can start at images of one LSN that cover all pages, and add whole flushes. An image omits pages of zeros, and can outlast every
  commit table, so version 3 of its summary states its page range and its commit.
- **No fix is possible** for several partitions whose flushes have been merged, or whose images have different LSNs. A partition without a file for some LSNs was
  either unchanged or has lost that file. Both leave the same objects, and only a manifest lists what must exist. Guessing would serve outdated pages.
- **Cost:** one more sequential PUT per creation, one GET and PUT per database of an earlier release, and version 3 of an image's summary.
- **Tests:** `the_manifest_of_a_new_branch_or_undeleted_database_is_rebuilt`, `a_flush_of_several_files_is_rebuilt_before_the_finalization`,
  `a_database_of_an_earlier_release_gets_a_manifest_copy_without_an_attach`, `several_partitions_are_rebuilt_without_a_manifest_copy` and
  `images_and_later_flushes_are_rebuilt_unless_one_of_their_files_is_lost`.
