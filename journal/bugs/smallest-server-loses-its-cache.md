# The smallest server had no cache again

- **Found by** a rerun of an earlier tester's reproducer, by a model.
- **Symptom:** at `--memory-limit 64MiB`, `cache_bytes` was near zero, and on a busy host `db verify` of a small database timed out.
- **Cause:** the memory manager left the arena a minimum, but each growth of the heap lowered the arena's limit without it. The metadata of attachments was also subtracted after the cache's own minimum.
- **Fix:** both use the minimum last.
- **Cost:** a server whose heap is at the limit is up to 4 MiB larger.
- **Tests:** `a_heap_at_the_limit_grows_only_after_the_arena_has_shrunk`, `the_cache_of_the_smallest_server_is_never_empty`.
