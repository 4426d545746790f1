# Concurrent listings restarted each other

Found by the tester of the token, limit and listing fixes, a model.

## Symptom

None of 200 concurrent listings of 6,000 databases had returned after 60 s.

## Cause

The controller kept 64 [snapshots](backup-has-duplicate-name.md) and dropped the least recently used. With more listings taking turns, each lost its
snapshot before its next page.

## Fix

A snapshot is dropped only after 10 s without use. A further listing of several pages gets `throttled`, which the client retries.

## Rejected

Sharing a recent snapshot would omit changes that were acknowledged before the request.

## Cost

After 64 abandoned listings, a new one waits for up to 10 s.

## Test

`many_concurrent_listings_all_finish` in `crates/controller/tests/cluster/backups/creation.rs`.
