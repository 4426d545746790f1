# A manifest that is put back after the finalization keeps its format

The finalization rewrites the manifests of down servers in a format that an older release cannot read, and skips a damaged or outdated one, because a write would
[hide the damage](bugs/finalization-hides-older-manifest.md). If the operator later puts the right manifest back, it has the earlier format until its next owner writes it.

No fix exists: an object that is not in the store cannot be fenced, and no node sees it between its return and an older server's read. Refusing the finalization would not help either, since a manifest can be
damaged and put back after any check.

The effect needs an older server with that database's server id, suspended between its check of the cluster marker and the creation of its log, that reaches no controller. It attaches by CAS and writes formats that this release reads,
so it loses no commit, and the orphan scan seals its log.
