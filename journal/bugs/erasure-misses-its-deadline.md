# Erasure missed its deadline

The storage engine tester found the first two causes, and the controller tester the third. Both are models.

| Situation | Cause | Fix | Test |
|---|---|---|---|
| After a downtime | A file has one durability delay, the longest of its commits. Merges spread that of a replayed commit to later ones. | Once per erasure period, a file with a delay above a minute gets a mark in the manifest: its last LSN, and the present time. History expires by whichever bound is earlier. | `an_earlier_downtime_neither_delays_erasure_nor_shortens_the_retention` |
| During a compaction backlog | Erasure images were planned only if no other job existed. | They get every second step while they are due, and the partition with the oldest image goes first. In page order, busy partitions could be due again before an idle one had its turn. | `erasure_continues_while_compaction_has_a_backlog`, `erasure_starts_with_the_partition_that_has_the_oldest_image` |
| In a branch or an undeleted database that nobody opens | Only an attachment expires history, and the controller looked for unattached ones only after a restart. | It also visits the databases that are new on a server, once a minute, and attaches those with a retention. | `history_expires_in_an_undeleted_database_that_nobody_opens` |

- **Measured:** under a backlog, the reproducer erased the page within 90 s of real time, where it had been stored for over 900 s. With its accelerated wall clock, which leaves
  37 s for the flush, the image and the deletion on a slow store, it failed on a loaded machine in either order of partitions. That is the script's fault:
  with the clock 4 times as fast instead of 24 times, it passed (one run, after 360 of the 860 s allowed, which again was 90 s of real time).
- **Rejected:** not merging runs whose delays differ would need no format change. But after an outage, the delayed commits and the later ones share one memory layer.
- **Below format level 3**, see `moves-lose-durability-marks.md`. Marks also repair older files.
- **Cost:** a field in version 3 of the manifest, and one read of the manifest per created or moved database.
