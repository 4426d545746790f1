# An upload that was altered in transit was acknowledged

- **Found by** the tester of outside services, a model.
- **Symptom:** with SeaweedFS behind a proxy that inverted one bit of a layer, the flush succeeded and the page was `data_corrupt` for good.
- **Cause:** the client assumed that every store verifies the signed SHA-256, and took a response without a checksum for a success.
- **Fix:** uploads carry `Content-MD5` until the store has confirmed a CRC-64. An upload succeeds only if the response has that CRC or the MD5 as its ETag, or
  if a read returns the same bytes. An altered object is replaced by CAS on its ETag.
- **Rejected:** refusing stores that accept a wrong digest, because they can be made nearly safe, and clusters on them must still start.
- **Cost:** an MD5 per upload on stores without CRC-64, and a download per upload if their ETags are opaque too.
- **Failed first:** only the request that got the response replaced the object. A tester, a model, showed that a retry or a hedged request took it for another writer's.
  Now a conflicting object that differs only within four consecutive bytes is replaced, because CRC-32C rules out that it is anybody's intact object.
- **Remains:** on a store that verifies no digest, the altered object is visible until it is replaced. After a conditional write it stays if the node fails, or if the
  change is wider and the response is slow or lost. Replacing it then could overwrite a real competitor.
- **Tests:** `altered_upload_is_replaced_on_a_store_without_crc_and_sha256`, `upload_with_an_altered_byte_and_a_lost_response_is_replaced`.
