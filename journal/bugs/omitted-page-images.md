# One read after very large commits to one page took twice the memory limit

- **Found by** the tester of the data path, a model.
- **Symptom:** after seven commits of 54 MiB to one page, a read of it took a server with 256 MiB to 501 MiB. In a variant, one commit's replay took over 2 s, and the later flushes took twice the limit.
- **Cause:** a read holds all records since the page's last image, and the flushes wrote none. They judged only the last chunk of a commit, which can be short. And the read for an image gave up after 2 s, and then did so in every later flush.
- **Fix:** a chunk that continues a commit counts as long, and the read for its image has no time limit.
- **Left open:** a final flush or a recovery waits for no read, and neither does any flush whose read fails. Such a commit can thus still lack its image until the next flush of that page. The complete fix is a replay that drops each chunk once it has applied it.
- **Cost:** the flush of a commit with over 512 KiB of records for one page lasts as long as the replay of that page.
- **Test:** `a_commit_that_fills_several_chunks_of_a_page_is_followed_by_an_image`. The time limit has no test, since a replay takes no simulated time.
