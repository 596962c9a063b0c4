"""Runs one SQL file on TallyDB, and checks its expected values against PostgreSQL.

Usage: run_case.py FILE
"""
import re
import sys
import time
from pathlib import Path

from servers import TIMEOUT, PostgresServer, Result, Session, TallyServer

STEP = re.compile(r"^(/\* session 2 \*/ )?([A-Z].*)\n(?:-- expected: (.*)(?:\n-- in PostgreSQL 15: (.*))?)?", re.M)
BASE_PORT = 24500
STEP_TIMEOUT_SECONDS = 20


class StepQueue:
    """The steps of one session. A step that waits for a lock delays the later ones."""

    def __init__(self, dsn, observer):
        self.session, self.observer = Session(dsn), observer
        self.steps = []
        self.is_running = False

    def is_blocked(self):
        process_id = self.session.connection.backend_pid
        return self.observer.execute(f"SELECT pg_blocking_pids({process_id})").rows != [("{}",)]

    def wait_for_result(self):
        """Returns None if the step waits for a lock."""
        deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
        while (result := self.session.receive_result(0.004)) is None:
            if self.is_blocked() or time.monotonic() > deadline:
                return self.session.receive_result(0.02)
        return result

    def run_steps(self):
        """Runs the queued steps until one waits. Returns whether a step completed."""
        initial_step_count = len(self.steps)
        while self.steps:
            if not self.is_running:
                self.session.send_query(self.steps[0]["statement"])
            result = self.wait_for_result()
            self.is_running = result is None
            if self.is_running:
                break
            self.steps.pop(0)["result"] = result
        return len(self.steps) < initial_step_count


def format_outcome(result):
    if result.sqlstate:
        return f"ERROR {result.sqlstate}"
    return f"{result.tag} {sorted(result.rows, key=str) or ''}".strip()


def find_mismatches(dsn, case_text, is_postgresql=False):
    observer = Session(dsn)
    queues = [StepQueue(dsn, observer) for _ in range(2)]
    steps = []
    for marker, statement, expected, postgresql_expected in STEP.findall(case_text):
        if is_postgresql and postgresql_expected:
            expected = postgresql_expected
        steps.append({"statement": statement, "expected": expected, "result": Result(TIMEOUT)})
        queues[bool(marker)].steps.append(steps[-1])
        while any([queue.run_steps() for queue in queues]):
            pass
    deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
    while any(queue.steps for queue in queues) and time.monotonic() < deadline:
        for queue in queues:
            queue.run_steps()
    for step in steps:
        actual, expected = format_outcome(step["result"]), step["expected"]
        if actual != expected if expected else actual.startswith("ERROR"):
            yield f"  {step['statement']}\n    expected: {expected or 'no error'}\n    actual:   {actual}"


def main(path):
    case_text = Path(path).read_text()
    with PostgresServer(BASE_PORT) as oracle:
        if mismatches := list(find_mismatches(oracle.create_database("tallydb"), case_text, is_postgresql=True)):
            sys.exit("\n".join(["PostgreSQL does not give the expected values:", *mismatches]))
    with TallyServer(BASE_PORT + 1) as server:
        if mismatches := list(find_mismatches(server.dsn, case_text)):
            sys.exit("\n".join([f"FAIL {Path(path).stem}", *mismatches]))


if __name__ == "__main__":
    main(*sys.argv[1:])
