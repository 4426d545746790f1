# A new tombstone lacked its branches

- **Found by** the tester of the operator's tools and the tester of the leads, a model.
- **Symptom:** after two manifests of a chain of branches or undeletes were lost, a recovery or a purge made the cluster delete the layers of a live database.
- **Cause:** a link was known only from a readable manifest at one of its ends, and the result was stored as complete.
- **Fix:** copies count too. A new tombstone also names every database that lists layers of an ancestor from which no links lead to it, and every one of which
  nothing is readable. Such ids can form a cycle, so the search for references visits each once. A recovery also adds a missing branch id to a readable
  manifest.
  A fix tester, a model, found that an origin without any object was not examined (`the_tombstone_of_an_origin_without_objects_is_written_again`).
- **Cost:** an unrelated unreadable database keeps the layers of such a tombstone until it is repaired or purged, and may be named as a remaining branch.
- **Test:** the sweep in `damage/pairs.rs`, and `a_purge_without_a_manifest_keeps_the_layers_of_a_branch_without_one`.
