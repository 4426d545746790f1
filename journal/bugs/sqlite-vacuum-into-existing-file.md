# `VACUUM INTO` replaced an existing empty file

Found by the tester of the connectors, a model.

**Symptom.** An application that had the file open read 0 bytes, and its mode 0600 became 0644.

**Cause.** The output was always a new file that was renamed over the path.

**Fix.** An existing file is written in place, and emptied after a failure. A crash can leave it partial, as with a local source.

**Test.** `attachments::vacuum_into_fills_an_empty_file_that_the_application_has_open`.
