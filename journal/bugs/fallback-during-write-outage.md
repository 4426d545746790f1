# A fallback during a write outage blocked all commits

- **Found by** the log tester, a model.
- **Symptom:** two log servers were paused for 1 s while the store refused PUTs. No commit was acknowledged until the outage ended.
- **Cause:** only a read guarded a change of the destination. The store then became required, and the checkpoint could not be cancelled.
- **Fix:** a change also needs a successful write of a watermark, and is cancelled if another destination is desired before its CAS is sent.
- **Cost:** one PUT per change, beside the read.
- **Remains:** an outage that starts between the sending of the CAS and its response. No protocol avoids that, as shown below.
- **Tests:** `quorum_that_returns_during_a_write_outage_ends_the_fallback`.

## Why commits must wait for a CAS with an unknown outcome

Two requirements hold. After a fallback, a failover needs no log server. And a write that gets an error or no response may have taken effect, or may do so later.

1. By the first, every protocol has a first write W of the owner after which a sealer finishes without the members.
2. Let W get an error, let the store refuse the owner's further writes, and let the members return. Suppose that the owner acknowledges a commit that only they have.
3. By the second, W can now take effect. The owner and the members become unreachable.
4. The store is as in a run in which the members never returned, so the sealer finishes, without that commit.

| Attempt | Result |
|---|---|
| Acknowledge with the old ensemble alone. | The model loses a commit: `AcknowledgeWithOldQuorum`. |
| Do that only while a read shows that the CAS has not landed. | The model loses a commit: `AcknowledgeBeforeChangeLands`. |
| A first header names both destinations as valid, and a second one drops the ensemble. | The second is W, with the same window. Until then a failover needs the failed members. Not built. |
| Take status 503 as proof that nothing was written. | A gateway can return it after it has forwarded the request. |
| Let the header expire unless it lands in time. | That makes safety depend on the store's timestamps. Not built. |

An outage that starts one round trip later finds the log in object storage, and stops its commits too. The fallback therefore counts from the sending of the CAS.
