# Metadata revealed the pages of commits that the caller cannot read

- **Found by** an independent check, and by the testers of known bugs and of leads, all models.
- **Symptom:** the change feed of a token without history listed pages of earlier commits. The page listing of a branch ended at the last page of a later commit of its parent.
- **Cause:** both answers came from whole files, and a file can span the token's first version or the branch point.
- **Fix:** the change feed has no page list if one of its files starts below the token's first version or the branch point. The listing reads the index of a truncated
  file however dense it is, and ends a response at its last range instead of at an index block.
- **Rejected:** an exact change list needs the last chunk of every page in such a file.
- **Cost:** such a reader drops its cache if it is behind the flush of that file. Listing a branch reads the indexes of its truncated files.
- **Second fix:** a listing still named pages that once had content, and ended at index blocks and partitions of hidden history. For a branch or a token without history, the server
  now reads the pages that the indexes name, and lists those that are not zeros or are damaged. A response ends after 2,048 of them or after a second and 256 reads, behind its last page.
  If it has none by then, it ends at the highest power-of-two boundary that the search has passed after 128 reads. Without those minimums, the responses on a slow store bisected down to a discarded page. Such a listing costs one read of each page, through the cache.
- **Remains:** the time that a listing takes, and such an empty response, show roughly where many pages were discarded.
- **Tests:** `changes_name_no_page_of_hidden_history`, `the_listing_of_a_branch_names_no_page_of_a_later_commit_of_its_parent`,
  `a_listing_without_history_depends_only_on_the_listed_version`.
