# One database's tiny commits filled the journals in an outage

- **Found by** the tester of durability, a model.
- **Symptom:** in a store outage, 14,336 commits of 8 bytes filled journals of 64 MiB, and no other database could commit.
- **Cause:** a database's share of the tail counted its encoded bytes, about 80 per commit. Each sync takes 4 KiB of a journal. The share of the owner's memory had the same error, since a run's index outweighs a tiny commit.
- **Fix:** the memory and the journals have separate counts. Each durable segment adds its padding and its index to those of its senders.
- **Cost:** the owner assumes one sync per segment. If the members group segments, a database stops before it has taken its whole share.
- **Test:** `tiny_commits_take_only_their_share_of_the_journals_and_of_the_memory`.
