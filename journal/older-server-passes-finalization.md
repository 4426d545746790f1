# A suspended 0.1.0 server acknowledged commits after the finalization

- **Found by** the tester of leads, a model.
- **Symptom:** a 0.1.0 server that had read the cluster marker, and was suspended before it created its log, served commits at format level 2.
- **Cause:** the finalization seals the logs that exist. The server created one afterwards, and attached a database whose manifest named its id.
- **Fix:** the finalization from level 1 sets `name_version` in the manifests of the databases on servers that are down. That selects format version 2, which 0.1.0
  cannot read. Clearing the successor would not cover a manifest that a crashed process owns.
- **Cost:** two requests per such database, and its cached name needs one lookup.
- **Tests:** `the_finalization_makes_the_databases_of_a_down_server_unreadable_for_release_0_1_0`, and `previous_server_passes_finalization.py` with the real release.
