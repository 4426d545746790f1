# Each page of a usage listing read all branches of a purged parent

- **Found by** the tester who adapted public failure reports, a model.
- **Symptom:** the manifest reads of a listing grew with the square of the branch count.
- **Cause:** a layer that its writer no longer lists counts for the descendant with the lowest id, and each page searched for that again.
- **Fix:** a page leaves its claims on such layers to the request with its `next_cursor`, for up to a minute after the start of the listing. Each page still reads its own databases and their live ancestors.
  The claims are dropped if one of their databases has been deleted.
- **Rejected:** ending the search at the first lower id. Where each branch has a layer of its own parent that no other has, every page would still read them all. A cache by age alone would make a new listing stale.
- **Cost:** the controller keeps up to four listings, each with up to 262,144 claims.
- **Tests:** `the_manifest_reads_of_a_listing_grow_linearly_with_the_branches_of_a_purged_parent`. `each_stored_layer_counts_for_exactly_one_live_database` lists one database per page.
