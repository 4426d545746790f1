# A follower was listed as ready without its files

- **Found by** the [independent check](../independent-check-0.4.0.md), a model. It was a known issue.
- **Symptom:** while other databases used up the download budget, a follower was `ready` after 2 s, and had no file after 30 s.
- **Cause:** it stayed `ready` once it had loaded its first list of layers, which can be empty.
- **Fix:** it is `warming` from the first wait of a layer for the budget until it has loaded a whole list.
- **Cost:** the follower that it replaces stays for that long. Clients read from a warming follower as before.
- **Test:** `a_follower_is_not_ready_while_its_layers_wait_for_the_download_budget`.
