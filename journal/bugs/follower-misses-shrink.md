# A follower returned a page that a missed shrink had dropped

- **Found by** the tester of followers, a model.
- **Symptom:** a follower had cached a page. While its link was cut, the database shrank and grew again, and a compaction erased that history beside a damaged layer. The follower then returned the old content instead of zeros.
- **Cause:** a cached version is a valid base only if the map has every later shrink, and the map learned of a lost shrink only by removing its file. The manifest at the start of a feed skips the files that were added and removed meanwhile.
  Without damage, an image above the version hides this.
- **Fix:** that manifest counts as the removal of every shrink through its `oldest_lsn`, as an attach does.
- **Cost:** after a new feed, a follower searches again for the pages that it has not read since `oldest_lsn` and whose writes it does not know.
- **Test:** `a_follower_that_has_missed_a_shrink_does_not_return_the_dropped_page`.
