//! Predicts whether a `SHARED` lock is followed at once by a `RESERVED` lock.
//!
//! SQLite does not tell a VFS, but the running statement does. A predicted write gets its snapshot
//! and the write lock with one request, and can wait in the server's queue. A wrong prediction
//! costs only time.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::{interface::Connection, sql_text::starts_with_keyword};

/// Unless they are read-only, these statements always write. `CREATE ... IF NOT EXISTS` does not.
const WRITE_KEYWORDS: [&str; 5] = ["insert", "update", "delete", "replace", "with"];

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
