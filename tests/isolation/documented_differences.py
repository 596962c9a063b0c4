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
DDL = "(ALTER|CREATE|DROP|TRUNCATE) "
WRITE = f"UPDATE [a-z]|INSERT|DELETE|{DDL}|try_|charge_posting|move_money"
CAUSES = [
    Cause("serializable failure of TallyDB", SUCCESS, "40001", statement="^(COMMIT$|PREPARE)",
          own_transaction=f"(?s)SERIALIZABLE.*({WRITE})",
          trace=r"(?sm)^(.): BEGIN (?=.*^\1: [^\n]*\n   -- expected)(?:(?!^\1: (COMMIT|ROLLBACK)  --).)*"
          r"^(?!\1).: [^\n]*-- (COMMIT|PREPARE)|-- PREPARE"),
    Cause("duplicate of a key that was read as absent", "23505", "40001", own_transaction="SERIALIZABLE"),
    Cause("serializable failure of PostgreSQL", "40001 dependencies", "", own_transaction="SERIALIZABLE"),
    Cause("changed row fails before its constraints", "23514|23502", "40001",
          statement="UPDATE accounts|move_money",
          own_transaction="REPEATABLE READ|SERIALIZABLE"),
    Cause("recheck of a union without tables", "", "40001 row", statement="LATERAL .* UNION ALL",
          own_transaction="LATERAL .* UNION ALL.* -- waits"),
    Cause("statement passes a waiting request", "waits for a request", FINISHED),
    Cause("statement that has passed waiting DDL is in a deadlock", "", "40P01",
          other_transactions="waits for a request",
          trace=r"(?m)^(.): .*waits for a request(?:\n(?!\1: .*  -- ).*)*(\n.*){0,9}\Z"),
    Cause("routines of resumed statements overlap", SUCCESS, SUCCESS,
          trace=r"(write_note|copy_total)(?s:.*)-- race\n.*(\n.*(UPDATE|INTO|DELETE FROM) accounts.*){2}|"
          r"-- race(\n.*){1,2}\n.*try_transfer.*-- SELECT"),
    Cause("snapshot precedes a commit in progress", "^SELECT", "^SELECT", statement="^(?!.* FOR )",
          concurrent=r"^COMMIT.*\n.*-- ERROR"),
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
INCREMENTS_BY_TABLE = [r"move_money|try_payment|wallets SET balance = balance [+-]",
                       r"charge_posting|postings SET amount = amount \+", r"total = total \+"]
INCREMENT = "|".join(INCREMENTS_BY_TABLE)
ESCROW_CAUSES = [
    *(Cause("reservation does not wait", "waits|40P01", "", statement=increment, other_transactions=increment,
            trace="READ COMMITTED") for increment in INCREMENTS_BY_TABLE),
    Cause("reservation does not deadlock", "40P01", "waits", concurrent=INCREMENT, own_transaction=INCREMENT),
    Cause("bound is tested on the newest version", "23514|'-5,0'|INSERT 0 0", "waits|40001 row|40P01",
          statement=INCREMENT, trace=r"(?s)(wallets|move_money).*\n.: .*-- expected"),
    Cause("that wait is in a deadlock", "", "40P01", concurrent="move_money.*-- (ERROR 23514|.*'-5,0')",
          own_transaction="wallets|move_money"),
    Cause("declined debit keeps no lock", "waits", FINISHED, statement="wallets|move_money",
          trace="balance >= 12.*-- INSERT 0 0"),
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
    """Returns the name of the cause of one of comparison.differences, or None. The others follow from it."""
    return next(filter(None, (find_cause(comparison, entry) for entry in comparison.differences)), None)


def find_cause(comparison, difference):
    transactions = list_open_transactions(comparison.trace)
    parts = {"statement": difference.step.statement, "expected": difference.expected,
             "actual": difference.actual, "concurrent": "\n".join(difference.concurrent_statements),
             "own_transaction": "\n".join(transactions.pop(str(difference.step.session_index))),
             "other_transactions": "\n".join(sum(transactions.values(), [])),
             "trace": "\n".join(comparison.trace)}
    return next((cause.name for cause in CAUSES + ESCROW_CAUSES * comparison.uses_escrow
                 if all(re.search(getattr(cause, name), text) for name, text in parts.items())), None)
