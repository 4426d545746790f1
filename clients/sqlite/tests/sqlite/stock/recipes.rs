//! The recipes of `docs/guides/sqlite.md`. `scripts/test-sqlite-recipes` installs their packages.

use std::{fs, process::Command, time::Duration};

use pagestore_client::{LimitsUpdate, Lsn};

use super::{get_example_path, run_command};
use crate::support::*;

/// Runs the recipe twice, and then without `uri_setting`, which must fail and create no file.
fn test_recipe(
    create_command: fn(&ClusterAccess) -> Command,
    name: &str,
    expected_outputs: [&str; 2],
    uri_setting: Option<&str>,
) {
    let (cluster, path) = (TestCluster::start(1), get_example_path(&format!("sqlite/{name}")));
    for expected_output in expected_outputs {
        assert_eq!(run_command(create_command(&cluster).arg(&path)), expected_output);
    }
    assert!(get_lsn(&cluster.open_connection("notes", "&mode=ro")) >= 3);
    if let Some(uri_setting) = uri_setting {
        let changed_path = cluster.directory.path().join(name);
        fs::write(&changed_path, fs::read_to_string(path).unwrap().replace(uri_setting, ""))
            .unwrap();
        let output = create_command(&cluster).arg(changed_path).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && errors.contains("turn on URIs"), "{errors}");
    }
    for entry in fs::read_dir(cluster.directory.path()).unwrap() {
        assert!(!entry.unwrap().file_name().to_string_lossy().starts_with("file:"));
    }
}

#[test]
#[ignore = "requires Django"]
fn django_migrates_and_updates() {
    let expected_outputs = ["created Ada\n", "updated Ada\n"];
    test_recipe(ClusterAccess::create_python_command, "django_notes.py", expected_outputs, None);
}

#[test]
#[ignore = "requires SQLAlchemy"]
fn sqlalchemy_inserts_rows() {
    let (name, expected_outputs) = ("sqlalchemy_notes.py", ["1 notes\n", "2 notes\n"]);
    test_recipe(ClusterAccess::create_python_command, name, expected_outputs, Some("&uri=true"));
}

/// Runs `script` after the recipe, with a size limit that fails the commit of its `large_value`.
fn run_after_python_recipe(name: &str, script: &str) -> String {
    let cluster = TestCluster::start(1);
    cluster.open_connection("notes", "").execute_batch("CREATE TABLE notes(text)").unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(400_000)), ..Default::default() };
    cluster.runtime.block_on(cluster.open_database("notes").update_limits(update)).unwrap();
    let recipe = fs::read_to_string(get_example_path(&format!("sqlite/{name}"))).unwrap();
    let script = format!("{recipe}large_value = 'x' * 500_000\n{script}");
    let output = cluster.create_python_command().args(["-c", &script]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "requires Django"]
fn django_raises_a_failed_commit_of_a_statement_that_returns_rows() {
    let script = "
from django.contrib.auth.models import User
from django.db import OperationalError, connection
def insert_rows():
    with connection.cursor() as cursor:
        cursor.execute('INSERT INTO notes VALUES (1), (%s) RETURNING rowid', [large_value])
        return cursor.fetchone()
for insert in [lambda: User.objects.create(username='b', password=large_value), insert_rows]:
    try: print(insert())
    except OperationalError as error: print(error)";
    let expected_output = format!("created Ada\n{}", "database or disk is full\n".repeat(2));
    assert_eq!(run_after_python_recipe("django_notes.py", script), expected_output);
}

#[test]
#[ignore = "requires SQLAlchemy"]
fn sqlalchemy_raises_a_failed_commit_of_a_statement_that_returns_rows() {
    let script = "
from sqlalchemy.exc import OperationalError
insert = text('INSERT INTO notes VALUES (1), (:value) RETURNING rowid')
with engine.connect().execution_options(isolation_level='AUTOCOMMIT') as connection:
    try: print(connection.scalar(insert, {'value': large_value}))
    except OperationalError as error: print(error.orig)";
    let output = run_after_python_recipe("sqlalchemy_notes.py", script);
    assert_eq!(output, "1 notes\ndatabase or disk is full\n");
}

#[test]
#[ignore = "requires Node.js and better-sqlite3"]
fn node_inserts_rows() {
    test_recipe(
        |cluster| create_command(cluster, "node"),
        "notes.js",
        ["1 notes\n", "2 notes\n"],
        Some(r#"process.env.SQLITE_USE_URI = "1";"#),
    );
}

#[test]
#[ignore = "requires Node.js and better-sqlite3"]
fn node_returns_no_row_of_a_statement_whose_commit_fails() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("notes", "").execute_batch("CREATE TABLE notes(text)").unwrap();
    let update = LimitsUpdate { max_size_bytes: Some(Some(100_000)), ..Default::default() };
    cluster.runtime.block_on(cluster.open_database("notes").update_limits(update)).unwrap();
    let script = fs::read_to_string(get_example_path("sqlite/notes.js")).unwrap()
        + "const insert = database.prepare('INSERT INTO notes VALUES (zeroblob(?)) RETURNING rowid').pluck();
           console.log(insert.get(1));
           try { console.log(insert.get(500000)); } catch (error) { console.log(error.code); }
           try { const [row] = insert.iterate(500000); console.log(row); } catch (error) { console.log(error.code); }";
    let output = create_command(&cluster, "node").args(["-e", &script]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "1 notes\n2\nSQLITE_FULL\nSQLITE_FULL\n");
}

#[test]
#[ignore = "requires Node.js and better-sqlite3"]
fn node_rejects_a_backup_into_a_locked_database() {
    let cluster = TestCluster::start(1);
    cluster.open_connection("copy", "").execute_batch("CREATE TABLE items(value)").unwrap();
    // This lock does not expire, unlike that of a connection whose renewals are late.
    let database = cluster.open_database("copy");
    let reservation = database.reserve_commit(1, Lsn(1), Duration::from_secs(60));
    assert!(cluster.runtime.block_on(reservation).unwrap().is_granted);
    let script = fs::read_to_string(get_example_path("sqlite/notes.js")).unwrap()
        + "database.backup('file:copy?vfs=pagestore').catch((error) => console.log(error.code))
             .then(() => database.backup('file:free?vfs=pagestore'))
             .then((result) => console.log(result.totalPages));";
    let output = create_command(&cluster, "node").args(["-e", &script]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "1 notes\nSQLITE_BUSY\n2\n");
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "requires Node.js and better-sqlite3"]
fn node_stores_nothing_of_a_transaction_that_catches_a_read_error() {
    let cluster = TestCluster::start(1);
    let script = fs::read_to_string(get_example_path("sqlite/notes.js")).unwrap()
        + "const run = database.transaction(() => {
             database.exec('PRAGMA pagestore_failpoint = 1');
             try { database.exec('DELETE FROM notes'); } catch (error) { console.log(error.code); }
             database.prepare('INSERT INTO notes VALUES (2)').run();
           });
           try { run(); } catch (error) { console.log(error.code); }
           console.log(database.prepare('SELECT text FROM notes').pluck().all().join());";
    let output = create_command(&cluster, "node").args(["-e", &script]).output().unwrap();
    let expected_output = "1 notes\nSQLITE_IOERR_READ\nSQLITE_ABORT\nhello\n";
    assert_eq!(String::from_utf8_lossy(&output.stdout), expected_output);
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "requires Node.js and better-sqlite3"]
fn node_does_not_repeat_the_release_of_a_failed_commit() {
    let cluster = TestCluster::start(1);
    let script = fs::read_to_string(get_example_path("sqlite/notes.js")).unwrap()
        + "database.exec('SAVEPOINT a; DELETE FROM notes; PRAGMA pagestore_failpoint = 1');
           for (const _ of [1, 2]) try { database.exec('RELEASE a'); } catch (error) { console.log(error.code); }";
    let output = create_command(&cluster, "node").args(["-e", &script]).output().unwrap();
    let expected_output = "1 notes\nSQLITE_IOERR_WRITE\nSQLITE_ABORT\n";
    assert_eq!(String::from_utf8_lossy(&output.stdout), expected_output);
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "requires Node.js and better-sqlite3"]
fn node_stores_nothing_between_begin_and_commit_after_a_read_error() {
    let cluster = TestCluster::start(1);
    let script = fs::read_to_string(get_example_path("sqlite/notes.js")).unwrap()
        + "for (const [begin, end] of [['SAVEPOINT a', 'ROLLBACK'], ['BEGIN', 'COMMIT']]) {
             const connection = new Database('file:notes?vfs=pagestore', { timeout: 120000 });
             const statements = ['SELECT * FROM notes', begin, 'PRAGMA pagestore_failpoint = 1', 'DELETE FROM notes',
               'INSERT INTO notes VALUES (2)', end, 'INSERT INTO notes VALUES (3)'];
             for (const sql of statements) try { connection.prepare(sql).run(); } catch {}
           }
           console.log(database.prepare('SELECT text FROM notes').pluck().all().join());";
    let output = create_command(&cluster, "node").args(["-e", &script]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "1 notes\nhello,3,3\n");
}

#[test]
#[cfg(debug_assertions)]
#[ignore = "requires Node.js and better-sqlite3"]
fn node_stores_nothing_of_transaction_functions_between_begin_and_commit() {
    let cluster = TestCluster::start(1);
    let script = fs::read_to_string(get_example_path("sqlite/notes.js")).unwrap()
        + "const run = database.transaction((sql) => database.exec(sql));
           database.exec('/* comment */ BEGIN');
           try { run('PRAGMA pagestore_failpoint = 1; DELETE FROM notes'); } catch {}
           try { run('INSERT INTO notes VALUES (2)'); } catch {}
           for (const sql of ['INSERT INTO notes VALUES (3)', 'COMMIT']) try { database.exec(sql); } catch {}
           try { run('PRAGMA pagestore_failpoint = 1; DELETE FROM notes'); } catch {}
           run('INSERT INTO notes VALUES (4)');
           console.log(database.prepare('SELECT text FROM notes').pluck().all().join());";
    let output = create_command(&cluster, "node").args(["-e", &script]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "1 notes\nhello,4\n");
}

#[test]
#[ignore = "requires Node.js and better-sqlite3"]
fn node_continues_after_a_constraint_has_rolled_a_transaction_back() {
    let cluster = TestCluster::start(1);
    let script = fs::read_to_string(get_example_path("sqlite/notes.js")).unwrap()
        + "const duplicate = 'INSERT OR ROLLBACK INTO notes(rowid) VALUES (1)';
           database.exec('BEGIN');
           try { database.exec(duplicate); } catch { if (database.inTransaction) database.exec('ROLLBACK'); }
           database.exec('INSERT INTO notes VALUES (2)');
           const run = database.transaction(() => {
             try { database.exec(duplicate); } catch {}
             database.exec('INSERT INTO notes VALUES (3)');
           });
           try { run(); } catch {}
           database.exec('INSERT INTO notes VALUES (4)');
           console.log(database.prepare('SELECT text FROM notes').pluck().all().join());";
    let output = create_command(&cluster, "node").args(["-e", &script]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "1 notes\nhello,2,4\n");
}
