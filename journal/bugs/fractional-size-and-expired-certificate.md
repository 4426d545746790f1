# A fractional size and an expired certificate were accepted

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** `--max-size 1.5` set a limit of 1 byte. A reload installed an expired certificate, and no client could connect.
- **Cause:** the check for a missing unit parsed only integers. Nothing checked the validity period.
- **Fix:** the size is parsed as a float. A reload checks the first certificate's period, and is retried while only that fails, because a fresh
  certificate is not valid yet on a node whose clock is behind.
- **Rejected:** the same refusal at start-up, where no previous certificate exists and a wrong clock would keep the node down.
- **Cost:** the TLS crate depends on `x509-parser`, which the executable already had.
- **Test:** `small_fractional_size_needs_a_unit`, `reload_refuses_a_certificate_outside_its_validity_period`, `a_retryable_error_is_reported_once_and_retried_until_the_reload_succeeds`.
