# A second copy of the SQLite extension failed every later open

Suspected by a tester, a model, and reproduced with a copy of the library file, as when a program loads the wheel's and its own.

**Symptom.** Each open of a pagestore database failed with "requires a database name".

**Cause.** The second copy left the first one's VFS in place but registered its own connection hook, which recognized none of that VFS's files and replaced its authorizer.

**Fix.** A copy that finds another's VFS registers nothing, so the first one that is loaded serves the process, whatever its release.

**Test.** `attachments::a_second_copy_of_the_extension_leaves_the_first_in_use`.
