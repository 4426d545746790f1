# Attaches outran the downloads for their first reads

- **Found by** the tester of overload, a model. It was what [the fix of the queue](waiting-attaches-exhaust-memory.md) had left.
- **Symptom:** with 4,500 busy databases, 256 MiB and two saturated CPUs, most reads waited for 16 s, and hundreds for 30 to 54 s.
- **Cause:** a trace of each database's errors showed that the late ones were attached, and then got `throttled` for `store_reads` every second. Each attach starts the download of its layers and does not wait for it.
  On saturated CPUs, 128 concurrent attaches were faster than 32 concurrent downloads. That overload refused the downloads, whose reads then kept it up with their retries.
- **Fix:** while attaches wait for memory, each keeps its permit until its downloads end, for at most 2 s.
- **Tried without effect:** protecting an attachment that has served nothing from eviction for a part of its wait, and running all small loads as reads.
- **Result,** in concurrent runs of debug builds on a busy host: the longest wait was 54 s before, and 20 and 25 s with the fix, without any such refusal.
- **Left open:** the wait is still the number of unattached busy databases divided by the rate of attaches. With a fraction of one CPU that rate was 45 per second, and the median of the long waits 30 s.
- **Cost:** on such a server, a commit can wait up to 2 s longer for an attach that a read has started.
- **Tests:** `attaches_of_a_full_server_do_not_outrun_the_downloads_for_their_reads`, and the expected failure `a_slow_server_attaches_each_of_many_more_databases_than_fit_within_30_seconds`.
