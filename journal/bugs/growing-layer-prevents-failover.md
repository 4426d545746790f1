# A server whose layers were refused was not failed over while commits continued

- **Found by** a tester of the [fix for refused layers](full-gateway-prevents-failover.md), a model.
- **Symptom:** one server got status 403 for its layers. With one commit a second, it stayed active for 40 s and `db flush` timed out. An idle one was failed over within 9 s.
- **Cause:** each attempt of the flush was larger, and so was each probe. The stall counts only while another server has stored a probe of that size, so it restarted every 2 s.
- **Fix:** the size of the probe does not grow while the store refuses it. A refused segment of the log is repeated with the same bytes, so it needs no such rule.
- **Cost:** none.
- **Test:** `refused_layer_that_grows_does_not_restart_the_stall`.
