# Purged branches exhausted the limit of 10,000

- **Found by** the storage engine tester, a model.
- **Cause:** only a search for references removes the ids of purged branches. The delay until the next search counted those ids too, so it grew with each round.
- **Fix:** they no longer add to the delay. At the limit, a creation searches first, at most once per 15 s, and is `throttled` in between.
- **Cost:** a creation at the true limit is refused only after a search, which reads 10,000 manifests.
- **Test:** `purged_branches_do_not_count_against_the_branch_limit`.
