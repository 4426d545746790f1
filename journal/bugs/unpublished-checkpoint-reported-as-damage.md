# The checkpoint of an interrupted seal or recovery was reported as damage

Both cases were regressions of [the check for a header from before the seal](header-from-before-the-seal.md).

- **Found by** two testers of that fix, both models, on real processes.
- **Symptom:** every database of a log answered `data_corrupt` until `cluster recover`, although no acknowledged commit was missing:
  1. after a second power loss during the seal, and the loss of the only disk with an unacknowledged segment;
  2. after an interrupted `cluster recover`, if the operator put the right header back.
- **Cause:** an unpublished checkpoint had an entry that the log lacked, which was taken for proof of an older header. In the second case that entry is the writer epoch which a salvage adds.
- **Fix:** a sealer's checkpoint is a valid end of the log whether or not it was ever published. So a sealer publishes an earlier one that has all its packs, and every entry of the members
  and of the other attempts. That also repairs a header from before the seal, once all members have restarted. A salvage stores its epochs in packs of their own number range, which
  the comparison ignores.
- **Rejected:** comparing only LSNs, which would miss a header that lacks only a writer epoch. Publishing the checkpoint of a salvage, which can have gaps that a restored object fills.
- **Cost:** the seal of a log on log servers stores its checkpoint after the packs instead of beside them, which adds one PUT's latency to a failover. Otherwise an interruption could
  leave a checkpoint without its packs. Attempts of release 0.2.0 can still do so, and its salvages have no such number range; the report stays for those.
- **Tests:** `interrupted_seal_outlasts_the_loss_of_the_only_copy_of_an_unacknowledged_segment`, `header_that_is_put_back_after_an_interrupted_salvage_is_accepted`,
  `header_from_before_the_seal_is_reported_if_the_final_checkpoint_lacks_a_pack`.
