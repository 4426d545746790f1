# Released databases do not count for rebalancing

Open. Nothing was built; these options were rejected from reading the code.

- **Symptom:** a server's `stored_bytes` omits its released databases, so the rebalancer does not even out their sizes until they are used again.
- **Cause:** a server reports only its attachments.
- **A server remembers the sizes:** the controller moves and purges released databases without telling it. Its load would then never fall, and the rebalancer would keep taking databases from it. A restart would forget the sizes too.
- **The controller remembers them:** it needs the size at every release and a notice of every attach, either in the catalog, at one change per release, or from reading all manifests and layer lists in each term.
- **Test:** the expected failure in `testing/known-issues/limits/test_load_of_released_database.py`.
