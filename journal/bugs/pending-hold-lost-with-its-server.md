# A hold that waited in a store outage was lost with its server

- **Found by** the model that made pending holds protect their versions. The last two rows were leads from a review by a model.
- **Symptom:** reads failed with `lsn_expired` after an outage that was longer than the retention.

| Situation | Cause | Fix | Test in `holds` |
|---|---|---|---|
| A move | The hold was only in memory. | The release stores it. It is merged with a stored hold of the same id, since it may be the older request. | `a_hold_that_waits_in_an_outage_outlasts_a_move`, `a_pending_hold_weakens_no_stored_one_in_a_move` |
| A crash or a failover | The attach expired history before the client could send the hold again. | After an attach without a release, nothing expires for 10 s. | `a_hold_that_waits_in_an_outage_can_be_resent_after_a_restart_or_a_failover` |
| A late request | It replaced the pending hold of its id, and its refusal removed both. | Pending requests are merged and counted, and a refusal withdraws only its own. | `a_refused_request_neither_ends_nor_adds_a_pending_hold` |
| An ended token | Its pending holds counted toward the limit of 64. | They are dropped before the count. | `pending_holds_of_ended_tokens_do_not_count_toward_the_limit` |

- **Limit:** a server that ends in an outage can store the hold nowhere that its successor reads. The successor cannot tell that history from one without a hold,
  in which it must erase. So the hold, which was never acknowledged, has to arrive again: within 10 s of the attach.
  With log servers the replicated log could carry it, which needs a new kind of entry and was not built.
- **Later:** a tester of this fix, a model, showed that a move ended those 10 s. A release now stores the rest of them as the hold that an undelete uses, which yields to
  `expire_versions` (`a_move_does_not_end_the_period_for_resending_a_hold`). That hold later got [an id of its own](suspension-becomes-an-undelete-hold.md).
- **Rejected:** a file on the cache disk, which no failover keeps. A pause after every attach, with which frequent moves would stop erasure.
- **Cost:** after a crash or a failover, history expires up to 10 s later, and `db compact` of a database with a retention waits for that.
