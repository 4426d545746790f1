# A retransmitted request reverted a later setting

- **Found by** the connector tester, a model.
- **Symptom:** after 2 s of packet loss, the kernel delivered the first attempt of a finished `set_retention(1)`. It reverted a later `set_retention(None)`, and
  history was erased. The deletion protection was reverted in the same way.
- **Cause:** a closed socket keeps retransmitting, and requests that overwrite a setting had no condition.
- **First fix:** all attempts of such a call have one `call_id`, and a node answers a call that it has completed from memory. Unlike `SO_LINGER`, that covers
  proxies too. It missed an attempt that reaches another process, after two moves or a change of the leader, and a call that has failed. The history tester, a
  model, also showed that a delayed release ends a later version hold.
- **Fix:** fencing numbers. A node answers the first attempt with a number, and applies an attempt only if no higher number has changed the setting. A refused
  attempt gets a new number, which only a waiting caller can use. A number is valid for one term or attachment, so nothing is stored and every format level is
  covered. A stored version would have needed format level 3. Deletions, holds and the controller's `release` use it too.
- **What failed:** recording a rename's number in its first transaction let two concurrent renames supersede each other without end. It is now recorded once,
  at the point after which the attempt cannot fail. A number for branches exceeded their budget of round trips; they have `request_id`.
- **Needs no number:** the other messages to a server only raise a counter, follow an irrevocable catalog entry, or are advisory. A late `attach` takes only a
  database that has no owner, and the route follows.
- **Other inputs,** from the history tester: a late `expire_versions` above the durable LSN expired later commits. It now has a number, and the client sends at most
  the durable LSN. An HTTP caller could not mark a retry. A `PATCH` of a database now stores its `request_id` in the catalog, and `Idempotency-Key` becomes the `call_id`.
- **Remains:** a node cannot order the requests of clients before 0.3.0. For HTTP, see [the delayed HTTP call](delayed-http-call.md).
- **Cost:** two optional fields, one more round trip per call, and up to 8.3 MiB per node.
- **Tests:** `delayed_requests.rs` of the controller, `a_delayed_attempt_of_a_finished_call_does_not_revert_the_retention`.
