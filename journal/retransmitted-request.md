# A retransmitted request reverted a later setting

- **Found by** the connector tester, a model.
- **Symptom:** after 2 s of packet loss, the kernel delivered the first attempt of a finished `set_retention(1)`. It reverted a later `set_retention(None)`, and
  history was erased. The deletion protection was reverted in the same way.
- **Cause:** a closed socket keeps retransmitting, and requests that overwrite a setting had no condition.
- **Fix:** all attempts of such a call have one `call_id`, and a node answers a call that it has completed from memory. Unlike `SO_LINGER`, that covers proxies
  too. It does not cover an attempt that reaches another process than the one that completed the call, which takes two moves or a change of the leader within
  the delay, nor a call that has failed.
- **Cost:** an optional field, and up to 8 MiB per node.
- **Test:** `a_delayed_attempt_of_a_finished_call_does_not_revert_the_retention`, `a_delayed_attempt_of_a_finished_call_does_not_revert_the_protection`.
