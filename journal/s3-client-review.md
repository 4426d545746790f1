# Review of the S3 client

## Problem

All safety rests on `crates/bucket` reading S3's answers correctly, and Amazon S3 is not available for tests. So the crate was read
by a model that did not write it, against the source of `object_store` 0.14.3 and excerpts of Amazon's documentation of conditional
writes. Paging, listing order and size limits were checked only against the library's source and the code's own callers.

## Findings

| Topic | What the library or S3 does | Result |
|---|---|---|
| Retries | The library repeats a conditional PUT by itself, so a success can look like a conflict. | Its retries are off, and a conflict is reported only after a read. |
| 409 | S3 asks for a retry. The library turns it into `AlreadyExists`. | The read finds that the precondition still holds, and the write is sent again. |
| 404 for `If-Match`, 304 for `If-None-Match` | The library maps both to precondition errors. | Resolved by the same read. A missing bucket is then a permanent error. |
| Paging | A page may be short or empty. | Only the absence of a token ends a listing. |
| Listing order | Directory buckets do not sort, and need a prefix that ends in `/`. | Results are sorted by the client. Every prefix in use ends in `/`. |
| Sizes | The library sends up to 1,000 keys per delete, and a PUT as one request. | Deletes are batched by 1,000. No multipart upload is used. |
| Credentials | Without keys, the builder falls back to the instance metadata service. | Refused unless `s3_instance_credentials` is set. |
| S3 Express | The library creates its session at Amazon's zonal endpoint, whatever endpoint is configured. | Correct on Amazon only. Untested. |
| Proxies | The HTTP client applies `HTTP_PROXY` to loopback addresses too. | **A defect:** with that variable set, a local server never became ready. Fixed, with a test that failed before. |

The review missed one defect, which a black-box check found: every 404 other than `NoSuchBucket` counted as an absent key, so a
reverse proxy's own 404 made a live database answer `database_not_found`. Only `NoSuchKey` means absent now, and a 404 without an S3
error code is retried.

## End to end

`scripts/test-minio` ran 24 process-level tests against MinIO 2025-01-20, including SIGKILL of every node, failover, an outage and a
shutdown with 2,000 dirty databases. All passed at the first run.
