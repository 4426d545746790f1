# Two restores of one branch overwrote each other's shared layers

Found by the tester of the operator's tools, a model.

**Symptom.** `backup restore` could restore only a branch, since its parent's name was taken. With `--database BRANCH` beside it, or after its interruption,
both succeeded, and the branch was `data_corrupt`.

**Cause.** The name of the temporary origin depended only on its members, which were equal. The shared files came from all selected databases, which were not, and a
layer's name is its index among them.

**Fix.** The name also depends on the keys of the shared files. Sharing only the files of the members that could be created was rejected, because
an equal name would then rest on a second computation agreeing, instead of on its input.

**Cost.** Such a repeat uploads the shared layers again.

**Test.** `restores_that_share_different_layers_do_not_overwrite_those_of_a_published_database`.
