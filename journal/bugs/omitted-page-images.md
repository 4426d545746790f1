# One read after very large commits to one page took twice the memory limit

- **Found by** the tester of the data path, a model.
- **Symptom:** after seven commits of 54 MiB to one page, a read of it took a server with 256 MiB to 501 MiB. In a variant, one commit's replay took over 2 s, and the later flushes took twice the limit.
- **Cause:** a read holds all records since the page's last image, and the flushes wrote none. They judged only the last chunk of a commit, which can be short. And the read for an image gave up after 2 s, and then did so in every later flush.
- **Fix:** a chunk that continues a commit counts as long, and the read for its image has no time limit.
- **Second fix:** a final flush or a recovery waits for no read, and so can still omit the image. A search therefore holds only the newest 4 MiB of a page's chunks. It defers the others to the replay, which fetches 4 MiB at a time and drops each chunk once it is applied.
- **Cost:** the flush of a commit with over 512 KiB of records for one page lasts as long as the replay of that page.
- **Test:** `a_commit_that_fills_several_chunks_of_a_page_is_followed_by_an_image`. The time limit has no test, since a replay takes no simulated time.
- **Test of the second fix:** `the_memory_of_a_read_does_not_depend_on_the_records_of_its_page`.
