# A volume's guard broke file leases

- **Found by** the tester of [the fix for mappings](volume-sync-omitted-mappings.md), a model. That fix caused it.
- **Symptom:** a process with a write lease (`F_SETLEASE`) got `SIGIO`, and syncs could wait for 45 s.
- **Cause:** the guard opened each writable file at the next sync, and every open breaks such a lease.
- **Fix:** the guard opens a file before its opener can take a lease. The seccomp filter stops a traced process in `F_SETLEASE` until then, and any other process waits in its `open`.
  The guard's descriptor has the access mode 3, which the kernel counts neither as a reader nor as a writer.
- **Rejected:** a wait in every `open` would slow each new PostgreSQL connection. A descriptor of `O_PATH` allows no `sync_file_range`. A copy of the opener's own descriptor would keep its file from being released.
- **Cost:** outside the command, the open of a readable file takes a round trip to the guard, and under `--no-trace` that of a writable one. An outside reader's `F_WRLCK` gets `EAGAIN`.
- **Test:** `guard_breaks_no_file_lease`.
