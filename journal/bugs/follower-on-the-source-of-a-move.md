# A follower on the source of a move

- **Symptom:** with `follower_count` 0, the source of a move once created a cache directory for the database 0.8 s after the move.
- **Cause:** found by reading the code. An owner remembers the destination of a move for some seconds, by database id. If the database returned before the next scan, the new attachment
  started a follower on that destination, which was now the source.
- **Fix:** an attach clears the destination.
- **Test:** `a_move_back_starts_no_follower_on_its_source_if_follower_count_is_0`.
