# Python aborted at its exit while a daemon thread was in `commit_stream`

Found by the tester of the connectors, a model.

**Symptom.** "Fatal Python error: PyGILState_Release", and signal 6.

**Cause.** The application's function ran below Rust frames. The interpreter ends such a thread by unwinding, which released a lock that the thread did not hold.

**Fix.** The commit is a task, and `writer.py` iterates and hands it the records. Each item costs one call into the native module.

**Test.** `test_exit_does_not_abort_while_a_daemon_thread_streams`.
