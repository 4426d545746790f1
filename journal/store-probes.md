# What a node proves about its store

Three start-up checks took missing evidence for a pass. Each now needs a positive answer.

## Digests

- **Problem:** the probe with an altered upload was skipped behind TLS, on loopback, and once a response had the request's CRC-64. A proxy can end TLS, and a store can echo a header that it has
  not verified. Four failed probes, or almost any status 4xx, counted as a refusal. On a mock store that echoes the header, an altered layer was flushed and then unreadable.
- **First idea:** send the same probe everywhere. It carries three digests, but later uploads carry only the CRC-64 once a response has confirmed one. A store that verifies the MD5 and echoes the
  CRC-64 would pass, and then verify nothing.
- **Decision:** probe with the digests that uploads will carry: first the CRC-64 alone, then all three. An echo counts only after the first probe was refused with a digest error code.
- **Cost:** one more round trip at a start on the object server. Commands and backups send no probe, since it would write to the backup bucket, so they compute all three digests on a third-party store.
  A gateway that reports a wrong digest with status 502 is now refused.
- **Overlooked at first:** a server that restarts itself skips the probes. On MinIO, none of 20 segments carried an MD5 before a failover, and all 20 after it. Such a server now probes the CRC-64 in the background,
  which adds nothing to its pause. Passing the result to the next process image was rejected, because an image of 0.3.0 has none.

## Versioning

- **Problem:** only a version id other than `null` in the response to a PUT counted, and only at a start. The error advised to suspend versioning, which leaves a delete marker for every log segment.
  A purge succeeded after versioning had been turned on.
- **Evidence,** from MinIO:

  | Versioning | PUT | Bulk delete | GET of the deleted key |
  |---|---|---|---|
  | never | nothing | nothing | nothing |
  | enabled | a version id | `DeleteMarker` | `x-amz-delete-marker` |
  | suspended | nothing, although the code assumed `null` | `DeleteMarker` | `x-amz-delete-marker` |

- **Decision:** the transport records any of the three, for the life of the process, since S3 has no way back to an unversioned bucket. The start-up probe and each purge check that flag. With one store that costs no request,
  since the purge has just written the catalog there. With several, a purge succeeded directly after versioning was enabled on the log bucket of MinIO, so it now also writes and deletes one object in each third-party store.
- **Rejected:** `GetBucketVersioning`, which needs a further permission. Deleting by version id, which needs two, and would have to cover every overwritten manifest. Keeping `s3_allow_versioning`, whose lifecycle rule no node can check.
- **Overlooked at first:** a purge [answered before it deleted](bugs/purge-succeeded-before-versioning.md) the objects.
