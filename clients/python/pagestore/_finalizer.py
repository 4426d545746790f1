"""Waits for the commits that a program has submitted and never waited for."""

import atexit
import os
import sys
import threading
import traceback
from typing import TYPE_CHECKING

from . import _native

if TYPE_CHECKING:
    from multiprocessing.util import Finalize

_finalizers: set["Finalizer"] = set()
_worker_exit_hook: "Finalize | None" = None
_exiting_process_id: int | None = None
_thread_state = threading.local()


class Finalizer:
    """Runs when its writer is garbage collected, or else when the process exits."""

    def __init__(self, writer: _native.Writer) -> None:
        self._writer = writer
        self._process_id = os.getpid()
        # A wait for this LSN has reported its failure to the program.
        self.awaited_lsn = writer.get_submitted_lsn()
        _finalizers.add(self)

    def is_inherited(self) -> bool:
        """Return whether this process is a fork of the one that has the writer."""
        return os.getpid() != self._process_id

    def record_submission(self) -> None:
        """Make sure that the process does not exit before the commit that was just queued."""
        _register_worker_exit_hook()
        # A worker runs its hooks before it joins its threads.
        is_worker_exiting = getattr(sys.modules.get("multiprocessing.util"), "is_exiting", bool)
        if _exiting_process_id != self._process_id and not is_worker_exiting():
            return
        thread = threading.current_thread()
        if thread.daemon or thread is threading.main_thread():
            self.wait_for_commits()
        elif not hasattr(_thread_state, "exit_handler"):
            # The thread releases it before a `join` returns, so its commits stay pipelined.
            _thread_state.exit_handler = _ExitHandler()

    def wait_for_commits(self) -> None:
        """Wait for the commits above `awaited_lsn`, and print a failure to standard error."""
        if self.is_inherited():
            return
        lsn = self._writer.get_queued_lsn()
        if lsn <= max(self.awaited_lsn, self._writer.get_durable_lsn()):
            return
        self.awaited_lsn = lsn
        try:
            self._writer.wait_until_durable(lsn)
        except BaseException as error:
            print(
                f"pagestore: the commits after LSN {self._writer.get_durable_lsn()} through LSN "
                f"{lsn} may not be stored:",
                *traceback.format_exception_only(error),
                end="",
                file=sys.stderr,
            )
            if not isinstance(error, Exception):
                raise

    def finalize_writer(self) -> None:
        """Wait for the commits of a writer that has been garbage collected."""
        try:
            self.wait_for_commits()
        finally:
            _finalizers.discard(self)


def _wait_for_all_commits() -> None:
    for finalizer in list(_finalizers):
        finalizer.wait_for_commits()


def _handle_exit() -> None:
    global _exiting_process_id
    _exiting_process_id = os.getpid()
    _wait_for_all_commits()


class _ExitHandler:
    """Also waits on release, since `atexit` calls no handler registered during the exit."""

    def __call__(self) -> None:
        _handle_exit()

    def __del__(self) -> None:
        _wait_for_all_commits()


def _register_worker_exit_hook() -> None:
    """A `multiprocessing` worker starts without hooks, and ends with `os._exit`."""
    global _worker_exit_hook
    if "multiprocessing.util" in sys.modules and not (
        _worker_exit_hook and _worker_exit_hook.still_active()
    ):
        import multiprocessing.util

        if multiprocessing.parent_process() is not None:
            _worker_exit_hook = multiprocessing.util.Finalize(
                None, _handle_exit, exitpriority=-sys.maxsize
            )


# Handlers run in reverse order, so this one follows those that the program registers later.
atexit.register(_ExitHandler())
