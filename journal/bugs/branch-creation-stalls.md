# The creation of a branch stalled after the faults had ended

- **Found by** one run of the recorded check, which the tester of the core, a model, wrote. It had no log servers, and the host's load average was about 75 on 32 CPUs.
- **Symptom:** every `create_branch` of one parent got `unavailable` after 60 s, until the run was killed 2 minutes later. Its record was therefore not checked.
  The parent's manifest had the branch's id, but the branch had no manifest yet, so its cleanup and a purge logged `data_corrupt`.
- **Causes:** that run could not be repeated, but three faults give its symptoms, each reproduced with delayed system calls.
  1. Background disk transfers are spaced by the lowest latency of a large transfer. If the only sample took 1 s, each later piece reserved 2 s or more, the reservations added up,
     and the threads slept through cancellations. The pool took the sleep for a stalled disk and refused the transfers that would have corrected the estimate.
  2. A flush reads the base of each heavily changed page for a redundant image, one at a time. At 500 ms per read, 100 pages took 51.5 s in simulated time.
  3. Each retry of the creation flushed the commits since the previous attempt, so on a busy parent every attempt outlasted the controller's timeout.
- **Fixes:**
  1. Transfers of any size lower the estimate. A gap is at most 20 ms, and a wait for the start at most 100 ms. A waiting thread checks for cancellation every 100 ms.
  2. A flush waits 2 s in total for such reads, and a merge 30 s. After that it adds only the images that need no I/O.
  3. The owner remembers the commit and the flush of the first attempt.
- **Rejected:** concurrent image reads, which shorten the flush but do not bound it. A read of the branch's manifest at each retry, which helps only if an earlier attempt
  has run to its end after its caller has left.
- **Cost:** until the next compaction, a read of a page without its image replays that flush's records of the page.
- **Tests:** `one_slow_transfer_delays_no_other_beyond_the_limit`, `small_transfer_corrects_the_estimate_of_a_slow_one`,
  `a_flush_on_a_slow_disk_omits_the_images_that_it_cannot_read_in_time`, `a_retried_creation_does_not_flush_the_commits_after_its_first_attempt`.
