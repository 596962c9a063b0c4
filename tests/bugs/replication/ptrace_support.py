"""Pauses single threads of a server that the reproduction has started."""
import contextlib
import ctypes
import os
from pathlib import Path

from consensus_support import require_result

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL_THREADS = 17, 0x4206, 0x4207, 0x40000000


def call_ptrace(*arguments):
    result = ctypes.CDLL(None, use_errno=True).ptrace(*map(ctypes.c_long, arguments))
    require_result(result == 0, f"ptrace{arguments} failed: errno={ctypes.get_errno()}")


@contextlib.contextmanager
def pause_threads(process_id, thread_names):
    """Yields the ids of the paused threads."""
    names_by_id = {int(path.name): (path / "comm").read_text().strip() for path in Path(f"/proc/{process_id}/task").iterdir()}
    require_result(set(thread_names) <= set(names_by_id.values()), f"process_id={process_id} lacks one of {thread_names}")
    thread_ids = [thread_id for thread_id, name in names_by_id.items() if name in thread_names]
    with contextlib.ExitStack() as stack:
        for thread_id in thread_ids:
            call_ptrace(PTRACE_SEIZE, thread_id, 0, 0)
            call_ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)
            os.waitpid(thread_id, WAIT_ALL_THREADS)
            stack.callback(call_ptrace, PTRACE_DETACH, thread_id, 0, 0)
        yield thread_ids
