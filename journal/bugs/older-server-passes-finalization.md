# A suspended 0.1.0 server acknowledged commits after the finalization

- **Found by** the tester of leads, a model.
- **Symptom:** a 0.1.0 server that had read the cluster marker, and was suspended before it created its log, served commits at format level 2.
- **Cause:** the finalization seals the logs that exist. The server created one afterwards, and attached a database whose manifest named its id.
- **Fix:** the finalization stores the manifests of the databases on servers that are down in format version 3, which neither 0.1.0 nor 0.2.0 can read. It selects that version
  with a token generation for a hold that does not exist. Clearing the successor would not cover a manifest that a crashed process owns.
- **What failed:** the first fix set `name_version`, and only from level 1. Another tester, a model, showed the same bug with a 0.2.0 server.
- **Cost:** two requests per such database.
- **Tests:** `the_finalization_makes_the_databases_of_a_down_server_unreadable_for_release_0_1_0`, the same for `0_2_0`, and `previous_server_passes_finalization.py` with the real release.
