# An object server on an outdated directory accepted writes

- **Found by** the log tester, a model.
- **Symptom:** in its first milliseconds on an old copy, an object server executed the flushes of an idle page server. With the right directory back, most
  databases had lost commits.
- **Cause:** the last write that a node had seen was kept per connection pool and advanced only on status 2xx, and the object server accepted everything until a
  node with a higher number happened to ask. Any accepted write also raised the sequence of the copy.
- **Fix:** a process has one sequence per store. Status 404 and 412 carry it, and a page server probes every store each 500 ms. After a start, requests of nodes
  wait for 1 s. A request is compared with the highest number that was reported to a node, so the writes of start-up checks hide nothing. When a process first
  serves a node, its sequence skips to the current time, so two diverged directories refuse each other's nodes.
- **Failed first:** the skipped numbers were only in memory. A tester, a model, showed that a copy on which any node had run since then had the higher
  sequence, and was accepted. They are now in a file (`copy_is_an_outage_although_other_nodes_have_used_it_later`).
- **Cost:** each restart of an object server adds up to 1 s to the outage. With several stores, a page server sends each two GETs a second.
- **Remains:** a copy is accepted if no running node that can reach it has seen a missing write.
- **Tests:** `idle_node_learns_the_write_sequence_for_all_its_connection_pools`, `no_request_of_a_node_is_executed_in_the_first_second`,
  `writes_to_another_directory_do_not_hide_missing_ones`, `abandoned_directory_is_an_outage_although_it_has_more_writes`.
