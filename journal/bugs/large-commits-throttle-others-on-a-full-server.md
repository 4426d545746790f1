# On a full server of 256 MiB, one tenant's large commits got those of others throttled

- **Found by** the tester of the repairs of the page server, a model.
- **Symptom:** beside one tenant's commits of 24 MiB, two other tenants' commits of 2 MiB were throttled 140 and 32 times, and waited up to 7.1 s instead of 0.5 s. The load average was 72 to 95.
- **Cause:** without [spare memory](large-commits-on-a-full-small-server.md), commit e1326cfd refused every part unless its database was the only one with such memory, whatever their sizes.
- **Fix:** databases that hold at most 3 MiB share a reserve of 6 MiB, and that much does not stop the one large commit.
  To make room for it, a large commit's parts are refused while earlier ones wait for a flush that it would have to wait for too. Both rules apply only without spare memory.
- **Result:** the two tenants had 1 refusal instead of 108, and the peak was 225 MiB instead of 252, in one run each.
- **Cost:** without spare memory, a writer of consecutive large commits sends some of them twice. It had 72 refusals for 73 commits, against 14 for 95.
- **Tests:** `without_spare_memory_a_few_small_commits_and_a_large_one_do_not_stop_each_other` and `without_spare_memory_a_large_commit_does_not_arrive_during_the_flush_of_another`.

The [memory accounts](../memory-accounts.md) have since replaced both rules and their tests.

## The peak could exceed the limit

These runs showed that the code before the fix exceeded the limit if one tenant sends 24 MiB back to back. Each value is one run's peak resident size in MiB, of which about 40 are the executable's pages.
The first column is a release build, and the others are development builds. The load average was above 100.

| Other tenants | Before | The reserve alone | Both rules |
|---|---|---|---|
| Three with 24 MiB, 5,500 databases and a failover | 249, 269, 268 | 259, 248, 250, 247 | 245, 241, 238 |
| Eight with 2 MiB, and 4,500 databases | 281, 261, 270 | 263, 274, 276, 264 | 259, 250, 258 |

The tester of this fix, a model, found a workload that it makes worse: 3,500 databases, 7,500 idle connections, one writer of 58 MiB and 24 of 2 MiB, each with pauses of 2 s.
Release builds peaked at 284, 286, 291 and 295 MiB, against 264, 270 and 272 before. The small commits took 0.25 s instead of 2.2 s. Both builds exceed the limit there, so the fix stays.

One large commit had to be admitted without spare memory, and idle connections had no charge. With the accounts, such a commit waits until idle attachments have been evicted.
The test is `the_smallest_server_stays_within_its_memory_limit_beside_the_largest_commits`.
