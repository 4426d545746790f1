//! Predicts whether a `SHARED` lock is followed at once by a `RESERVED` lock.
//!
//! SQLite does not tell a VFS, but the running statement does. A predicted write gets its snapshot
//! and the write lock with one request, and can wait in the server's queue. A wrong prediction
//! costs only time.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::interface::Connection;

/// Unless they are read-only, these statements always write. `CREATE ... IF NOT EXISTS` does not.
const WRITE_KEYWORDS: [&str; 5] = ["insert", "update", "delete", "replace", "with"];

/// Returns whether the first token of `sql` is `keyword`.
pub fn starts_with_keyword(mut sql: &[u8], keyword: &str) -> bool {
    loop {
        sql = sql.trim_ascii_start();
        let terminator: &[u8] = match sql {
            [b'-', b'-', ..] => b"\n",
            [b'/', b'*', ..] => b"*/",
            _ => break,
        };
        let position = sql[2..].windows(terminator.len()).position(|bytes| bytes == terminator);
        sql = position.map_or(&[], |position| &sql[2 + position + terminator.len()..]);
    }
    let token = sql.split(|byte| !byte.is_ascii_alphabetic()).next();
    token.is_some_and(|token| token.eq_ignore_ascii_case(keyword.as_bytes()))
}

#[derive(Default)]
pub struct WritePredictor {
    /// The hash of the last statement whose request for the lock was not predicted or not granted.
    statement_hash: Option<u64>,
    /// Whether that request was refused, in which case SQLite's busy handler restarts it.
    pub was_refused: bool,
}

impl WritePredictor {
    pub fn predict_write(&self, connection: Connection) -> bool {
        let statements: Vec<_> = connection.list_running_statements().collect();
        let Some(&(sql, _)) = statements.iter().find(|(_, is_read_only)| !is_read_only) else {
            // The backup interface writes without a statement.
            return statements.is_empty() && self.was_refused && self.statement_hash.is_none();
        };
        let has_requested_lock = || self.statement_hash == Some(FxBuildHasher.hash_one(sql));
        if self.was_refused && has_requested_lock() {
            return true;
        }
        // `BEGIN IMMEDIATE` locks every database. Another statement may only read this one.
        statements.len() == 1
            && (starts_with_keyword(sql, "begin")
                || (WRITE_KEYWORDS.iter().any(|keyword| starts_with_keyword(sql, keyword))
                    && (connection.is_only_database() || has_requested_lock())))
    }

    pub fn record_request(&mut self, connection: Connection, is_refused: bool) {
        let mut statements = connection.list_running_statements();
        let statement = statements.find(|(_, is_read_only)| !is_read_only);
        self.statement_hash = statement.map(|(sql, _)| FxBuildHasher.hash_one(sql));
        self.was_refused = is_refused;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_keyword_follows_spaces_and_comments() {
        for sql in ["UPDATE t", " update\"t\"", "/* a */ -- b\n/**/Update t"] {
            assert!(starts_with_keyword(sql.as_bytes(), "update"), "{sql}");
        }
        for sql in ["", "updated", "-- update", "/*/ update", "/* update */ SELECT 1"] {
            assert!(!starts_with_keyword(sql.as_bytes(), "update"), "{sql}");
        }
    }
}
