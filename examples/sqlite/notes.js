// Adds a row with better-sqlite3. It needs PAGESTORE_URL, PAGESTORE_TOKEN and
// PAGESTORE_SQLITE_LIBRARY, the path of libpagestore_sqlite.so.
process.env.SQLITE_USE_URI = "1"; // Before the first connection.
const Database = require("better-sqlite3");

new Database(":memory:").loadExtension(process.env.PAGESTORE_SQLITE_LIBRARY).close();
const database = new Database("file:notes?vfs=pagestore");

// The driver's get() and iterate() can ignore a failed commit of INSERT ... RETURNING. Its all() does not.
const statementPrototype = Object.getPrototypeOf(database.prepare("SELECT 1"));
const { get: getFirstRow, iterate: iterateRows } = statementPrototype;
statementPrototype.get = function (...values) {
  return this.readonly ? getFirstRow.apply(this, values) : this.all(...values)[0];
};
statementPrototype.iterate = function (...values) {
  return this.readonly ? iterateRows.apply(this, values) : this.all(...values).values();
};

// An I/O error rolls a transaction back. If the program catches it, later statements must not commit.
// The extension refuses them until the next call of admitStatements.
const { exec: runScript, transaction: createTransaction } = Database.prototype;
function admitStatements(connection) {
  if (connection.inTransaction) return;
  runScript.call(connection, "PRAGMA pagestore_rollback_state = 0");
  connection.isTracked = true;
}
Database.prototype.transaction = function (body) {
  const connection = this;
  return createTransaction.call(this, function (...values) {
    connection.depth = (connection.depth ?? 0) + 1;
    try { return body.apply(this, values); } finally { if (--connection.depth === 0) admitStatements(connection); }
  });
};
for (const [prototype, name] of [[statementPrototype, "run"], [statementPrototype, "all"], [Database.prototype, "exec"]]) {
  const method = prototype[name];
  prototype[name] = function (...values) {
    const connection = this.database ?? this, sql = this.source ?? values[0];
    if (connection.depth && !connection.inTransaction) throw new Database.SqliteError("the transaction is rolled back", "SQLITE_ABORT");
    if ((connection.isTracked ? /^\s*BEGIN\b/i : /(^|;|\n)\s*(BEGIN|SAVEPOINT)\b/i).test(sql)) admitStatements(connection);
    try { return method.apply(this, values); } catch (error) {
      // After a failed commit in RELEASE, SQLite stays in an empty transaction.
      if (/^SQLITE_(IOERR|FULL)/.test(error.code) && /\bRELEASE\b/i.test(sql) && connection.inTransaction) connection.exec("ROLLBACK");
      throw error;
    } finally {
      if (/(^\s*END|(^|;)\s*(COMMIT|ROLLBACK))(\s+TRANSACTION)?[\s;]*$/i.test(sql)) admitStatements(connection);
    }
  };
}

// The driver's backup() resolves without a copy if the destination is locked.
const { backup: runBackup } = Database.prototype;
Database.prototype.backup = async function (...values) {
  const hasPages = () => this.pragma(`"${values[1]?.attached ?? "main"}".page_count`, { simple: true }) > 0;
  const result = await runBackup.apply(this, values);
  if (result.totalPages === 0 && hasPages()) throw new Database.SqliteError("database is locked", "SQLITE_BUSY");
  return result;
};

database.exec("CREATE TABLE IF NOT EXISTS notes(text)");
database.transaction(() => database.prepare("INSERT INTO notes VALUES (?)").run("hello")).immediate();
console.log(`${database.prepare("SELECT count(*) FROM notes").pluck().get()} notes`);
