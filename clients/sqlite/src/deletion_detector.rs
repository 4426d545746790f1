//! Detects a transaction that only deletes. FTS5 and triggers can make it add pages, which may exceed the size limit.
//!
//! SQLite does not tell a VFS of each statement. The first change of an existing page writes to the journal, and a
//! statement that is still prepared counts its runs. One that is missed can at worst use the allowance of a deletion,
//! which the server bounds.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    ffi::c_int,
    rc::Rc,
};

use pagestore_platform::sync::Mutex;

use crate::{
    interface::Connection,
    sql_text::{contains_keyword, contains_text, iter_words, starts_with_keyword},
};

/// The commands of a full-text table that remove rows, or free the space of removed ones.
const DELETING_COMMANDS: [&str; 3] = ["'delete", "'optimize'", "'merge"];

/// A statement that starts like the last deletion counts as that one, so that a long text is not parsed for each page.
const PREFIX_BYTES: usize = 256;

/// The files that are writing under a size limit, by their unique paths. `sqlite3_database_file_object` cannot
/// replace this, because a VFS shim may pass a copy of a journal's name.
static LIMITED_FILES: Mutex<BTreeMap<String, Connection>> = Mutex::new(BTreeMap::new());

/// Lets a new journal find the detector of its database until it is dropped.
pub struct JournalRegistration(String);

impl Drop for JournalRegistration {
    fn drop(&mut self) {
        LIMITED_FILES.lock().remove(&self.0);
    }
}

struct Deletions {
    /// The address and the run count of each writing statement, as of the first deletion.
    earlier_runs: Vec<(usize, c_int)>,
    last_prefix: Vec<u8>,
    /// Whether the new rows of full-text tables, if any, come from a trigger of a deletion.
    has_inserting_trigger: bool,
}

enum State {
    NoChange,
    OnlyDeletions(Deletions),
    /// Another statement has written, or the database has no size limit.
    Ended,
}

pub struct DeletionDetector {
    connection: Connection,
    path: String,
    state: RefCell<State>,
    initial_rowid: Cell<i64>,
}

impl DeletionDetector {
    pub fn new(connection: Connection, path: String) -> Self {
        Self { connection, path, state: State::Ended.into(), initial_rowid: Cell::new(0) }
    }

    /// Is called when SQLite opens the journal `path`, so this thread is using its connection.
    pub fn find_by_journal(path: &str) -> Option<Rc<Self>> {
        let connection = *LIMITED_FILES.lock().get(path.strip_suffix("-journal")?)?;
        connection.get_deletion_detector()
    }

    pub fn start_transaction(&self, has_size_limit: bool) -> Option<JournalRegistration> {
        self.state.replace(if has_size_limit { State::NoChange } else { State::Ended });
        self.initial_rowid.set(self.connection.get_last_insert_rowid());
        self.record_change();
        has_size_limit.then(|| {
            LIMITED_FILES.lock().insert(self.path.clone(), self.connection);
            JournalRegistration(self.path.clone())
        })
    }

    /// Attributes a change to the running statements.
    pub fn record_change(&self) {
        let mut state = self.state.borrow_mut();
        match &mut *state {
            State::Ended => return,
            State::NoChange => {}
            State::OnlyDeletions(deletions) => {
                let mut is_known = true;
                for sql in self.connection.list_write_prefixes(PREFIX_BYTES) {
                    is_known &= sql == deletions.last_prefix || is_module_statement(sql);
                    deletions.has_inserting_trigger |= is_document_insertion(sql);
                }
                if is_known {
                    return;
                }
            }
        }
        for (sql, is_read_only) in self.connection.list_running_statements() {
            if is_read_only || !is_application_write(sql) {
                continue;
            }
            if !is_deletion(sql) {
                return *state = State::Ended;
            }
            let last_prefix = sql[..sql.len().min(PREFIX_BYTES)].to_vec();
            if let State::OnlyDeletions(deletions) = &mut *state {
                deletions.last_prefix = last_prefix;
            } else {
                let earlier_runs = self.connection.list_used_writes().map(|it| it.1).collect();
                // No other statement can precede the commit, even if no journal shows the trigger.
                let is_whole_transaction =
                    self.connection.is_autocommit() && !contains_text(sql, "returning");
                *state = State::OnlyDeletions(Deletions {
                    earlier_runs,
                    last_prefix,
                    has_inserting_trigger: is_whole_transaction,
                });
            }
        }
    }

    /// Is called at the commit.
    pub fn has_only_deletions(&self) -> bool {
        let State::OnlyDeletions(deletions) = &*self.state.borrow() else { return false };
        let list_writes = || self.connection.list_used_writes();
        let is_other_write = |sql| match is_application_write(sql) {
            true => !is_deletion(sql),
            false => !deletions.has_inserting_trigger && is_document_insertion(sql),
        };
        let has_other_write = list_writes()
            .any(|(sql, runs)| !deletions.earlier_runs.contains(&runs) && is_other_write(sql));
        // A trigger restores that value, and a module may not.
        let has_insertion = self.connection.get_last_insert_rowid() != self.initial_rowid.get()
            && !list_writes().any(|(sql, _)| is_module_statement(sql));
        !has_other_write && !has_insertion
    }
}

/// Returns whether a full-text table adds a row with `sql`.
fn is_document_insertion(sql: &[u8]) -> bool {
    is_module_statement(sql)
        && !starts_with_keyword(sql, "delete")
        && (contains_text(sql, "_content'") || contains_text(sql, "_docsize'"))
}

fn is_application_write(sql: &[u8]) -> bool {
    !starts_with_keyword(sql, "begin") && !is_module_statement(sql)
}

/// SQLite's modules write to `'schema'.'table'`, directly after the keywords.
fn is_module_statement(sql: &[u8]) -> bool {
    let mut parts = sql.split(|&byte| byte == b'\'');
    let is_keywords = |text: &[u8]| text.iter().all(|it| it.is_ascii_uppercase() || *it == b' ');
    parts.next().is_some_and(is_keywords) && parts.nth(1) == Some(b".")
}

fn is_deletion(sql: &[u8]) -> bool {
    if starts_with_keyword(sql, "insert") {
        // The first column of a command has the name of its table.
        let mut names = sql.splitn(3, |byte| b"(,)".contains(byte)).map(find_last_name);
        let (table, column) = (names.next().flatten(), names.next().flatten());
        return table.zip(column).is_some_and(|(table, column)| table.eq_ignore_ascii_case(column))
            && DELETING_COMMANDS.iter().any(|command| contains_text(sql, command));
    }
    starts_with_keyword(sql, "delete")
        || starts_with_keyword(sql, "drop")
        || (starts_with_keyword(sql, "with") && contains_keyword(sql, "delete"))
}

/// Ignores the quotes of that name.
fn find_last_name(text: &[u8]) -> Option<&[u8]> {
    text.rsplit(|byte| b"\"'`[]".contains(byte)).find_map(|part| iter_words(part).last())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_statement_that_removes_data_is_a_deletion() {
        for sql in [
            "delete from t",
            "WITH old AS (SELECT 1) DELETE FROM t",
            "INSERT INTO main.t(t) VALUES ('optimize')",
            "INSERT INTO \"t\" (\"T\", rowid, body) VALUES ('delete', 1, 'text')",
        ] {
            assert!(is_deletion(sql.as_bytes()), "{sql}");
        }
        for sql in [
            "",
            "INSERT INTO log(action) VALUES ('delete')",
            "INSERT INTO log VALUES ('delete')",
            "INSERT INTO t(t) VALUES ('rebuild')",
            "WITH new AS (SELECT 'delete') INSERT INTO t SELECT * FROM new",
            "CREATE TRIGGER audit AFTER DELETE ON t BEGIN SELECT 1; END",
        ] {
            assert!(!is_deletion(sql.as_bytes()), "{sql}");
        }
    }

    #[test]
    fn a_literal_makes_no_statement_that_of_a_module() {
        assert!(is_module_statement(b"REPLACE INTO 'main'.'t_data'(id, block) VALUES(?,?)"));
        assert!(!is_module_statement(b"UPDATE t SET name = replace(name, '', '.', '')"));
        assert!(!is_module_statement(b"DELETE FROM 't' WHERE name = '.'"));
    }
}
