# With log servers, a header from before the seal caused a hang or a loss

- **Found by** a tester who reviewed the trimming of logs, a model. The loss was found while writing the test.
- **Symptom:** after a sealed log's header was replaced by its open version, requests timed out and `cluster recover` failed with "was trimmed during the read".
  If all members had restarted, the log was sealed again without the commits of its tail.
- **Cause:** a member erases a log once it has read a sealed header. It then refuses a fence, which the sealer took for a concurrent seal. After a restart it answers with an empty log.
- **Fix:** that refusal with an unchanged header is `data_corrupt`, and a salvage continues without such members. Unless two members are the processes that the header names,
  the sealer also requires every entry of earlier sealers' checkpoints to be in the log.
- **Rejected:** requiring that always. An interrupted attempt can have copied an unacknowledged segment from a member that is silent now.
- **Cost:** one GET for each interrupted attempt, after two members have restarted. If the only member with such an unacknowledged segment has also lost its disk,
  the log needs `cluster recover` although no acknowledged commit is missing.
- **Tests:** `header_from_before_the_seal_is_reported_and_salvaged`, `checkpoint_of_an_interrupted_seal_is_no_damage_after_all_members_have_restarted`.

**Later.** A tester of the fix, a model, found that a header from before the move to log servers was still sealed as empty. The seal of stored segments now compares the sealers'
checkpoints too (`header_from_before_the_ensemble_is_reported`). It also showed the false report after an interrupted seal on real processes. That stays, because the fault
that the check finds is a silent loss. Adopting the intact checkpoint instead was not tried. `interrupted_seal_outlasts_the_loss_of_the_only_copy_of_an_unacknowledged_segment` is expected to fail.

Another tester showed that this comparison also refuses a right header that is put back after an interrupted recovery, whose checkpoint has a new writer epoch. Comparing only
LSNs would miss a header that lacks only an epoch, so it stays. `header_that_is_put_back_after_an_interrupted_salvage_is_accepted` is expected to fail.
