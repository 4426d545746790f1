# A delayed upload set the copy of the backup catalog back

Found by the tester of the operator's tools, a model.

## Symptom

One PUT of `backup-catalog-copy` landed 15 s late. With that copy in place of a damaged catalog, the newest backup was unfinished and the older one
had no index.

## Cause

The copy was written by a plain PUT, although its content changes.

## Fix

It is written by compare-and-swap, with a catalog that is read after the copy which it replaces. A call that changes nothing updates it too, so a
repeated deletion does so before it removes objects.

## Rejected

Comparing the version numbers would stop updating the copy after an operator has put back an older catalog. That was the wrong choice: a later tester, a model,
put one back, and `backup delete` overwrote the copy and erased the later backups. Every command now reads the copy first, which costs one GET, and refuses a
catalog with a lower version. An operator who wants that catalog removes the copy. The test is `a_catalog_that_is_older_than_its_copy_is_refused_and_frees_nothing`.

## Cost

Two more GETs per change of the catalog.

## Test

`a_delayed_write_does_not_set_the_catalog_copy_back` in `crates/controller/tests/cluster/backups/deletion.rs`.
