# A killed object server refused its own directory without a marker

- **Found by** `directories_without_a_marker_are_recognized_by_their_layout`, which failed once with `it contains "inventory" and was not created by`.
- **Wrong guess:** that the inventory was the cause. The message names only the first entry of the directory, in alphabetical order.
- **Cause:** the pool creates spare files as `objects/<number>.new`, and renames them after their sync. A kill between those steps leaves such a name, and the check of the layout accepted only plain numbers.
- **Fix:** that check and the recovery share one test of the name.
- **Test:** `directory_without_a_marker_opens_after_a_crash_during_the_creation_of_a_file`, which creates that state directly.
