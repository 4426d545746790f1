# A backup or restore checked its uploads in the copy that had received them

- **Found by** the author of [the first fix](uploads-reached-another-store.md), a model.
- **Symptom:** the endpoint led to a copy from after the command's start, for the uploads and their check. The backup was finished, or the database published, in the
  original store without its layers. In the same way, the origin of a restored family could lack its branch ids, and `backup delete` could free the objects of a later backup.
- **Cause:** nothing tied the store of the check to the store of the publication. A later copy has every object that the command can read as a proof.
- **Fix:** after its uploads, a backup writes its result into its unfinished record, checks the uploads, and finishes only a record with that result. If the record went to the copy, the
  original refuses. Otherwise the check has followed the end of the exchange. The check lists the objects and reads a byte of each, since a gateway can route the two differently.
  A restore is published only if the controller, whose sentinel guards its store, finds all layers and the entry in the origin. A deletion refuses a catalog that has gone back during the call.
- **Rejected:** a condition on the catalog's ETag, with which concurrent backups of two clusters would keep invalidating each other's checks.
- **Limit:** an exchange that lasts beyond the last write leaves the backup unfinished in the original, like a return to a copy after the command. Two exchanges that hit exactly the uploads and
  their check, but neither write of the catalog, are not noticed: S3 has no condition on another key.
- **Cost:** one GET of a byte per layer, and one more change of the backup catalog. The controller reads the layer lists and lists the layers of each restored database.
- **Tests:** `backups/exchanged_stores.rs`.
