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
// isOpen tells that the program has begun a transaction, and has not ended it.
const { prepare: prepareStatement, transaction: createTransaction } = Database.prototype;
const ownStatements = new WeakSet();
Database.prototype.prepare = function (sql) {
  const statement = prepareStatement.call(this, sql);
  ownStatements.add(statement);
  return statement;
};
Database.prototype.transaction = function (body) {
  const connection = this;
  return createTransaction.call(this, function (...values) {
    const isOutermost = connection.hasJustBegun, wasInFunction = connection.isInFunction;
    connection.isInFunction = true;
    try { return body.apply(this, values); } finally {
      connection.isInFunction = wasInFunction;
      if (isOutermost) connection.isOpen = connection.inTransaction;
    }
  });
};
for (const [prototype, name] of [[statementPrototype, "run"], [statementPrototype, "all"], [Database.prototype, "exec"]]) {
  const method = prototype[name];
  prototype[name] = function (...values) {
    const connection = this.database ?? this, sql = this.source ?? values[0], wasInTransaction = connection.inTransaction;
    const isStart = /^\s*BEGIN\b/i.test(sql) && (this === connection || ownStatements.has(this));
    const isEnd = /^\s*(COMMIT|END|ROLLBACK)(\s+TRANSACTION)?[\s;]*$/i.test(sql);
    if (connection.isOpen && !wasInTransaction && !isStart && !isEnd) throw new Database.SqliteError("the transaction is rolled back", "SQLITE_ABORT");
    let isOpen = false;
    try { return method.apply(this, values); } catch (error) {
      const isIoError = /^SQLITE_(IOERR|FULL)/.test(error.code);
      isOpen = (wasInTransaction || (isStart && isIoError && /;\s*\S/.test(sql))) && !isEnd && !/;\s*(COMMIT|END)[\s;]*$/i.test(sql);
      // The program has asked for the rollback of OR ROLLBACK or RAISE(ROLLBACK).
      isOpen &&= connection.isInFunction || !/^SQLITE_CONSTRAINT/.test(error.code);
      // After a failed commit in RELEASE, SQLite stays in an empty transaction.
      if (isIoError && /\bRELEASE\b/i.test(sql) && connection.inTransaction) connection.exec("ROLLBACK");
      throw error;
    } finally {
      connection.isOpen = isOpen || connection.inTransaction;
      connection.hasJustBegun = !wasInTransaction && connection.inTransaction;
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
