# flags: long
"""A primary whose event loops spin keeps its role, and its clients get neither a reply nor a closed socket.

Cause: BlockedThreadDetector counts only a thread that uses no CPU time. No statement is known to spin without end, so the
script uses ptrace to move each SQL thread of its own server to an x86-64 instruction that jumps to itself.
With --control, the threads are stopped in the same way, but continue unchanged.
"""
import os
import threading
from pathlib import Path

import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from ptrace_support import call_ptrace, pause_threads

PTRACE_POKEUSER = 6
SYSTEM_CALL_NUMBER_OFFSET, INSTRUCTION_POINTER_OFFSET, JUMP_TO_SELF = 15 * 8, 16 * 8, b"\xeb\xfe"


def find_jump_address(process_id):
    with open(f"/proc/{process_id}/mem", "rb") as memory:
        for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
            start, end = (int(text, 16) for text in line.split()[0].split("-"))
            if " r-xp " in line and (offset := os.pread(memory.fileno(), end - start, start).find(JUMP_TO_SELF)) >= 0:
                return start + offset
    return require_result(None, f"process_id={process_id} has no instruction {JUMP_TO_SELF.hex()}")


with open_group(4) as group:
    primary = group.find_primary()
    group.commit_sql("CREATE TABLE events (id int)")
    connections = [group.connect() for _ in range(2)]
    jump_address = find_jump_address(primary.process.pid)
    with pause_threads(primary.process.pid, ["sql-0", "sql-1"]) as thread_ids:
        for thread_id in [] if IS_CONTROL else thread_ids:
            call_ptrace(PTRACE_POKEUSER, thread_id, SYSTEM_CALL_NUMBER_OFFSET, -1)
            call_ptrace(PTRACE_POKEUSER, thread_id, INSTRUCTION_POINTER_OFFSET, jump_address)
    has_committed = threading.Event()

    def run_client():
        try:
            execute_sql(connections[0], "INSERT INTO events VALUES (1)")
        except psycopg2.OperationalError:
            group.commit_sql("INSERT INTO events VALUES (1)")
        has_committed.set()

    threading.Thread(target=run_client, daemon=True).start()
    check_equal("a client of the primary commits within 90 s", bool(wait_until(has_committed.is_set, 90)), True)
exit_with_result()
