# The status page omitted followers, and mishandled outages and the keyboard

Found by a tester of the status page, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A database's followers were missing. | The page ignored that field. | It lists them with their states. | `status_page_shows_the_followers_of_a_database` |
| In a store outage, the links of "Busiest databases" opened nothing. | They had no id, and a name needs the catalog. | `busiest_databases` has the id. | `status_page_draws_layers_with_exact_lsns` |
| The sign-in said nothing for 10 s. | Only an answer changed the page. | It says that it is waiting. | `status_page_shows_data_only_while_it_has_an_accepted_token` |
| A search stayed stale for 10 s after an outage. | Its pause was ten times the last call, which had waited for the outage. | The pause follows the fastest successful call, from the third on. | `status_page_pauses_after_slow_searches_but_not_after_an_outage` |
| "Next page" dropped the focus. | The button was disabled while the page loaded. | It has `aria-disabled` instead. | `status_page_searches_and_pages_through_long_names` |
| An emptied search kept its result. | Only a submission changed the search. | Emptying the field ends it. | the same |
