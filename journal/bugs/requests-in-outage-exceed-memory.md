# Refused reads and resent commits exceeded the memory limit in a store outage

Found by the stress tester, a model.

**Cause.** Three kinds of request started a task that outlived the request and its memory charge: an attach, the check of a resent commit, and a flush.

**Fix.** Clients' requests wait for an attach in their own futures, and one task per database attaches for them. The check of a resend ends with its
ticket, and is charged to `resend_check_bytes`. A flush request that is cancelled leaves its work to the background task. Barriers for which nothing waits
are removed before the ingest queue grows, and barriers and epochs count against that queue's limit.

**What failed.** Removing only the abandoned barriers at the end of the queue: under steady load the last one is always alive.

**Cost.** One capacity check per commit. More than about 1,600 resends of one database at once get `throttled` on the smallest servers; a writer sends at most 1,024.

**Tests.** `request_memory::requests_that_are_cancelled_during_an_attach_retain_no_memory`, `cancelled_resends_retain_no_memory` and `cancelled_flushes_retain_no_memory`.
