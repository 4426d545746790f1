# A protected import succeeded without the protection

- **Found by** the tester of the catalog, a model.
- **Symptom:** `db import --protected` exited with 0 while a concurrent import of the same file published the database first. It could then be purged.
- **Cause:** the controller ignores the flags of a second publication, and the loader discarded that reply.
- **Fix:** the loader compares `is_protected` in every outcome, and fails with `already_exists`.
- **Cost:** None.
- **Test:** `a_protected_import_fails_if_another_publishes_first_without_protection`.
