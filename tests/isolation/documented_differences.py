"""Recognizes the differences that docs/isolation.md lists. The generator does not avoid them."""

import dataclasses
import re


@dataclasses.dataclass(frozen=True)
class Cause:
    """Each other field is a regular expression that must occur in that part of the difference."""
    name: str
    statement: str = ""
    expected: str = ""
    actual: str = ""
    trace: str = ""


CAUSES = [
    Cause("serializable failure of TallyDB", statement="^(COMMIT|PREPARE|INSERT|WITH|UPDATE)", actual="40001",
          trace="SERIALIZABLE"),
    Cause("serializable failure of PostgreSQL", expected="40001", trace="SERIALIZABLE"),
    Cause("constraint is checked after the lock", statement="UPDATE accounts", expected="23514|23502",
          actual="waits|40001|40P01"),
    Cause("recheck runs the subquery again", statement="AND EXISTS|LATERAL .* UNION ALL",
          trace="(AND EXISTS|LATERAL .* UNION ALL).* -- waits"),
    Cause("KEY SHARE ignores an update of other columns", statement="KEY SHARE", expected="SELECT|40001",
          actual="SELECT", trace="FOR UPDATE|DO UPDATE SET code"),
    Cause("foreign key ignores an update of other columns", statement="postings|COMMIT|PREPARE|CONSTRAINTS",
          expected="40001", trace="(?s)FOREIGN KEY.*(FOR UPDATE|DO UPDATE SET code)"),
    Cause("SKIP LOCKED and NOWAIT never wait", statement="KEY SHARE (SKIP LOCKED|NOWAIT)", expected="waits"),
    Cause("SKIP LOCKED and NOWAIT never deadlock", statement="KEY SHARE (SKIP LOCKED|NOWAIT)",
          trace="deadlock in PostgreSQL"),
    Cause("NOWAIT ignores waiting requests", statement="^LOCK", expected="55P03", trace="-- waits"),
    Cause("try-lock ignores waiting requests", statement="pg_try_advisory",
          trace="(?s)lock_shared.*advisory[^\n]*-- waits"),
    Cause("deadlock is found through any holder", expected="waits", actual="40P01",
          trace="(?s)(SHARE|FOREIGN KEY).*-- waits"),
    Cause("advisory lock has two levels", statement="^PREPARE", expected="0A000",
          trace="pg_try_advisory_lock"),
    Cause("statement passes waiting DDL", trace=r": (ALTER|CREATE|DROP|TRUNCATE) .*-- waits"),
    Cause("snapshot precedes DDL", actual="40001", trace="TRUNCATE|TYPE|INDEX|PRIMARY KEY"),
    Cause("table of a foreign key is locked early", actual="waits|55P03|40P01",
          trace="(?s)FOREIGN KEY.*: (ALTER|CREATE|DROP|LOCK) "),
    Cause("unchanged foreign key is not checked", expected="waits|40P01",
          trace="(?s)FOREIGN KEY.*([0-9]): (UPDATE|INSERT INTO) postings.*\\1: UPDATE postings"),
    Cause("DDL with pending checks", expected="55006", trace="INITIALLY DEFERRED"),
    Cause("internal error of PostgreSQL", expected="XX000"),
    Cause("changed row fails without a wait", expected="waits", actual="40001",
          trace="KEY SHARE|FOREIGN KEY"),
    Cause("index builds of one table take turns", statement="^CREATE INDEX", actual="waits|40P01",
          trace="-- CREATE INDEX"),
    Cause("misplaced DECLARE fails before its lock", statement="^DECLARE", expected="waits", actual="25P01"),
    Cause("compact lock counts as a write", statement="INSERT|UPDATE", actual="waits", trace="lock_padding"),
]


def find_documented_cause(comparison):
    """Returns the name of the cause that explains comparison.difference, or None."""
    difference = comparison.difference
    if difference.follows_race:
        return "order of resumed statements"
    parts = {"statement": difference.step.statement, "expected": difference.expected,
             "actual": difference.actual, "trace": "\n".join(comparison.trace)}
    return next((cause.name for cause in CAUSES
                 if all(re.search(getattr(cause, name), text) for name, text in parts.items())), None)
