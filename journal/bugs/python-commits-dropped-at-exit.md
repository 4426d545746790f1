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

## Submissions after the hooks

The tester of the fixes, a model, found two more cases, with 640 and 1,539 of 2,000 commits stored.

| Cause | Fix |
|---|---|
| A `multiprocessing` worker runs its hooks before it joins its threads, so a thread's first submission registered one too late. | If `multiprocessing` is exiting, the thread waits when it ends, in the destructor of a thread-local object. Waiting after each submission was tried first, and exceeded 120 s for the 2,000 commits. |
| `atexit` never calls a handler that is registered during the exit, as by an import in another handler. | The handler also waits when `atexit` releases it. |

Testing whether the main thread has ended was rejected for the second: it appears alive if `threading` is first imported during the exit.
