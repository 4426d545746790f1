# Encrypted SQLite files

## Problem

With SQLCipher, commits were acknowledged, and then no connection could open the database. Its page count became tens of TiB.
The VFS took ciphertext for the header, which it used in six places. The function names are those of SQLite 3.55 and SQLCipher 4.

## Decisions

A file is *opaque* unless it has the magic string and zeros in bytes 72 to 91. The magic string alone is not enough, since
`cipher_plaintext_header_size = 32` leaves it readable and encrypts the schema cookie.

| Use of the header | For an opaque file |
|---|---|
| The change counter tells a commit from a rollback in the first phase. | The commit is sent in the second phase, which only a commit reaches. Comparing the first page with the old one fails: the journal encrypts it with a new IV. |
| The page count gives the final size. | SQLite truncates before the second phase. With a super-journal, whose second phase ignores errors, the commit stays in the first, and the file does not shrink. |
| The page size is shown to SQLite at the open. | Skipped. That read preceded `PRAGMA key`. |
| The WAL flag is cleared. | Impossible, so a backup into the file, which copies that flag, is refused. |
| The WAL flag of an attached local file. | Its `-wal` file exists. |
| The schema cookie is shifted after a rewind. | Impossible; see below. |

## Padding

With stored pages of 8 KiB and cipher pages of 4 KiB, a file can end in half a stored page. SQLite goes by the page count in the header, but
`sqlite3_rekey_v2` reads every page of the file, and fails on the padding.

- Trimming trailing zeros is ambiguous: SQLite extends a file with a page of zeros, and reports corruption if the file is shorter than the header says.
- Refusing cipher pages below the stored size would refuse the defaults of both programs.
- Chosen: the padding ends with a magic string and the true size. It costs no page.

## Rewinds

After a rewind and a new `CREATE TABLE`, the schema cookie repeats, and an idle connection deletes from the wrong table. For a plain file, the VFS hashes the schema and shifts the cookie.

| Option | Result |
|---|---|
| `PRAGMA writable_schema=RESET` whenever a change set has no records | Encrypted pages change whole, so that is the usual case. Each reset restarts the statement, and would starve writers. |
| A trailer with the LSN in every file | Exact, but it adds a page that an exported file would have too. |
| Compare writer epochs | Every other writing process opens one. |
| **The server reports `max_rewind_lsn`, and the connection fails** | Chosen. It costs one manifest write per rewind. |

Servers of 0.3.0 report nothing, and the value is not stored before the finalization. At first, the protection started only then, which left a wrong answer.
Now zero means unknown, and every commit of another writer then counts as a rewind. That breaks no program, since encrypted files did not work in 0.3.0.

## VFS shims

SQLite3 Multiple Ciphers wraps the VFS, so `SQLITE_FCNTL_FILE_POINTER` returns the shim's file. A private file control, which a shim passes on, returns the inner one.
No other shim has been tested.
