# An acceptance ended all tokens without saying so

- **Found by** a tester who reviewed the fixes of tokens, a model.
- **Symptom:** `cluster recover --accept-store` printed only "No damage was found". If a veto arrived during the prompt of `cluster accept-store`, that said that no node had vetoed.
- **Cause:** one command said nothing, and the other printed its description from before the acceptance. A veto between the read of the record and its write was also overruled without a salt.
- **Fix:** both commands and the HTTP call report the stored outcome. The write of the record is repeated with a new salt if a veto has arrived.
- **Cost:** one GET and one listing per acceptance.
- **Test:** `an_acceptance_reports_a_veto_that_arrives_during_it`.
