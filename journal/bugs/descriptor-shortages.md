# Connections within their limit used up the descriptors, and a log server did not recover from a shortage

- **Found by** the tester of overload, a model.
- **Symptom:** with 64 workers and a limit of 1,024 descriptors, about 400 idle connections left a page server without an answer for `/metrics` or the admin token. A log server that could not open a file for 150 ms stayed `failed` until its restart.
- **Cause:** the shares of connections, layer files and object storage added up to the whole limit, although each worker has descriptors of its own. The log server took a failed `open` of its next journal file for a failed write.
- **Fix:** the page server subtracts its own descriptors from the share of connections, and refuses a limit that leaves fewer than 32. The log server repeats the batch while descriptors are short.
- **Cost:** 64 connections fewer, and 5 for each worker, where the descriptor limit decides. A server with 32 workers needs a limit of at least 344.
- **Tests:** `the_descriptors_of_the_workers_are_not_given_to_connections`, `a_batch_whose_file_cannot_be_opened_is_written_once_there_is_a_descriptor`.
