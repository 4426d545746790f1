# A fallback during a write outage blocked all commits

- **Found by** the log tester, a model.
- **Symptom:** two log servers were paused for 1 s while the store refused PUTs. No commit was acknowledged until the outage ended.
- **Cause:** only a read guarded a change of the destination. The store then became required, and the checkpoint could not be cancelled.
- **Fix:** a change also needs a successful write of a watermark, and is cancelled if another destination is desired before its CAS is sent.
- **Cost:** one PUT per change, beside the read.
- **Remains:** an outage that starts after that write and before the CAS has returned, because its outcome is then unknown.
- **Tests:** `quorum_that_returns_during_a_write_outage_ends_the_fallback`.
