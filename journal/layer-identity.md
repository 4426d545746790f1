# How a layer proves its identity

## Problem

Copying one tenant's layer over another's returned the other tenant's page. The manifest's checksum of a layer's summary was the CRC-32C of
an envelope that ends with its own CRC-32C, which is `0x48674bc7` for any content. The tests flipped bits, which the inner checksum caught.

The same holds for any page that ends with its own CRC-32C, as some database engines' pages do. All such uncompressed pages have one chunk
checksum, so a swapped chunk passed even under a verified summary. A test with such pages fails with CRC-32C chunks.

## Options

| Option | Verdict |
|---|---|
| Compare the summary's database id, name and page size | Chosen. Names are unique in a cluster, and it needs no new format, so files of 0.1.0 get it too. |
| Seed the CRC with the layer's name | It separates layers, but a CRC is linear, so all self-checksummed pages of one layer still collide. |
| XXH3 for chunks and the summary | Chosen for version 2. A flag in each index entry selects it, so a reader needs no version to decode a block. |
| A checksum of each layer list in the manifest | Not built. A list is immutable, has its own checksum and contains its unique name, so this would detect nothing more, at the cost of a new manifest version. |

## A manifest that goes back

The manifest is the root, so nothing above it has its checksum. While a process owns the database, it remembers the version. Across a
restart, the damage sweep showed durable LSN 0 in place of 9, and the orphan sweep then deleted the real layers.

| Option | Verdict |
|---|---|
| Keep the version in the catalog | A catalog write per flush, and servers attach without the controller. |
| Check in the orphan sweep | Nothing is deleted, but wrong answers last for a minute, or for a day after a clean release. |
| List the layers at every attach, beside the manifest read | Chosen. Only durable commits are flushed, so an unlisted layer that ends above the manifest and its log is proof. It costs one listing per attach, and no round trip below 1,000 objects. |
