# A listing timed out although it made progress

- **Found by** the tester of outside services, a model.
- **Symptom:** at 34 KiB/s, a database with 1,500 layer files could not be attached.
- **Cause:** one timeout of 4 s covered the request and its whole body. A bulk delete had the same.
- **Fix:** each piece of a listing extends its timeout. A bulk delete gets 20 ms more per key.
- **Cost:** a lost bulk delete of 1,000 keys is noticed after 24 s.
- **Tests:** `listing_completes_while_it_makes_progress`.
