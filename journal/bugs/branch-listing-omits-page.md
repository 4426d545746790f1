# The page listing of a branch omitted a page

- **Found by** the storage engine tester, a model.
- **Symptom:** export, restore and rewind of a branch at a past LSN gave zeros for a written page, and `db verify` accepted the file, since it uses the same listing.
- **Cause:** the search started at the last index block that begins at or before `first_page`, and dropped the entries above the end of a truncated file. The
  retained entries of `first_page` could all be in the block before.
- **Fix:** start at the last block that begins below `first_page`, which has the page's oldest entry or precedes it. `end_page` is at least `first_page + 1`, so
  a page with more than 16 blocks does not stall the listing. Always listing `first_page` would also work, but would reveal pages of the parent's later commits.
- **Cost:** at most one more index block per file and request.
- **Why no test found it:** the random histories have 31 pages and index blocks of 128 entries. The block length is now part of `StorageConfig`.
- **Test:** `listings_and_changes_of_branches_at_every_lsn_match_the_reference` uses blocks of 1 to 3 entries, branches at every LSN, and starts a listing at
  every written page. Without the fix it fails at seed 0.
