# A different commit was acknowledged as a resend

- **Found by** an earlier check as a documented limit. The tester of known bugs, a model, showed it with two processes that share a writer token, and for streams.
- **Cause:** the server compared the epoch, the LSNs and the page count, and dropped the records. `begin_stream` answered before it had seen any.
- **Fix:** the server keeps a 64-bit digest of every unflushed commit and of the last 256 flushed ones. Replay rebuilds them, and version 3 of the manifest stores the
  flushed ones. Without a digest, it applies the records to the previous version and compares the result with the stored pages. A stream for a stored commit is
  received and compared, which needs no change in old clients. The Rust client sends the digest of its earlier attempt, and so skips that.
- **Rejected:**
  - Pages alone cannot check the latest commit once the version before it has expired, and a resend would have to keep its records through an outage.
  - Digests alone would refuse honest resends after every move until the finalization.
  - A digest cannot be computed from a delta file, which has redundant images and merges the records of a large commit.
  - A digest in the commit table would cover every retained commit, but needs a new layer version, and still the comparison of pages for older layers.
- **Second fix:** without a digest, a commit was still acknowledged if it made only some of the stored changes. The server now scans the deltas that cover the LSN
  for other pages with a record there, and compares each with its previous version. A record without effect may be missing, since the 0.2.0 extension sends an
  image of an unchanged page only if that is not cached. Once `previous_lsn` has expired, nothing tells a commit from a part of it, so the answer is `lsn_expired`.
- **Failed:** after that expiry, an `add` in a later part of a page was applied to the stored page once more, and a true resend got `lsn_conflict`. A tester of the fixes, a model,
  found that. It gets `lsn_expired`. Giving that to every such commit was rejected, since clients take it for a success, and overwrites can still prove a conflict.
- **Cost:** one XXH3 pass over each commit, 16 bytes of memory per digest, and up to about 3 KB per manifest at level 3. An old client sends a stored stream once more.
  A resend without a digest reads each of its pages twice, the index of one run per partition, and those chunks of other pages that may have a record at its LSN.
- **Tests:** `only_the_stored_records_are_acknowledged_after_flushes_moves_and_crashes`, and the others in `crates/storage/tests/engine/resends.rs`.
