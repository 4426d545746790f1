# The tests of `pagestore dev` took a reused process id for a running node

- **Found by** two runs of CI on a busy host.
- **Symptom:** after the launcher had exited, `/proc` still had the id of one of its nodes.
- **Cause,** inferred: the launcher reaps every node before it exits. The host has 32,768 ids, which threads share, so a concurrent test's process or thread can get one within seconds.
- **Fix:** the tests open a descriptor of each node's process while it runs, and poll that. A zombie with live threads counts as running, which is stricter.
- **Test:** `secrets_are_only_in_private_files` and `demo_passes_and_leaves_a_database_to_explore`. The reuse was not reproduced on purpose.
