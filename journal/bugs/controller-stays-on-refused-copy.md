# A controller kept serving from a copy that all servers refused

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** a controller that started before the servers on an older copy answered `database_not_found` for a live database, and acknowledged catalog changes that vanished with the copy.
- **Cause:** it has no sentinel file, and refusals stopped only starting nodes.
- **Fix:** on a third-party store, a controller polls `sentinel-refusal` until its first heartbeat from a page server. The object server refuses running controllers until a node with a data directory runs.
- **Rejected:** obeying refusals at any time, because one file from before a deliberate restore would stop the active controller of a working cluster.
- **Cost:** one GET a second by each standby on a third-party store. While a node refuses that store, a standby cannot take over, just as it cannot start.
- **Remains:** the time before the first server starts, in which no evidence exists. Also a server without a file that starts first: it confirms the copy, exactly as after a deliberate restore.
  [A later fix](empty-server-stays-on-refused-copy.md) stops it, and replaces the confirmation by the first heartbeat.
- **Tests:** `refusal_stops_a_node_without_a_file_until_the_store_is_confirmed`, `recorded_sequence_of_another_location_refuses_all_starting_nodes`.
