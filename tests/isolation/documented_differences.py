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
    Cause("constraint is checked after the lock", statement="UPDATE accounts", expected="23514",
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
