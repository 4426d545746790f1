# A recovery invented a cluster id and a format level

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** without the marker and the head, all names were lost, the level fell to 1, and servers and log servers refused their directories.
- **Cause:** only the head was read, and its absence was taken for level 1.
- **Fix:** the id comes from all catalog objects and the process markers. Without exactly one, the command asks for `--cluster-id`. The level is the highest
  that the catalog requires, or the latest if no head is left, because too low a level turns deletions into purges.
- **Cost:** a cluster that only 0.1.0 has run needs `--cluster-id`, with any value.
- **Test:** `recovery_keeps_the_cluster_id_and_the_format_level` and `recovery_asks_for_a_cluster_id_that_no_object_shows`.
