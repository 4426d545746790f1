# Chosen page numbers stalled other databases

- **Found by** the tester of the data path, a model.
- **Symptom:** one commit of 2.4 MB to 120,000 chosen pages delayed cached reads of another database by 40 s. An attach that replayed such commits took 45 s.
- **Cause:** the index of a memory layer hashed page numbers with FxHash, which has no seed and can be inverted. Indexing took quadratic time under a lock for which reactors wait.
  The block cache, the comparison of a resent commit and the pinned versions of a compaction had the same function.
- **Fix:** these tables use aHash with a secret seed for each process. The seed comes from `Environment`, so a simulation stays repeatable. `PageHashState` has no default.
- **Rejected:** a seed for FxHash. It adds the seed before its multiplication, so the same differences still collide.
- **Left as it is:** the tables whose keys the server chooses, and those of a single page's search. Collisions in the page table and in a layer's filter cost only one search.
- **Cost:** a few multiplications for each lookup. It was not measured alone.
- **Tests:** `index_of_a_memory_layer_hashes_pages_with_a_seed_from_the_environment`, `pages_that_collide_with_one_seed_do_not_with_another`.
