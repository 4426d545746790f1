# Counters whose last value a recovery has lost

**Problem.** With a manifest, its copies and the newest catalog objects lost, `cluster recover` took the token generation from an older catalog backup, and a revoked token
read a page. Three expected-failure tests also showed a writer epoch that fell: in a branch with unflushed commits, in a branch of a restored and rebuilt database, and after
the loss of all copies. Each time, the highest value that was left was taken for the last one.

## Writer epochs

| Option | Result |
|---|---|
| Derive a bound from the generation, as 0.3.0 did | The generation selects the commits in the log, so it cannot be raised, and it can be lost too. |
| A `min_epoch` field | It cannot be stored before the finalization. The status would still show epoch 0, and branches, undeletes and restores would each have to carry it. |
| Keep epochs near the clock, with `max(last + 1, now + random)` | A restored bucket would then often repeat a discarded epoch. |
| **One epoch without a writer, starting at the last logged LSN** | It needs no new field, and everything that continues a database already continues its epoch. |

The last option had been rejected because it hides the epochs of the replayed log. That only fences their writers without a `final_lsn`, and a recovery requires a new writer anyway.

The epoch is 2^40 above every known one, which covers 16,384 lost attachments. A second loss would land in the same range, and a faster function of the time does not fit below
2^53. So `recovery-bounds/` records the bound. A restore records one too if its source was far ahead of the clock. All databases of a run start from the same
recorded bound; a block per database would exhaust the range after about 6,500 of them.

The salvage of a damaged log had the same fault: its new epoch drew a random gap from the same range as the lost one. It now skips that range.

## Tokens

| Option | Result |
|---|---|
| Trust a manifest copy | The store that returns an older catalog backup can return an older copy. |
| Revoke after every rebuild | Needless while the catalog head is intact, because a revocation is stored there first. |
| **Revoke unless the manifest or the catalog is provably current** | After damage to both, the operator issues new tokens. |

The new generation is 2^62 plus the time. The time alone is too low, since a revocation uses the client's clock, or any number up to 2^62. The catalog is raised too if the manifest
stays unrecovered, because a later run would find that catalog intact and trust it.

A test of two recoveries failed once retention versions came from the time, because its simulated clock starts again with each cluster. A real clock can be set back too, so the
time of each run is recorded as well.

**Limit.** If `recovery-bounds/` is lost together with every manifest of a database that was rebuilt before, its epoch can still fall.
