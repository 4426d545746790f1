# A read above the page count returned zeros

- **Found by** the tester of recorded histories, a model, in one run with damaged layers.
- **Symptom:** after a shrink and a regrowth, a read at an LSN between them returned zeros instead of `page_out_of_range`, once the page had been read at a later LSN.
- **Cause:** pruning beside a damaged layer replaces the expired records of a page by an image at the end of their delta, also if a shrink in that delta has dropped the page. The cached version
  started at the LSN of that image of zeros, and a read from a cached version skipped the range check. Release 0.2.0 does not prune.
- **Fix:** only a page with a nonzero byte skips the check. A page at or above the page count is always zeros, so the check no longer depends on what a layer stores for such a page.
- **Cost:** a cached read compares the page with zeros up to its first nonzero byte. It was not measured.
- **Test:** `a_version_from_a_pruned_delta_is_out_of_range_before_the_regrowth`.
