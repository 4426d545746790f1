# A TLS private key was written to the log

- **Found by** the tester of tokens, TLS and limits, a model.
- **Symptom:** for a key file without line breaks, the error had the whole key as a list of bytes.
- **Cause:** the PEM parser's error quotes the line.
- **Fix:** fixed messages for the key, certificate and CA files and for the key of a generated authority. PEM text in place of a path is not printed either.
- **Cost:** the error does not name the line.
- **Test:** `errors_never_quote_a_private_key`.
- **Later:** a tester of the fixes, a model, still saw the key in the usage error for a flag, in the error for `s3_ca_file`, and in Base64. The command now refuses PEM text in any
  argument, option variable or configured value. Searching the whole file also refused comments (`an_error_quotes_no_private_key`).
