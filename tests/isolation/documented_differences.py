"""Recognizes the differences that docs/isolation.md lists. The generator does not avoid them."""

import collections
import dataclasses
import re


@dataclasses.dataclass(frozen=True)
class Cause:
    """Each other field is a regular expression that must occur in that part of the difference."""
    name: str
    expected: str
    actual: str
    statement: str = ""
    concurrent: str = ""  # The statements that other sessions run, or wait in, during the step.
    own_transaction: str = ""  # The trace of the session's open transaction.
    other_transactions: str = ""  # The same for the other sessions.
    trace: str = ""


SUCCESS = "^(?!ERROR|waits)"
FINISHED = "^(?!waits)"
BLOCKED = "waits|55P03|40P01"
DDL = "(ALTER|CREATE|DROP|TRUNCATE) "
CAUSES = [
    Cause("serializable failure of TallyDB", SUCCESS, "40001", statement="^(COMMIT$|PREPARE)",
          own_transaction="SERIALIZABLE"),
    Cause("duplicate of a key that was read as absent", "23505", "40001", own_transaction="SERIALIZABLE"),
    Cause("serializable failure of PostgreSQL", "40001 dependencies", "", own_transaction="SERIALIZABLE"),
    Cause("changed row fails before its constraints", "23514|23502", "40001", statement="UPDATE accounts",
          own_transaction="REPEATABLE READ|SERIALIZABLE"),
    Cause("recheck of a union without tables", "", "40001 row", statement="LATERAL .* UNION ALL",
          own_transaction="LATERAL .* UNION ALL.* -- waits"),
    Cause("statement passes waiting DDL", BLOCKED, FINISHED, concurrent=f"(?m)^{DDL}"),
    Cause("statement that has passed waiting DDL is in a deadlock", "", "40P01",
          concurrent=f"(?m)^{DDL}.*\n|\n{DDL}"),
    Cause("shared advisory lock passes a waiting request", "waits", SUCCESS, statement="xact_lock_shared",
          concurrent=r"pg_advisory_xact_lock\("),
    Cause("snapshot precedes DDL", "", "40001 table", own_transaction="REPEATABLE READ|SERIALIZABLE",
          trace="TRUNCATE|TYPE|PRIMARY KEY"),
    Cause("internal error of PostgreSQL", "XX000", "", statement=f"^{DDL}"),
    Cause("changed row fails without a wait", "waits|55P03", "40001 row",
          own_transaction="REPEATABLE READ|SERIALIZABLE", other_transactions="KEY SHARE|postings"),
    Cause("IF NOT EXISTS skips a concurrent creation", "23505", "CREATE INDEX",
          statement="^CREATE INDEX IF NOT EXISTS"),
    Cause("misplaced DECLARE fails before its lock", "waits", "25P01", statement="^DECLARE"),
    Cause("DDL on a table in use fails before its lock", "waits|40P01", "55006", statement="^(ALTER|CREATE)",
          own_transaction="-- DECLARE CURSOR|INSERT|UPDATE|DELETE"),
    Cause("stale plan of a trigger in PostgreSQL", "42804", "", trace="(?s)CREATE TRIGGER.*TYPE bigint"),
]


def list_open_transactions(trace):
    """Returns the lines of each session since its last transaction end. The last line is the difference."""
    lines_by_session = collections.defaultdict(list)
    for line in trace:
        lines_by_session[line[0]].append(line)
        if re.fullmatch(r".: (COMMIT|ROLLBACK)  -- (?!waits).*", line):
            lines_by_session[line[0]].clear()
        elif line.endswith("  -- PREPARE TRANSACTION"):
            lines_by_session["prepared"] += lines_by_session.pop(line[0])
    return lines_by_session


def find_documented_cause(comparison):
    """Returns the name of the cause that explains comparison.difference, or None."""
    difference = comparison.difference
    if difference.follows_race:
        return "order of resumed statements"
    transactions = list_open_transactions(comparison.trace)
    parts = {"statement": difference.step.statement, "expected": difference.expected,
             "actual": difference.actual, "concurrent": "\n".join(difference.concurrent_statements),
             "own_transaction": "\n".join(transactions.pop(str(difference.step.session_index))),
             "other_transactions": "\n".join(sum(transactions.values(), [])),
             "trace": "\n".join(comparison.trace)}
    return next((cause.name for cause in CAUSES
                 if all(re.search(getattr(cause, name), text) for name, text in parts.items())), None)
