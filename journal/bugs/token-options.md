# Token options did not follow the rules of other options

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** `backup create` failed during a rotation, `cluster defaults` ignored the token file, and a node exited if `admin_token` and `admin_token_file` had different sources.
- **Cause:** a secret file had to have one line, the subcommands with file options were listed by name, and the parser's conflict rule ignores sources.
- **Fix:** `--token-file` uses its first line, every `cluster` subcommand gets its file options, and the source with the higher precedence wins.
- **Cost:** none.
- **Test:** `commands_use_the_first_line_of_a_token_file`, `admin_token_comes_from_the_source_with_the_highest_precedence`.
