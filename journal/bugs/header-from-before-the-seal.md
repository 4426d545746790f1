# With log servers, a header from before the seal caused a hang or a loss

- **Found by** a tester who reviewed the trimming of logs, a model. The loss was found while writing the test.
- **Symptom:** after a sealed log's header was replaced by its open version, requests timed out and `cluster recover` failed with "was trimmed during the read".
  If all members had restarted, the log was sealed again without the commits of its tail.
- **Cause:** a member erases a log once it has read a sealed header. It then refuses a fence, which the sealer took for a concurrent seal. After a restart it answers with an empty log.
- **Fix:** that refusal with an unchanged header is `data_corrupt`, and a salvage continues without such members. Unless two members are the processes that the header names,
  the sealer also requires every entry of earlier sealers' checkpoints to be in the log.
- **Rejected:** requiring that always. An interrupted attempt can have copied an unacknowledged segment from a member that is silent now.
- **Cost:** one GET for each interrupted attempt, after two members have restarted.
- **Tests:** `header_from_before_the_seal_loses_no_commit`, `checkpoint_of_an_interrupted_seal_is_no_damage_after_all_members_have_restarted`.

**Later.** A tester of the fix, a model, found that a header from before the move to log servers was still sealed as empty. The seal of stored segments now compares the sealers'
checkpoints too (`header_from_before_the_ensemble_is_reported`). The comparison caused [two false reports of damage](unpublished-checkpoint-reported-as-damage.md).
