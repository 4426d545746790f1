"""The exception of a failed commit. `python.rs` embeds this file, and runs it for each failure."""

import sqlite3
from opcode import opname
from sys import _getframe, is_finalizing
from types import FrameType, TracebackType

ERROR_NAME_PREFIXES = ("SQLITE_IOERR", "SQLITE_FULL", "SQLITE_BUSY")
# CO_OPTIMIZED, and that with CO_GENERATOR, CO_COROUTINE and CO_ASYNC_GENERATOR.
FUNCTION_FLAG, CODE_KIND_FLAGS = 0x1, 0x2A1


def has_frame(traceback: TracebackType | None, frame: FrameType) -> bool:
    while traceback is not None and traceback.tb_frame is not frame:
        traceback = traceback.tb_next
    return traceback is not None


def is_being_discarded(
    traceback: TracebackType | None, caller: FrameType | None, call_sites: dict[FrameType, int]
) -> bool:
    """Return whether C code is dropping the exception of a finalizer, callback or exit handler.

    Its outermost frame has then not returned, and the running frame `caller` has never got the
    exception: it is still at the instruction that `call_sites` has recorded.
    """
    if traceback is None:
        return False
    frame = traceback.tb_frame
    if opname[frame.f_code.co_code[frame.f_lasti]].startswith(("RETURN", "YIELD")):
        return False
    if caller is None:
        # Unlike an exit handler, a module or a coroutine can have caught it before a `SystemExit`.
        return frame.f_back is None and frame.f_code.co_flags & CODE_KIND_FLAGS == FUNCTION_FLAG
    return call_sites.get(caller) == caller.f_lasti and not has_frame(traceback, caller)


def create_class(message: str, code: int, is_caught: memoryview) -> type[sqlite3.OperationalError]:
    """Return an asynchronous exception, which Python instantiates without arguments, if at all."""
    names = (name for name in vars(sqlite3) if name.startswith(ERROR_NAME_PREFIXES))
    error_name = next((name for name in names if getattr(sqlite3, name) == code), None)
    call_sites: dict[FrameType, int] = {}

    class OperationalError(sqlite3.OperationalError):
        __module__, __qualname__ = "sqlite3", "OperationalError"
        sqlite_errorcode, sqlite_errorname = code, error_name

        def __init__(self) -> None:
            super().__init__(message)
            is_caught[0] = True
            frame = _getframe()
            while frame := frame.f_back:
                call_sites[frame] = frame.f_lasti

        def __del__(self) -> None:
            if not is_finalizing():
                caller = _getframe().f_back
                is_caught[0] = not is_being_discarded(self.__traceback__, caller, call_sites)
                call_sites.clear()

    return OperationalError
