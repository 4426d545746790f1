# A cold verification passed without a layer list

- **Found by** the tester of the operator's tools, a model.
- **Symptom:** `db verify --cold` passed a database whose layer lists were lost. Its next attach failed with `data_corrupt`.
- **Cause:** only an attach reads the manifest and the lists, and an eviction cannot drop them from memory.
- **Fix:** `evict` ends by reading them from object storage, and reports their damage.
- **Rejected:** storing a lost list again. Its key is written without a condition only because it never has other content, and this release may encode it differently.
- **Cost:** `evict` reads the manifest and each list, so it fails in a store outage, after it has evicted.
- **Test:** `an_eviction_reports_a_lost_or_corrupt_manifest_or_layer_list`.
