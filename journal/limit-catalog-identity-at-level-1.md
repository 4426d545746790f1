# A misplaced catalog object of format level 1

A head or chunk of format version 1 has no cluster id, name or checksum of another object, and release 0.1.0 must be able to read it until the finalization. It writes no backup either.

No fix exists for that data. A store in which a chunk was replaced by another valid one has the same bytes as a store in which a controller wrote that content, and the right answers differ. The only independent evidence is the manifests, and
a controller exits if the catalog omits a live one (`an_older_head_stops_the_controller`, `a_chunk_with_the_content_of_another_stops_the_controller`). Routes follow the manifests in any case. After the finalization the head has the cluster id and each chunk's checksum.
