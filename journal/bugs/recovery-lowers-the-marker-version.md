# A recovery of the cluster marker let 0.4.0 accept ended tokens again

- **Found by** a model, in a [comparison of all stored changes with 0.4.0](../no-format-level-5.md).
- **Symptom:** after an acceptance had ended the tokens, `cluster recover` wrote a lost marker with version 2, so release 0.4.0 could start again.
- **Cause:** only the marker itself had the fact.
- **Fix:** the recovery takes the version from the objects under `token-salt/`.
- **Test:** `only_an_acceptance_that_ends_tokens_makes_earlier_releases_refuse_the_store`.
