# A plain Python connection ignored the failed commit of a blob

Found by the tester of the clients, a model. It was left over from [the failed commits in a reset](sqlite-commit-fails-in-reset.md).

**Symptom.** With `sqlite3.connect`, a blob was written outside a transaction and closed. Its commit failed, nothing was raised, and the program closed the connection.

**Cause.** The module ignores the results of `sqlite3_blob_close` and `sqlite3_close`, and the VFS gets no call between the last write and the commit. No result code can therefore report it.

**Fix.** If that commit fails in a call from the `sqlite3` module, the extension sets an asynchronous exception for the calling thread (`workarounds/python.rs`). Python raises it when the call returns.
A `pagestore.sqlite.Connection` is exempt, since it asks by itself.

| Rejected | Reason |
|---|---|
| Refuse a writable blob outside a transaction. | It breaks correct programs on a healthy cluster. |
| Replace `sqlite3.connect` when the package loads the extension. | It misses programs that load the file themselves, or have imported the function. |
| `PyErr_SetString` | The method returns `None` all the same, which Python treats as an internal error. |
| `Py_AddPendingCall` | It runs only on the main thread. |

**Cost.** Only a failed commit runs this code, which takes the interpreter lock, as a user-defined function does. For a dropped blob the exception arrives at the thread's next call or loop,
and a finalizer can swallow it, so the next transaction still fails once too. A dropped `RETURNING` cursor is left to that, because executing the next statement also resets it, and would report twice.

**Tests.** `test_a_blob_that_a_plain_connection_closes_without_an_error_is_stored`, `test_a_plain_connection_raises_the_failed_commit_of_a_blob_in_its_own_thread`.
