# The status page showed old data as current

Found by the tester of the status page, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A dead server kept its load and its busiest databases. | The last heartbeat outlasts the process, since a failover needs it. | Only a ready server's list counts, for databases that it still has. A failed server reports no load. | `cluster_status::a_dead_server_has_no_busy_database`, `a_moved_database_is_not_busy_on_its_source` |
| A renamed database was shown as missing, and a later one of its name took its place. | The selection was a name. | It is an id, also in the address. The listing takes `id`, since no call gave the name of one. | `status_page_follows_the_id_of_the_selected_database` |
| A deleted database stayed `active`. | Status 404 was treated as an outage. | It replaces the old value. | the same |
| Search results were up to 10 s old, unmarked. | A fixed interval, which the limit of the age included. | A search pauses for ten times its duration, at most 10 s. Anything older than 3 s shows its age. | `status_page_shows_the_age_of_a_search_result_that_it_cannot_refresh` |
| A refresh swallowed clicks. | It replaced the pressed link. | A table with a pressed link is left alone. | `status_page_opens_a_link_whose_table_changes_during_the_click` |
| A timeout, or a token outside ASCII, showed the browser's exception. | No message of the page's own. | Each names its cause. | `status_page_shows_data_only_while_it_has_an_accepted_token`, `status_page_shows_a_dead_server_and_the_age_of_stale_data` |

Updating the rows in place was rejected for the clicks: the busiest databases change their order, so the click would have opened another one.
