# A recovery replaced an acknowledged commit by a refused one

- **Found by** a tester of earlier fixes, a model.
- **Symptom:** after a late release and the loss of the manifest and its copies, LSN 2 had the commit that the release had refused.
- **Cause:** an attach that lost to that release had replayed the commit into a layer. Only a manifest or a copy shows that its generation was skipped, and the
  rebuild preferred a layer to the log.
- **Fix:** a generation starts above everything that earlier ones have contributed. So the rebuild ignores a layer of an earlier generation that ends above the start
  of the latest log stream. If the later commit has been flushed, the two commit tables differ, and the rebuild is refused as before.
- **Later:** the refusal is also [stored in the log](refusal-only-in-the-manifest.md), for the case that no later commit has that LSN.
- **Cost:** a rebuild with layers of an earlier generation reads the database's log entries again.
- **Test:** `a_layer_of_an_earlier_generation_does_not_replace_a_logged_commit`.
