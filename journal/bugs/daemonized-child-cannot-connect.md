# A daemonized child could not connect, or lost the data of its own socket

Found by the tester of volumes, a model.

**Symptom.** A process used SQLite or a Python client, forked, and closed its inherited descriptors. A new connection then failed with "Bad file descriptor". If the child had reused one number, the library read and discarded that socket's messages.

**Cause.** With tokio's feature `signal`, each runtime duplicates and drains one global socket pair, by the number that the first runtime opened. Cargo gave the libraries that feature because the executable used it.

**Fix.** No crate of a release build has the feature. The executable receives signals through `signal-hook-tokio`, which keeps no global descriptor.

Building the libraries in a separate invocation was rejected, since `cargo build --release` would still produce the faulty one. Lending the number to tokio with `dup2` would drop the application's file locks.

The first version gave a volume's guard one stream for all signals, in which `SIGCHLD` delayed `SIGTERM` by seconds. A tester, a model, found that (`a_repeated_sigchld_starves_no_other_signal`).

**Cost.** One more dependency. A test build of the extension still has the feature, so only the Python module is tested by a fork.

**Tests.** In `test_fork.py`: `test_a_child_that_has_closed_its_inherited_descriptors_creates_a_client`, `test_no_release_build_has_the_global_signal_socket_of_tokio`.
