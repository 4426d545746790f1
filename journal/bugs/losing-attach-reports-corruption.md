# An attach that had lost its race reported `data_corrupt`

- **Found by** the simulation, in one of 142,000 runs: profile `branching`, seed 11006879 at 02f17a7.
- **Symptom:** a move answered `data_corrupt` for a temporary layer of its own replay.
- **Cause:** two servers attached the same generation. The winner's orphan sweep deleted the other's layers, as it should. The loser then read the manifest to tell
  damage from a change of owner, but compared only the generation, and so took itself for the owner.
- **Fix:** it also compares the log id. It now fails with `unavailable`, and neither logs nor counts a corrupt object.
- **No data was at risk.** Only an attachment whose CAS has stored generation G sweeps, and only objects up to G. Any other attach of such a generation is conditional on an
  earlier version of the manifest, so its CAS cannot land. An attach that can still win writes generation G + 1 or a later one.
- **Elsewhere:** a release, a manifest copy and the coverage of a log also compare only the generation. From reading, they concern only an attachment whose CAS has stored that generation.
- **Rejected:** repeating every attach that fails with `data_corrupt` would leave the false error in the log and the metrics.
- **Test:** `an_attach_that_has_lost_its_generation_does_not_report_its_swept_layers_as_corrupt`.
