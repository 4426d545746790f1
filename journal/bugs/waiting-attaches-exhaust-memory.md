# Waiting attaches got a server killed, and some waited for minutes

- **Found by** the tester of overload, a model. The long waits were a known issue.
- **Symptom:** 14,000 databases opened their writers at once on a server with 256 MiB, and the kernel killed it. So did 750 reads per second of released databases in a store outage.
  With 4,500 busy databases on saturated CPUs, most were served every second while hundreds got no read for a minute.
- **Cause:** each request for an unattached database left a task of 10 to 20 KB, without a charge or a limit. A write that waited for it had no charge either.
  A read that was refused for `waiting_request_bytes` started no attach, so its retries never got a position in the queue.
- **Fix:**
  - An attach owns an entry of `attach_queue_bytes`, and allocates the state of its takeover only once it has its permits. Beyond the queue, a client gets `throttled`, and a claim is left to the attach that follows it.
  - A write that waits for an attach is charged like a read. A request that is refused for that memory still queues its attach, and the new attachment counts as used.
  - If the queue is long compared with the number of attachments, they keep their memory for a shorter time.
- **Rejected:** dropping an attach when its last request ends. The retry would start at the end of the queue again, which is the second symptom.
- **Result,** one run each of a debug build on a busy host: the writers opened at a peak of 216 MiB, and the outage peaked at 125 MiB. The longest wait of the 4,500 databases was 22 s.
- **Cost:** a burst of more attaches than the queue holds, or of more writes than `waiting_request_bytes` holds, gets refusals. Positions are fair only within the queue, and the wait still grows with its length on saturated CPUs.
- **Tests:** `abandoned_attaches_are_bounded_and_the_excess_is_refused_at_once`, `a_request_without_memory_to_wait_is_refused_but_its_attach_is_queued`, and the former expected failure
  `each_of_many_more_requested_databases_than_fit_is_attached_within_30_seconds`.
