# A lost catalog was taken for an empty one

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** with one layer lost too, the recovery replaced a live manifest by a tombstone, and the controller deleted the other layers.
- **Cause:** a missing head loaded as an intact, empty catalog, and the comparison with the manifests came after their repair.
- **Fix:** a missing head beside any database is damage, and the comparison comes first. A tombstone needs a pending purge in the catalog, or else a complete
  catalog, no readable live manifest and no manifest copy, which a purge removes. A database that a rebuilt catalog lacks is recorded under `catalog-damage/`,
  because the next run finds that catalog intact.
- **Cost:** every manifest is read twice.
- **Test:** the sweep in `damage/pairs.rs`, and `an_older_head_without_backups_does_not_make_a_later_database_purged`.
