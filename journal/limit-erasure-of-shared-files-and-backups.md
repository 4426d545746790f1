# Shared files and backups keep erased data

A model checked both against [the promise](../docs/reference/guarantees.md#erasure), and neither breaks it.

- **A file that a branch shares** "is erased by the later of the two databases' deadlines". The branch's retained versions need that file, so it is not "data that only expired versions need".
  `db compact` of the branch replaces it at once (`shared_layers_are_removed_with_their_last_reference`).
- **A backup** exists for "mistakes that are noticed after the retention or the grace period has ended". A purge that reached it would defeat that. `backup delete` removes it.
