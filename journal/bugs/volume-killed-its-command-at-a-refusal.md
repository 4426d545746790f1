# A volume killed its command at a refusal that it could avoid

- **Found by** the tester of volumes, a model.
- **Symptom:** the command was killed by a token file without write access, by a renewed token without history, and by a server with `max_commit_size` of 1 MiB.
- **Cause:** only `unauthenticated` caused a wait for a new token, a waiting read kept its LSN, and the size of commits was a constant.
- **Fix:** `permission_denied` waits too, and a refused read is repeated at the later LSN if there is one. The start reads the server's limit, sizes commits by it, and refuses one below 1 MiB before its fence.
- **Failed:** resending the commit as a stream. The setting lowers the limit of streams too.
- **Later:** a limit that was lowered while the command ran still ended it. [Commits have a fixed bound](volume-ended-at-a-lower-commit-limit.md) since.
- **Tests:** `command_waits_while_its_token_file_has_a_token_without_the_necessary_rights`, `commits_fit_the_limit_of_the_server_or_the_start_is_refused`.
