# A server with its cache on tmpfs was killed

- **Found by** the tester of overload, a model, who confirmed a known issue.
- **Symptom:** with default limits in a cgroup of 512 MiB and `data_dir` on tmpfs, the kernel killed the server after 150 MiB of commits.
- **Cause:** the default memory limit was the whole cgroup, which is also charged for the files.
- **Fix:** on tmpfs, the defaults of both limits leave room for each other, and explicit limits that do not fit together are refused.
- **Cost:** such a server has a smaller cache by default.
- **Test:** `a_cache_on_tmpfs_and_the_memory_limit_must_fit_in_memory_together`.
