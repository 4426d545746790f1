# Python dropped submitted commits and exited with 0

Found by the tester of the clients, a model, and a tester of its leads, a model.

**Symptom.** About 2,000 of 10,000 commits were stored, without a message.

| Cause | Fix |
|---|---|
| Any exception in `with writer:`, `SystemExit` included, marked the commits as awaited. | `sys.exit` waits like a normal end. Only a wait that has raised its failure marks them. |
| The exit hook of `weakref.finalize` ran before earlier `atexit` handlers, and only once. | The package registers its own at import. After it has run, each submission waits. |
| A `multiprocessing` worker ends with `os._exit`. | A submission registers the hook with `multiprocessing` too. |

**Cost.** An exit after an exception can wait for `timeout_s`. A handler that was registered before the import commits one at a time.

**Test.** `test_exit.py`. A process that is killed, as by `Pool.terminate`, still loses what was not acknowledged.
