# Python discarded the exception of a failed commit

- **Found by** a tester of [the fix that raises it](python-ignores-failed-commit-of-cursor.md), a model.
- **Symptom:** on a plain connection, the commit of an unfinished `RETURNING` statement failed in a finalizer, before a callback, or at the exit. The program ended with exit code 0, and only standard error had the failure.
- **Cause:** Python discards the exceptions of finalizers and callbacks, and runs no code after it has dropped the last cursor at the exit.
- **Fix, for the exit:** if the commit fails while the interpreter is finalizing, the process exits with 1 instead of 0, as the `sqlite3` shell does. A forked process does not, since the statement is its parent's.
  The failure is now also printed if its cause is an interrupt, which is otherwise not logged.
- **What failed, for the others:** raise the exception again if it was discarded. A prototype decided that in the exception's `__del__`, by whether the outermost frame of its traceback had continued.
  It was right for `except` and for a finalizer. But it took the exception of a trace callback for handled, and one that `asyncio.gather` had returned to the program for discarded, which would raise it at an unrelated point.
  Raising at each `close` instead would report a handled failure twice.
- **Fix, for the others:** the same exit code, unless the exception is known to have reached the program. The prototype had the burden of proof the other way: an exception that a callback clears is never instantiated, so its `__del__` never ran.
  It has reached the program if it is instantiated and not seen to be discarded, or if a later transaction has reported the failure. Nothing is raised a second time, so a wrong guess cannot break the program's flow.
- **What failed next:** an exception counted as discarded if the outermost frame of its traceback was still at the failed instruction. A tester, a model, found both errors of that rule, with Python 3.10 to 3.13.
  A `finally` or an unrelated `except` in the finalizer moves that frame, so the exit code was 0. A loop that has caught the exception is back at that instruction when the garbage collector frees it, so the exit code was 1.
- **The rule now:** C code frees a discarded exception at once. So it is discarded if that frame has not returned, and its caller has not moved since the exception was raised.
  The frames themselves are recorded: Python 3.10 reuses their addresses, which made a task's exception look discarded.
- **Limit:** Python code that catches the exception and only prints it counts as the program, such as `threading` and, at the exit, `weakref.finalize`. They treat a failed `commit()` alike. A program that neither exits nor uses the connection again has only the message on standard error. `pagestore.sqlite.connect` raises at once.
- **Tests:** `test_discarded_exceptions.py`, with six programs that discard the exception and ten that catch it.
