#!/bin/sh
# Commits twice from the sqlite3 shell and reads the earlier version.
# It needs PAGESTORE_URL, PAGESTORE_TOKEN and `cargo build --release`.
set -eu
library=${PAGESTORE_SQLITE_LIBRARY:-$(dirname "$0")/../target/release/libpagestore_sqlite.so}
run_sql() { # URI_PARAMETERS SQL
    sqlite3 -bail :memory: ".load '$library'" ".open file:notes?vfs=pagestore$1" "$2"
}

lsn=$(run_sql '' "CREATE TABLE IF NOT EXISTS notes(text);
                  INSERT INTO notes VALUES ('hello');
                  PRAGMA pagestore_lsn")
run_sql '' "DELETE FROM notes; SELECT 'now: ' || count(*) || ' notes' FROM notes"
run_sql "&lsn=$lsn" "SELECT 'at LSN $lsn: ' || text FROM notes"
