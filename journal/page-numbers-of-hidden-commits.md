# Metadata revealed the pages of commits that the caller cannot read

- **Found by** an independent check, and by the testers of known bugs and of leads, all models.
- **Symptom:** the change feed of a token without history listed pages of earlier commits. The page listing of a branch ended at the last page of a later commit of its parent.
- **Cause:** both answers came from whole files, and a file can span the token's first version or the branch point.
- **Fix:** the change feed has no page list if one of its files starts below the token's first version or the branch point. The listing reads the index of a truncated
  file however dense it is, and ends a response at its last range instead of at an index block.
- **Rejected:** an exact change list needs the last chunk of every page in such a file.
- **Cost:** such a reader drops its cache if it is behind the flush of that file. Listing a branch reads the indexes of its truncated files.
- **Remains:** a response can still divide a range of the branch's own written pages where an index block or a partition of the parent's file starts. A listing
  also includes pages that had content earlier and are zeros now.
- **Tests:** `changes_name_no_page_of_hidden_history`, `the_listing_of_a_branch_names_no_page_of_a_later_commit_of_its_parent`.
