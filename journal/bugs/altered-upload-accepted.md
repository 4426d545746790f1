# An upload that was altered in transit was acknowledged

- **Found by** the tester of outside services, a model.
- **Symptom:** with SeaweedFS behind a proxy that inverted one bit of a layer, the flush succeeded and the page was `data_corrupt` for good.
- **Cause:** the client assumed that every store verifies the signed SHA-256, and took a response without a checksum for a success.
- **Fix:** uploads carry `Content-MD5` until the store has confirmed a CRC-64. An upload succeeds only if the response has that CRC or the MD5 as its ETag, or
  if a read returns the same bytes. An altered object is replaced by CAS on its ETag.
- **Cost:** an MD5 per upload on stores without CRC-64, and a download per upload if their ETags are opaque too.
- **Failed first:** only the request that got the response replaced the object. A tester, a model, showed that a retry or a hedged request took it for another writer's.
  The next version replaced a conflicting object that differed only within four consecutive bytes, so a wider change stayed.
  Now it is replaced if this process has sent the same write without learning the outcome, and the object has that length and fails its checksum in two equal reads.
- **Readers:** a tester, a model, showed that the owner of a log fenced itself on its own altered header, which ended the write before the replacement. A header check
  that overlaps a header write now fails without a fence, so commits through the store wait for that write. A sealer also skipped another sealer's altered seal, and the log
  then had a seal below its end. That attempt now fails. Neither change adds a request. A controller that starts while the catalog head is altered exits, and must be started again.
- **Rejected for the replacement:** the checksum alone, because a former owner would overwrite its successor's damaged manifest. A digest in the object's metadata, which a store need not keep.
- **Remains:** on a store that verifies no digest, the altered object is visible until it is replaced, and stays if the node ends or is failed over first. Only the store can prevent that.
  A competitor's object of the same length is replaced if it is damaged in the store between a request without a response and its retry.
- **Tests:** `altered_upload_is_replaced_on_a_store_without_crc_and_sha256`, `upload_with_many_altered_bytes_and_a_lost_response_is_replaced`,
  `second_request_replaces_an_altered_upload_whose_response_is_pending`, `object_of_another_writer_is_not_taken_for_an_altered_upload`,
  `header_that_is_corrupt_during_its_write_fences_the_log_only_if_it_stays_corrupt`, `log_does_not_end_above_the_altered_seal_of_another_sealer`.

## A sender that ends first

A manifest or a log header is replaced in place by one PUT. If the store accepts other bytes than were sent, the previous version is gone, and only the sender
knows the new one. If the sender ends then, no later request can restore either. Staging the upload under another key does not help, because the object that points to it is
replaced by such a PUT too. So the fault can only be excluded, and start-up now does that: it sends one upload whose body matches none of its three digests, and refuses a
store that accepts it, unless the endpoint has TLS or is a loopback address.

- **Cost:** one PUT at each start on a plaintext store without CRC-64. A cluster on a store that fails the probe needs TLS before its upgrade.
- **Remains:** an alteration behind a proxy that ends TLS or listens on loopback. It gives `data_corrupt`, never a wrong page.
- **Tests:** `store_without_digests_is_refused`. `altered_upload_of_a_node_that_ends_does_not_stay` shows the remainder, and is expected to fail.

## Every address alike

The exception for TLS and loopback is removed, because a proxy can be at either. The probe also took any failure for a refusal of the digest, so one status 502 let
such a store pass. Now a 4xx status is a refusal, and any other failure must occur four times, with a successful intact upload after each.

- **Cost:** a store that verifies no digest cannot be used at all. One more PUT at each start on any store without CRC-64.
- **Test:** `store_without_digests_is_refused_behind_a_loopback_proxy` replaces both tests of the previous section. The expected failure wrote without the start-up check, which no node does.

**The refusal at any address was reverted.** It stopped clusters of 0.2.0 on such a store from upgrading, even with the store itself on loopback, as two upgrade scenarios showed. The known issue stays open.

The revert also removed the repetition of a failed probe, so one status 502 again admitted such a store at a plaintext endpoint. That part is restored, and
`store_without_digests_is_refused` covers it.

## Why a reader cannot close the window

A model examined whether a successor can discard the altered object, which was never acknowledged. This is an argument; none of these designs was built.

- **A new key, such as a log segment.** In history A, the last segment is altered in transit and its sender ends. In history B, it is stored intact and acknowledged, and the same bytes are damaged
  later. Only a second object, written before the acknowledgement, can distinguish them, and its absence is again either an interrupted write or damage. Discarding the segment
  would turn a reported `data_corrupt` into a silent loss, so that decision stays with `cluster recover`.
- **A replaced key, such as a manifest.** The PUT has destroyed the acknowledged version, so nothing remains to return to. A verified copy of the new version, stored first, does not show
  that this writer won the CAS: a fenced competitor has stored one too, and arbitrary altered bytes identify neither.
- **A copy inside the store** from a verified temporary key would avoid the transfer. It needs `CopyObject` with an atomic condition on the destination, which the stores of 0.2.0 need not have.
- **Error-correcting codes** cover only small alterations, and releases 0.1.0 and 0.2.0 could not read them.

Layers are not affected, because no manifest lists one before its upload has been verified.
